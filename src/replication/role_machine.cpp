#include "replication/role_machine.h"

#include <algorithm>

#include "common/error.h"
#include "common/overloaded.h"
#include "replication/final_saved_tick.h"

namespace tickwire::replication {
namespace {

// A replica that has not acknowledged its whole initial checkpoint cannot be listed, so a timeout
// may discard it.
constexpr Duration kCheckpointTimeout = 2s;
// The slowest disk, in bytes per second, whose fsync of an initial checkpoint does not count as
// lag.
constexpr double kMinCheckpointSyncRate = 10e6;
constexpr Duration kQuorumPollInterval = 1s;
constexpr Duration kQuorumTimeout = 60s;

// True if the replica's record can neither release a tick nor get a successor. A replica that was
// cut off finds this when the voters that it knows have been dismissed meanwhile.
bool is_stalled_permanently(ReplicaState& state) {
  const VoterMonitor& monitor = state.channel.get_monitor();
  const auto is_proven_gone = [&](const ReplicaEndpoint& member) {
    const VoterMonitor::Peer* const peer = monitor.find_peer(member.id);
    return peer != nullptr && peer->is_proven_gone;
  };
  const auto may_vote = [](const VoterMonitor::Peer& peer) { return !peer.is_proven_gone; };
  // By rule P7, the last of two voters can still decide a record that lists this learner.
  const bool may_decide_alone =
      state.config.count_voters() == 2 && std::ranges::any_of(monitor.get_peers(), may_vote);
  return state.revision == state.voter.get_record().revision && !may_decide_alone &&
         !monitor.has_quorum(/*counts_self=*/true, may_vote) &&
         (is_proven_gone(state.config.primary) ||
          std::ranges::all_of(state.config.standbys, is_proven_gone));
}

}  // namespace

RoleMachine::RoleMachine(ReplicaOptions options, ReplicaHost& host, Voter& voter, TimePoint now)
    : state_(
          std::move(options), host, voter,
          [this](TimePoint time) {
            update(time);
            state_.host.schedule_poll();
          },
          now),
      streams_(state_),
      role_(Empty{.timeout_time = now + kCheckpointTimeout}),
      deadline_(now + kCheckpointTimeout) {
  check(voter.get_id() == state_.get_id(), "a replica's voter must have the replica's id");
  voter.set_listener(this);
}

void RoleMachine::update(TimePoint now) {
  state_.pause_detector.observe(deadline_, now);
  state_.unsynced_events.update(state_.get_last_event_tick(), state_.durable_tick, now);
  state_.unsaved_events.update(state_.log.get_last_event_tick(), state_.saved_tick, now);
  stop_if_unresolved(now);
  if (!is_final()) {
    state_.channel.update(now);
    adopt_record(now);
  }
  // A replica that is a quorum by itself decides its proposal at once.
  do {
    update_role(now);
    if (is_final()) {
      deadline_ = kNever;
      return;
    }
    state_.channel.update(now);
  } while (adopt_record(now));
  state_.trim_log();
  const TimePoint role_deadline =
      std::visit(Overloaded{[](const Empty& empty) { return empty.timeout_time; },
                            [](const Finished& /*role*/) { return kNever; },
                            [](const Discarded& /*role*/) { return kNever; },
                            [](const auto& role) { return role.get_next_deadline(); }},
                 role_);
  deadline_ = std::max(now, std::min({role_deadline, streams_.get_next_deadline(),
                                      state_.channel.get_next_deadline()}));
}

// Rules O5 and L7.
void RoleMachine::stop_if_unresolved(TimePoint now) {
  if (is_final()) {
    return;
  }
  bool has_lost_quorum = false;
  if (state_.revision != 0 && now - state_.release_time >= kQuorumPollInterval) {
    state_.channel.poll_quorum(kQuorumPollInterval, now);
    has_lost_quorum =
        is_stalled_permanently(state_) ||
        std::max({state_.release_time, state_.pause_detector.get_grace_end(),
                  state_.channel.get_monitor().get_answer_time()}) <= now - kQuorumTimeout;
  }
  if (state_.voter.is_stopped() || has_lost_quorum) {
    is_unresolved_ = true;
    discard({StatusCode::kUnavailable, "the match has lost the quorum of its voters"}, now);
  }
}

void RoleMachine::update_role(TimePoint now) {
  if (state_.revision == 0 && !state_.registration_status.is_ok() && !is_final()) {
    discard(state_.registration_status, now);
  } else if (Primary* const primary = get_primary()) {
    primary->update(now);
  } else if (Standby* const standby = get_standby()) {
    standby->update(now);
    if (standby->is_abandoned(now)) {
      discard({StatusCode::kUnavailable, "the seeder went silent before it listed this replica"},
              now);
    }
  } else if (auto* const creation = std::get_if<Creation>(&role_)) {
    if (Status status = creation->update(now); !status.is_ok()) {
      discard(std::move(status), now);
    }
  } else if (const auto* const empty = std::get_if<Empty>(&role_)) {
    if (now >= empty->timeout_time) {
      discard({StatusCode::kUnavailable, "the initial checkpoint did not arrive"}, now);
    }
  }
}

void RoleMachine::start_creation(const RecordIdentity& identity, const Bytes& extension,
                                 TimePoint now) {
  check(get_role() == ReplicaRole::kEmpty, "create_match requires the role kEmpty");
  role_.emplace<Creation>(state_, streams_, identity, extension, now);
}

void RoleMachine::finish_game_load(Status status, TimePoint now) {
  state_.has_loaded_game = status.is_ok();
  if (auto* const empty = std::get_if<Empty>(&role_)) {
    // After an error the replica stays alive, so that it can report the error to its seeder.
    empty->load_status = std::move(status);
    if (empty->seeder) {
      send_learner_status(empty->seeder->endpoint);
    }
  } else if (!status.is_ok() && get_role() == ReplicaRole::kCreating) {
    discard(std::move(status), now);
  }
}

bool RoleMachine::is_loading_game() const {
  return !is_final() && (!state_.has_loaded_game ||
                         std::ranges::any_of(streams_, &ReplicationStream::is_preparing));
}

void RoleMachine::provide_initial_checkpoint(ReplicaId learner_id, Bytes checkpoint) {
  if (ReplicationStream* const learner = streams_.find(learner_id)) {
    learner->send_checkpoint(std::move(checkpoint));
  }
}

void RoleMachine::finish_checkpoint_load(Status status, TimePoint now) {
  const auto* const empty = std::get_if<Empty>(&role_);
  check(empty != nullptr && empty->checkpoint.is_complete(),
        "finish_checkpoint_load requires a load_initial_checkpoint");
  if (!status.is_ok()) {
    discard(std::move(status), now);
    return;
  }
  const Seeder seeder = *empty->seeder;
  state_.log = FrameLog(empty->initial_position);
  state_.initial_tick = state_.simulated_tick = empty->initial_position.tick;
  state_.checkpoint_sync_deadline =
      now + kMaxLag +
      from_seconds(static_cast<double>(empty->checkpoint_bytes) / kMinCheckpointSyncRate);
  role_.emplace<Standby>(state_, streams_, seeder, now);
  send_learner_status(seeder.endpoint);
}

void RoleMachine::handle_voter_update(const VoterMessage* message, TimePoint now) {
  if (message != nullptr) {
    state_.channel.handle_message(*message, now);
    if (std::holds_alternative<VoterGone>(message->body) && message->sender != 0) {
      handle_gone([&](const ReplicaEndpoint& replica) { return replica.id == message->sender; });
    }
  }
  state_.resume(now);
}

void RoleMachine::handle_worker_gone(WorkerId id, const WorkerEndpoint* successor) {
  state_.channel.get_monitor().handle_worker_gone(id, successor);
  handle_gone([id](const ReplicaEndpoint& replica) { return replica.worker.id == id; });
}

void RoleMachine::handle_message(const WorkerEndpoint& worker, const ReplicaMessage& message,
                                 TimePoint now) {
  // Before the message is answered, because a replica that was paused must not vote.
  state_.pause_detector.observe(std::exchange(deadline_, kNever), now);
  if (message.config && message.revision > state_.revision && get_role() != ReplicaRole::kEmpty &&
      !is_final() && message.config->incarnation == state_.voter.get_incarnation()) {
    state_.voter.set_publishable_revision(message.revision);
    state_.voter.store_if_newer(*message.config, message.revision, now);
    state_.channel.update(now);
    adopt_record(now);
  }
  const ReplicaEndpoint sender{.id = message.sender,
                               .worker = {.id = worker.id, .peer_address = worker.peer_address}};
  if (const auto* const notice = std::get_if<ConfigNotice>(&message.body)) {
    if (notice->is_removal) {
      handle_removal_notice(sender.id, message.revision, now);
    }
  } else if (const auto* const chunk = std::get_if<CheckpointChunkMessage>(&message.body)) {
    handle_checkpoint_chunk(sender, message.revision, *chunk, now);
  } else if (std::holds_alternative<LearnerQuery>(message.body)) {
    if (accept_seeder(sender, message.revision, now) != nullptr || get_standby() != nullptr) {
      send_learner_status(sender);
    }
  } else if (!dispatch_to_role(sender, message, now)) {
    const bool is_unknown_sender =
        !state_.config.has_member(sender.id) && streams_.find(sender.id) == nullptr;
    if (is_unknown_sender || message.revision < state_.revision) {
      state_.send(sender, ConfigNotice{.is_removal = is_unknown_sender}, message.revision);
    }
  }
}

bool RoleMachine::dispatch_to_role(const ReplicaEndpoint& sender, const ReplicaMessage& message,
                                   TimePoint now) {
  Standby* const standby = get_standby();
  ReplicationStream* const stream = streams_.find(sender.id);
  // Sealing is tied to a revision, because the set of standbys is.
  const bool is_from_peer_standby = standby != nullptr && message.revision == state_.revision &&
                                    state_.config.find_standby(sender.id) != nullptr;
  const MessageBody& body = message.body;
  if (stream != nullptr && std::holds_alternative<TakeoverQuery>(body)) {
    stream->record_takeover_query(now);
  }
  if (const auto* slice = std::get_if<StreamMessage>(&body); slice && standby) {
    standby->handle_stream(sender, message.revision, *slice, now);
  } else if (const auto* ack = std::get_if<AckMessage>(&body); ack && stream) {
    stream->handle_ack(*ack, message.revision, now);
  } else if (const auto* checkpoint_ack = std::get_if<CheckpointAckMessage>(&body);
             checkpoint_ack && stream) {
    stream->handle_checkpoint_ack(*checkpoint_ack, now);
  } else if (const auto* status = std::get_if<LearnerStatus>(&body); status && stream) {
    stream->handle_learner_status(*status, now);
  } else if (const auto* query = std::get_if<TakeoverQuery>(&body); query && is_from_peer_standby) {
    standby->handle_query(sender, *query, now);
  } else if (const auto* reply = std::get_if<TakeoverReply>(&body); reply && is_from_peer_standby) {
    standby->handle_reply(sender.id, *reply, now);
  } else if (const auto* stall = std::get_if<StallNotice>(&body); stall && standby) {
    standby->handle_stall_notice(sender.id, *stall, now);
  } else if (const auto* creation = std::get_if<CreationNotice>(&body); creation && standby) {
    standby->handle_creation_notice(sender.id, *creation);
  } else {
    return false;
  }
  return true;
}

RoleMachine::Empty* RoleMachine::accept_seeder(const ReplicaEndpoint& sender, Revision revision,
                                               TimePoint now) {
  auto* const empty = std::get_if<Empty>(&role_);
  if (empty == nullptr || (empty->seeder && empty->seeder->endpoint.id != sender.id)) {
    return nullptr;
  }
  empty->seeder = {sender, std::max(revision, empty->seeder ? empty->seeder->revision : 0)};
  empty->timeout_time = now + kCheckpointTimeout;
  return empty;
}

void RoleMachine::send_learner_status(const ReplicaEndpoint& seeder) {
  using enum LearnerStatus::Phase;
  LearnerStatus status{.phase = kSeeded, .is_draining = state_.is_draining};
  if (const auto* const empty = std::get_if<Empty>(&role_)) {
    status.phase = state_.has_loaded_game ? kAwaitingCheckpoint : kLoadingGame;
    status.load_status = empty->load_status;
  }
  state_.send(seeder, status, kAnyRevision);
}

void RoleMachine::handle_checkpoint_chunk(const ReplicaEndpoint& sender, Revision revision,
                                          const CheckpointChunkMessage& chunk, TimePoint now) {
  if (get_standby() != nullptr) {
    send_learner_status(sender);
    return;
  }
  Empty* const empty = accept_seeder(sender, revision, now);
  if (empty == nullptr) {
    return;
  }
  const bool was_complete = empty->checkpoint.is_complete();
  if (!empty->checkpoint.add_chunk(chunk)) {
    return;
  }
  state_.send(sender, CheckpointAckMessage{.index = chunk.index}, kAnyRevision);
  if (!was_complete && empty->checkpoint.is_complete()) {
    empty->initial_position = chunk.position;
    empty->checkpoint_bytes = chunk.checkpoint_bytes;
    state_.host.load_initial_checkpoint(empty->checkpoint.take_checkpoint(), chunk.position.tick);
  }
}

// The seeder sends its configuration along, so a replica that is still a learner here is not listed
// in it, and no other replica proposes to list a learner.
void RoleMachine::handle_removal_notice(ReplicaId sender, Revision revision, TimePoint now) {
  const Seeder* const seeder = get_standby() != nullptr ? get_standby()->get_seeder() : nullptr;
  if (get_role() == ReplicaRole::kEmpty ||
      (seeder != nullptr && seeder->endpoint.id == sender && revision >= state_.revision)) {
    discard({StatusCode::kFailedPrecondition, "the seeder does not need this replica"}, now);
  }
}

void RoleMachine::handle_gone(const std::function<bool(const ReplicaEndpoint&)>& predicate) {
  for (ReplicationStream& stream : streams_) {
    if (predicate(stream.get_endpoint())) {
      stream.set_terminated();
    }
  }
  Standby* const standby = get_standby();
  if (standby == nullptr) {
    return;
  }
  if (predicate(state_.config.primary)) {
    standby->handle_replica_gone(state_.config.primary.id);
  }
  for (const ReplicaEndpoint& member : state_.config.standbys) {
    if (predicate(member)) {
      standby->handle_replica_gone(member.id);
    }
  }
}

void RoleMachine::send_stall_notice() {
  if (get_role() == ReplicaRole::kPrimary) {
    for (const ReplicaEndpoint& standby : state_.config.standbys) {
      state_.send(
          standby,
          StallNotice{state_.config.term, state_.restoring_standby_id, state_.log.get_last_tick()},
          kAnyRevision);
    }
  }
}

bool RoleMachine::adopt_record(TimePoint now) {
  const auto& [config, revision] = state_.voter.get_record();
  if (revision <= state_.revision || get_role() == ReplicaRole::kEmpty || is_final() ||
      !state_.voter.is_publishable()) {
    return false;
  }
  was_listed_ |= state_.voter.is_listed();
  if (state_.revision == 0) {
    state_.release_time = now;  // The registration may have taken long.
  }
  streams_.record_standby_count(config.standbys.size());
  const MatchConfig* const proposal = state_.channel.get_proposal();
  const bool is_own_proposal = proposal != nullptr && proposal->attempt_id == config.attempt_id &&
                               proposal->primary == config.primary;
  const MatchConfig previous = std::exchange(state_.config, config);
  state_.revision = revision;
  state_.channel.set_revision(revision);
  state_.seal(config.term - 1);

  if (!config.has_member(state_.get_id()) && !may_be_listed_later()) {
    discard(make_error(StatusCode::kFailedPrecondition,
                       "revision {} (term {}) does not list this replica", revision, config.term),
            now);
  } else if (config.phase != MatchPhase::kRunning) {
    finish(is_own_proposal, now);
  } else if (config.primary.id == state_.get_id()) {
    lead(previous, is_own_proposal, now);
  } else {
    follow(previous, now);
  }
  return true;
}

// Only its seeder proposes a learner, as a primary or at the revision at which it was a candidate.
bool RoleMachine::may_be_listed_later() {
  const Seeder* const seeder = get_standby() != nullptr ? get_standby()->get_seeder() : nullptr;
  return seeder != nullptr && state_.config.phase == MatchPhase::kRunning &&
         (state_.revision <= seeder->revision || state_.config.primary.id == seeder->endpoint.id);
}

// Tells the members that the record is publishable. Nothing depends on the delivery.
void RoleMachine::announce_config() {
  for (const VoterEndpoint& voter : state_.config.list_voters()) {
    if (voter.id != state_.get_id() && state_.config.has_member(voter.id)) {
      state_.send(voter, ConfigNotice{}, 0);
    }
  }
}

void RoleMachine::lead(const MatchConfig& previous, bool is_own_proposal, TimePoint now) {
  const MatchConfig& config = state_.config;
  Standby* const standby = get_standby();
  if (standby != nullptr && is_own_proposal) {
    standby->append_fetched_frames();
  }
  // Only a faulty peer announces such a record.
  if (state_.log.get_last_tick() < config.min_tick) {
    discard(make_error(StatusCode::kDataLoss, "the log ends at tick {}, before min_tick ({})",
                       state_.log.get_last_tick(), config.min_tick),
            now);
    return;
  }
  if (Primary* const primary = get_primary()) {
    primary->handle_config(previous, now);
  } else if (standby != nullptr) {
    if (!is_own_proposal) {
      streams_.clear(now);
    }
    if (!config.has_member(previous.primary.id)) {
      streams_.exclude_machine(previous.primary.worker, now);
    }
    role_.emplace<Primary>(state_, streams_, previous, now);
    state_.host.report_event(
        ReplicaEventKind::kPrimaryChanged,
        fmt::format("{} from node {}", is_own_proposal ? "takeover" : "handover",
                    previous.primary.worker.node));
  } else {
    state_.start_time = now;
    ++state_.schedule_version;
    role_.emplace<Primary>(state_, streams_, previous, now);
    return;
  }
  if (config.standbys != previous.standbys) {
    get_primary()->record_standby_change();
  }
}

void RoleMachine::follow(const MatchConfig& previous, TimePoint now) {
  if (Standby* const standby = get_standby()) {
    standby->handle_config(previous, now);
  } else {
    streams_.clear(now);
    role_.emplace<Standby>(state_, streams_, std::nullopt, now);
  }
}

void RoleMachine::finish(bool is_own_proposal, TimePoint now) {
  streams_.clear(now);
  role_.emplace<Finished>();
  state_.voter.set_listener(nullptr);
  const bool has_ended = state_.config.phase == MatchPhase::kEnded;
  if (const std::optional<Tick> saved_tick = read_final_saved_tick(state_.config)) {
    // This replica is a member, or its last frame is saved, so its log has no tick of a fork.
    state_.saved_tick = std::min(*saved_tick, state_.log.get_last_tick());
    state_.replicated_tick = std::max(state_.replicated_tick, state_.saved_tick);
  }
  if (is_own_proposal) {
    announce_config();
    state_.host.report_event(
        has_ended ? ReplicaEventKind::kMatchEnded : ReplicaEventKind::kMatchAborted,
        state_.config.end_reason);
  }
}

void RoleMachine::discard(Status reason, TimePoint now) {
  streams_.clear(now);
  role_.emplace<Discarded>();
  state_.voter.set_listener(nullptr);
  if (!was_listed_) {
    state_.voter.dismiss(now);
  }
  discard_reason_ = state_.is_diverged
                        ? make_error(StatusCode::kDataLoss, "{}{}", kDivergenceReasonPrefix,
                                     state_.divergence_detail)
                        : std::move(reason);
}

}  // namespace tickwire::replication
