#include "node/replica/history_fetcher.h"

#include <algorithm>

namespace tickwire {
namespace {

// Limits the transfer to 16 MB/s while the match runs, which is about a tenth of the CPU time of
// both workers.
constexpr std::size_t kMaxPacedBatchBytes = 32768;
constexpr Duration kRequestInterval = 2ms;
// If the saved tick does not advance for this long, the match is assumed to wait for this replica.
constexpr Duration kStallTime = 250ms;
constexpr std::size_t kMaxBatchBytes = 131072;
// The loss of one datagram loses a whole response, so each timeout reduces the batch size.
constexpr std::size_t kMinBatchBytes = 1024;
constexpr Duration kMinRequestTimeout = 10ms;
constexpr Duration kMaxRequestTimeout = 400ms;
constexpr int kFailuresPerSource = 4;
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
                       std::clamp(request.byte_count, kMinBatchBytes, kMaxBatchBytes),
                       [respond](const Result<EventLog>& batch) {
                         ReadHistoryRequest::Response response;
                         if (batch.is_ok()) {
                           ByteWriter writer(response.emplace());
                           batch->save(writer, batch->get_first_sequence(),
                                       batch->get_next_sequence());
                         }
                         respond(std::move(response));
                       });
}

HistoryFetcher::HistoryFetcher(WorkerContext& context, ReplicaEvents& events,
                               ReplicaJournal& journal, Handlers handlers)
    : context_(context),
      events_(events),
      journal_(journal),
      handlers_(std::move(handlers)),
      batch_bytes_(kMaxPacedBatchBytes / 4),
      timeout_(4 * kMinRequestTimeout) {
  schedule_request(context_.get_now());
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
  if (const Tick tick = handlers_.get_saved_tick(); tick != saved_tick_) {
    saved_tick_ = tick;
    stall_time_ = now + kStallTime;
  }
  batch_bytes_ = std::min(batch_bytes_, now < stall_time_ ? kMaxPacedBatchBytes : kMaxBatchBytes);
  const ReplicaEndpoint& source = sources[source_index_ % sources.size()];
  const auto [first, end] = events_.get_missing_range();
  context_.rpc.call(
      source.worker, ReadHistoryRequest{source.id, first, end, batch_bytes_}, {timeout_},
      [self = std::weak_ptr(self_), now](const Result<ReadHistoryRequest::Response>& response) {
        if (const auto fetcher = self.lock()) {
          (*fetcher)->handle_response(response, now);
        }
      });
}

void HistoryFetcher::handle_response(const Result<ReadHistoryRequest::Response>& response,
                                     TimePoint send_time) {
  const TimePoint now = context_.get_now();
  const auto [first, end] = events_.get_missing_range();
  EventLog batch(first);
  if (!response.is_ok() || !*response || !batch.load(**response) ||
      batch.get_next_sequence() == first || batch.get_next_sequence() > end) {
    batch_bytes_ = std::max(batch_bytes_ / 4, kMinBatchBytes);
    timeout_ = std::min(2 * timeout_, kMaxRequestTimeout);
    if (++failure_count_ % kFailuresPerSource == 0) {
      ++source_index_;
    }
    schedule_request(send_time + kMinRequestTimeout);
    return;
  }
  failure_count_ = 0;
  batch_bytes_ *= 2;
  timeout_ = std::clamp(2 * (now - send_time), kMinRequestTimeout, kMaxRequestTimeout);
  journal_.append_history({first, batch.get_next_sequence(), **response},
                          /*is_last=*/batch.get_next_sequence() == end);
  events_.append_history(batch);
  if (!events_.has_history()) {
    schedule_request(now < stall_time_ ? send_time + kRequestInterval : now);
  }
  std::function(handlers_.handle_progress)();  // A copy, because it may destroy this object.
}

}  // namespace tickwire
