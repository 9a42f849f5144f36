#include "replication/reconfiguration.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/consensus/voter_placement.h"
#include "replication/partition_deferral.h"
#include "replication/zone_spread.h"

namespace tickwire::replication {
namespace {

// The time that a live primary leaves a candidate to finish its takeover.
constexpr Duration kReelectionDelay = 200ms;
// The same for a primary whose frames do not reach the candidate. It covers the 500 ms in which
// the queue of this primary's link may drain, and a search for a learner whose answers cross that
// link.
constexpr Duration kYieldingReelectionDelay = 1s;
constexpr double kMinStaggeredRepairLoad = 0.2;
// From this load, a worker has too little idle time to absorb all repairs within their short delay.
constexpr double kMinSlowRepairLoad = 0.6;
constexpr Duration kMinZoneSearchInterval = 1s;
// A search sends nothing unless the worker's cached list has a node in an unused zone.
constexpr Duration kMaxZoneSearchInterval = 2s;

}  // namespace

std::span<const ReplicaEndpoint> Reconfiguration::get_next_standbys() const {
  const MatchConfig* const proposal = state_.channel.get_proposal();
  return proposal != nullptr ? proposal->standbys : intended_standbys_;
}

bool Reconfiguration::is_steady() const {
  const auto is_steady_standby = [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && stream.is_eligible() && !stream.get_progress().seal_time;
  };
  return std::ssize(streams_) == state_.config.standby_count &&
         std::ranges::all_of(streams_, is_steady_standby);
}

bool Reconfiguration::are_all_standbys_lost() const {
  return std::ranges::none_of(streams_, [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && !stream.is_lost();
  });
}

// A stalled match resumes even with a learner that is leaving, and replaces it later.
bool Reconfiguration::is_usable_learner(const ReplicationStream& learner) const {
  return are_all_standbys_lost() ? learner.is_sufficient() : learner.is_eligible();
}

void Reconfiguration::update(TimePoint now) {
  intended_standbys_.clear();
  if (is_steady()) {
    short_stagger_.reset();
    long_stagger_.reset();
    repair_shared_zone(now);
    return;
  }
  update_learners(now);
  // A stalled match must not wait for a quorum read once its learner is ready.
  if (streams_.size() > state_.config.standbys.size() && are_all_standbys_lost()) {
    state_.channel.poll_quorum(state_.options.failure_timeout / 2, now);
  }

  const TimePoint seal_time = get_first_seal_time();
  const bool is_reelection = seal_time != kNever;
  if (state_.channel.get_proposal() != nullptr ||
      (is_reelection && !is_reelection_due(seal_time, now))) {
    return;
  }
  std::vector<ReplicaEndpoint> standbys = select_standbys(now);
  if (standbys.empty() || (standbys == state_.config.standbys && !is_reelection)) {
    return;
  }
  if (!is_reelection && state_.requires_all_standbys() &&
      streams_.find(standbys.front().id)->is_blocking()) {
    return;  // Neither standby answers, so it is unknown which one to keep.
  }
  // A pending removal makes the match depend on the other standby until a quorum answers, even if
  // the removed one returns.
  const bool removes_standby =
      std::ranges::any_of(state_.config.standbys, [&](const ReplicaEndpoint& standby) {
        return std::ranges::find(standbys, standby) == standbys.end();
      });
  if (!is_reelection && removes_standby &&
      !state_.channel.poll_quorum(state_.options.failure_timeout, now)) {
    return;
  }
  if (removes_standby && should_defer_replacement(state_, streams_, standbys, now)) {
    return;
  }
  const Tick min_tick = std::max(state_.config.min_tick, state_.replicated_tick);
  if (!has_holder(standbys, min_tick, now)) {
    if (!is_reelection) {
      // Releasing waits for them, or a standby that answers faster could stay ahead forever.
      intended_standbys_ = std::move(standbys);
      return;
    }
    // A sealed standby cannot catch up in this term. One of the listed ones holds min_tick.
    standbys = state_.config.standbys;
  }
  reelection_tick_ = is_reelection ? state_.log.get_last_tick() : reelection_tick_;
  MatchConfig proposal = state_.config;
  proposal.term += is_reelection ? 1 : 0;
  proposal.standbys = std::move(standbys);
  proposal.min_tick = min_tick;
  state_.retain_third_voter(proposal, now);
  retain_standby_as_witness(proposal);
  state_.host.report_proposal(proposal,
                              fmt::format("proposing term {} with {} of {} standbys", proposal.term,
                                          proposal.standbys.size(), proposal.standby_count));
  state_.channel.propose(std::move(proposal), now);
}

bool Reconfiguration::search_lighter_worker(double max_load, TimePoint now) {
  const bool can_search = streams_.size() > 0 && is_steady() && !state_.is_draining &&
                          !state_.is_diverged && state_.channel.get_proposal() == nullptr &&
                          state_.host.try_start_seeding();
  if (can_search) {
    streams_.search_lighter_worker(max_load, now);
  }
  return can_search;
}

// A learner on a witness's machine displaces that witness. With the two voters that may be left,
// the match would not survive the loss of this primary until a further record has added a witness.
void Reconfiguration::retain_standby_as_witness(MatchConfig& proposal) const {
  remove_surplus_witnesses(proposal, kMaxVoterCount);
  for (const ReplicaEndpoint& standby : state_.config.standbys) {
    if (proposal.count_voters() == 2 && !is_on_same_machine(standby, proposal.standbys.front()) &&
        streams_.find(standby.id)->get_liveness() < PeerLiveness::kSilent) {
      proposal.witnesses.push_back(standby);
    }
  }
}

// Each wait is one to two intervals, so that the matches do not all move when a zone returns.
void Reconfiguration::repair_shared_zone(TimePoint now) {
  if (find_standby_in_shared_zone(state_.config) == nullptr) {
    zone_search_time_ = kNever;
    zone_search_interval_ = {};
    return;
  }
  if (zone_search_time_ != kNever && now < zone_search_time_) {
    return;
  }
  if (zone_search_time_ != kNever && !state_.is_draining && !state_.is_diverged &&
      state_.host.get_connectivity().zone_count > 1 && state_.host.try_start_seeding()) {
    streams_.search_better_zone(now);
  }
  zone_search_interval_ =
      std::clamp(2 * zone_search_interval_, kMinZoneSearchInterval, kMaxZoneSearchInterval);
  zone_search_time_ = now + zone_search_interval_ +
                      Duration(state_.options.endpoint.id % zone_search_interval_.count());
}

bool Reconfiguration::is_stepping_down() const {
  return std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
    const StreamProgress& progress = stream.get_progress();
    if (!progress.seal_time || stream.is_terminated()) {
      return false;
    }
    // A full link also stops the ticks, so the backlog can be short.
    const bool has_lost_frames =
        state_.config.standbys.size() == 1 && progress.held_tick < state_.log.get_last_tick() &&
        state_.stream_loss_time > *progress.seal_time - kYieldingReelectionDelay;
    return (state_.requests_takeover || has_lost_frames || progress.held_tick < reelection_tick_ ||
            stream.is_sealed_with_backlog());
  });
}

