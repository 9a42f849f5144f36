#include "replication/replica_state.h"

#include <algorithm>

#include "replication/final_saved_tick.h"

namespace tickwire::replication {
namespace {

constexpr Duration kLossLifetime = 1s;
constexpr Duration kMaxRetainedSilence = 5s;
// An abort request that races with the end of the match does not replace it before this time.
constexpr Duration kMinLinkWait = 10s;

}  // namespace

ReplicaState::ReplicaState(ReplicaOptions replica_options, ReplicaHost& replica_host,
                           Voter& replica_voter, std::function<void(TimePoint)> resume_replica,
                           TimePoint now)
    : options(std::move(replica_options)),
      host(replica_host),
      voter(replica_voter),
      resume(std::move(resume_replica)),
      channel(voter, host, options.failure_timeout),
      pause_detector(options.failure_timeout),
      release_time(now),
      start_time(now) {}

void ReplicaState::send(const ReplicaEndpoint& destination, const MessageBody& body,
                        Revision known_revision) {
  ReplicaMessage message{.sender = get_id(), .revision = revision, .body = body};
  if (known_revision < revision) {
    message.config = config;
  }
  thread_local Bytes buffer;  // All replicas of a thread share it, so it stays in the cache.
  encode_message(message, buffer);
  host.send_message(destination, buffer);
}

void ReplicaState::retain_third_voter(MatchConfig& proposal, TimePoint now) {
  if (stream_loss_time < now - kLossLifetime && !rank.is_slow && !host.has_local_queue()) {
    return;
  }
  for (const VoterMonitor::Peer& peer : channel.get_monitor().get_peers()) {
    if (proposal.count_voters() == 2 && !peer.is_terminated && peer.unanswered_since &&
        now - *peer.unanswered_since < kMaxRetainedSilence &&
        peer.endpoint.worker.machine != proposal.standbys.front().worker.machine) {
      proposal.witnesses.push_back(peer.endpoint);
    }
  }
}

void ReplicaState::propose_end_when_linked(const std::optional<AbortRequest>& abort_request,
                                           TimePoint now) {
  link_wait_start_ = std::min(link_wait_start_, now);
  if (channel.is_linked()) {
    MatchOutcome outcome;
    outcome.phase = MatchPhase::kEnded;
    outcome.is_abandoned = host.is_abandoned();
    propose_outcome(std::move(outcome), now);
    return;
  }
  channel.get_monitor().send_periodic_messages(/*is_releasing=*/false, now);
  if (abort_request && abort_request->cause == AbortCause::kRequested &&
      now - link_wait_start_ >= kMinLinkWait) {
    propose_abort(*abort_request, now);
  }
}

void ReplicaState::propose_abort(const AbortRequest& request, TimePoint now,
                                 std::optional<Tick> sealed_tick) {
  MatchOutcome outcome;
  outcome.phase = MatchPhase::kAborted;
  outcome.abort_cause = request.cause;
  outcome.end_reason = request.reason.substr(0, kMaxEndReasonBytes);
  // The primary can have released only ticks that a listed standby has.
  if (sealed_tick >= config.min_tick) {
    // The last frame has an earlier term if no frame of this term has reached a standby.
    const Term term = *sealed_tick == log.get_last_tick() ? host.get_last_frame_term() : 0;
    outcome.complete_position = {term != 0 ? term : config.term, *sealed_tick};
  }
  propose_outcome(std::move(outcome), now);
}

void ReplicaState::propose_outcome(MatchOutcome outcome, TimePoint now) {
  const bool has_ended = outcome.phase == MatchPhase::kEnded;
  outcome.end_time = host.get_wall_time();
  if (const Term term = host.get_last_frame_term();
      term != 0 && (has_ended || config.primary.id == get_id())) {
    outcome.complete_position = {term, log.get_last_tick()};
  }
  MatchConfig proposal = config;
  static_cast<MatchOutcome&>(proposal) = std::move(outcome);
  proposal.min_tick = has_ended ? log.get_last_tick() : std::max(config.min_tick, replicated_tick);
  if (!has_ended && config.primary.id == get_id() && saved_tick >= inherited_tick) {
    write_final_saved_tick(saved_tick, proposal);
  }
  channel.propose(std::move(proposal), now);
}

void ReplicaState::register_match(const MatchConfig& first_config) {
  if (self_ != nullptr) {
    return;
  }
  self_ = std::make_shared<ReplicaState*>(this);
  host.register_match({first_config, 1}, [self = std::weak_ptr(self_), first_config](
                                             const Status& status, TimePoint now) {
    if (const auto pointer = self.lock()) {
      ReplicaState& state = **pointer;
      state.registration_status = status;
      if (status.is_ok()) {
        state.voter.store_if_newer(first_config, 1, now);
      }
      state.resume(now);
    }
  });
}

TakeoverBid ReplicaState::make_bid(TakeoverBid::Decision decision) const {
  const StandbyRank current_rank = host.get_takeover_rank();
  return {decision, current_rank,
          /*is_assigned=*/current_rank.load_permille < successor.get_load_permille(get_id())};
}

void ReplicaState::seal(Term term) {
  if (term > sealed_term) {
    sealed_term = term;
    log.drop_incomplete_frames();  // A later primary may have another frame for that tick.
  }
}

void ReplicaState::advance_replicated_tick(Tick tick, TimePoint now) {
  if (tick > replicated_tick) {
    replicated_tick = tick;
    release_time = now;
    voter.record_release(now);
  }
}

void ReplicaState::trim_log() {
  const bool reads_frames = !is_diverged || awaits_full_state || has_load_failed;
  log.trim(reads_frames ? std::min(trim_tick, simulated_tick) : trim_tick);
}

}  // namespace tickwire::replication
