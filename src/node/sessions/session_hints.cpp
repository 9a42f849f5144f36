#include "node/sessions/session_hints.h"

#include "common/varint_word.h"

namespace tickwire {
namespace {

constexpr double kRateUnit = 2000;  // Bytes per second.

// Lists each link that the initial rate would flood, as its seat plus one and its rate, and then 0.
void write_slow_links(const SessionTable& table, ByteWriter& writer) {
  const auto sessions = table.get_sessions();
  for (std::size_t player = 0; player < sessions.size(); ++player) {
    if (sessions[player] && sessions[player]->get_send_rate() < SendBudget::kInitialRate) {
      writer.write_varint(player + 1);
      writer.write_varint(
          static_cast<std::uint64_t>(sessions[player]->get_send_rate() / kRateUnit));
    }
  }
  writer.write_varint(0);
}

void apply_slow_links(ByteReader& reader, const SessionTable& table, Tick tick) {
  const auto sessions = table.get_sessions();
  while (const std::uint64_t seat_number = reader.read_varint()) {
    const double rate = static_cast<double>(reader.read_varint()) * kRateUnit;
    Session* const session =
        seat_number <= sessions.size() ? sessions[seat_number - 1].get() : nullptr;
    if (reader.is_ok() && session != nullptr && session->get_join_tick() <= tick) {
      session->assume_send_rate(rate);
    }
  }
}

}  // namespace

// Writes the division, the tick, the next event's sequence number, the slow links, and then each
// seat's baseline and acknowledged event as distances from the first two. A baseline distance of 0
// means no baseline. The event distance and the index of the client's datagram size are packed into
// one varint.
void write_session_hints(const SessionContext& context, const SessionTable& table,
                         ByteSpan division, Bytes& output) {
  for (const std::unique_ptr<Session>& session : table.get_sessions()) {
    if (session) {
      session->prefetch_for_hints();
    }
  }
  const Tick tick = context.match.get_tick();
  const EventSequence next_event = context.event_log.get_next_sequence();
  ByteWriter writer(output);
  writer.write_sized_bytes(division);
  write_values(writer, tick, next_event);
  write_slow_links(table, writer);
  const std::size_t offset = output.size();
  output.resize(offset + 2 * kMaxVarintBytes * table.get_sessions().size());
  std::byte* end = output.data() + offset;
  for (const std::unique_ptr<Session>& session : table.get_sessions()) {
    const std::optional<Tick> baseline = session ? session->get_baseline() : std::nullopt;
    end = store_varint(baseline && *baseline <= tick ? tick + 1 - *baseline : 0, end);
    // A standby may still have a session that has ended here, so no session means no progress.
    const EventSequence acknowledged = session ? session->get_acknowledged_event() : 0;
    end = store_varint((next_event - acknowledged) * kDatagramSizes.size() +
                           (session ? session->get_datagram_size_index() : 0),
                       end);
  }
  output.resize(static_cast<std::size_t>(end - output.data()));
}

ByteSpan read_hinted_division(ByteSpan hints) { return ByteReader(hints).read_sized_bytes(); }

void apply_session_hints(ByteSpan hints, const SessionTable& table) {
  ByteReader reader(hints);
  std::ignore = reader.read_sized_bytes();
  const Tick tick = reader.read_varint();
  const EventSequence next_event = reader.read_varint();
  apply_slow_links(reader, table, tick);
  for (const std::unique_ptr<Session>& session : table.get_sessions()) {
    const Tick baseline_distance = reader.read_varint();
    const std::uint64_t event_and_size = reader.read_varint();
    const EventSequence event_distance = event_and_size / kDatagramSizes.size();
    if (!reader.is_ok() || baseline_distance > tick || event_distance > next_event) {
      return;
    }
    if (session && session->get_join_tick() <= tick && event_distance < next_event) {
      session->assume_progress(
          baseline_distance != 0 ? std::optional(tick + 1 - baseline_distance) : std::nullopt,
          next_event - event_distance);
      session->assume_datagram_size_index(event_and_size % kDatagramSizes.size());
    }
  }
}

}  // namespace tickwire
