#include "match/checkpoint.h"

#include "common/error.h"
#include "match/compression.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxStateBytes = std::size_t{1} << 30;
// A match may be waiting for its initial checkpoint, so time counts more than size, and events
// compress badly. journal/state-hash-and-checkpoints.md has the figures.
constexpr int kStateCompressionLevel = -1;
constexpr int kEventCompressionLevel = -200;

Status make_section_error(const Checkpoint& checkpoint, std::string_view section) {
  return make_error(StatusCode::kDataLoss, "the checkpoint of tick {} has a malformed {} section",
                    checkpoint.header.tick, section);
}

}  // namespace

Bytes encode_checkpoint(const CheckpointContent& content) {
  const EventLog& events = content.events;
  Bytes bytes;
  ByteWriter writer(bytes);
  events.save(writer, events.get_first_sequence(), events.get_next_sequence());
  const Bytes compressed_events = compress_bytes(bytes, kEventCompressionLevel);
  const Bytes compressed_state = compress_bytes(content.state.join_parts(), kStateCompressionLevel);
  bytes.clear();
  writer.write_fixed(kCheckpointFormatVersion);
  write_values(writer, Checkpoint{content.header, compressed_events, compressed_state,
                                  events.get_first_sequence()});
  if (events.get_first_sequence() > 1) {
    write_values(writer, content.history_term);
  }
  append_checksum(bytes);
  return bytes;
}

Result<Checkpoint> decode_checkpoint(ByteSpan bytes) {
  const bool is_version_1 = !bytes.empty() && bytes.front() == std::byte{1};
  const Result<ByteSpan> content =
      unwrap_content("the checkpoint", is_version_1 ? 1 : kCheckpointFormatVersion, bytes);
  TICKWIRE_RETURN_IF_ERROR(content);
  Checkpoint checkpoint;
  ByteReader reader(*content);
  read_values(reader, checkpoint.header, checkpoint.compressed_events, checkpoint.compressed_state);
  if (!is_version_1) {
    read_values(reader, checkpoint.first_event);
  }
  if (checkpoint.first_event > 1) {
    read_values(reader, checkpoint.history_term);
  }
  if (!reader.is_complete() || checkpoint.first_event - 1 > kMaxEventLogBytes ||
      !validate_identifier("match_id", checkpoint.header.spec.match_id).is_ok()) {
    return make_section_error(checkpoint, "header");
  }
  return checkpoint;
}

Status read_checkpoint_events(const Checkpoint& checkpoint, EventLog& events) {
  events = EventLog(checkpoint.first_event);
  if (!events.load(
          decompress_bytes(checkpoint.compressed_events, kMaxEventLogBytes).value_or(Bytes())) ||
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
