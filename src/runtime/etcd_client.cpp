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
// Several times etcd's usual latency.
constexpr Duration kMinHedgeDelay = 25ms;
// With more, second copies could overload etcd. One that succeeds redirects all later requests.
constexpr std::size_t kMaxPendingCallsForHedging = 16;

// A copy of a comparison with a revision cannot commit once either copy is answered, because
// revisions are never reused. A late copy of any other write could undo a later request.
bool is_safe_to_duplicate(const StoreRequest& request) {
  using Kind = StoreRequest::Kind;
  return request.kind == Kind::kGet || request.kind == Kind::kList ||
         (request.kind != Kind::kPut && request.expected_revision != 0);
}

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
  const auto attempt = std::make_shared<Attempt>(
      Attempt{std::move(request), std::move(callback), read_monotonic_clock()});
  http_client_.schedule_task(TimePoint(), [this, attempt] { start_attempt(attempt); });
}

void EtcdClient::start_attempt(const std::shared_ptr<Attempt>& attempt) {
  attempt->deadline = read_monotonic_clock() + get_timeout();
  if (load_faults(faults_).drops_cluster_output) {
    fail_attempt(*attempt, {StatusCode::kUnavailable, "injected fault"}, attempt->deadline);
    return;
  }
  preferred_index_ = select_member(preferred_index_);
  send_call(attempt, preferred_index_);
  if (members_.size() == 1 || !is_safe_to_duplicate(attempt->request)) {
    return;
  }
  const TimePoint hedge_time =
      attempt->start_time + std::max(kMinHedgeDelay, 2 * last_success_latency_);
  http_client_.schedule_task(hedge_time, [this, attempt] { send_hedged_call(attempt); });
}

void EtcdClient::send_hedged_call(const std::shared_ptr<Attempt>& attempt) {
  if (!attempt->callback || pending_call_count_ > kMaxPendingCallsForHedging) {
    return;
  }
  if (const std::size_t index = select_member(attempt->member_index + 1);
      index != attempt->member_index) {
    send_call(attempt, index);
  }
}

void EtcdClient::send_call(const std::shared_ptr<Attempt>& attempt, std::size_t member_index) {
  HttpCall call = encode_etcd_request(attempt->request, options_.key_prefix);
  call.url = options_.endpoints[member_index] + call.url;
  call.timeout = std::max<Duration>(attempt->deadline - read_monotonic_clock(), 1ms);
  attempt->member_index = member_index;
  ++attempt->pending_call_count;
  ++pending_call_count_;
  http_client_.submit(std::move(call), [this, attempt, member_index](const HttpReply& reply) {
    --attempt->pending_call_count;
    --pending_call_count_;
    members_[member_index].is_suspect = !reply.transport_status.is_ok();
    if (attempt->callback) {
      handle_reply(attempt, member_index, reply);
    }
  });
}

void EtcdClient::handle_reply(const std::shared_ptr<Attempt>& attempt, std::size_t member_index,
                              const HttpReply& reply) {
  if (load_faults(faults_).drops_cluster_input) {
    fail_attempt(*attempt, {StatusCode::kUnavailable, "injected fault"}, attempt->deadline);
    return;
  }
  Result<std::vector<StoreEntry>> entries = decode_etcd_reply(reply, options_.key_prefix);
  if (entries.is_ok()) {
    preferred_index_ = member_index;
    complete_attempt(*attempt, std::move(*entries));
    return;
  }
  if (member_index == preferred_index_) {
    preferred_index_ = (member_index + 1) % members_.size();
  }
  if (!reply.was_sent && ++attempt->refused_connection_count < members_.size()) {
    send_call(attempt, select_member(member_index + 1));
  } else if (attempt->pending_call_count == 0) {
    fail_attempt(*attempt, entries.get_status(), attempt->start_time + kMinFailureLatency);
  }
}

void EtcdClient::complete_attempt(Attempt& attempt, std::vector<StoreEntry> entries) {
  last_success_latency_ = read_monotonic_clock() - attempt.start_time;
  first_failure_time_.reset();
  failing_duration_ = {};
  if (observer_) {
    observer_({}, last_success_latency_);
  }
  std::exchange(attempt.callback, nullptr)({.is_answered = true, .entries = std::move(entries)});
}

void EtcdClient::fail_attempt(Attempt& attempt, const Status& status, TimePoint response_time) {
  const TimePoint now = read_monotonic_clock();
  first_failure_time_ = first_failure_time_.value_or(now);
  failing_duration_ = now - *first_failure_time_;
  if (observer_) {
    observer_(status, now - attempt.start_time);
  }
  http_client_.schedule_task(
      response_time, [callback = std::exchange(attempt.callback, nullptr)] { callback({}); });
}

// Returns the first member from `first_index` on that is not suspect, if there is one.
std::size_t EtcdClient::select_member(std::size_t first_index) {
  std::optional<std::size_t> selected_index;
  for (std::size_t offset = 0; offset < members_.size(); ++offset) {
    const std::size_t index = (first_index + offset) % members_.size();
    if (members_[index].is_suspect) {
      probe_member(index);
    } else if (!selected_index) {
      selected_index = index;
    }
  }
  return selected_index.value_or(first_index % members_.size());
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
