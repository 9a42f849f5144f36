#include "node/replica/history_fetcher.h"

#include <algorithm>

namespace tickwire {
namespace {

// Limits the transfer to 16 MB/s, which is about a tenth of the CPU time of both workers.
constexpr Duration kRequestInterval = 2ms;
// The loss of one datagram loses a whole response, so each timeout reduces the batch size.
constexpr std::size_t kMinBatchBytes = 1024;
constexpr Duration kMinRequestTimeout = 10ms;
constexpr Duration kMaxRequestTimeout = 2s;  // For a source with a slow disk.
constexpr int kTimeoutsPerSource = 4;
constexpr Duration kMaxRetryInterval = 400ms;
constexpr Duration kReportDelay = 30s;
// Bounds the unsynced history, which would lengthen the fsyncs of other matches.
constexpr std::size_t kMaxUndurableBatchCount = 16;

}  // namespace

void answer_history_request(ReplicaEvents* events, const ReadHistoryRequest& request,
                            const Callback<ReadHistoryRequest::Response>& respond) {
  if (events == nullptr) {
    respond(std::nullopt);
    return;
  }
  events->read_history(request.first_sequence, request.end_sequence,
                       std::clamp(request.byte_count, kMinBatchBytes, kMaxHistoryBatchBytes),
                       [respond](const Result<EventLog>& batch) {
                         respond(batch.is_ok() ? std::optional(batch->save_all()) : std::nullopt);
                       });
}

HistoryFetcher::HistoryFetcher(WorkerContext& context, ReplicaEvents& events,
                               ReplicaJournal& journal, const MatchSpec& spec, Handlers handlers)
    : context_(context),
      events_(events),
      journal_(journal),
      match_id_(spec.match_id),
      incarnation_(spec.identity.incarnation),
      handlers_(std::move(handlers)),
      batch_bytes_(kMaxHistoryBatchBytes / 4),
      timeout_(4 * kMinRequestTimeout),
      report_time_(context.get_now() + kReportDelay) {
  schedule_request(context_.get_now());
}

void HistoryFetcher::add_archive_source(const WorkerEndpoint& worker) {
  const auto known = std::ranges::find(archive_sources_, worker.node, &WorkerEndpoint::node);
  (known == archive_sources_.end() ? archive_sources_.emplace_back() : *known) = worker;
}

void HistoryFetcher::schedule_request(TimePoint time) {
  context_.scheduler.run_at(time, [self = std::weak_ptr(self_)] {
    if (const auto fetcher = self.lock()) {
      (*fetcher)->send_request();
    }
  });
}

void HistoryFetcher::send_request() {
  const TimePoint now = context_.get_now();
  const std::vector<ReplicaEndpoint> sources = handlers_.list_sources();
  if (sources.empty() || events_.is_spool_behind() ||
      journal_.count_undurable_history_records() >= kMaxUndurableBatchCount) {
    schedule_request(now + kRequestInterval);
    return;
  }
  const auto [first, end] = events_.get_missing_range();
  const auto handle_answer = [self = std::weak_ptr(self_),
                              now](const Result<ReadHistoryRequest::Response>& response) {
    if (const auto fetcher = self.lock()) {
      (*fetcher)->handle_response(response, now);
    }
  };
  source_index_ %= sources.size() + archive_sources_.size();
  if (source_index_ < sources.size()) {
    const ReplicaEndpoint& source = sources[source_index_];
    context_.rpc.call(source.worker, ReadHistoryRequest{source.id, first, end, batch_bytes_},
                      {timeout_}, handle_answer);
  } else {
    context_.rpc.call(
        archive_sources_[source_index_ - sources.size()],
        ReadArchivedHistoryRequest{match_id_, incarnation_, *events_.get_missing_history_term(),
                                   first, end, batch_bytes_},
        {timeout_}, handle_answer);
  }
}

void HistoryFetcher::handle_failure(bool is_timeout, TimePoint send_time) {
  ++failure_count_;
  if (!is_timeout || timeout_ > kMaxRetryInterval || failure_count_ % kTimeoutsPerSource == 0) {
    ++source_index_;
  }
  if (is_timeout) {
    batch_bytes_ = std::max(batch_bytes_ / 4, kMinBatchBytes);
    timeout_ = std::min(2 * timeout_, kMaxRequestTimeout);
  }
  if (context_.get_now() >= report_time_) {
    report_time_ = kNever;
    const auto [first, end] = events_.get_missing_range();
    context_.io.report_event(
        {.kind = NodeEventKind::kArchiveError,
         .time = context_.get_now(),
         .match_id = match_id_,
         .detail = fmt::format("no running node supplies the events {} to {}; restart the nodes of "
                               "the match's earlier replicas on their data directories",
                               first, end - 1)});
  }
  schedule_request(send_time + std::min(failure_count_ * kMinRequestTimeout, kMaxRetryInterval));
}

void HistoryFetcher::handle_response(const Result<ReadHistoryRequest::Response>& response,
                                     TimePoint send_time) {
  const TimePoint now = context_.get_now();
  const auto [first, end] = events_.get_missing_range();
  EventLog batch(first);
  if (!response.is_ok() || !*response || !batch.load(**response) ||
      batch.get_next_sequence() == first || batch.get_next_sequence() > end) {
    handle_failure(response.get_status().get_code() == StatusCode::kUnavailable, send_time);
    return;
  }
  failure_count_ = 0;
  report_time_ = now + kReportDelay;
  batch_bytes_ = std::min(2 * batch_bytes_, kMaxHistoryBatchBytes);
  timeout_ = std::clamp(2 * (now - send_time), kMinRequestTimeout, kMaxRequestTimeout);
  journal_.append_history({first, batch.get_next_sequence(), **response},
                          /*is_last=*/batch.get_next_sequence() == end);
  events_.append_history(batch);
  if (!events_.has_history()) {
    schedule_request(send_time + kRequestInterval);
  }
  std::function(handlers_.handle_progress)();  // A copy, because it may destroy this object.
}

}  // namespace tickwire
