#include "replication/frame_log.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

using RecordHeader = std::uint32_t;
constexpr RecordHeader kHasEventsBit = 1;
constexpr RecordHeader kIsLastBit = 2;
constexpr int kSizeShift = 2;
constexpr std::size_t kMaxEarlySliceCount = 16384;  // A window of the largest state frames.
constexpr std::size_t kMeanFrameCount = 16;

// A buffer that a stall has grown past this size is released once it is mostly empty.
constexpr std::size_t kMaxIdleCapacityBytes = std::size_t{256} << 10;

}  // namespace

void FrameLog::append_frame(ByteSpan frame, FrameFlags flags) {
  check(frame.size() <= kMaxFrameBytes, "a frame exceeds kMaxFrameBytes");
  ByteWriter writer(buffer_);
  writer.write_fixed(static_cast<RecordHeader>(frame.size() << kSizeShift) |
                     (flags.has_events ? kHasEventsBit : 0) | (flags.is_last ? kIsLastBit : 0));
  writer.write_bytes(frame);
  index_complete_frames();
}

std::size_t FrameLog::append_slice(LogOffset offset, ByteSpan slice) {
  const LogOffset previous_end_offset = get_end_offset();
  if (offset > previous_end_offset) {
    if (!slice.empty() && early_slices_.size() < kMaxEarlySliceCount) {
      if (Bytes& stored = early_slices_[offset]; stored.size() < slice.size()) {
        const std::size_t new_byte_count = slice.size() - stored.size();
        stored.assign(slice.begin(), slice.end());
        return new_byte_count;
      }
    }
    return 0;
  }
  append_contiguous_slice(offset, slice);
  const std::size_t new_byte_count = get_end_offset() - previous_end_offset;
  while (!early_slices_.empty() && early_slices_.begin()->first <= get_end_offset()) {
    const auto early_slice = early_slices_.extract(early_slices_.begin());
    append_contiguous_slice(early_slice.key(), early_slice.mapped());
  }
  index_complete_frames();
  return new_byte_count;
}

std::size_t FrameLog::get_partial_frame_bytes() const {
  ByteReader reader(get_slice(get_last_position().offset, sizeof(RecordHeader)));
  const auto header = reader.read_fixed<RecordHeader>();
  return reader.is_ok() ? header >> kSizeShift : 0;
}

void FrameLog::append_contiguous_slice(LogOffset offset, ByteSpan slice) {
  if (const std::size_t overlap = get_end_offset() - offset; overlap < slice.size()) {
    ByteWriter(buffer_).write_bytes(slice.subspan(overlap));
  }
}

void FrameLog::index_complete_frames() {
  LogPosition position = get_last_position();
  ByteReader reader(ByteSpan(buffer_).subspan(position.offset - buffer_offset_));
  while (!position.is_final) {
    const auto header = reader.read_fixed<RecordHeader>();
    const std::size_t size = reader.read_bytes(header >> kSizeShift).size();
    if (!reader.is_ok()) {
      return;
    }
    position = {.tick = position.tick + 1,
                .offset = position.offset + sizeof header + size,
                .is_final = (header & kIsLastBit) != 0};
    frames_.push_back(position);
    mean_frame_bytes_ = (mean_frame_bytes_ * (kMeanFrameCount - 1) + size) / kMeanFrameCount;
    if ((header & (kHasEventsBit | kIsLastBit)) != 0) {
      last_event_tick_ = position.tick;
    }
  }
}

void FrameLog::drop_incomplete_frames() {
  early_slices_.clear();
  buffer_.resize(get_last_position().offset - buffer_offset_);
}

void FrameLog::trim(Tick tick) {
  tick = std::min(tick, get_last_tick());
  if (tick <= start_.tick) {
    return;
  }
  const LogPosition start = get_position(tick);
  first_index_ += tick - start_.tick;
  start_ = start;
  // Moving no more bytes than were trimmed keeps the amortized cost constant.
  if (start_.offset - buffer_offset_ >= get_byte_count()) {
    compact();
  }
}

void FrameLog::compact() {
  buffer_.erase(buffer_.begin(), buffer_.begin() + (start_.offset - buffer_offset_));
  buffer_offset_ = start_.offset;
  frames_.erase(frames_.begin(), frames_.begin() + first_index_);
  first_index_ = 0;
  if (buffer_.capacity() > kMaxIdleCapacityBytes && buffer_.size() < buffer_.capacity() / 16) {
    buffer_.shrink_to_fit();
  }
}

ByteSpan FrameLog::get_slice(LogOffset offset, std::size_t max_bytes) const {
  if (offset < start_.offset || offset > get_end_offset()) {
    return {};
  }
  const ByteSpan remainder = ByteSpan(buffer_).subspan(offset - buffer_offset_);
  return remainder.first(std::min(max_bytes, remainder.size()));
}

std::vector<LogRange> FrameLog::list_missing_ranges(LogOffset end_offset,
                                                    std::size_t max_count) const {
  std::vector<LogRange> ranges;
  LogOffset offset = get_end_offset();
  for (auto slice = early_slices_.begin(); offset < end_offset && ranges.size() < max_count;) {
    const bool is_last = slice == early_slices_.end();
    if (const LogOffset gap_end = is_last ? end_offset : std::min(slice->first, end_offset);
        gap_end > offset) {
      ranges.push_back({offset, gap_end - offset});
    }
    if (is_last) {
      break;
    }
    offset = std::max(offset, slice->first + slice->second.size());
    ++slice;
  }
  return ranges;
}

ByteSpan FrameLog::get_frame(Tick tick) const {
  const LogOffset offset = get_position(tick - 1).offset + sizeof(RecordHeader);
  return get_slice(offset, get_position(tick).offset - offset);
}

LogPosition FrameLog::get_position(Tick tick) const {
  check(tick >= start_.tick && tick <= get_last_tick(), "the tick is not in the frame log");
  return tick == start_.tick ? start_ : frames_[first_index_ + (tick - start_.tick - 1)];
}

}  // namespace tickwire::replication
