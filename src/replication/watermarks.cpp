#include "replication/watermarks.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

constexpr Duration kMaxUnreplicatedTime = 500ms;
constexpr std::size_t kMaxUnreplicatedBytes = std::size_t{4} << 20;
// Replicated frames that only a slow or silent receiver needs. Past this, it must be seeded again.
constexpr std::size_t kMaxRetainedBytes = std::size_t{4} << 20;
constexpr Duration kMaxRetainedTime = 30s;
// Large frames are retained for this long, also beyond kMaxRetainedBytes.
constexpr Duration kMinRetainedTime = 2s;
constexpr std::size_t kMaxLearnerBacklogBytes = std::size_t{256} << 20;

// Returns the newest tick that one of `standbys` has acknowledged, or under rule D4 all of them.
Tick get_acknowledged_tick(const ReplicaState& state, const StreamSet& streams,
                           std::span<const ReplicaEndpoint> standbys) {
  Tick highest_tick = 0;
  Tick lowest_tick = state.log.get_last_tick();
  for (const ReplicaEndpoint& standby : standbys) {
    const ReplicationStream* const stream = streams.find(standby.id);
    const Tick tick = stream != nullptr ? stream->get_progress().acknowledged_tick : 0;
    if (!is_on_same_machine(standby, state.options.endpoint)) {
      highest_tick = std::max(highest_tick, tick);
      lowest_tick = std::min(lowest_tick, tick);
    }
  }
  return state.requires_all_standbys() ? std::min(lowest_tick, highest_tick) : highest_tick;
}

Tick get_trim_tick(const ReplicaState& state, const StreamSet& streams) {
  const FrameLog& log = state.log;
  const Tick limit = std::max(state.replicated_tick, log.get_start().tick);
  Tick tick = limit;
  for (const ReplicationStream& stream : streams) {
    if (stream.has_log_position()) {
      tick = std::min(tick, stream.get_progress().held_tick);
    }
  }
  tick = std::max(tick, log.get_start().tick);
  const std::size_t max_bytes = state.scale_byte_limit(kMaxRetainedBytes, kMinRetainedTime);
  while (limit - tick > state.count_ticks(kMaxRetainedTime) ||
         log.get_position(limit).offset - log.get_position(tick).offset > max_bytes) {
    ++tick;
  }
  // The transfer of a large initial checkpoint outlasts these limits, and its learner needs every
  // later frame.
  for (const ReplicationStream& stream : streams) {
    const Tick held_tick = stream.get_progress().held_tick;
    if (stream.has_log_position() && !streams.is_listed(stream) && stream.is_eligible() &&
        held_tick >= log.get_start().tick && held_tick < tick &&
        log.get_end_offset() - log.get_position(held_tick).offset <= kMaxLearnerBacklogBytes) {
      tick = held_tick;
    }
  }
  return tick;
}

}  // namespace

Tick get_twice_durable_tick(const ReplicaState& state, const StreamSet& streams,
                            EventSequence first_event, bool counts_lost_standbys) {
  Tick highest_tick = state.first_event <= first_event ? state.durable_tick : 0;
  const ReplicaEndpoint* highest_member = &state.options.endpoint;
  Tick second_highest_tick = 0;  // On another machine than `highest_member`.
  for (const ReplicationStream& stream : streams) {
    if (streams.is_listed(stream) && (counts_lost_standbys || !stream.is_lost()) &&
        stream.get_progress().health.first_event <= first_event) {
      const Tick tick = stream.get_progress().durable_tick;
      if (!is_on_same_machine(stream.get_endpoint(), *highest_member)) {
        second_highest_tick = std::max(second_highest_tick, std::min(highest_tick, tick));
      }
      if (tick > highest_tick) {
        highest_tick = tick;
        highest_member = &stream.get_endpoint();
      }
    }
  }
  return second_highest_tick;
}

void advance_watermarks(ReplicaState& state, const StreamSet& streams,
                        std::span<const ReplicaEndpoint> next_standbys, TimePoint now) {
  Tick replicated_tick = state.log.get_last_tick();
  Tick durable_tick = state.durable_tick;
  if (state.config.standby_count > 0) {
    replicated_tick = get_acknowledged_tick(state, streams, state.config.standbys);
    durable_tick = get_twice_durable_tick(state, streams);
  }
  if (!next_standbys.empty()) {
    replicated_tick =
        std::min(replicated_tick, get_acknowledged_tick(state, streams, next_standbys));
  }
  state.advance_replicated_tick(replicated_tick, now);
  // A proposed abort states the saved tick.
  if (const MatchConfig* const proposal = state.channel.get_proposal();
      proposal == nullptr || proposal->phase != MatchPhase::kAborted) {
    state.saved_tick = std::max(state.saved_tick, std::min(state.replicated_tick, durable_tick));
  }
  state.trim_tick = get_trim_tick(state, streams);
}

bool is_replication_window_full(const ReplicaState& state) {
  const FrameLog& log = state.log;
  const LogPosition replicated =
      log.get_position(std::max(state.replicated_tick, log.get_start().tick));
  return log.get_last_tick() - replicated.tick >= state.count_ticks(kMaxUnreplicatedTime) ||
         log.get_end_offset() - replicated.offset >= kMaxUnreplicatedBytes;
}

}  // namespace tickwire::replication
