#include "node/store_dispatcher.h"

#include <algorithm>
#include <utility>

#include "tickwire/random.h"

namespace tickwire {
namespace {

struct Policy {
  std::size_t max_started_count = 0;
  Duration queue_timeout;
  int resend_delay_factor = 0;  // Multiplies StoreOptions::resend_delay.
  Duration min_timeout;
  Duration max_timeout;
  // While the store has a queue, a call first waits for up to this multiple of the queueing delay.
  // The store serves in order of arrival, so only this lets other workers' failovers go first.
  int deferral_factor = 0;
};

// By StorePriority.
constexpr std::array<Policy, kStorePriorityCount> kPolicies{{{32, 2s, 1, 2s, 8s, 0},
                                                             {8, 1s, 2, 1s, 2s, 0},
                                                             {4, 10s, 3, 2s, 8s, 4},
                                                             {4, 10s, 5, 2s, 8s, 8}}};

// Several times etcd's usual latency. A failover's second attempt follows after this, because the
// machine that has failed may also have hosted a member.
constexpr Duration kHedgeDelay = 25ms;
constexpr Duration kMinQueueingDelay = 50ms;
constexpr Duration kMaxDeferral = 3s;
constexpr Duration kMinErrorBackoff = 25ms;
constexpr Duration kMaxBackoff = 500ms;
// Bounds the effect of a latency sample that includes a pause of this process.
constexpr Duration kMaxLatency = 1s;
// After this long without traffic, the latency and the silence say nothing about the store.
constexpr Duration kObservationLifetime = 2s;

const Policy& get_policy(const StoreRequest& request) {
  return kPolicies.at(static_cast<std::size_t>(request.priority));
}

}  // namespace

StoreDispatcher::StoreDispatcher(WorkerIo& io, Scheduler& scheduler, const StoreOptions& options)
    : io_(io),
      scheduler_(scheduler),
      options_(options),
      // Most of a request's cost falls on the member that receives it.
      preferred_member_index_(io.get_entropy().draw_id() % options.member_count),
      activity_time_(scheduler.get_now()) {}

void StoreDispatcher::submit(StoreRequest request, Callback callback) {
  if (attempts_.empty() && scheduler_.get_now() - activity_time_ > kObservationLifetime) {
    latency_ = {};
    silence_start_.reset();
  }
  const auto call = std::make_shared<Call>(Call{std::move(request), std::move(callback)});
  Queue& queue = queues_.at(static_cast<std::size_t>(call->request.priority));
  queue.waiting_calls.push_back(call);
  start_waiting_calls(call->request.priority);
  if (!call->is_started) {
    scheduler_.run_after(
        get_policy(call->request).queue_timeout, [this, weak = std::weak_ptr(call)] {
          if (const CallPointer queued = weak.lock(); queued && !queued->is_started) {
            finish_call(queued, {});
          }
        });
  }
}

void StoreDispatcher::start_waiting_calls(StorePriority priority) {
  Queue& queue = queues_.at(static_cast<std::size_t>(priority));
  for (; !queue.waiting_calls.empty(); queue.waiting_calls.pop_front()) {
    const CallPointer& call = queue.waiting_calls.front();
    if (!call->callback) {
      continue;
    }
    const Policy& policy = get_policy(call->request);
    if (queue.started_count == policy.max_started_count) {
      return;
    }
    ++queue.started_count;
    call->is_started = true;
    const Duration queueing_delay = latency_ - std::min(latency_, min_latency_);
    if (policy.deferral_factor == 0 || queueing_delay < kMinQueueingDelay) {
      start_call(call);
    } else {
      scheduler_.run_after(
          draw_duration({}, std::min(policy.deferral_factor * queueing_delay, kMaxDeferral)),
          [this, call] { start_call(call); });
    }
  }
}

// The timeout grows until it exceeds the store's latency. A store that answers every request too
// late would do no useful work.
void StoreDispatcher::start_call(const CallPointer& call) {
  const Policy& policy = get_policy(call->request);
  fail_call_at(call, scheduler_.get_now() + std::clamp(std::max(4 * latency_, 2 * get_silence()),
                                                       policy.min_timeout, policy.max_timeout));
  send_attempt(call, preferred_member_index_);
}

void StoreDispatcher::send_attempt(const CallPointer& call, std::size_t member_index) {
  const TimePoint now = scheduler_.get_now();
  activity_time_ = now;
  silence_start_ = silence_start_.value_or(now);
  call->member_index = member_index;
  ++call->attempt_count;
  attempts_.emplace(++last_attempt_id_, Attempt{call, member_index, now});
  io_.submit_store_attempt(last_attempt_id_, {call->request, member_index, call->deadline - now});

  const Duration delay = get_resend_delay(*call);
  scheduler_.run_after(draw_duration(delay * 3 / 4, delay),
                       [this, call, attempt_count = call->attempt_count] {
                         if (call->callback && call->attempt_count == attempt_count &&
                             call->error_count < options_.member_count &&
                             scheduler_.get_now() + kHedgeDelay < call->deadline) {
                           send_attempt(call, (call->member_index + 1) % options_.member_count);
                         }
                       });
}

// An election of about a second leaves the delay as configured.
Duration StoreDispatcher::get_resend_delay(const Call& call) const {
  const bool is_hedge =
      call.request.priority == StorePriority::kFailover && call.attempt_count == 1;
  const Duration backoff =
      std::max(options_.resend_delay, std::min(get_silence() / 4, kMaxBackoff));
  return std::max(3 * latency_, is_hedge && get_silence() < kObservationLifetime
                                    ? kHedgeDelay
                                    : get_policy(call.request).resend_delay_factor * backoff);
}

void StoreDispatcher::handle_response(std::uint64_t attempt_id, const StoreResponse& response) {
  const auto entry = attempts_.extract(attempt_id);
  if (entry.empty()) {
    return;
  }
  if (response.is_answered) {
    record_answer(entry.mapped());
    finish_call(entry.mapped().call, response);
  } else {
    handle_error(entry.mapped());
  }
}

void StoreDispatcher::record_answer(const Attempt& attempt) {
  silence_start_.reset();
  if (attempt.send_time >= sample_send_time_) {
    sample_send_time_ = attempt.send_time;
    latency_ = std::min(scheduler_.get_now() - attempt.send_time, kMaxLatency);
    min_latency_ = std::min(min_latency_, latency_);
    preferred_member_index_ = attempt.member_index;
  }
}

// A member refuses the connection, has no leader, or has just seen the leader change.
void StoreDispatcher::handle_error(const Attempt& attempt) {
  const CallPointer& call = attempt.call;
  if (attempt.member_index == preferred_member_index_ && attempt.send_time >= sample_send_time_) {
    preferred_member_index_ = (preferred_member_index_ + 1) % options_.member_count;
  }
  const TimePoint now = scheduler_.get_now();
  if (!call->callback || now + kHedgeDelay >= call->deadline) {
    return;
  }
  if (++call->error_count < options_.member_count) {
    send_attempt(call, select_next_member(*call, attempt.member_index));
  } else if (call->error_count == options_.member_count) {
    // The delay paces a caller that repeats its request as soon as it fails.
    const Duration backoff = std::clamp(get_silence() / 8, kMinErrorBackoff, kMaxBackoff);
    fail_call_at(call, now + draw_duration(backoff / 2, backoff));
  }
}

// Prefers a member that is not silent about an earlier attempt of `call`.
std::size_t StoreDispatcher::select_next_member(const Call& call, std::size_t failed_index) const {
  for (std::size_t offset = 1; offset < options_.member_count; ++offset) {
    const std::size_t index = (failed_index + offset) % options_.member_count;
    if (std::ranges::none_of(attempts_, [&](const auto& entry) {
          return entry.second.call.get() == &call && entry.second.member_index == index;
        })) {
      return index;
    }
  }
  return (failed_index + 1) % options_.member_count;
}

void StoreDispatcher::fail_call_at(const CallPointer& call, TimePoint time) {
  call->deadline = time;
  scheduler_.run_at(time, [this, call] { finish_call(call, {}); });
}

void StoreDispatcher::finish_call(const CallPointer& call, const StoreResponse& response) {
  const Callback callback = std::exchange(call->callback, nullptr);
  if (!callback) {
    return;
  }
  activity_time_ = scheduler_.get_now();
  queues_.at(static_cast<std::size_t>(call->request.priority)).started_count -=
      call->is_started ? 1 : 0;
  start_waiting_calls(call->request.priority);
  callback(response, scheduler_.get_now());
}

Duration StoreDispatcher::get_silence() const {
  return scheduler_.get_now() - silence_start_.value_or(scheduler_.get_now());
}

Duration StoreDispatcher::draw_duration(Duration min, Duration max) {
  return from_seconds(
      Random(io_.get_entropy().draw_id()).draw_real(to_seconds(min), to_seconds(max)));
}

}  // namespace tickwire
