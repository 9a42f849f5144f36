#include "transport/server_message.h"

#include "common/varint_word.h"
#include "transport/wire_fields.h"

namespace tickwire {
namespace {

// The low bits of a shard header's first number. The others are the shard's index.
constexpr std::uint64_t kContinuesBurst = 1;
constexpr std::uint64_t kHasPayloadSize = 2;
constexpr std::uint64_t kHasPacketOffset = 4;
constexpr unsigned kShardFlagBitCount = 3;

// The low bits of the term's number are the count of unsaved ticks. Their maximum means that the
// count follows the tick, so it costs a byte only while the disks lag.
constexpr unsigned kUnsavedBitCount = 3;
constexpr Tick kMaxShortUnsavedCount = (1U << kUnsavedBitCount) - 1;

// Appends with one call, because each growth of the output costs more than a field.
void write_position(const ServerMessage& message, ByteWriter& writer) {
  std::array<std::byte, 5 * kMaxVarintBytes> buffer;
  const Tick unsaved_count =
      message.term == 0 ? 0 : message.tick - std::min(message.saved_tick, message.tick);
  std::byte* end = store_varint(
      message.term << kUnsavedBitCount | std::min(unsaved_count, kMaxShortUnsavedCount),
      buffer.data());
  if (message.term != 0) {
    end = store_varint(message.tick, end);
    if (unsaved_count >= kMaxShortUnsavedCount) {
      end = store_varint(unsaved_count, end);
    }
    std::memcpy(end, &message.applied_input, sizeof message.applied_input);
    end += sizeof message.applied_input;
    *end++ = static_cast<std::byte>(message.input_lead_ms);
    end = store_varint(message.baseline_age, end);
  }
  writer.write_bytes({buffer.data(), end});
}

}  // namespace

std::uint16_t hash_replica_list(const ReplicaList& replicas) {
  std::uint64_t sum = 0;
  for (const ReplicaAddress& replica : replicas) {
    sum += Random(replica.id).draw_bits();
  }
  return static_cast<std::uint16_t>(sum % 0xffff + 1);
}

void write_server_message(const ServerMessage& message, Bytes& output) {
  ByteWriter writer(output);
  const bool has_disconnect = message.disconnect_reason != DisconnectReason::kNone;
  write_flags(writer, message.link_status.has_value(), message.replicas.has_value(),
              message.path_challenge.has_value(), has_disconnect, !message.event_block.empty(),
              message.inputs_per_datagram != 1, message.is_chained, message.send_delay_ms != 0);
  write_position(message, writer);
  if (message.inputs_per_datagram != 1) {
    writer.write_fixed(message.inputs_per_datagram);
  }
  if (message.send_delay_ms != 0) {
    write_values(writer, message.send_delay_ms);
  }
  if (message.link_status) {
    write_values(writer, *message.link_status);
  }
  if (message.replicas) {
    write_values(writer, *message.replicas);
  }
  if (message.path_challenge) {
    writer.write_fixed(*message.path_challenge);
  }
  if (has_disconnect) {
    write_values(writer, message.disconnect_reason);
  }
  if (!message.event_block.empty()) {
    writer.write_sized_bytes(message.event_block);
  }
}

ServerMessage read_server_message(ByteReader& reader) {
  const auto [has_link_status, has_replicas, has_path_challenge, has_disconnect, has_events,
              has_input_batch, is_chained, has_send_delay] = read_flags<8>(reader);
  const std::uint64_t prefix = reader.read_varint();
  ServerMessage message{.term = prefix >> kUnsavedBitCount, .is_chained = is_chained};
  if (message.term != 0) {
    message.tick = read_counter(reader);
    const Tick unsaved_count = prefix & kMaxShortUnsavedCount;
    message.saved_tick =
        message.tick -
        (unsaved_count < kMaxShortUnsavedCount ? unsaved_count : read_counter(reader));
    message.applied_input = reader.read_fixed<std::uint16_t>();
    message.input_lead_ms = reader.read_fixed<std::int8_t>();
    message.baseline_age = reader.read_varint();
  }
  if (has_input_batch) {
    message.inputs_per_datagram = reader.read_fixed<std::uint8_t>();
  }
  if (has_send_delay) {
    read_values(reader, message.send_delay_ms);
  }
  if (has_link_status) {
    read_values(reader, message.link_status.emplace());
  }
  if (has_replicas) {
    read_values(reader, message.replicas.emplace());
  }
  if (has_path_challenge) {
    message.path_challenge = reader.read_fixed<std::uint64_t>();
  }
  if (has_disconnect) {
    read_values(reader, message.disconnect_reason);
  }
  if (has_events) {
    message.event_block = reader.read_sized_bytes();
  }
  if (message.term >= kMaxWireCounter || message.baseline_age > message.tick ||
      message.saved_tick > message.tick || message.disconnect_reason > kLastDisconnectReason ||
      message.inputs_per_datagram == 0 || message.inputs_per_datagram > kMaxInputsPerDatagram ||
      (message.replicas && message.replicas->size() > kMaxReplicaCount)) {
    reader.fail();
  }
  return message;
}

void write_shard_header(const ShardHeader& header, Bytes& output) {
  ByteWriter writer(output);
  const bool has_packet_offset = header.packet_offset != header.index;
  writer.write_varint(std::uint64_t{header.index} << kShardFlagBitCount |
                      (header.continues_burst ? kContinuesBurst : 0) |
                      (header.payload_size ? kHasPayloadSize : 0) |
                      (has_packet_offset ? kHasPacketOffset : 0));
  if (has_packet_offset) {
    write_values(writer, header.packet_offset);
  }
  if (header.payload_size) {
    write_values(writer, *header.payload_size);
  }
}

ShardHeader read_shard_header(ByteReader& reader) {
  std::uint16_t prefix = 0;
  read_values(reader, prefix);
  ShardHeader header{.index = static_cast<std::uint16_t>(prefix >> kShardFlagBitCount),
                     .continues_burst = (prefix & kContinuesBurst) != 0};
  header.packet_offset = header.index;
  if (header.index != 0 && (prefix & kHasPacketOffset) != 0) {
    read_values(reader, header.packet_offset);
  }
  if ((prefix & kHasPayloadSize) != 0) {
    read_values(reader, header.payload_size.emplace());
  }
  return header;
}

}  // namespace tickwire
