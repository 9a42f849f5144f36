#include "transport/event_block.h"

#include "transport/wire_fields.h"

namespace tickwire {
namespace {

// The low bits of an event's prefix. The others are its tick minus the previous event's.
constexpr std::uint64_t kHasSkipCount = 1;
constexpr std::uint64_t kHasTypeAndSize = 2;
constexpr unsigned kFlagBitCount = 2;

}  // namespace

EventBlockWriter::EventBlockWriter(EventSequence first_sequence, Bytes& output)
    : writer_(output), next_sequence_(first_sequence) {
  writer_.write_varint(first_sequence);
}

void EventBlockWriter::add_event(EventSequence sequence, Tick tick, EventType type,
                                 ByteSpan payload) {
  // One byte covers the usual case: no skipped sequence, and a tick, type and size like the last.
  const EventSequence skip_count = sequence - next_sequence_;
  const bool has_type_and_size =
      type.index != previous_type_.index || payload.size() != previous_size_;
  writer_.write_varint((tick - previous_tick_) << kFlagBitCount |
                       (skip_count != 0 ? kHasSkipCount : 0) |
                       (has_type_and_size ? kHasTypeAndSize : 0));
  if (skip_count != 0) {
    writer_.write_varint(skip_count);
  }
  if (has_type_and_size) {
    write_values(writer_, type.index, payload);
  } else {
    writer_.write_bytes(payload);
  }
  previous_type_ = type;
  previous_size_ = payload.size();
  next_sequence_ = sequence + 1;
  previous_tick_ = tick;
}

EventBlockReader::EventBlockReader(ByteSpan block)
    : reader_(block), first_sequence_(read_counter(reader_)), next_sequence_(first_sequence_) {}

bool EventBlockReader::read_event() {
  if (reader_.get_remaining().empty()) {
    return false;
  }
  const std::uint64_t prefix = reader_.read_varint();
  tick_ += prefix >> kFlagBitCount;
  next_sequence_ += 1 + ((prefix & kHasSkipCount) != 0 ? read_counter(reader_) : 0);
  if ((prefix & kHasTypeAndSize) != 0) {
    read_values(reader_, type_.index, payload_);
  } else {
    payload_ = reader_.read_bytes(payload_.size());
  }
  if (tick_ >= kMaxWireCounter || next_sequence_ >= kMaxWireCounter ||
      payload_.size() > kMaxEventBytes) {
    reader_.fail();
  }
  return reader_.is_ok();
}

Event EventBlockReader::copy_event() const {
  return {next_sequence_ - 1, tick_, type_, Bytes(payload_.begin(), payload_.end())};
}

bool is_valid_event_block(ByteSpan block) {
  if (block.empty()) {
    return true;
  }
  EventBlockReader reader(block);
  while (reader.read_event()) {
  }
  return reader.is_complete();
}

}  // namespace tickwire
