// The names and payload layouts of a build's events, and the events that Tickwire itself emits.
#pragma once

#include <variant>

#include "match/frame.h"

namespace tickwire {

// A match with MatchSpec::has_seat_events saves these for the backend. No client receives them.
inline constexpr EventType kJoinEventType{0xfffd};
inline constexpr EventType kLeaveEventType{0xfffe};

// Returns the payload for a kJoin or kLeave of the player `player_id`.
[[nodiscard]] Bytes encode_seat_event(const SeatChange& change, std::string_view player_id,
                                      bool is_spectator);

// By EventFieldKind.
inline constexpr std::array<std::string_view, 11> kEventFieldKindNames{
    "int8",   "int16",  "int32",   "int64",   "uint8", "uint16",
    "uint32", "uint64", "float32", "float64", "text"};

using EventValue = std::variant<std::int64_t, std::uint64_t, double, std::string>;
using EventValues = std::vector<std::pair<std::string, EventValue>>;

struct EventLayout {
  std::string name;
  std::vector<EventField> fields;

  // Has no value unless `fields` describe the whole payload.
  [[nodiscard]] std::optional<EventValues> decode_payload(ByteSpan payload) const;
  TICKWIRE_FIELDS(name, fields)
};

// By EventType::index. The store keeps the serialized form.
using EventLayouts = std::map<std::uint16_t, EventLayout>;

// Includes the built-in events.
[[nodiscard]] EventLayouts list_event_layouts(const Schema& schema);

template <>
struct Serializer<EventField> {
  static void write(ByteWriter& writer, const EventField& field) {
    write_values(writer, field.name, field.kind);
  }
  static void read(ByteReader& reader, EventField& field) {
    read_values(reader, field.name, field.kind);
  }
};

}  // namespace tickwire
