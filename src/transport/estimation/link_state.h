// What is known about one client's downlink at one instant. Every decision to send reads this.
#pragma once

#include "common/time.h"
#include "transport/packet_cipher.h"

namespace tickwire {

// Returns the time that `byte_count` bytes take at `rate` bytes per second. Unlike `from_seconds`,
// it rounds without a branch.
inline Duration get_transfer_time(std::size_t byte_count, double rate) {
  const double nanoseconds = static_cast<double>(byte_count) / rate * 1e9 + 0.5;
  return std::chrono::nanoseconds(static_cast<std::int64_t>(nanoseconds));
}

// Assumed until a round trip has been measured, as by a new primary.
inline constexpr Duration kInitialRoundTripTime = 250ms;

// What a link does with the datagrams that it cannot deliver in time.
enum class LinkKind : std::uint8_t {
  kSteady,    // It loses them.
  kVariable,  // It queues them, as cellular links do.
  kStalling,  // It queues them, and has stalled in the last few seconds.
};

// How far the client's reports are behind what was sent, in ascending order.
enum class LinkFlow : std::uint8_t {
  kClear,
  kBacklogged,  // Datagrams wait in the link's queue. A steady link skips this state.
  kSilent,      // Reports are overdue for longer than a usual outage.
  kDown,        // Reports are overdue for so long that only small probes are sent.
};

// Rates are in bytes per second, and include IP and UDP headers.
struct LinkState {
  LinkKind kind = LinkKind::kSteady;
  LinkFlow flow = LinkFlow::kClear;
  bool has_low_loss = true;      // Few datagrams are lost, and none in bursts.
  bool is_lossless = true;       // Hardly any of the last few hundred datagrams was lost.
  bool was_interrupted = false;  // The link is in an outage, or has just left one.
  Duration round_trip_time{};    // 0 until it is measured.
  Duration flight_time{};        // The age of the oldest datagram without a report.
  Duration silence{};            // For how long a report has been overdue.
  PacketNumber reported_packet = 0;
  double loss_rate = 0;
  double shard_loss_rate = 0;  // Excludes outages, which drop all shards of a snapshot together.

  // SendBudget and ClientLink fill the remaining fields.
  double rate = 0;            // The rate at which the modelled queue drains.
  double usable_rate = 0;     // The rate at which no queue is expected. At most `rate`.
  double mean_rate = 0;       // Of `rate`, over the last few samples.
  double long_term_rate = 0;  // Over the last few seconds.
  Duration idle_time{};       // Since the last datagram was sent.
  std::size_t max_shard_size = 0;
  PacketNumber last_shard_packet = 0;  // A lower bound for the last unsent shard's number.
  // Datagrams arrive sooner than the capacity explains, and no consecutive shards measure it.
  bool is_capacity_stale = false;
  bool has_queue = false;  // The modelled queue is longer than one tick.
  bool has_event_backlog = false;
  bool has_message_credit = true;  // Datagrams without a snapshot have not used up their share.
  bool has_unsent_shards = false;
  bool is_window_full = false;    // So many bytes lack a report that no further shard may be sent.
  bool alternates_paths = false;  // A second path takes every second snapshot.

  // False if the link's rate changes faster than the budget can follow, and its queue does not
  // overflow. The time that datagrams spend in flight then limits the snapshots.
  [[nodiscard]] bool is_budgeted() const { return kind != LinkKind::kStalling || !has_low_loss; }
};

}  // namespace tickwire
