#include "node/services/store_dispatcher.h"

#include <algorithm>
#include <utility>

#include "tickwire/random.h"

namespace tickwire {
namespace {

struct Policy {
  std::size_t max_call_count = 0;  // In progress at once.
  // The store serves in order of arrival, so one worker's request gets ahead of another's only if
  // that one is not sent. With this queueing delay, one call is in progress at a time. The number
  // falls with the square of the delay, and a pause between calls makes up a fraction.
  Duration single_call_delay;
  Duration max_pause;
  Duration queue_timeout;
  int resend_delay_factor = 0;  // Multiplies StoreOptions::resend_delay.
  Duration min_timeout;
  Duration max_timeout;
  Duration max_error_delay;  // Until the repeat of an attempt that has failed.
};

// By StorePriority.
constexpr std::array<Policy, kStorePriorityCount> kPolicies{{{32, 10s, 0s, 2s, 1, 2s, 8s, 0s},
                                                             {4, 500ms, 1s, 10s, 3, 2s, 8s, 8s},
                                                             {8, 250ms, 3s, 1s, 2, 1s, 2s, 100ms},
                                                             {4, 150ms, 2s, 10s, 5, 2s, 8s, 8s},
                                                             {4, 100ms, 8s, 10s, 8, 2s, 8s, 8s}}};

// Several times etcd's usual latency. A failover's second attempt follows after this, because the
// machine that has failed may also have hosted a member.
constexpr Duration kHedgeDelay = 25ms;
constexpr std::size_t kHandoverHedgeCount = 3;
// A worker without a recent answer starts carefully, because the whole fleet may be starting too.
constexpr Duration kUnknownQueueingDelay = 200ms;
// Even after its caller has given up, the answer to a first attempt measures the latency.
constexpr Duration kFirstAttemptTimeout = 8s;
constexpr Duration kMinErrorBackoff = 25ms;
constexpr Duration kMaxBackoff = 500ms;
// Bounds the effect of a latency sample that includes a pause of this process.
constexpr Duration kMaxLatency = 1500ms;
// After this long without traffic, the latency and the silence say nothing about the store.
constexpr Duration kObservationLifetime = 2s;

const Policy& get_policy(StorePriority priority) {
  return kPolicies.at(static_cast<std::size_t>(priority));
}

bool is_failover_write(const StoreRequest& request) {
  return request.priority == StorePriority::kFailover &&
         request.kind == StoreRequest::Kind::kCompareAndSwap;
}

double compute_call_count(const Policy& policy, Duration queueing_delay) {
  const double ratio =
      to_seconds(policy.single_call_delay) / to_seconds(std::max<Duration>(queueing_delay, 1ms));
  return std::min(ratio * ratio, static_cast<double>(policy.max_call_count));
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
  if (scheduler_.get_now() - activity_time_ > kObservationLifetime + 4 * get_latency() &&
      std::ranges::count(queues_, 0U, &Queue::started_count) == std::ssize(queues_)) {
    latency_.reset();
    silence_start_.reset();
  }
  const auto call = std::make_shared<Call>(Call{std::move(request), std::move(callback)});
  Queue& queue = queues_.at(static_cast<std::size_t>(call->request.priority));
  queue.waiting_calls.push_back(call);
  start_waiting_calls(call->request.priority);
  if (!call->is_started) {
    scheduler_.run_after(
        get_policy(call->request.priority).queue_timeout, [this, weak = std::weak_ptr(call)] {
          if (const CallPointer queued = weak.lock(); queued && !queued->is_started) {
            finish_call(queued, {});
          }
        });
  }
}

bool StoreDispatcher::poll_availability(Duration max_age) {
  const bool is_available = answer_time_ >= scheduler_.get_now() - max_age;
  if (!is_available && !std::exchange(is_polling_availability_, true)) {
    submit({.key = kAvailabilityKey, .priority = StorePriority::kMembership},
           [this](const StoreResponse&, TimePoint) { is_polling_availability_ = false; });
  }
  return is_available;
}

void StoreDispatcher::start_waiting_calls(StorePriority priority) {
  Queue& queue = queues_.at(static_cast<std::size_t>(priority));
  for (; !queue.waiting_calls.empty(); queue.waiting_calls.pop_front()) {
    const CallPointer& call = queue.waiting_calls.front();
    if (!call->callback) {
      continue;
    }
    const Policy& policy = get_policy(call->request.priority);
    if (queue.started_count >= get_call_limit(call->request.priority)) {
      return;
    }
    ++queue.started_count;
    call->is_started = true;
    // One stall of the store must not pause a request for which someone waits.
    const Duration delay = get_queueing_delay(call->request.priority <= StorePriority::kInteractive
                                                  ? std::min(get_latency(), earlier_latency_)
                                                  : get_latency());
    const double pause_factor = 1 / compute_call_count(policy, delay) - 1;
    if (pause_factor <= 0) {
      start_call(call);
    } else {
      const Duration max_pause = from_seconds(2 * pause_factor * to_seconds(delay));
      scheduler_.run_after(draw_duration({}, std::min(max_pause, policy.max_pause)),
                           [this, call] { start_call(call); });
    }
  }
}

std::size_t StoreDispatcher::get_call_limit(StorePriority priority) const {
  const Policy& policy = get_policy(priority);
  if (priority == StorePriority::kFailover) {
    return policy.max_call_count;
  }
  const Duration delay =
      std::max(latency_ ? get_queueing_delay(*latency_) : kUnknownQueueingDelay, get_silence());
  return std::max<std::size_t>(static_cast<std::size_t>(compute_call_count(policy, delay)), 1);
}

// The timeout grows until it exceeds the store's latency. A store that answers every request too
// late would do no useful work.
void StoreDispatcher::start_call(const CallPointer& call) {
  const Policy& policy = get_policy(call->request.priority);
  fail_call_at(call,
               scheduler_.get_now() + std::clamp(std::max(4 * get_latency(), 2 * get_silence()),
                                                 policy.min_timeout, policy.max_timeout));
  send_attempt(call, preferred_member_index_);
}

void StoreDispatcher::send_attempt(const CallPointer& call, std::size_t member_index) {
  const TimePoint now = scheduler_.get_now();
  activity_time_ = now;
  silence_start_ = silence_start_.value_or(now);
  ++call->attempt_count;
  attempts_.emplace(++last_attempt_id_, Attempt{call, member_index, now, store_revision_});
  io_.submit_store_attempt(
      last_attempt_id_, {call->request, member_index,
                         call->attempt_count == 1 ? kFirstAttemptTimeout : call->deadline - now});
  call->member_index = member_index;
  call->send_time = now;
  plan_repeat(call);
}

void StoreDispatcher::plan_repeat(const CallPointer& call) {
  const Duration max_delay = get_resend_delay(*call);
  const Duration delay = draw_duration(max_delay * 3 / 4, max_delay);
  if (call->request.is_handover) {
    resend_after(call, delay, (call->member_index + 1) % options_.member_count);
  } else {
    repeat_after(call, delay);
  }
  // The end of an election fails the reads that wait for it, but leaves a write without an answer.
  if (call->attempt_count > 1 && is_failover_write(call->request)) {
    poll_availability(kHedgeDelay);
  }
}

// Resends `call` to the next member if it is unanswered after `delay` and after 1.5 times the
// current latency. One resent call shows whether the member is down or has a queue, so other calls
// wait for its answer. Cancels the call's earlier resend timer.
void StoreDispatcher::repeat_after(const CallPointer& call, Duration delay) {
  const TimePoint plan_time = scheduler_.get_now();
  scheduler_.run_after(delay, [this, call, plan_time, resend_id = ++call->resend_id] {
    if (!can_resend(*call, resend_id)) {
      return;
    }
    const TimePoint now = scheduler_.get_now();
    const TimePoint due_time = call->send_time + get_latency() * 3 / 2;
    if (now < due_time) {
      repeat_after(call, due_time - now);
    } else if (repeat_time_ > std::max(plan_time, answer_time_) &&
               repeat_member_index_ != call->member_index) {
      ++call->attempt_count;
      plan_repeat(call);
      std::erase_if(deferred_calls_,
                    [this](const auto& entry) { return !can_resend(*entry.first, entry.second); });
      deferred_calls_.emplace_back(call, call->resend_id);
    } else {
      repeat_time_ = now;
      repeat_member_index_ = (call->member_index + 1) % options_.member_count;
      send_attempt(call, repeat_member_index_);
    }
  });
}

// Resends `call` after `delay`, regardless of the latency. Cancels the call's earlier resend timer.
void StoreDispatcher::resend_after(const CallPointer& call, Duration delay,
                                   std::size_t member_index) {
  scheduler_.run_after(delay, [this, call, member_index, resend_id = ++call->resend_id] {
    if (can_resend(*call, resend_id)) {
      send_attempt(call, member_index);
    }
  });
}

bool StoreDispatcher::can_resend(const Call& call, std::size_t resend_id) const {
  return call.callback && call.resend_id == resend_id && call.error_count < options_.member_count &&
         scheduler_.get_now() + kHedgeDelay < call.deadline;
}

Duration StoreDispatcher::get_resend_delay(const Call& call) const {
  const bool is_failover = call.request.priority == StorePriority::kFailover;
  const bool is_outage = get_silence() >= kObservationLifetime;
  Duration delay = options_.resend_delay * get_policy(call.request.priority).resend_delay_factor;
  const std::size_t hedge_count = call.request.is_handover ? kHandoverHedgeCount : 1;
  if (is_failover && call.attempt_count <= hedge_count && !is_outage) {
    delay = kHedgeDelay;
  } else if (call.attempt_count > (is_failover ? hedge_count + 1 : 1) || is_outage) {
    delay *= 2;
  }
  return std::max(delay, 2 * get_latency());
}

void StoreDispatcher::handle_response(std::uint64_t attempt_id, const StoreResponse& response) {
  const auto entry = attempts_.extract(attempt_id);
  if (entry.empty()) {
    return;
  }
  if (response.is_answered) {
    has_alarm_ = response.has_alarm;
    record_answer(entry.mapped());
    detect_rollback(entry.mapped(), response);
    finish_call(entry.mapped().call, response);
    for (const auto& [call, resend_id] : std::exchange(deferred_calls_, {})) {
      if (can_resend(*call, resend_id)) {
        repeat_after(call, {});
      }
    }
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      start_waiting_calls(static_cast<StorePriority>(index));
    }
  } else {
    handle_error(entry.mapped());
  }
}

void StoreDispatcher::record_answer(const Attempt& attempt) {
  silence_start_.reset();
  answer_time_ = scheduler_.get_now();
  if (attempt.send_time >= sample_send_time_) {
    if (attempt.send_time >= sample_answer_time_) {
      earlier_latency_ = get_latency();
      sample_answer_time_ = scheduler_.get_now();
    }
    sample_send_time_ = attempt.send_time;
    latency_ = std::min(scheduler_.get_now() - attempt.send_time, kMaxLatency);
    min_latency_ = std::min(min_latency_, *latency_);
    preferred_member_index_ = attempt.member_index;
  }
}

// Every request is linearizable, so even a lagging member answers with at least the revision of all
// responses that preceded the attempt.
void StoreDispatcher::detect_rollback(const Attempt& attempt, const StoreResponse& response) {
  const bool is_other_cluster = cluster_id_ != 0 && cluster_id_ != response.cluster_id;
  cluster_id_ = response.cluster_id;
  if (!is_other_cluster && response.store_revision >= attempt.min_store_revision) {
    store_revision_ = std::max(store_revision_, response.store_revision);
    return;
  }
  store_revision_ = response.store_revision;
  for (auto& [id, pending] : attempts_) {
    pending.min_store_revision = 0;
  }
  is_recovering_from_rollback_ = true;
  if (rollback_handler_) {
    rollback_handler_();
  }
}

// A member refuses the connection, has no leader, or has just seen the leader change.
void StoreDispatcher::handle_error(const Attempt& attempt) {
  const CallPointer& call = attempt.call;
  if (attempt.member_index == preferred_member_index_ && attempt.send_time >= sample_send_time_) {
    preferred_member_index_ = (preferred_member_index_ + 1) % options_.member_count;
  }
  const TimePoint now = scheduler_.get_now();
  if (call->request.kind == StoreRequest::Kind::kGet && now - attempt.send_time > kHedgeDelay) {
    resend_failover_writes(attempt.member_index);
  }
  if (!call->callback || now + kHedgeDelay >= call->deadline) {
    return;
  }
  if (++call->error_count < options_.member_count) {
    // An election fails the waiting reads of the whole fleet at once. The failovers go first.
    const Duration delay =
        std::min(now - attempt.send_time, get_policy(call->request.priority).max_error_delay);
    resend_after(call, draw_duration(delay / 2, delay),
                 select_next_member(*call, attempt.member_index));
  } else if (call->error_count == options_.member_count) {
    // The delay paces a caller that repeats its request as soon as it fails.
    const Duration backoff = std::clamp(get_silence() / 8, kMinErrorBackoff, kMaxBackoff);
    fail_call_at(call, now + draw_duration(backoff / 2, backoff));
  }
}

void StoreDispatcher::resend_failover_writes(std::size_t member_index) {
  for (const auto& [id, attempt] : attempts_) {
    if (is_failover_write(attempt.call->request)) {
      resend_after(attempt.call, {}, member_index);
    }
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

Duration StoreDispatcher::get_queueing_delay(Duration latency) const {
  return latency - std::min(latency, min_latency_);
}

Duration StoreDispatcher::get_silence() const {
  return scheduler_.get_now() - silence_start_.value_or(scheduler_.get_now());
}

Duration StoreDispatcher::draw_duration(Duration min, Duration max) {
  return from_seconds(
      Random(io_.get_entropy().draw_id()).draw_real(to_seconds(min), to_seconds(max)));
}

}  // namespace tickwire
