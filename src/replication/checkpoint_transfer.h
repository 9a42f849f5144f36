// The transfer of an initial checkpoint in chunks of one datagram, each acknowledged by itself.
#pragma once

#include <deque>
#include <optional>

#include "common/time.h"
#include "replication/messages.h"

namespace tickwire::replication {

// Paces the chunks, so that an initial checkpoint does not delay the frames of other matches or
// overrun the receiver's socket buffer.
class CheckpointSender {
 public:
  CheckpointSender(Bytes checkpoint, LogPosition position);

  // Returns the next chunk that is due, whose data is valid as long as this object.
  std::optional<CheckpointChunkMessage> poll_chunk(TimePoint now);
  void handle_ack(std::size_t index, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Transmission {
    std::size_t index = 0;
    TimePoint time;
    bool is_repeated = false;
  };

  [[nodiscard]] bool can_send_new_chunk() const;
  [[nodiscard]] TimePoint get_retransmission_time() const;

  Bytes checkpoint_;
  LogPosition position_;
  std::size_t window_chunk_count_;
  Duration min_round_trip_ = Duration::max();
  TimePoint progress_time_ = TimePoint::min();  // Of the last acknowledgement in order.
  std::size_t next_index_ = 0;
  std::deque<Transmission> unacknowledged_;  // The oldest first.
  Duration retransmission_timeout_ = 20ms;
  TimePoint burst_end_ = TimePoint::min();
  std::size_t burst_chunk_count_ = 0;
};

class CheckpointReceiver {
 public:
  // Returns false if `chunk` belongs to another checkpoint than the earlier ones.
  bool add_chunk(const CheckpointChunkMessage& chunk);

  [[nodiscard]] bool is_complete() const { return !has_chunk_.empty() && missing_count_ == 0; }
  Bytes take_checkpoint() { return std::move(checkpoint_); }

 private:
  std::size_t checkpoint_bytes_ = 0;
  Bytes checkpoint_;
  std::vector<bool> has_chunk_;
  std::size_t missing_count_ = 0;
};

}  // namespace tickwire::replication