// A learner that has received the whole log shows that the blocking standby's link is the slow one.
bool Reconfiguration::can_replace_candidate(TimePoint now) const {
  return !state_.rank.is_slow && std::ranges::any_of(streams_, &ReplicationStream::is_blocking) &&
         std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
           return is_ready_learner(stream, now) &&
                  stream.get_progress().held_tick == state_.log.get_last_tick();
         });
}

bool Reconfiguration::is_reelection_due(TimePoint seal_time, TimePoint now) const {
  if (now - seal_time < kReelectionDelay) {
    return false;
  }
  return can_replace_candidate(now) ||
         ((!is_stepping_down() || now - seal_time >= kYieldingReelectionDelay) &&
          !should_yield_to_candidate(now));
}

// A yielding primary's own link loses most probes.
bool Reconfiguration::is_running(const ReplicationStream& stream, TimePoint now) const {
  return !stream.is_lost() ||
         (is_stepping_down() && stream.get_progress().ack_time > now - kYieldingReelectionDelay);
}

const ReplicaEndpoint* Reconfiguration::find_awaited_candidate(TimePoint now) const {
  const auto stream = std::ranges::find_if(streams_, [&](const ReplicationStream& sealed) {
    return sealed.get_progress().seal_time && is_running(sealed, now);
  });
  return stream != streams_.end() && is_stepping_down()
             ? state_.config.find_standby(stream->get_id())
             : nullptr;
}

