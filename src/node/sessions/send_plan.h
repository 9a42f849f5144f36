// What one client is sent for one tick.
#pragma once

#include <optional>

#include "node/sessions/event_sender.h"
#include "snapshot/encoder/redundancy.h"

namespace tickwire {

enum class SnapshotKind : std::uint8_t {
  kAcknowledged,  // Against the view that the client has acknowledged.
  kChained,       // Against a snapshot in flight: smaller, and useless if that one is lost.
  kRecovery,      // The baseline is missing or stale, so the snapshot is large.
  kDeferred,      // Chained, and sent when the SnapshotBacklog reaches it.
};

struct SnapshotPlan {
  SnapshotKind kind = SnapshotKind::kRecovery;
  bool is_required = false;  // The minimum rate needs it, so no earlier snapshot may delay it.
  bool is_paced = true;      // Shards that exceed the budget wait for later ticks.
  std::optional<Tick> baseline;
  std::optional<Tick> acknowledged;  // Older than `baseline` if that is a snapshot in flight.
  Redundancy redundancy;
  std::uint8_t min_parity_count = 0;
  double parity_loss_rate = 0;  // The shard loss that parity is chosen for.
};

struct SentSnapshot {
  std::size_t payload_size = 0;
  std::size_t byte_count = 0;    // Of all shards, with IP and UDP headers.
  PacketNumber last_packet = 0;  // A lower bound for the last shard's packet number.
  bool uses_secondary_link = false;
};

enum class BlockMode : std::uint8_t {
  kNone,
  kOne,     // One block of a backlog.
  kBudget,  // As many as the budget allows.
};

struct EventPlan {
  std::optional<EventSender::TailMode> tail_mode;  // Nullopt if no event is sent.
  BlockMode block_mode = BlockMode::kNone;
  // If set, the tail may leave out repeats: of older events, and those that would split a snapshot.
  std::optional<Tick> first_repeated_tick;
  bool repeats_between_ticks = false;  // The tail is sent again half a tick later.
};

struct SendPlan {
  std::optional<SnapshotPlan> snapshot;
  // If set, the link may send the next delta of the SnapshotBacklog, with this parity.
  std::optional<float> backlog_loss_rate;
  bool extends_stream = false;  // Without a snapshot: the encoder still writes the tick's chunk.
  EventPlan events;
  bool is_probe_due = false;  // Send a datagram even if it has no snapshot and no event.
  // The client's datagrams arrive, so a link status may confirm that.
  bool is_uplink_active = false;
  bool allows_path_search = false;  // The path may be probed for a larger MTU.
  bool alternates_paths = false;    // The secondary link may take the snapshot.
  bool is_link_limited = false;     // A higher budget rate would have allowed more to be sent.
};

}  // namespace tickwire
