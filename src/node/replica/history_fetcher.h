// Copies the events that precede a new replica's initial checkpoint at a bounded rate, from the
// other members or from the outbox files of former ones.
#pragma once

#include <map>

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
  struct Request {
    SequenceInterval events;
    TimePoint send_time;
    std::uint64_t number = 0;
  };

  [[nodiscard]] bool is_pipelined() const { return window_size_ >= 2; }
  [[nodiscard]] bool may_send_request() const;
  // Schedules the next request, if any may be sent, for `time` or later.
  void schedule_request(TimePoint time);
  void send_request();
  void handle_failure(bool is_timeout, TimePoint send_time);
  void handle_response(const Result<ReadHistoryRequest::Response>& response,
                       const Request& request);
  void adapt_window(Duration response_time);
  void reduce_window(double size);
  // Appends those of `received_batches_` that continue the history.
  void append_batches();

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
  // The parts of the missing events that are neither requested nor received, as first and end.
  std::map<EventSequence, EventSequence> unrequested_ranges_;
  std::map<EventSequence, std::pair<EventLog, Bytes>> received_batches_;  // By their first event.
  std::size_t pending_request_count_ = 0;
  double window_size_ = 1;  // The limit of `pending_request_count_`.
  // What a fast response adds to a window below 2. It falls each time that pipelining fails.
  double probe_step_ = 1;
  EventSequence batch_event_count_ = 1;  // The expected number of events in `batch_bytes_`.
  Duration min_response_time_ = Duration::max();  // Since the last failure.
  std::uint64_t last_request_number_ = 0;
  // The last request before the last failure. Those up to it count as the same failure.
  std::uint64_t failed_request_number_ = 0;
  TimePoint next_request_time_ = TimePoint::min();  // The earliest.
  bool is_request_scheduled_ = false;
  Duration timeout_;
  TimePoint report_time_;  // When the lack of progress is reported.
  // Callbacks hold a weak reference, because they may outlive this object.
  std::shared_ptr<HistoryFetcher*> self_ = std::make_shared<HistoryFetcher*>(this);
};

}  // namespace tickwire
