// What all sessions of one match replica have in common.
#pragma once

#include "match/match.h"
#include "node/sessions/gateway_state.h"

namespace tickwire {

struct SessionContext {
  [[nodiscard]] bool is_primary() const { return term != 0; }
  [[nodiscard]] Tick count_ticks(Duration duration) const {
    return static_cast<Tick>(duration * tick_rate / 1s);
  }
  [[nodiscard]] ConnectReply make_connect_reply() const {
    return {.replicas = replicas, .sender = replica_id, .term = term};
  }

  GatewayState& gateway;
  const Match& match;
  const SeatTable& seats;
  const EventLog& event_log;
  ReplicaId replica_id;
  int tick_rate;
  int snapshot_rate_limit;

  Term term = 0;         // 0 on a standby.
  TimePoint start_time;  // Primary: the scheduled time of tick 0.
  // Added to a tick to select those that a rate limit skips. A match's clients skip the same ticks,
  // which then need no encoding at all, and the primaries of a worker take turns.
  Tick rate_phase = 0;
  ReplicaList replicas;
  std::uint16_t replica_list_hash = 0;
  Tick replicated_tick = 0;
  EventSequence saved_event_end = 1;  // The events below it are saved.
};

}  // namespace tickwire
