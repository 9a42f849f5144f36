#include "transport/client_message.h"

#include "transport/wire_fields.h"

namespace tickwire {

void write_client_message(const ClientMessage& message, Bytes& output) {
  ByteWriter writer(output);
  write_flags(writer, message.requests_reply, message.is_stalled, message.is_closing,
              message.baseline_tick.has_value(), message.report.has_value(),
              message.path_response.has_value());
  writer.write_fixed(message.replica_list_hash);
  writer.write_varint(message.next_event);
  if (message.baseline_tick) {
    writer.write_varint(*message.baseline_tick);
  }
  if (message.report) {
    writer.write_fixed(message.report->packet_number);
    writer.write_fixed(message.report->receive_time);
    writer.write_fixed(message.report->received_count);
    writer.write_fixed(message.report->hold_time);
    writer.write_fixed(message.report->shard_loss_rate);
    writer.write_fixed(message.report->burst_rate);
    writer.write_fixed(message.report->idle_time);
  }
  if (message.path_response) {
    writer.write_fixed(*message.path_response);
  }
  writer.write_bytes(message.input_block);
}

std::optional<ClientMessage> parse_client_message(ByteSpan body) {
  ByteReader reader(body);
  const auto [requests_reply, is_stalled, is_closing, has_baseline, has_report, has_path_response] =
      read_flags<6>(reader);
  ClientMessage message{.requests_reply = requests_reply,
                        .is_stalled = is_stalled,
                        .is_closing = is_closing,
                        .replica_list_hash = reader.read_fixed<std::uint16_t>(),
                        .next_event = read_counter(reader)};
  if (has_baseline) {
    message.baseline_tick = read_counter(reader);
  }
  if (has_report) {
    message.report = {.packet_number = reader.read_fixed<std::uint16_t>(),
                      .receive_time = reader.read_fixed<std::uint16_t>(),
                      .received_count = reader.read_fixed<std::uint8_t>(),
                      .hold_time = reader.read_fixed<std::uint8_t>(),
                      .shard_loss_rate = reader.read_fixed<std::uint8_t>(),
                      .burst_rate = reader.read_fixed<std::uint16_t>(),
                      .idle_time = reader.read_fixed<std::uint8_t>()};
  }
  if (has_path_response) {
    message.path_response = reader.read_fixed<std::uint64_t>();
  }
  message.input_block = reader.get_remaining();
  return reader.is_ok() ? std::optional(message) : std::nullopt;
}

}  // namespace tickwire
