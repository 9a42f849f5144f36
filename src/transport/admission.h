// What a client learns when it is admitted, and the limits that both ends of a session share.
#pragma once

#include <vector>

#include "common/serialization.h"
#include "common/time.h"

namespace tickwire {

// The silence after which either end gives up a session.
inline constexpr Duration kSessionTimeout = 10s;
// Neither overload nor the budget takes a client below this, if its link can carry it.
inline constexpr int kMinSnapshotRate = 20;
// At that tick rate every snapshot counts, so this many are still sent after a stall.
inline constexpr std::size_t kMaxLateSnapshotCount = 4;
// Inputs and commands that a client has submitted and the server has not acknowledged.
inline constexpr std::size_t kMaxPendingInputCount = 128;
// Commands among them. With the next limit, it keeps commands from delaying movement.
inline constexpr std::size_t kMaxPendingCommandCount = 8;
// The sustained rate of one player's commands.
inline constexpr int kMaxCommandsPerSecond = 20;
// Ticks and sequence numbers on the wire are below this, so arithmetic on them cannot overflow.
inline constexpr std::uint64_t kMaxWireCounter = std::uint64_t{1} << 33;

struct Admission {
  PlayerIndex player = 0;
  bool is_spectator = false;
  int tick_rate = 0;
  std::size_t player_capacity = 0;
  std::size_t viewer_capacity = 0;             // For WorldLayout::create.
  std::vector<std::size_t> object_capacities;  // For WorldLayout::create.
  InputSequence first_input = 1;
  EventSequence first_event = 1;

  TICKWIRE_FIELDS(player, is_spectator, tick_rate, player_capacity, viewer_capacity,
                  object_capacities, first_input, first_event)
  bool operator==(const Admission&) const = default;
};

}  // namespace tickwire
