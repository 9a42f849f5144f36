#include "transport/client_message.h"

#include "transport/wire_fields.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kSnapshotCompleteFlag = kMaxShardLossReport + 1;
constexpr std::uint8_t kReadLateFlag = kMaxIdleTimeReport + 1;

void write_event_ranges(const ClientMessage& message, ByteWriter& writer) {
  writer.write_varint(message.event_ranges.size());
  EventSequence previous_end = message.next_event;
  for (const EventRange& range : message.event_ranges) {
    writer.write_varint(range.start - previous_end);
    writer.write_varint(range.end - range.start - 1);
    previous_end = range.end;
  }
}

void read_event_ranges(ByteReader& reader, ClientMessage& message) {
  const std::uint64_t count = reader.read_varint();
  if (count > kMaxEventRangeCount) {
    reader.fail();
    return;
  }
  message.event_ranges.resize(count);
  EventSequence previous_end = message.next_event;
  for (EventRange& range : message.event_ranges) {
    range.start = previous_end + read_counter(reader);
    range.end = previous_end = range.start + 1 + read_counter(reader);
  }
  if (previous_end >= kMaxWireCounter) {
    reader.fail();
  }
}

void read_report(ByteReader& reader, LinkReport& report) {
  report.packet_number = reader.read_fixed<std::uint16_t>();
  report.receive_time = reader.read_fixed<std::uint16_t>();
  report.received_count = reader.read_fixed<std::uint8_t>();
  report.hold_time = reader.read_fixed<std::uint8_t>();
  const auto shard_state = reader.read_fixed<std::uint8_t>();
  report.shard_loss_rate = shard_state & kMaxShardLossReport;
  report.is_snapshot_complete = (shard_state & kSnapshotCompleteFlag) != 0;
  report.burst_rate = reader.read_fixed<std::uint16_t>();
  const auto idle_state = reader.read_fixed<std::uint8_t>();
  report.idle_time = idle_state & kMaxIdleTimeReport;
  report.is_read_late = (idle_state & kReadLateFlag) != 0;
  report.received_mask = reader.read_fixed<std::uint16_t>();
}

}  // namespace

void write_client_message(const ClientMessage& message, Bytes& output) {
  ByteWriter writer(output);
  write_flags(writer, message.requests_reply, message.is_stalled, message.is_closing,
              message.baseline_tick.has_value(), message.report.has_value(),
              message.path_response.has_value(), !message.event_ranges.empty(),
              message.report && message.report->is_truncating);
  writer.write_fixed(message.replica_list_hash);
  writer.write_varint(message.next_event);
  if (message.baseline_tick) {
    writer.write_varint(*message.baseline_tick);
    writer.write_fixed(message.snapshot_depth);
  }
  if (message.report) {
    writer.write_fixed(message.report->packet_number);
    writer.write_fixed(message.report->receive_time);
    writer.write_fixed(message.report->received_count);
    writer.write_fixed(message.report->hold_time);
    writer.write_fixed(static_cast<std::uint8_t>(
        message.report->shard_loss_rate |
        (message.report->is_snapshot_complete ? kSnapshotCompleteFlag : 0)));
    writer.write_fixed(message.report->burst_rate);
    writer.write_fixed(static_cast<std::uint8_t>(
        message.report->idle_time | (message.report->is_read_late ? kReadLateFlag : 0)));
    writer.write_fixed(message.report->received_mask);
  }
  if (message.path_response) {
    writer.write_fixed(*message.path_response);
  }
  if (!message.event_ranges.empty()) {
    write_event_ranges(message, writer);
  }
  writer.write_bytes(message.input_block);
}

std::optional<ClientMessage> parse_client_message(ByteSpan body) {
  ByteReader reader(body);
  const auto [requests_reply, is_stalled, is_closing, has_baseline, has_report, has_path_response,
              has_event_ranges, is_truncating] = read_flags<8>(reader);
  // Filled in place: a copy would load the fields with vectors, and wait for their stores.
  std::optional<ClientMessage> result(std::in_place);
  ClientMessage& message = *result;
  message.requests_reply = requests_reply;
  message.is_stalled = is_stalled;
  message.is_closing = is_closing;
  message.replica_list_hash = reader.read_fixed<std::uint16_t>();
  message.next_event = read_counter(reader);
  if (has_baseline) {
    message.baseline_tick = read_counter(reader);
    message.snapshot_depth = reader.read_fixed<std::uint8_t>();
  }
  if (has_report) {
    read_report(reader, message.report.emplace());
    message.report->is_truncating = is_truncating;
  }
  if (has_path_response) {
    message.path_response = reader.read_fixed<std::uint64_t>();
  }
  if (has_event_ranges) {
    read_event_ranges(reader, message);
  }
  message.input_block = reader.get_remaining();
  if (!reader.is_ok()) {
    result.reset();
  }
  return result;
}

}  // namespace tickwire
