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
constexpr std::int64_t kMaxWindowSize = 32;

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
  unrequested_ranges_.insert(events_.get_missing_range());
  schedule_request(context_.get_now());
}

void HistoryFetcher::add_archive_source(const WorkerEndpoint& worker) {
  const auto known = std::ranges::find(archive_sources_, worker.node, &WorkerEndpoint::node);
  (known == archive_sources_.end() ? archive_sources_.emplace_back() : *known) = worker;
}

// The received batches wait for the first missing event, so its request ignores the window.
bool HistoryFetcher::may_send_request() const {
  return !unrequested_ranges_.empty() &&
         (unrequested_ranges_.begin()->first == events_.get_missing_range().first ||
          (pending_request_count_ < static_cast<std::size_t>(window_size_) &&
           std::ssize(received_batches_) < kMaxWindowSize));
}

void HistoryFetcher::schedule_request(TimePoint time) {
  next_request_time_ = std::max(next_request_time_, time);
  if (!may_send_request() || std::exchange(is_request_scheduled_, true)) {
    return;
  }
  context_.scheduler.run_at(next_request_time_, [self = std::weak_ptr(self_)] {
    if (const auto fetcher = self.lock()) {
      (*fetcher)->is_request_scheduled_ = false;
      (*fetcher)->send_request();
    }
  });
}

void HistoryFetcher::send_request() {
  const TimePoint now = context_.get_now();
  if (now < next_request_time_ || !may_send_request()) {
    schedule_request(now);
    return;
  }
  const std::vector<ReplicaEndpoint> sources = handlers_.list_sources();
  if (sources.empty() || events_.is_spool_behind() ||
      journal_.count_undurable_history_records() >= kMaxUndurableBatchCount) {
    schedule_request(now + kRequestInterval);
    return;
  }
  const auto range = unrequested_ranges_.extract(unrequested_ranges_.begin());
  const EventSequence first = range.key();
  const EventSequence end =
      is_pipelined() ? std::min(range.mapped(), first + batch_event_count_) : range.mapped();
  if (end < range.mapped()) {
    unrequested_ranges_.emplace(end, range.mapped());
  }
  ++pending_request_count_;
  const Request request{{first, end}, now, ++last_request_number_};
  const auto handle_answer = [self = std::weak_ptr(self_),
                              request](const Result<ReadHistoryRequest::Response>& response) {
    if (const auto fetcher = self.lock()) {
      (*fetcher)->handle_response(response, request);
    }
  };
  const Duration timeout = is_pipelined() ? 2 * timeout_ : timeout_;
  source_index_ %= sources.size() + archive_sources_.size();
  if (source_index_ < sources.size()) {
    const ReplicaEndpoint& source = sources[source_index_];
    context_.rpc.call(source.worker, ReadHistoryRequest{source.id, first, end, batch_bytes_},
                      {timeout}, handle_answer);
  } else {
    context_.rpc.call(
        archive_sources_[source_index_ - sources.size()],
        ReadArchivedHistoryRequest{match_id_, incarnation_, *events_.get_missing_history_term(),
                                   first, end, batch_bytes_},
        {timeout}, handle_answer);
  }
  // Concurrent requests get about half a batch each, because a response ends with a spooled page.
  schedule_request(now + (is_pipelined() ? kRequestInterval / 2 : kRequestInterval));
}

void HistoryFetcher::handle_failure(bool is_timeout, TimePoint send_time) {
  ++failure_count_;
  reduce_window(1);
  min_response_time_ = Duration::max();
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
                                     const Request& request) {
  const TimePoint now = context_.get_now();
  const auto [first, end] = request.events;
  const bool is_current = request.number > failed_request_number_;
  --pending_request_count_;
  EventLog batch(first);
  if (!response.is_ok() || !*response || !batch.load(**response) ||
      batch.get_next_sequence() == first || batch.get_next_sequence() > end) {
    unrequested_ranges_.emplace(first, end);
    const bool is_timeout = response.get_status().get_code() == StatusCode::kUnavailable;
    if (is_current) {
      failed_request_number_ = last_request_number_;
      if (is_pipelined() && !is_timeout) {
        reduce_window(window_size_ * 3 / 4);  // The source limits its pending reads.
      } else {
        handle_failure(is_timeout, request.send_time);
      }
    }
    schedule_request(now);
    return;
  }
  report_time_ = now + kReportDelay;
  if (is_current) {
    failure_count_ = 0;
    timeout_ = std::clamp(2 * (now - request.send_time), kMinRequestTimeout, kMaxRequestTimeout);
    adapt_window(now - request.send_time);
    batch_bytes_ = std::min(2 * batch_bytes_, kMaxHistoryBatchBytes);
    // The margin avoids most short responses, each of which needs a further request.
    batch_event_count_ = std::max<EventSequence>(
        (batch.get_next_sequence() - first) * (batch_bytes_ / 4 * 3) / (*response)->size(), 1);
  }
  if (batch.get_next_sequence() < end) {
    unrequested_ranges_.emplace(batch.get_next_sequence(), end);
  }
  received_batches_.try_emplace(first, std::move(batch), **response);
  append_batches();
  schedule_request(now);
  std::function(handlers_.handle_progress)();  // A copy, because it may destroy this object.
}

// Concurrent requests help only if the round trip limits the rate. If the link's rate or the
// source's disk does, they take longer than a single one.
void HistoryFetcher::adapt_window(Duration response_time) {
  min_response_time_ = std::min(min_response_time_, response_time);
  if (response_time > min_response_time_ * 3 / 2 + 2 * kRequestInterval) {
    reduce_window(window_size_ - 1);
  } else if (batch_bytes_ == kMaxHistoryBatchBytes) {
    const auto max_size = std::min(1 + 2 * (min_response_time_ / kRequestInterval), kMaxWindowSize);
    window_size_ = std::min(window_size_ + (is_pipelined() ? 1 / window_size_ : probe_step_),
                            static_cast<double>(max_size));
    probe_step_ = window_size_ >= 4 ? 1 : probe_step_;
  }
}

void HistoryFetcher::reduce_window(double size) {
  probe_step_ /= is_pipelined() && size < 2 ? 4 : 1;
  window_size_ = size < 2 ? 1 : size;
}

void HistoryFetcher::append_batches() {
  while (!received_batches_.empty() &&
         received_batches_.begin()->first == events_.get_missing_range().first) {
    const auto [first, end] = events_.get_missing_range();
    const auto node = received_batches_.extract(first);
    const auto& [batch, bytes] = node.mapped();
    journal_.append_history({first, batch.get_next_sequence(), bytes},
                            /*is_last=*/batch.get_next_sequence() == end);
    events_.append_history(batch);
  }
}

}  // namespace tickwire
