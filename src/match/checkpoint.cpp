#include "match/checkpoint.h"

#include "common/error.h"
#include "match/compression.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxStateBytes = std::size_t{1} << 30;
// A checkpoint is made between the ticks of other matches, so time counts more than size. Events
// grow with the match and compress badly. journal/state-hash-and-checkpoints.md has the figures.
constexpr int kStateCompressionLevel = -1;
constexpr int kEventCompressionLevel = -200;

Status make_section_error(const Checkpoint& checkpoint, std::string_view section) {
  return make_error(StatusCode::kDataLoss, "the checkpoint of tick {} has a malformed {} section",
                    checkpoint.header.tick, section);
}

}  // namespace

// Page faults in fresh buffers are most of the cost, so one buffer serves twice and none grows.
Bytes encode_checkpoint(const CheckpointHeader& header, const EventLog& events, ByteSpan state) {
  constexpr std::size_t kHeaderReserveBytes = 4096;
  Bytes bytes;
  bytes.reserve(events.get_memory_bytes() + state.size() + kHeaderReserveBytes);
  ByteWriter writer(bytes);
  events.save(writer);
  const Bytes compressed_events = compress_bytes(bytes, kEventCompressionLevel);
  const Bytes compressed_state = compress_bytes(state, kStateCompressionLevel);
  bytes.clear();
  writer.write_fixed(kCheckpointFormatVersion);
  write_values(writer, Checkpoint{header, compressed_events, compressed_state});
  append_checksum(bytes);
  return bytes;
}

Result<Checkpoint> decode_checkpoint(ByteSpan bytes) {
  const Result<ByteSpan> content =
      unwrap_content("the checkpoint", kCheckpointFormatVersion, bytes);
  TICKWIRE_RETURN_IF_ERROR(content);
  Checkpoint checkpoint;
  if (!deserialize(*content, checkpoint) ||
      !validate_identifier("match_id", checkpoint.header.spec.match_id).is_ok()) {
    return make_section_error(checkpoint, "header");
  }
  return checkpoint;
}

Status read_checkpoint_events(const Checkpoint& checkpoint, EventLog& events) {
  const Bytes bytes =
      decompress_bytes(checkpoint.compressed_events, kMaxEventLogBytes).value_or(Bytes());
  ByteReader reader(bytes);
  events.load(reader);
  if (!reader.is_complete() ||
      events.count_events_through(checkpoint.header.tick) + 1 != events.get_next_sequence()) {
    return make_section_error(checkpoint, "event");
  }
  return {};
}

Result<Bytes> read_checkpoint_state(const Checkpoint& checkpoint) {
  std::optional<Bytes> state = decompress_bytes(checkpoint.compressed_state, kMaxStateBytes);
  if (!state) {
    return make_section_error(checkpoint, "state");
  }
  return std::move(*state);
}

}  // namespace tickwire
