// What all sessions of one match replica have in common.
#pragma once

#include "match/match.h"
#include "node/sessions/event_block_cache.h"
#include "node/sessions/gateway_state.h"

namespace tickwire {

// The most datagrams per second that a client sends while the machine's network is congested.
inline constexpr int kCongestedUplinkRate = 30;

struct SessionContext {
  [[nodiscard]] bool is_primary() const { return term != 0; }
  // True while load control keeps the snapshot rate below the tick rate.
  [[nodiscard]] bool is_shedding() const { return snapshot_rate_limit < tick_rate; }
  // Clients send no more often than the worker does, in whole ticks.
  [[nodiscard]] int get_inputs_per_datagram() const {
    const int rate =
        std::min(snapshot_rate_limit, gateway.is_congested ? kCongestedUplinkRate : tick_rate);
    return tick_rate / rate;
  }
  // Returns how long the oldest input of a datagram has waited for the newest.
  [[nodiscard]] Duration get_input_batch_delay() const {
    return get_tick_offset(static_cast<Tick>(get_inputs_per_datagram() - 1), tick_rate);
  }
  [[nodiscard]] Tick count_ticks(Duration duration) const {
    return static_cast<Tick>(duration * tick_rate / 1s);
  }
  // Returns the newest tick that the schedule has reached. Rates are counted in these, so that
  // they hold in real time on a primary that is behind.
  [[nodiscard]] Tick get_scheduled_tick(TimePoint now) const {
    return std::max(match.get_tick(), count_ticks(std::max(now - start_time, Duration::zero())));
  }
  // Under the rate limit, each slot of time has one snapshot.
  [[nodiscard]] Tick get_slot(Tick scheduled_tick) const {
    return (scheduled_tick + rate_phase) * snapshot_rate_limit / tick_rate;
  }
  [[nodiscard]] ConnectReply make_connect_reply() const {
    return {.replicas = replicas, .sender = replica_id, .term = term};
  }

  GatewayState& gateway;
  const Match& match;
  const SeatTable& seats;
  const EventLog& event_log;
  EventBlockCache& event_blocks;
  ReplicaId replica_id;
  int tick_rate;
  int snapshot_rate_limit;
  double max_rate;  // The match's cap per client, in bytes per second.

  Term term = 0;         // 0 on a standby.
  TimePoint start_time;  // Primary: the scheduled time of tick 0.
  // Added to a tick to select those that a rate limit skips. A match's clients skip the same ticks,
  // which then need no encoding at all, and the primaries of a worker take turns.
  Tick rate_phase = 0;
  // The last tick for which the custom relevance rule has not run. It has no snapshots.
  std::optional<Tick> unselected_tick;
  ReplicaList replicas;
  std::uint16_t replica_list_hash = 0;
  Tick replicated_tick = 0;
  Tick saved_tick = 0;
  TimePoint event_repeat_time = kNever;  // Primary: when Session::repeat_recent_events is due.
  // No session that is stalled or probing has received anything after this.
  TimePoint last_probe_time = TimePoint::min();
  EventSequence saved_event_end = 1;  // The events below it are saved.
  // Primary: it has been sending the events below this for kMaxEventBacklogAge.
  EventSequence overdue_event_end = 1;
};

}  // namespace tickwire
