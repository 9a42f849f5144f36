// The recent frames of a match, as a window into one byte stream.
#pragma once

#include <map>
#include <vector>

#include "replication/replica.h"

namespace tickwire::replication {

// A position in the byte stream of a match. Logs that agree on their frames agree on their offsets.
using LogOffset = std::uint64_t;

inline constexpr std::size_t kMaxFrameBytes = std::size_t{16} << 20;

// The point in a log after the frame of `tick`.
struct LogPosition {
  Tick tick = 0;
  LogOffset offset = 0;
  bool is_final = false;  // That frame ends the match.

  TICKWIRE_FIELDS(tick, offset, is_final)
};

struct LogRange {
  LogOffset offset = 0;
  std::size_t size = 0;

  TICKWIRE_FIELDS(offset, size)
  bool operator==(const LogRange&) const = default;
};

// The stream is a sequence of records: 32 bits of size and flags, then the frame. Replicas copy it
// in slices of any length, so a frame may be larger than a message. Does not allocate while its
// size stays below an earlier one.
class FrameLog {
 public:
  explicit FrameLog(LogPosition start = {}) : start_(start), buffer_offset_(start.offset) {}

  // Requires that no partial frame is held.
  void append_frame(ByteSpan frame, FrameFlags flags);
  // Appends the part of `slice`, which starts at `offset`, that lies past the end. A slice that
  // starts past the end is kept, up to a limit, until the gap is filled. Returns the count of new
  // bytes, which includes those that overlap a kept slice with another offset.
  std::size_t append_slice(LogOffset offset, ByteSpan slice);
  // Drops a partial frame, and the slices past a gap.
  void drop_incomplete_frames();
  // Drops the frames up to `tick`.
  void trim(Tick tick);

  // Returns up to `max_bytes` from `offset`, or nothing if `offset` is not retained.
  [[nodiscard]] ByteSpan get_slice(LogOffset offset, std::size_t max_bytes) const;
  // Returns the first `max_count` ranges before `end_offset` that no slice has covered.
  [[nodiscard]] std::vector<LogRange> list_missing_ranges(LogOffset end_offset,
                                                          std::size_t max_count) const;
  // Requires get_start().tick < `tick` <= get_last_tick().
  [[nodiscard]] ByteSpan get_frame(Tick tick) const;
  // Requires get_start().tick <= `tick` <= get_last_tick().
  [[nodiscard]] LogPosition get_position(Tick tick) const;

  // The position before the oldest retained frame.
  [[nodiscard]] LogPosition get_start() const { return start_; }
  [[nodiscard]] Tick get_last_tick() const { return start_.tick + (frames_.size() - first_index_); }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(get_last_tick()); }
  // Includes a partial frame.
  [[nodiscard]] LogOffset get_end_offset() const { return buffer_offset_ + buffer_.size(); }
  [[nodiscard]] std::size_t get_byte_count() const { return get_end_offset() - start_.offset; }
  // The mean size of about the last 16 frames.
  [[nodiscard]] std::size_t get_mean_frame_bytes() const { return mean_frame_bytes_; }
  // The size that the partial frame will have, or 0 if its header has not arrived.
  [[nodiscard]] std::size_t get_partial_frame_bytes() const;
  // The newest appended frame with events, or 0.
  [[nodiscard]] Tick get_last_event_tick() const { return last_event_tick_; }

 private:
  void append_contiguous_slice(LogOffset offset, ByteSpan slice);
  void index_complete_frames();
  void compact();

  LogPosition start_;
  LogOffset buffer_offset_;  // Of buffer_[0]. Trimmed bytes stay until the next compaction.
  Bytes buffer_;
  std::vector<LogPosition> frames_;  // Those before first_index_ are trimmed.
  std::size_t first_index_ = 0;
  Tick last_event_tick_ = 0;
  std::size_t mean_frame_bytes_ = 0;
  std::map<LogOffset, Bytes> early_slices_;
};

}  // namespace tickwire::replication
