#include "scenario/simulation/simulated_store.h"

#include <algorithm>
#include <utility>

#include "scenario/simulation/random_duration.h"

namespace tickwire {
namespace {

// Measured on three etcd 3.4 members with 50 ms heartbeats and a 500 ms election timeout.
constexpr Duration kMinLegTime = 500us;  // From the request to the commit, and from there back.
constexpr Duration kMaxLegTime = 4ms;
constexpr Duration kMinElectionTime = 500ms;
constexpr Duration kMaxElectionTime = 850ms;
constexpr double kLateCommitProbability = 0.5;
constexpr Duration kMinLateCommitDelay = 200ms;
constexpr Duration kMaxLateCommitDelay = 1s;  // After the timeout.

}  // namespace

SimulatedStore::SimulatedStore(EventQueue& queue, int member_count,
                               const SimulationSection& conditions, std::uint64_t seed)
    : queue_(queue),
      random_(seed),
      service_time_(from_seconds(1 / conditions.etcd_request_rate)),
      timeout_share_(conditions.etcd_timeout_percent / 100),
      max_leg_time_(kMaxLegTime + from_milliseconds(conditions.etcd_delay_ms / 2)),
      members_(static_cast<std::size_t>(member_count)),
      election_timer_(queue, [this] { finish_election(); }) {}

void SimulatedStore::submit_attempt(StoreAttempt submitted, TimePoint send_time,
                                    Callback callback) {
  ++attempt_count_;
  if (observer_) {
    observer_(submitted.request);
  }
  const auto attempt =
      std::make_shared<Attempt>(Attempt{std::move(submitted.request), std::move(callback)});
  const std::size_t member_index = submitted.member_index;
  answer_attempt(attempt, {}, send_time + submitted.timeout);
  if (!random_.draw_bool(timeout_share_)) {
    queue_.post(send_time,
                [this, member_index, attempt] { receive_attempt(member_index, attempt); });
    return;
  }
  // The caller sees a timeout, whether the request commits before it, after it, or never.
  const auto unanswered = std::make_shared<Attempt>(Attempt{attempt->request});
  const std::array<Duration, 2> delays{
      Duration{},
      draw_duration(random_, kMinLateCommitDelay, submitted.timeout + kMaxLateCommitDelay)};
  if (const auto outcome = static_cast<std::size_t>(random_.draw_int(0, 2));
      outcome < delays.size()) {
    queue_.post(send_time + delays[outcome],
                [this, member_index, unanswered] { receive_attempt(member_index, unanswered); });
  }
}

void SimulatedStore::set_member_state(int member_index, StoreMemberState state) {
  Member& member = members_[static_cast<std::size_t>(member_index)];
  member.state = state;
  update_leadership();
  if (state == StoreMemberState::kPaused) {
    return;
  }
  for (const AttemptPointer& attempt : std::exchange(member.held_attempts, {})) {
    if (state == StoreMemberState::kRunning && random_.draw_bool(kLateCommitProbability)) {
      receive_attempt(static_cast<std::size_t>(member_index), attempt);
    }
  }
}

void SimulatedStore::receive_attempt(std::size_t member_index, const AttemptPointer& attempt) {
  Member& member = members_[member_index];
  Member& leader = members_[static_cast<std::size_t>(leader_index_)];
  const TimePoint now = queue_.get_time();
  if (member.state == StoreMemberState::kKilled) {
    answer_attempt(attempt, {}, now + kMinLegTime);  // The connection is refused.
  } else if (member.state == StoreMemberState::kPaused) {
    member.held_attempts.push_back(attempt);
  } else if (!is_available_) {
    if (leader.state == StoreMemberState::kPaused) {
      leader.held_attempts.push_back(attempt);
    }
    const StoreRequest::Kind kind = attempt->request.kind;
    if (kind == StoreRequest::Kind::kGet || kind == StoreRequest::Kind::kList) {
      waiting_reads_.push_back(attempt);
    }
  } else {
    busy_until_ = std::max(busy_until_, now) + service_time_;
    queue_.post(busy_until_ + draw_duration(random_, kMinLegTime, max_leg_time_),
                [this, attempt] { execute_attempt(attempt); });
  }
}

void SimulatedStore::execute_attempt(const AttemptPointer& attempt) {
  const bool is_refused =
      has_alarm_ && attempt->request.kind == StoreRequest::Kind::kCompareAndSwap;
  StoreResponse response = is_refused ? StoreResponse() : data_.execute(attempt->request);
  response.has_alarm = is_refused || (has_alarm_ && queue_.get_time() >= alarm_report_time_);
  // A leader that has failed since it proposed the write leaves it committed and unanswered.
  if (is_available_) {
    answer_attempt(attempt, std::move(response),
                   queue_.get_time() + draw_duration(random_, kMinLegTime, max_leg_time_));
  }
}

void SimulatedStore::answer_attempt(const AttemptPointer& attempt, StoreResponse response,
                                    TimePoint time) {
  queue_.post(time, [attempt, response = std::move(response)]() mutable {
    if (attempt->callback) {
      std::exchange(attempt->callback, nullptr)(std::move(response));
    }
  });
}

bool SimulatedStore::has_majority() const {
  const auto running_count =
      std::ranges::count(members_, StoreMemberState::kRunning, &Member::state);
  return 2 * static_cast<std::size_t>(running_count) > members_.size();
}

void SimulatedStore::update_leadership() {
  const StoreMemberState leader_state = members_[static_cast<std::size_t>(leader_index_)].state;
  // A paused leader that resumes before the election has ended still leads.
  has_leader_crashed_ = has_leader_crashed_ || leader_state == StoreMemberState::kKilled;
  is_available_ =
      has_majority() && leader_state == StoreMemberState::kRunning && !has_leader_crashed_;
  if (is_available_ || !has_majority()) {
    election_end_time_ = kNever;
  } else if (election_end_time_ == kNever) {
    election_end_time_ =
        queue_.get_time() + draw_duration(random_, kMinElectionTime, kMaxElectionTime);
    election_timer_.schedule(election_end_time_);
  }
}

void SimulatedStore::finish_election() {
  if (queue_.get_time() < election_end_time_) {  // The timer is that of a cancelled election.
    election_timer_.schedule(election_end_time_);
    return;
  }
  election_end_time_ = kNever;
  do {
    leader_index_ = random_.draw_int(0, static_cast<int>(members_.size()) - 1);
  } while (members_[static_cast<std::size_t>(leader_index_)].state != StoreMemberState::kRunning);
  has_leader_crashed_ = false;
  is_available_ = true;
  // etcd fails these with "leader changed". A write gets no answer.
  for (const AttemptPointer& attempt : std::exchange(waiting_reads_, {})) {
    answer_attempt(attempt, {},
                   queue_.get_time() + draw_duration(random_, kMinLegTime, max_leg_time_));
  }
}

}  // namespace tickwire