// A re-election restarts the candidate's search for a learner. A primary that is slow, or that has
// not replicated its log since its previous re-election, would only stall again.
bool Reconfiguration::should_yield_to_candidate(TimePoint now) const {
  const auto has_learner = [&](const ReplicationStream& stream) {
    return is_running(stream, now) && stream.get_progress().health.has_learner;
  };
  return (state_.rank.is_slow || state_.replicated_tick < reelection_tick_ || is_stepping_down()) &&
         std::ranges::any_of(streams_, has_learner);
}

void Reconfiguration::update_learners(TimePoint now) {
  // An initial checkpoint for the candidate's machine would refill the link over which its own
  // learner has to answer.
  const ReplicaEndpoint* const candidate = find_awaited_candidate(now);
  std::vector<ReplicaEndpoint> eligible_standbys;
  for (const ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream) && stream.is_eligible()) {
      eligible_standbys.push_back(stream.get_endpoint());
    }
  }
  const auto is_unusable = [&](const ReplicationStream& learner) {
    return !is_usable_learner(learner) ||
           (candidate != nullptr && is_on_same_machine(*candidate, learner.get_endpoint())) ||
           (std::ssize(eligible_standbys) == state_.config.standby_count &&
            !improves_zone_spread(state_.config, learner.get_endpoint())) ||
           std::ranges::any_of(eligible_standbys, [&](const ReplicaEndpoint& standby) {
             return is_on_same_machine(standby, learner.get_endpoint());
           });
  };
  streams_.remove_learners(is_unusable, now);
  if (streams_.size() == state_.config.standbys.size()) {
    for (ReplicationStream& stream : streams_) {
      stream.set_replaced(false);
    }
  }
  if (std::ranges::none_of(streams_, [&](const ReplicationStream& stream) {
        return streams_.is_listed(stream) && stream.is_promotable() && !stream.is_blocking();
      })) {
    std::ranges::for_each(streams_, &ReplicationStream::skip_game_load);
  }
  const auto lacks_streams = [&](auto predicate) {
    return std::ranges::count_if(streams_, predicate) < state_.config.standby_count;
  };
  if (state_.is_diverged || !lacks_streams(&ReplicationStream::is_eligible)) {
    return;
  }
  // The match is fully protected while a standby is merely leaving or lagging. With one standby
  // left it still runs, and loaded workers must first serve the takeovers of the failed machine.
  const bool is_repair = lacks_streams(&ReplicationStream::is_promotable);
  const bool is_urgent =
      std::ranges::any_of(streams_, &ReplicationStream::is_blocking) ||
      (is_repair && (state_.rank.get_load() < kMinStaggeredRepairLoad ||
                     std::ranges::none_of(streams_, &ReplicationStream::is_promotable)));
  const bool uses_short_stagger = is_repair && state_.rank.get_load() < kMinSlowRepairLoad;
  if (is_urgent ||
      (uses_short_stagger ? short_stagger_ : long_stagger_).poll_delay_end(state_, now)) {
    streams_.search_learner(candidate, now, /*is_deferrable=*/!is_urgent);
  }
}

