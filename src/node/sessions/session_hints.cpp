#include "node/sessions/session_hints.h"

namespace tickwire {

// The tick and the next event, and then for each seat the distance of its client from both. A
// baseline distance of 0 means that there is none.
void write_session_hints(const SessionContext& context, const SessionTable& table, Bytes& output) {
  const Tick tick = context.match.get_tick();
  const EventSequence next_event = context.event_log.get_next_sequence();
  ByteWriter writer(output);
  write_values(writer, tick, next_event);
  for (const std::unique_ptr<Session>& session : table.get_sessions()) {
    const std::optional<Tick> baseline = session ? session->get_baseline() : std::nullopt;
    writer.write_varint(baseline && *baseline <= tick ? tick + 1 - *baseline : 0);
    writer.write_varint(session ? next_event - session->get_acknowledged_event() : 0);
  }
}

void apply_session_hints(ByteSpan hints, const SessionTable& table) {
  ByteReader reader(hints);
  const Tick tick = reader.read_varint();
  const EventSequence next_event = reader.read_varint();
  for (const std::unique_ptr<Session>& session : table.get_sessions()) {
    const Tick baseline_distance = reader.read_varint();
    const EventSequence event_distance = reader.read_varint();
    if (!reader.is_ok() || baseline_distance > tick || event_distance > next_event) {
      return;
    }
    if (session && session->get_join_tick() <= tick) {
      session->assume_progress(
          baseline_distance != 0 ? std::optional(tick + 1 - baseline_distance) : std::nullopt,
          next_event - event_distance);
    }
  }
}

}  // namespace tickwire
