#include "match/event_types.h"

#include "match/fault_injection.h"

namespace tickwire {
namespace {

template <class Unsigned>
std::int64_t read_signed(ByteReader& reader) {
  return static_cast<std::make_signed_t<Unsigned>>(reader.read_fixed<Unsigned>());
}

EventValue read_event_value(ByteReader& reader, EventFieldKind kind) {
  switch (kind) {
    case EventFieldKind::kInt8:
      return read_signed<std::uint8_t>(reader);
    case EventFieldKind::kInt16:
      return read_signed<std::uint16_t>(reader);
    case EventFieldKind::kInt32:
      return read_signed<std::uint32_t>(reader);
    case EventFieldKind::kInt64:
      return read_signed<std::uint64_t>(reader);
    case EventFieldKind::kUint8:
      return std::uint64_t{reader.read_fixed<std::uint8_t>()};
    case EventFieldKind::kUint16:
      return std::uint64_t{reader.read_fixed<std::uint16_t>()};
    case EventFieldKind::kUint32:
      return std::uint64_t{reader.read_fixed<std::uint32_t>()};
    case EventFieldKind::kUint64:
      return reader.read_fixed<std::uint64_t>();
    case EventFieldKind::kFloat32:
      return double{std::bit_cast<float>(reader.read_fixed<std::uint32_t>())};
    case EventFieldKind::kFloat64:
      return std::bit_cast<double>(reader.read_fixed<std::uint64_t>());
    case EventFieldKind::kText:
      return std::string(to_string_view(reader.read_bytes(reader.get_remaining().size())));
  }
  reader.fail();  // A kind of a later release.
  return {};
}

}  // namespace

Bytes encode_seat_event(const SeatChange& change, std::string_view player_id, bool is_spectator) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write_fixed(change.player);
  writer.write_fixed(change.kind == SeatChange::Kind::kJoin
                         ? static_cast<std::uint8_t>(is_spectator)
                         : static_cast<std::uint8_t>(change.leave_reason));
  writer.write_bytes(to_byte_span(player_id));
  return payload;
}

std::optional<EventValues> EventLayout::decode_payload(ByteSpan payload) const {
  ByteReader reader(payload);
  EventValues values;
  for (const EventField& field : fields) {
    values.emplace_back(field.name, read_event_value(reader, field.kind));
  }
  return reader.is_complete() ? std::optional(std::move(values)) : std::nullopt;
}

EventLayouts list_event_layouts(const Schema& schema) {
  using enum EventFieldKind;
  EventLayouts layouts{
      {kJoinEventType.index,
       {"$join", {{"seat", kUint16}, {"is_spectator", kUint8}, {"player_id", kText}}}},
      {kLeaveEventType.index,
       {"$leave", {{"seat", kUint16}, {"reason", kUint8}, {"player_id", kText}}}},
      {kInjectedEventType.index, {"$injected", {}}}};
  for (EventType type; const std::string& name : schema.get_event_names()) {
    layouts[type.index] = {name, schema.get_event_fields(type)};
    ++type.index;
  }
  return layouts;
}

}  // namespace tickwire
