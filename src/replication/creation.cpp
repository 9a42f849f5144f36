#include "replication/creation.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire::replication {
namespace {

// Starts when the last replica has loaded its game and its initial checkpoint. Loads have their own
// timeout on each host.
constexpr Duration kSeedingTimeout = 3s;
// A load may take longer than a drain. The request is then repeated on another node.
constexpr Duration kMaxLoadTimeWhileLeaving = 1s;
// The standbys wait for a load of up to this long, which learners them a level that fails at once.
constexpr Duration kMaxExclusiveLoadTime = 250ms;

}  // namespace

Creation::Creation(ReplicaState& state, StreamSet& learners, const RecordIdentity& identity,
                   const Bytes& extension, TimePoint now)
    : state_(state),
      learners_(learners),
      witnesses_(state),
      start_time_(now),
      timeout_time_(now + kSeedingTimeout),
      poll_time_(now) {
  static_cast<RecordIdentity&>(proposal_) = identity;
  proposal_.extension = extension;
  proposal_.term = 1;
  proposal_.primary = state.options.endpoint;
  check(identity.incarnation == state.voter.get_incarnation(),
        "create_match requires the incarnation of the replica's voter");
  check(validate_match_config(proposal_).is_ok(), "create_match requires a valid standby_count");
}

Status Creation::update(TimePoint now) {
  poll_time_ = now + state_.get_heartbeat_interval();
  for (ReplicationStream& learner : learners_) {
    learner.update(!learner.get_progress().ack_time, now);
  }
  if (now >= notice_time_) {
    send_creation_notices(now);
  }
  return state_.is_registering() ? Status() : seed_standbys(now);
}

Status Creation::seed_standbys(TimePoint now) {
  if (!state_.has_loaded_game || std::ranges::any_of(learners_, &ReplicationStream::is_preparing)) {
    if (state_.is_draining && now - start_time_ > kMaxLoadTimeWhileLeaving) {
      return {StatusCode::kUnavailable, "the node that was loading the game is leaving"};
    }
    timeout_time_ = now + kSeedingTimeout;
  }
  if (!state_.has_loaded_game) {
    place_learners_during_load(now);
    return {};
  }
  if (!std::exchange(has_seen_game_load_, true)) {
    learners_.clear_search_status();  // The failure of a search during the load may be outdated.
  }
  if (now >= timeout_time_) {
    return make_error(StatusCode::kUnavailable, "the standbys were not seeded within {} ms",
                      to_milliseconds(kSeedingTimeout));
  }
  learners_.remove_learners([](const ReplicationStream& learner) { return !learner.is_eligible(); },
                            now);
  if (std::ssize(learners_) < proposal_.standby_count) {
    const Status& status = learners_.get_search_status();
    if (status.is_ok()) {
      learners_.search_learner(nullptr, now);
      return {};
    }
    if (status.get_code() == StatusCode::kResourceExhausted) {
      return status;
    }
    if (learners_.size() == 0) {
      return make_error(StatusCode::kUnavailable, "no other machine takes a standby: {}",
                        status.get_message());
    }
  }
  register_when_ready(now);
  return {};
}

// Nothing fails the creation yet, so that an error of the primary's own load wins. For the same
// reason a learner whose load has failed is not replaced: the level may fail everywhere.
void Creation::place_learners_during_load(TimePoint now) {
  if (now - kMaxExclusiveLoadTime < state_.game_load_start_time) {
    return;
  }
  learners_.remove_learners(
      [](const ReplicationStream& learner) {
        return !learner.is_eligible() && learner.get_load_status().is_ok();
      },
      now);
  if (std::ssize(learners_) < proposal_.standby_count) {
    learners_.search_learner(nullptr, now);
  }
}

void Creation::register_when_ready(TimePoint now) {
  if (!std::ranges::all_of(learners_, [&](const ReplicationStream& learner) {
        return learner.is_responsive(now);
      })) {
    return;
  }
  MatchConfig config = proposal_;
  for (const ReplicationStream& learner : learners_) {
    config.standbys.push_back(learner.get_endpoint());
  }
  if (config.standby_count > 0 && !witnesses_.select_witnesses(config, now)) {
    return;
  }
  for (const VoterEndpoint& voter : config.list_voters()) {
    config.first_revisions[voter.id] = 1;
  }
  config.attempt_id = state_.host.get_entropy().draw_id();
  proposal_ = std::move(config);
  send_creation_notices(now);
  state_.register_match(proposal_);
}

void Creation::send_creation_notices(TimePoint now) {
  notice_time_ = now + state_.options.failure_timeout;
  for (const ReplicaEndpoint& standby : proposal_.standbys) {
    state_.send(standby, CreationNotice{proposal_}, kAnyRevision);
  }
}

}  // namespace tickwire::replication
