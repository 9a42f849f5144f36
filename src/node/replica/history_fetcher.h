// Copies the events that precede a new replica's initial checkpoint at a bounded rate, from the
// other members or from the outbox files of former ones.
#pragma once

#include "node/outbox/outbox_messages.h"
#include "node/replica/replica_events.h"
#include "node/replica/replica_journal.h"

namespace tickwire {

// Answered with the events from `first_sequence` on, as EventLog::save writes them, or with nothing
// if the replica cannot read them.
struct ReadHistoryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadHistory;
  using Response = std::optional<Bytes>;
  ReplicaId replica_id = 0;
  EventSequence first_sequence = 0;
  EventSequence end_sequence = 0;
  std::size_t byte_count = 0;
  TICKWIRE_FIELDS(replica_id, first_sequence, end_sequence, byte_count)
};

// `events` is null if the worker has no such replica.
void answer_history_request(ReplicaEvents* events, const ReadHistoryRequest& request,
                            const Callback<ReadHistoryRequest::Response>& respond);

class HistoryFetcher {
 public:
  struct Handlers {
    // Returns the replicas that may have the history, the preferred one first.
    std::function<std::vector<ReplicaEndpoint>()> list_sources;
    // Called after each batch. It may destroy the fetcher.
    std::function<void()> handle_progress;
  };

  // Starts at once. The references must outlive the fetcher, and `events` must lack its history.
  HistoryFetcher(WorkerContext& context, ReplicaEvents& events, ReplicaJournal& journal,
                 const MatchSpec& spec, Handlers handlers);

  // `worker` has an outbox file of the match.
  void add_archive_source(const WorkerEndpoint& worker);

 private:
  void schedule_request(TimePoint time);
  void send_request();
  void handle_failure(bool is_timeout, TimePoint send_time);
  void handle_response(const Result<ReadHistoryRequest::Response>& response, TimePoint send_time);

  WorkerContext& context_;
  ReplicaEvents& events_;
  ReplicaJournal& journal_;
  std::string match_id_;
  Incarnation incarnation_;
  Handlers handlers_;
  std::vector<WorkerEndpoint> archive_sources_;  // One per node.
  std::size_t source_index_ = 0;
  int failure_count_ = 0;  // Failed requests since the last batch.
  std::size_t batch_bytes_;
  Duration timeout_;
  TimePoint report_time_;  // When the lack of progress is reported.
  // Callbacks hold a weak reference, because they may outlive this object.
  std::shared_ptr<HistoryFetcher*> self_ = std::make_shared<HistoryFetcher*>(this);
};

}  // namespace tickwire
