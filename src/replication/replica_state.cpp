#include "replication/replica_state.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

StorePriority get_priority(const MatchConfig& current, const MatchConfig& proposal) {
  if (current.term == 0) {
    return StorePriority::kMembership;  // A creation.
  }
  const auto retained_count = std::ranges::count_if(
      current.standbys,
      [&](const ReplicaEndpoint& standby) { return proposal.has_member(standby.id); });
  if (proposal.phase != MatchPhase::kRunning) {
    return StorePriority::kMaintenance;
  }
  if (proposal.term > current.term || retained_count == 0) {
    return StorePriority::kFailover;
  }
  // A takeover needs every listed standby, so a removal must not wait.
  return retained_count < std::ssize(current.standbys) ? StorePriority::kMembership
                                                       : StorePriority::kMaintenance;
}

}  // namespace

ReplicaState::ReplicaState(ReplicaOptions replica_options, ReplicaHost& replica_host,
                           StoreClient& store_client, ConfigChannel::Listener store_listener,
                           TimePoint now)
    : options(std::move(replica_options)),
      host(replica_host),
      store(options.match_id, store_client, std::move(store_listener)),
      pause_detector(options.failure_timeout),
      release_time(now),
      start_time(now) {
  message_buffer_.reserve(kMaxDatagramBytes);  // For the crash notice, which must not allocate.
}

void ReplicaState::send(const ReplicaEndpoint& destination, const MessageBody& body,
                        Revision known_revision) {
  ReplicaMessage message{.sender = get_id(), .revision = revision, .body = body};
  if (known_revision < revision) {
    message.config = committed_config.value_or(config);
  }
  encode_message(message, message_buffer_);
  host.send_message(destination, message_buffer_);
}

void ReplicaState::propose(MatchConfig proposal, TimePoint now) {
  proposal.attempt_id = host.get_entropy().draw_id();
  const StorePriority priority = get_priority(config, proposal);
  const bool is_handover = proposal.term > config.term && proposal.primary.id != get_id();
  store.propose(config, std::move(proposal), priority, is_handover, now);
}

void ReplicaState::propose_finish(MatchPhase phase, std::string reason, TimePoint now) {
  MatchConfig proposal = config;
  proposal.phase = phase;
  proposal.end_reason = std::move(reason);
  proposal.end_time = host.get_wall_time();
  if (phase == MatchPhase::kEnded) {
    proposal.min_tick = log.get_last_tick();
    // The holder of a former replica's copy cannot tell a last frame of an earlier term from that
    // of a deposed primary.
    if (const Term term = host.get_last_frame_term(); term != 0 && term < config.term) {
      proposal.complete_position = {term, proposal.min_tick};
    }
  }
  propose(std::move(proposal), now);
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
  }
}

void ReplicaState::record_crash_notice(ReplicaId sender, ByteSpan notice) {
  if (std::exchange(crashed_replica_id_, sender) != sender) {
    crash_notice.emplace(notice.begin(), notice.end());
  }
}

void ReplicaState::trim_log() {
  const bool reads_frames = !is_diverged || awaits_full_state || has_load_failed;
  log.trim(reads_frames ? std::min(trim_tick, simulated_tick) : trim_tick);
}

}  // namespace tickwire::replication
