#include "runtime/etcd_client.h"

#include <algorithm>

#include "runtime/etcd_gateway.h"
#include "runtime/system.h"

namespace tickwire {
namespace {

constexpr int kMaxConnectionsPerMember = 64;
constexpr Duration kMaxAdaptiveTimeout = 1s;
// Paces a caller that repeats a request as soon as it fails.
constexpr Duration kMinFailureLatency = 25ms;

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options, Observer observer, const FaultFile* faults)
    : options_(std::move(options)),
      observer_(std::move(observer)),
      faults_(faults),
      members_(options_.endpoints.size()),
      http_client_(options_.tls, kMaxConnectionsPerMember) {
  check(!members_.empty(), "EtcdOptions::endpoints is empty");
}

void EtcdClient::submit(StoreRequest request, Callback callback) {
  Attempt attempt{std::move(request), std::move(callback), read_monotonic_clock()};
  http_client_.schedule_task(TimePoint(), [this, attempt = std::move(attempt)]() mutable {
    send_attempt(std::move(attempt));
  });
}

void EtcdClient::send_attempt(Attempt attempt) {
  if (load_faults(faults_).drops_cluster_output) {
    fail_attempt(std::move(attempt), {StatusCode::kUnavailable, "injected fault"}, get_timeout());
    return;
  }
  const std::size_t member_index = select_member();
  HttpCall call = encode_etcd_request(attempt.request, options_.key_prefix);
  call.url = options_.endpoints[member_index] + call.url;
  call.timeout = get_timeout();
  http_client_.submit(std::move(call), [this, member_index, attempt = std::move(attempt)](
                                           const HttpReply& reply) mutable {
    handle_reply(std::move(attempt), member_index, reply);
  });
}

void EtcdClient::handle_reply(Attempt attempt, std::size_t member_index, const HttpReply& reply) {
  if (load_faults(faults_).drops_cluster_input) {
    fail_attempt(std::move(attempt), {StatusCode::kUnavailable, "injected fault"}, get_timeout());
    return;
  }
  Result<std::vector<StoreEntry>> entries = decode_etcd_reply(reply, options_.key_prefix);
  members_[member_index].is_suspect = !reply.transport_status.is_ok();
  if (entries.is_ok()) {
    last_success_latency_ = read_monotonic_clock() - attempt.start_time;
    first_failure_time_.reset();
    failing_duration_ = {};
    if (observer_) {
      observer_({}, last_success_latency_);
    }
    attempt.callback({.is_answered = true, .entries = std::move(*entries)});
    return;
  }
  if (member_index == preferred_index_) {
    preferred_index_ = (member_index + 1) % members_.size();
  }
  if (!reply.was_sent && ++attempt.refused_connection_count < members_.size()) {
    send_attempt(std::move(attempt));
  } else {
    fail_attempt(std::move(attempt), entries.get_status(), kMinFailureLatency);
  }
}

void EtcdClient::fail_attempt(Attempt attempt, const Status& status, Duration min_latency) {
  const TimePoint now = read_monotonic_clock();
  first_failure_time_ = first_failure_time_.value_or(now);
  failing_duration_ = now - *first_failure_time_;
  if (observer_) {
    observer_(status, now - attempt.start_time);
  }
  http_client_.schedule_task(attempt.start_time + min_latency,
                             [callback = std::move(attempt.callback)] { callback({}); });
}

std::size_t EtcdClient::select_member() {
  std::optional<std::size_t> selected_index;
  for (std::size_t offset = 0; offset < members_.size(); ++offset) {
    const std::size_t index = (preferred_index_ + offset) % members_.size();
    if (members_[index].is_suspect) {
      probe_member(index);
    } else if (!selected_index) {
      selected_index = index;
    }
  }
  preferred_index_ = selected_index.value_or(preferred_index_);
  return preferred_index_;
}

// A member answers this from its own memory. That tells a follower whose request hung during an
// election from a member that is dead or paused.
void EtcdClient::probe_member(std::size_t member_index) {
  if (std::exchange(members_[member_index].is_probe_pending, true)) {
    return;
  }
  http_client_.submit(
      {.url = options_.endpoints[member_index] + "/version", .timeout = kMaxAdaptiveTimeout},
      [this, member_index](const HttpReply& reply) {
        members_[member_index] = {.is_suspect = !reply.transport_status.is_ok()};
      });
}

// An election of a second or so leaves the timeout about as configured.
Duration EtcdClient::get_timeout() const {
  const Duration adaptive_timeout = std::max(2 * last_success_latency_, failing_duration_ / 6);
  return std::max(options_.request_timeout, std::min(adaptive_timeout, kMaxAdaptiveTimeout));
}

}  // namespace tickwire
