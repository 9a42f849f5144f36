#include "replication/follower_set.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/error.h"

namespace tickwire::replication {
namespace {

constexpr Duration kMinSearchBackoff = 50ms;
constexpr Duration kMaxSearchBackoff = 400ms;
constexpr Duration kMaxUrgentSearchBackoff = 100ms;
constexpr Duration kExclusionTime = 500ms;
constexpr Duration kSlowDiskExclusionTime = 3s;
// Long, because a cause such as a missing file persists, and each attempt logs an error on the
// node.
constexpr Duration kLoadFailureExclusionTime = 30s;
constexpr Duration kUrgentLoadFailureExclusionTime = 1s;

}  // namespace

void FollowerSet::apply_config(TimePoint now) {
  if (std::exchange(term_, state_.config.term) != state_.config.term) {
    for (Follower& follower : followers_) {
      follower.start_term(term_, now);
    }
  }
  for (const ReplicaEndpoint& standby : state_.config.standbys) {
    if (find(standby.id) == nullptr) {
      followers_.emplace_back(state_, standby).start_term(term_, now);
    }
  }
}

void FollowerSet::search_learner(const ReplicaEndpoint* other_member, TimePoint now) {
  const bool is_urgent =
      state_.revision != 0 && std::ranges::all_of(followers_, [](const Follower& follower) {
        return follower.is_lost() || follower.get_progress().health.has_load_failed;
      });
  const Duration backoff =
      is_urgent ? std::min(search_backoff_, kMaxUrgentSearchBackoff) : search_backoff_;
  if (search_state_ != SearchState::kIdle || now < search_start_time_ + backoff) {
    return;
  }
  StandbyRequest request{.retained_workers = {state_.options.endpoint.worker},
                         .is_new_match = state_.revision == 0,
                         .is_urgent = is_urgent};
  if (other_member != nullptr) {
    request.retained_workers.push_back(other_member->worker);
  }
  for (const Follower& follower : followers_) {
    if (follower.is_eligible()) {
      request.retained_workers.push_back(follower.get_endpoint().worker);
    } else if (!follower.is_terminated() || search_backoff_ == Duration::zero()) {
      // The worker of a replica that is gone may be running, and may be the only one that is free.
      apply_exclusion(make_exclusion(follower, now), request);
    }
  }
  request.allows_cordoned_workers =
      request.is_new_match || is_urgent || request.retained_workers.size() <= max_standby_count_;
  std::erase_if(exclusions_, [&](const Exclusion& exclusion) { return now >= exclusion.end_time; });
  for (const Exclusion& exclusion : exclusions_) {
    apply_exclusion(exclusion, request);
  }
  std::erase_if(load_failures_, [&](const LoadFailure& failure) {
    return now - failure.time >=
           (is_urgent ? kUrgentLoadFailureExclusionTime : kLoadFailureExclusionTime);
  });
  for (const LoadFailure& failure : load_failures_) {
    request.excluded_nodes.push_back(failure.node);
  }

  search_state_ = SearchState::kRunning;
  search_start_time_ = now;
  state_.host.find_standby(request, [self = std::weak_ptr(self_)](
                                        const Result<ReplicaEndpoint>& result, TimePoint time) {
    if (const auto set = self.lock()) {
      (*set)->handle_search_result(result, time);
    }
  });
}

FollowerSet::Exclusion FollowerSet::make_exclusion(const Follower& follower, TimePoint now) {
  const WorkerEndpoint& worker = follower.get_endpoint().worker;
  const StandbyHealth& health = follower.get_progress().health;
  if (health.has_slow_disk && !follower.is_lost()) {
    return {worker, ExclusionScope::kMachine, now + kSlowDiskExclusionTime};
  }
  const bool may_be_machine = follower.is_silent() || follower.is_blocking() || health.is_lagging;
  return {worker, may_be_machine ? ExclusionScope::kMachineAtFirst : ExclusionScope::kWorker,
          now + kExclusionTime};
}

void FollowerSet::apply_exclusion(const Exclusion& exclusion, StandbyRequest& request) const {
  request.excluded_workers.push_back(exclusion.worker.id);
  const bool is_first_search = search_backoff_ == Duration::zero();
  if ((exclusion.scope != ExclusionScope::kWorker && is_first_search) ||
      (exclusion.scope == ExclusionScope::kMachine && !request.is_urgent)) {
    request.excluded_machines.push_back(exclusion.worker.machine);
  }
}

void FollowerSet::search_better_zone(TimePoint now) {
  StandbyRequest request{.retained_workers = {state_.config.primary.worker},
                         .excluded_workers = {},
                         .allows_cordoned_workers = false,
                         .requires_better_zone = true};
  for (const ReplicaEndpoint& member : state_.config.standbys) {
    request.retained_workers.push_back(member.worker);
  }
  for (const LoadFailure& failure : load_failures_) {
    if (now - failure.time < kLoadFailureExclusionTime) {
      request.excluded_nodes.push_back(failure.node);
    }
  }
  state_.host.find_standby(request, [self = std::weak_ptr(self_), revision = state_.revision](
                                        const Result<ReplicaEndpoint>& result, TimePoint time) {
    const auto pointer = self.lock();
    if (!pointer || !result.is_ok()) {
      return;
    }
    FollowerSet& set = **pointer;
    if (set.state_.revision == revision && set.search_state_ == SearchState::kIdle &&
        set.size() == set.state_.config.standbys.size()) {
      set.handle_search_result(result, time);
    } else {
      set.state_.send(*result, ConfigNotice{.is_removal = true}, kAnyRevision);
    }
  });
}

void FollowerSet::handle_search_result(const Result<ReplicaEndpoint>& result, TimePoint now) {
  const bool is_cancelled =
      std::exchange(search_state_, SearchState::kIdle) == SearchState::kCancelled;
  search_status_ = is_cancelled ? Status() : result.get_status();
  if (!result.is_ok()) {
    if (search_status_.get_code() == StatusCode::kUnavailable && !load_failures_.empty()) {
      search_status_ = {StatusCode::kUnavailable, load_failures_.back().status.get_message()};
    }
    search_backoff_ = std::clamp(2 * search_backoff_, kMinSearchBackoff, kMaxSearchBackoff);
  } else if (is_cancelled || state_.is_diverged) {
    state_.send(*result, ConfigNotice{.is_removal = true}, kAnyRevision);
  } else {
    // A primary whose searches have failed may have been cut off and replaced. The workers of its
    // standbys then know a later record, and their answer takes fewer round trips than the seed.
    if (std::exchange(search_backoff_, {}) != Duration::zero() &&
        std::ranges::all_of(followers_, &Follower::is_silent)) {
      for (Follower& follower : followers_) {
        follower.send_probe(now);
      }
    }
    Follower& learner = followers_.emplace_back(state_, *result);
    learner.start_seeding();
    learner.start_term(term_, now);
    if (term_ != 0) {
      state_.host.report_event(ReplicaEventKind::kReconfigurationStarted,
                               fmt::format("seeding a standby on node {}", result->worker.node));
    }
  }
  state_.resume(now);
}

void FollowerSet::remove_exclusion(WorkerId worker) {
  std::erase_if(exclusions_,
                [&](const Exclusion& exclusion) { return exclusion.worker.id == worker; });
}

void FollowerSet::exclude_machine(const WorkerEndpoint& worker, TimePoint now) {
  remove_exclusion(worker.id);
  exclusions_.push_back({worker, ExclusionScope::kMachineAtFirst, now + kExclusionTime});
}

void FollowerSet::remove_learners(const std::function<bool(const Follower&)>& predicate,
                                  TimePoint now) {
  const MatchConfig* const proposal = state_.channel.get_proposal();
  std::erase_if(followers_, [&](const Follower& follower) {
    if (state_.config.has_member(follower.get_id()) ||
        (proposal != nullptr && proposal->has_member(follower.get_id())) || !predicate(follower)) {
      return false;
    }
    state_.send(follower.get_endpoint(), ConfigNotice{.is_removal = true}, 0);
    if (!follower.get_load_status().is_ok()) {
      load_failures_.push_back(
          {follower.get_endpoint().worker.node, follower.get_load_status(), now});
    } else if (follower.get_progress().health.has_load_failed) {
      const std::string& node = follower.get_endpoint().worker.node;
      load_failures_.push_back(
          {node,
           make_error(StatusCode::kUnavailable, R"(the game failed to load on node "{}")", node),
           now});
    } else if (!follower.is_eligible()) {
      remove_exclusion(follower.get_endpoint().worker.id);
      exclusions_.push_back(make_exclusion(follower, now));
    }
    return true;
  });
}

void FollowerSet::clear(TimePoint now) {
  remove_learners([](const Follower& /*learner*/) { return true; }, now);
  followers_.clear();
  term_ = 0;
  if (search_state_ == SearchState::kRunning) {
    search_state_ = SearchState::kCancelled;
  }
  search_status_ = {};
}

Follower* FollowerSet::find(ReplicaId id) {
  const auto follower = std::ranges::find(followers_, id, &Follower::get_id);
  return follower == followers_.end() ? nullptr : &*follower;
}

const Follower* FollowerSet::find(ReplicaId id) const {
  return const_cast<FollowerSet*>(this)->find(id);
}

bool FollowerSet::is_listed(const Follower& follower) const {
  return state_.config.find_standby(follower.get_id()) != nullptr;
}

bool FollowerSet::lacks_history(const Follower& follower) const {
  const EventSequence first_event = follower.get_progress().health.first_event;
  return state_.first_event < first_event ||
         std::ranges::any_of(
             followers_,
             [&](const Follower& other) {
               return other.get_progress().health.first_event < first_event && is_listed(other) &&
                      !other.is_lost();
             });
}

TimePoint FollowerSet::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Follower& follower : followers_) {
    deadline = std::min(deadline, follower.get_next_deadline());
  }
  return deadline;
}

}  // namespace tickwire::replication
