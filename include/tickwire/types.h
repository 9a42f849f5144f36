// Identifiers, time types and limits that the server and the client share.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace tickwire {

using Bytes = std::vector<std::byte>;
using ByteSpan = std::span<const std::byte>;

using Duration = std::chrono::nanoseconds;
// A reading of a monotonic clock. Protocol logic receives it as an argument and reads no clock.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// A reading of the wall clock. It is used for token expiry and retention, never for safety.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// Tick 0 is the state after Game::start. Frame T produces tick T from tick T - 1.
using Tick = std::uint64_t;
// Numbers the primaries of a match, from 1.
using Term = std::uint64_t;
// Numbers the inputs and commands of one player, from 1.
using InputSequence = std::uint64_t;
// Numbers the events of one match, from 1.
using EventSequence = std::uint64_t;

// The index of a viewer in a match. Players have the indices below the match's player capacity,
// and spectators follow. An index is reused after its holder has left.
using PlayerIndex = std::uint16_t;
inline constexpr PlayerIndex kNoPlayer = 0xffff;

// A set of viewers, such as a team. Every viewer and object starts in kNoGroup, which matches none.
using GroupId = std::uint16_t;
inline constexpr GroupId kNoGroup = 0;

// An object handle. The default value is null, and the handle of a despawned object is stale.
struct ObjectId {
  std::uint16_t index = 0;
  std::uint16_t generation = 0;

  [[nodiscard]] bool is_null() const { return generation == 0; }
  auto operator<=>(const ObjectId&) const = default;
};

// The largest UDP payload. A client with a smaller receive buffer gets smaller datagrams.
inline constexpr std::size_t kMaxDatagramBytes = 1452;
inline constexpr std::size_t kMaxPlayerCount = 128;
inline constexpr std::size_t kMaxSpectatorCount = 64;
inline constexpr std::size_t kMaxObjectCount = 32768;
inline constexpr std::size_t kMaxTypeCount = 64;
inline constexpr std::size_t kMaxColumnsPerType = 64;
inline constexpr std::size_t kMaxInputFieldCount = 16;
inline constexpr std::size_t kMaxEventBytes = 512;
inline constexpr std::size_t kMaxEventsPerTick = 4096;
inline constexpr std::size_t kMaxPlayerCommandBytes = 256;
inline constexpr std::size_t kMaxBackendCommandBytes = 4096;
inline constexpr std::size_t kMaxPlayerDataBytes = 256;
inline constexpr std::size_t kMaxResultBytes = 32768;
inline constexpr std::size_t kMaxIdentifierBytes = 64;  // Match ids and player ids.
inline constexpr int kMinTickRate = 20;
inline constexpr int kMaxTickRate = 128;

}  // namespace tickwire
