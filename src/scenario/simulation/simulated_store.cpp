#include "scenario/simulation/simulated_store.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "scenario/simulation/machine_clock.h"
#include "scenario/simulation/random_duration.h"

namespace tickwire {
namespace {

constexpr Duration kMinLegTime = 500us;  // From the request to the commit, and from there back.
constexpr Duration kMaxLegTime = 4ms;
// Shorter than in production, so that a scenario of a few seconds continues after the promotion.
constexpr Duration kMinPromotionTime = 1s;
constexpr Duration kMaxPromotionTime = 3s;
constexpr Duration kMinLateCommitDelay = 200ms;
constexpr Duration kMaxLateCommitDelay = kStoreSilenceTimeout + 2s;
constexpr int kConnectionsPerNode = 2;

Status make_timeout_error() { return {StatusCode::kUnavailable, "the store did not answer"}; }

Status make_connection_error() {
  return {StatusCode::kUnavailable, "the store has closed or refused the connection"};
}

}  // namespace

SimulatedStore::SimulatedStore(EventQueue& queue, int member_count,
                               const SimulationSection& conditions, std::uint64_t seed)
    : queue_(queue),
      random_(seed),
      service_time_(from_seconds(1 / conditions.store_request_rate)),
      timeout_share_(conditions.store_timeout_percent / 100),
      max_leg_time_(kMaxLegTime + from_milliseconds(conditions.store_delay_ms / 2)),
      round_trip_time_(from_milliseconds(conditions.store_round_trip_ms)),
      data_([&queue] { return to_wall_time(queue.get_time()); }, /*store_id=*/seed | 1),
      members_(static_cast<std::size_t>(member_count), StoreMemberState::kRunning),
      promotion_timer_(queue, [this] { promote_standby(); }) {}

void SimulatedStore::submit_request(int node_index, StoreRequest request, TimePoint send_time,
                                    Callback callback, std::shared_ptr<std::uint64_t> store_id,
                                    Duration max_queue_time) {
  ++attempt_count_;
  if (observer_) {
    observer_(request);
  }
  StoreRequestFault fault = interceptor_ ? interceptor_(node_index, request) : StoreRequestFault();
  if (random_.draw_bool(timeout_share_)) {
    // The caller sees a timeout, whether the request commits at once, later or never.
    const int outcome = random_.draw_int(0, 2);
    fault.drops_response = true;
    fault.drops_request = fault.drops_request || outcome == 2;
    if (outcome == 1) {
      fault.request_delay += draw_duration(random_, kMinLateCommitDelay, kMaxLateCommitDelay);
    }
  }
  const auto attempt = std::make_shared<Attempt>(
      Attempt{node_index, std::move(request), std::move(store_id), fault, std::move(callback)});
  if (round_trip_time_ == 0s) {
    start_attempt(attempt, send_time);
    return;
  }
  Client& client = clients_[node_index];
  if (max_queue_time == 0s &&
      client.busy_connection_count + std::ssize(client.queue) >= kConnectionsPerNode) {
    return;
  }
  client.queue.push_back(attempt);
  queue_.post(send_time, [this, node_index] { start_queued_attempts(node_index); });
  queue_.post(send_time + max_queue_time, [this, attempt] {
    if (std::erase(clients_[attempt->node_index].queue, attempt) > 0) {
      finish_attempt(*attempt,
                     Status(StatusCode::kUnavailable, "no connection to the store became free"));
    }
  });
}

void SimulatedStore::time_out_request(Callback callback) {
  queue_.post(queue_.get_time() + kStoreSilenceTimeout,
              [callback = std::move(callback)] { callback(make_timeout_error()); });
}

void SimulatedStore::start_queued_attempts(int node_index) {
  Client& client = clients_[node_index];
  for (; client.busy_connection_count < kConnectionsPerNode && !client.queue.empty();
       client.queue.pop_front()) {
    ++client.busy_connection_count;
    client.queue.front()->has_connection = true;
    start_attempt(client.queue.front(), queue_.get_time());
  }
}

void SimulatedStore::start_attempt(const AttemptPointer& attempt, TimePoint time) {
  if (!attempt->fault.drops_request) {
    queue_.post(time + attempt->fault.request_delay + round_trip_time_,
                [this, attempt] { receive_attempt(attempt); });
  }
  queue_.post(time + kStoreSilenceTimeout, [this, attempt] {
    // Round trips are not silence.
    if (attempt->callback) {
      queue_.post(queue_.get_time() + attempt->extra_round_trip_time,
                  [this, attempt] { finish_attempt(*attempt, make_timeout_error()); });
    }
  });
}

void SimulatedStore::finish_attempt(Attempt& attempt, Result<StoreResponse> response) {
  if (std::exchange(attempt.has_connection, false)) {
    --clients_[attempt.node_index].busy_connection_count;
    start_queued_attempts(attempt.node_index);
  }
  if (const Callback callback = std::exchange(attempt.callback, {})) {
    callback(std::move(response));
  }
}

void SimulatedStore::set_member_state(int member_index, StoreMemberState state) {
  members_.at(static_cast<std::size_t>(member_index)) = state;
  if (get_leader_state() == StoreMemberState::kRunning || !has_majority()) {
    promotion_time_ = kNever;
  } else if (promotion_time_ == kNever) {
    promotion_time_ =
        queue_.get_time() + draw_duration(random_, kMinPromotionTime, kMaxPromotionTime);
    promotion_timer_.schedule(promotion_time_);
  }
  release_waiting_attempts();
}

void SimulatedStore::set_all_member_states(StoreMemberState state) {
  for (int index = 0; index < std::ssize(members_); ++index) {
    set_member_state(index, state);
  }
}

void SimulatedStore::receive_attempt(const AttemptPointer& attempt) {
  if (get_leader_state() == StoreMemberState::kKilled) {
    answer_attempt(attempt, make_connection_error());
  } else if (get_leader_state() == StoreMemberState::kPaused || !has_majority()) {
    waiting_attempts_.push_back(attempt);
  } else {
    busy_until_ = std::max(busy_until_, queue_.get_time()) + service_time_;
    queue_.post(busy_until_ + draw_duration(random_, kMinLegTime, max_leg_time_),
                [this, attempt] { execute_attempt(attempt); });
  }
}

void SimulatedStore::execute_attempt(const AttemptPointer& attempt) {
  Result<StoreResponse> response = execute_request(*attempt);
  attempt->extra_round_trip_time =
      round_trip_time_ * static_cast<std::int64_t>(data_.get_round_trip_count() - 1);
  // A leader that has failed since it received the request leaves it committed and unconfirmed.
  if (get_leader_state() == StoreMemberState::kKilled) {
    answer_attempt(attempt, make_connection_error());
  } else if (get_leader_state() == StoreMemberState::kRunning && has_majority()) {
    answer_attempt(attempt, std::move(response));
  }
}

Result<StoreResponse> SimulatedStore::execute_request(const Attempt& attempt) {
  const auto* const batch = std::get_if<StoreReportMatches>(&attempt.request);
  if (!attempt.fault.finds_locked_matches || batch == nullptr || !batch->waiting_index) {
    return data_.execute(attempt.request, *attempt.store_id);
  }
  const auto receipt = get_typed_response<StoreReportMatches>(data_.execute(
      StoreReportMatches{{batch->reports.at(*batch->waiting_index)}}, *attempt.store_id));
  TICKWIRE_RETURN_IF_ERROR(receipt);
  std::vector<MatchReceipt> receipts(
      batch->reports.size(), {.recovery_time = receipt->front().recovery_time, .is_skipped = true});
  receipts[*batch->waiting_index] = receipt->front();
  return {std::move(receipts)};
}

void SimulatedStore::answer_attempt(const AttemptPointer& attempt, Result<StoreResponse> response) {
  if (!attempt->fault.drops_response) {
    queue_.post(queue_.get_time() + attempt->fault.response_delay + attempt->extra_round_trip_time +
                    draw_duration(random_, kMinLegTime, max_leg_time_),
                [this, attempt, response = std::move(response)]() mutable {
                  finish_attempt(*attempt, std::move(response));
                });
  }
}

StoreMemberState SimulatedStore::get_leader_state() const {
  return members_[static_cast<std::size_t>(leader_index_)];
}

bool SimulatedStore::has_majority() const {
  return 2 * std::ranges::count(members_, StoreMemberState::kRunning) > std::ssize(members_);
}

void SimulatedStore::promote_standby() {
  if (queue_.get_time() < promotion_time_) {  // The timer is that of a cancelled promotion.
    promotion_timer_.schedule(promotion_time_);
    return;
  }
  promotion_time_ = kNever;
  leader_index_ =
      static_cast<int>(std::ranges::find(members_, StoreMemberState::kRunning) - members_.begin());
  waiting_attempts_.clear();  // A deposed primary has no standby, and confirms nothing.
}

void SimulatedStore::release_waiting_attempts() {
  for (const AttemptPointer& attempt : std::exchange(waiting_attempts_, {})) {
    receive_attempt(attempt);
  }
}

}  // namespace tickwire
