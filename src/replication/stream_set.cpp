#include "replication/stream_set.h"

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

// The worker of a replica that is gone or has lost its state may be healthy, and may be the only
// one that is free.
bool can_reuse_worker(const ReplicationStream& stream) {
  const StandbyHealth& health = stream.get_progress().health;
  return stream.is_terminated() ||
         (health.is_diverged && !health.has_load_failed && !stream.is_lost());
}

}  // namespace

void StreamSet::apply_config(TimePoint now) {
  if (std::exchange(term_, state_.config.term) != state_.config.term) {
    for (ReplicationStream& stream : streams_) {
      stream.start_term(term_, now);
    }
  }
  for (const ReplicaEndpoint& standby : state_.config.standbys) {
    if (find(standby.id) == nullptr) {
      streams_.emplace_back(state_, standby).start_term(term_, now);
    }
  }
}

void StreamSet::search_learner(const ReplicaEndpoint* other_member, TimePoint now,
                               bool is_deferrable) {
  const bool is_urgent =
      state_.revision != 0 && std::ranges::all_of(streams_, [](const ReplicationStream& stream) {
        return stream.is_lost() || stream.get_progress().health.has_load_failed;
      });
  const Duration backoff =
      is_urgent ? std::min(search_backoff_, kMaxUrgentSearchBackoff) : search_backoff_;
  if (search_state_ != SearchState::kIdle || now < search_start_time_ + backoff ||
      (is_deferrable && !state_.host.try_start_seeding())) {
    return;
  }
  StandbyRequest request{.retained_workers = {state_.options.endpoint.worker},
                         .is_new_match = state_.revision == 0,
                         .is_urgent = is_urgent};
  if (other_member != nullptr) {
    request.retained_workers.push_back(other_member->worker);
  }
  for (const ReplicationStream& stream : streams_) {
    if (stream.is_eligible()) {
      request.retained_workers.push_back(stream.get_endpoint().worker);
    } else if (!can_reuse_worker(stream) || search_backoff_ == Duration::zero()) {
      apply_exclusion(make_exclusion(stream, now), request);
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

StreamSet::Exclusion StreamSet::make_exclusion(const ReplicationStream& stream, TimePoint now) {
  const WorkerEndpoint& worker = stream.get_endpoint().worker;
  const StandbyHealth& health = stream.get_progress().health;
  if (health.has_slow_disk && !stream.is_lost()) {
    return {worker, ExclusionScope::kMachine, now + kSlowDiskExclusionTime};
  }
  const bool may_be_machine =
      stream.is_silent() || stream.is_trailing() || stream.is_blocking() || health.is_lagging;
  return {worker, may_be_machine ? ExclusionScope::kMachineAtFirst : ExclusionScope::kWorker,
          now + kExclusionTime};
}

void StreamSet::apply_exclusion(const Exclusion& exclusion, StandbyRequest& request) const {
  request.excluded_workers.push_back(exclusion.worker.id);
  const bool is_first_search = search_backoff_ == Duration::zero();
  if ((exclusion.scope != ExclusionScope::kWorker && is_first_search) ||
      (exclusion.scope == ExclusionScope::kMachine && !request.is_urgent)) {
    request.excluded_machines.push_back(exclusion.worker.machine);
  }
}

void StreamSet::search_better_zone(TimePoint now) {
  search_better_standby({.requires_better_zone = true}, /*replaced_id=*/0, now);
}

void StreamSet::search_lighter_worker(double max_load, TimePoint now) {
  const auto get_rank = [](const ReplicationStream& stream) {
    const StandbyRank rank = stream.get_progress().health.rank;
    return std::pair(rank.is_degraded(), rank.load_permille);
  };
  const ReplicationStream& replaced = *std::ranges::max_element(streams_, {}, get_rank);
  search_better_standby(
      {.max_load = max_load, .replaced_zone = replaced.get_endpoint().worker.zone},
      replaced.get_id(), now);
}

void StreamSet::search_better_standby(StandbyRequest request, ReplicaId replaced_id,
                                      TimePoint now) {
  request.allows_cordoned_workers = false;
  request.retained_workers = {state_.config.primary.worker};
  for (const ReplicaEndpoint& member : state_.config.standbys) {
    if (member.id != replaced_id) {
      request.retained_workers.push_back(member.worker);
    }
  }
  for (const LoadFailure& failure : load_failures_) {
    if (now - failure.time < kLoadFailureExclusionTime) {
      request.excluded_nodes.push_back(failure.node);
    }
  }
  state_.host.find_standby(
      request, [self = std::weak_ptr(self_), revision = state_.revision, replaced_id](
                   const Result<ReplicaEndpoint>& result, TimePoint time) {
        const auto pointer = self.lock();
        if (!pointer || !result.is_ok()) {
          return;
        }
        StreamSet& set = **pointer;
        if (set.state_.revision == revision && set.search_state_ == SearchState::kIdle &&
            set.size() == set.state_.config.standbys.size()) {
          if (ReplicationStream* const replaced = set.find(replaced_id)) {
            replaced->set_replaced(true);
          }
          set.handle_search_result(result, time);
        } else {
          set.state_.send(*result, ConfigNotice{.is_removal = true}, kAnyRevision);
        }
      });
}

void StreamSet::handle_search_result(const Result<ReplicaEndpoint>& result, TimePoint now) {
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
    // standbys then know a later record, and their answer takes fewer round trips than the initial
    // checkpoint.
    if (std::exchange(search_backoff_, {}) != Duration::zero() &&
        std::ranges::all_of(streams_, &ReplicationStream::is_silent)) {
      for (ReplicationStream& stream : streams_) {
        stream.send_probe(now);
      }
    }
    // If a load has failed before, the level may fail on every node, while the match is waiting.
    const bool allows_missing_game = state_.revision != 0 &&
                                     load_failure_time_ > now - kLoadFailureExclusionTime &&
                                     std::ranges::all_of(streams_, &ReplicationStream::is_lost);
    ReplicationStream& learner = streams_.emplace_back(state_, *result);
    learner.start_seeding();
    if (allows_missing_game) {
      learner.allow_missing_game();
    }
    learner.start_term(term_, now);
    if (term_ != 0) {
      state_.host.report_event(ReplicaEventKind::kReconfigurationStarted,
                               fmt::format("seeding a standby on node {}", result->worker.node));
    }
  }
  state_.resume(now);
}

void StreamSet::remove_exclusion(WorkerId worker) {
  std::erase_if(exclusions_,
                [&](const Exclusion& exclusion) { return exclusion.worker.id == worker; });
}

void StreamSet::exclude_machine(const WorkerEndpoint& worker, TimePoint now) {
  remove_exclusion(worker.id);
  exclusions_.push_back({worker, ExclusionScope::kMachineAtFirst, now + kExclusionTime});
}

void StreamSet::remove_learners(const std::function<bool(const ReplicationStream&)>& predicate,
                                TimePoint now) {
  const MatchConfig* const proposal = state_.channel.get_proposal();
  std::erase_if(streams_, [&](const ReplicationStream& stream) {
    if (state_.config.has_member(stream.get_id()) ||
        (proposal != nullptr && proposal->has_member(stream.get_id())) || !predicate(stream)) {
      return false;
    }
    state_.send(stream.get_endpoint(), ConfigNotice{.is_removal = true}, 0);
    if (!stream.get_load_status().is_ok()) {
      record_load_failure(stream, stream.get_load_status(), now);
    } else if (stream.get_progress().health.has_load_failed) {
      record_load_failure(
          stream,
          make_error(StatusCode::kUnavailable, R"(the game failed to load on node "{}")",
                     stream.get_endpoint().worker.node),
          now);
    } else if (!stream.is_eligible()) {
      remove_exclusion(stream.get_endpoint().worker.id);
      exclusions_.push_back(make_exclusion(stream, now));
    }
    return true;
  });
}

void StreamSet::record_load_failure(const ReplicationStream& stream, Status status, TimePoint now) {
  load_failures_.push_back({stream.get_endpoint().worker.node, std::move(status), now});
  load_failure_time_ = now;
}

void StreamSet::clear(TimePoint now) {
  remove_learners([](const ReplicationStream& /*learner*/) { return true; }, now);
  streams_.clear();
  term_ = 0;
  if (search_state_ == SearchState::kRunning) {
    search_state_ = SearchState::kCancelled;
  }
  search_status_ = {};
}

ReplicationStream* StreamSet::find(ReplicaId id) {
  const auto stream = std::ranges::find(streams_, id, &ReplicationStream::get_id);
  return stream == streams_.end() ? nullptr : &*stream;
}

const ReplicationStream* StreamSet::find(ReplicaId id) const {
  return const_cast<StreamSet*>(this)->find(id);
}

bool StreamSet::is_listed(const ReplicationStream& stream) const {
  return state_.config.find_standby(stream.get_id()) != nullptr;
}

bool StreamSet::lacks_history(const ReplicationStream& stream) const {
  const EventSequence first_event = stream.get_progress().health.first_event;
  return state_.first_event < first_event ||
         std::ranges::any_of(
             streams_,
             [&](const ReplicationStream& other) {
               return other.get_progress().health.first_event < first_event && is_listed(other) &&
                      !other.is_lost();
             });
}

TimePoint StreamSet::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const ReplicationStream& stream : streams_) {
    deadline = std::min(deadline, stream.get_next_deadline());
  }
  return deadline;
}

}  // namespace tickwire::replication
