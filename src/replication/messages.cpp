#include "replication/messages.h"

#include <algorithm>

#include "common/overloaded.h"

namespace tickwire::replication {
namespace {

// These bounds keep the arithmetic on received values from overflowing.
constexpr std::uint64_t kMaxPosition = std::uint64_t{1} << 52;
constexpr Duration kMaxMatchTime = std::chrono::years(10);

bool is_valid_chunk(const CheckpointChunkMessage& chunk) {
  if (chunk.checkpoint_bytes > kMaxInitialCheckpointBytes ||
      chunk.index > chunk.checkpoint_bytes / kCheckpointChunkBytes) {
    return false;
  }
  const std::size_t remaining_bytes = chunk.checkpoint_bytes - chunk.index * kCheckpointChunkBytes;
  return chunk.data.size() == std::min(remaining_bytes, kCheckpointChunkBytes) &&
         std::max(chunk.position.tick, chunk.position.offset) <= kMaxPosition;
}

bool is_valid_body(const MessageBody& body) {
  return std::visit(
      Overloaded{
          [](const StreamMessage& stream) {
            return stream.match_time >= -kMaxMatchTime && stream.match_time <= kMaxMatchTime;
          },
          [](const CheckpointChunkMessage& chunk) { return is_valid_chunk(chunk); },
          [](const CreationNotice& notice) { return validate_match_config(notice.config).is_ok(); },
          [](const auto& /*other*/) { return true; }},
      body);
}

}  // namespace

void encode_message(const ReplicaMessage& message, Bytes& output) {
  output.clear();
  ByteWriter writer(output);
  write_values(writer, kProtocolVersion, message);
}

bool decode_message(ByteSpan bytes, ReplicaMessage& message) {
  ByteReader reader(bytes);
  if (reader.read_fixed<std::uint8_t>() != kProtocolVersion) {
    return false;
  }
  read_values(reader, message);
  return reader.is_complete() && message.sender != 0 && is_valid_body(message.body) &&
         (!message.config || validate_match_config(*message.config).is_ok());
}

}  // namespace tickwire::replication