// A learner must be able to give every eligible standby the frames that it lacks, in case of a
// takeover.
bool Reconfiguration::is_ready_learner(const ReplicationStream& stream, TimePoint now) const {
  const auto precedes_checkpoint = [&](const ReplicationStream& other) {
    return streams_.is_listed(other) && other.is_eligible() &&
           other.get_progress().held_tick < stream.get_initial_tick();
  };
  return !streams_.is_listed(stream) && is_usable_learner(stream) &&
         stream.is_responsive_after_pause(now) &&
         stream.get_progress().held_tick + state_.count_ticks(kMaxLearnerLag) >=
             state_.replicated_tick &&
         std::ranges::none_of(streams_, precedes_checkpoint);
}

std::vector<ReplicaEndpoint> Reconfiguration::select_standbys(TimePoint now) const {
  std::vector<ReplicaEndpoint> selection;
  const auto select = [&](const auto& predicate) {
    for (const ReplicationStream& stream : streams_) {
      const auto has_conflict = [&](const ReplicaEndpoint& selected) {
        return is_on_same_machine(selected, stream.get_endpoint());
      };
      if (std::ssize(selection) < state_.config.standby_count && predicate(stream) &&
          std::ranges::none_of(selection, has_conflict)) {
        selection.push_back(stream.get_endpoint());
      }
    }
  };
  const auto is_promotable_standby = [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && stream.is_promotable();
  };

  // A learner displaces a working standby only once its disk and its game have proved to work, and
  // it has the older events.
  const auto can_displace = [&](const ReplicationStream& stream) {
    return is_ready_learner(stream, now) && stream.get_progress().durable_tick > 0 &&
           !stream.get_progress().health.is_catching_up && !streams_.lacks_history(stream);
  };
  const bool has_zone_learner = std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
    return can_displace(stream) && improves_zone_spread(state_.config, stream.get_endpoint());
  });
  const ReplicaEndpoint* const displaced =
      has_zone_learner ? find_standby_in_shared_zone(state_.config) : nullptr;

  select([&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && stream.is_eligible() &&
           (displaced == nullptr || displaced->id != stream.get_id());
  });
  select(can_displace);
  // A standby that is leaving waits for its replacement, unless no worker takes one.
  const bool awaits_replacement = streams_.get_search_status().is_ok();
  const auto lacks_history = [&](const ReplicaEndpoint& standby) {
    return streams_.lacks_history(*streams_.find(standby.id));
  };
  select([&](const ReplicationStream& stream) {
    return is_promotable_standby(stream) && !stream.is_blocking() &&
           (!stream.get_progress().health.is_draining || awaits_replacement ||
            std::ranges::all_of(selection, lacks_history));
  });
  // An incomplete learner is listed only if the match is waiting for it.
  select([&](const ReplicationStream& stream) {
    const StandbyHealth& health = stream.get_progress().health;
    return is_ready_learner(stream, now) &&
           (selection.empty() ||
            (!is_outdated(health.game_readiness) && health.first_event <= state_.first_event));
  });
  select([&](const ReplicationStream& stream) {
    return selection.empty() && streams_.is_listed(stream) && !stream.is_lost();
  });

  // Listed standbys keep their order, and learners follow.
  const std::vector<ReplicaEndpoint>& listed = state_.config.standbys;
  std::ranges::stable_sort(selection, {}, [&](const ReplicaEndpoint& standby) {
    return std::ranges::find(listed, standby) - listed.begin();
  });
  return selection;
}

// The match must survive this primary's death at any moment after the proposal commits.
bool Reconfiguration::has_holder(std::span<const ReplicaEndpoint> standbys, Tick tick,
                                 TimePoint now) const {
  const auto is_holder = [&](const ReplicaEndpoint& standby) {
    const ReplicationStream& stream = *streams_.find(standby.id);
    return stream.is_responsive(now) && stream.get_progress().held_tick >= tick;
  };
  return state_.requires_all_standbys() ? std::ranges::all_of(standbys, is_holder)
                                        : std::ranges::any_of(standbys, is_holder);
}

TimePoint Reconfiguration::get_first_seal_time() const {
  TimePoint time = kNever;
  for (const ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream)) {
      time = std::min(time, stream.get_progress().seal_time.value_or(kNever));
    }
  }
  return time;
}

}  // namespace tickwire::replication
