// Reliable events: facts such as kills, which every client in the audience gets once and in order.
#pragma once

#include <cstring>
#include <optional>
#include <type_traits>

#include "tickwire/schema.h"
#include "tickwire/types.h"

namespace tickwire {

// The recipients of an event. Group membership is evaluated when the event is emitted.
struct Audience {
  enum class Kind : std::uint8_t { kAll, kGroup, kPlayer };

  Kind kind = Kind::kAll;
  std::uint16_t target = 0;

  static Audience of_group(GroupId group) { return {Kind::kGroup, group}; }
  static Audience of_player(PlayerIndex player) { return {Kind::kPlayer, player}; }
  bool operator==(const Audience&) const = default;
};

// A struct that can be an event payload. Padding bytes would differ between replicas, so the struct
// must have none; floats are excluded with them, and can be stored with std::bit_cast.
template <class Payload>
concept EventPayload =
    std::has_unique_object_representations_v<Payload> && sizeof(Payload) <= kMaxEventBytes;

struct Event {
  EventSequence sequence = 0;  // A client sees gaps where it was not in the audience.
  Tick tick = 0;
  EventType type;
  Bytes payload;

  // Returns nullopt unless the payload has the size of `Payload`.
  template <EventPayload Payload>
  [[nodiscard]] std::optional<Payload> read_payload() const {
    if (payload.size() != sizeof(Payload)) {
      return std::nullopt;
    }
    Payload value;
    std::memcpy(&value, payload.data(), sizeof value);
    return value;
  }
  bool operator==(const Event&) const = default;
};

}  // namespace tickwire
