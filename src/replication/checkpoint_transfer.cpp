#include "replication/checkpoint_transfer.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

// The window shrinks while the chunks queue, because the heartbeats share their link.
constexpr std::size_t kMinWindowChunkCount = 16;
constexpr std::size_t kMaxWindowChunkCount = 96;
constexpr Duration kMaxQueueingDelay = 20ms;
constexpr std::size_t kMaxBurstChunkCount = 32;
constexpr Duration kBurstInterval = 1ms;
constexpr Duration kMinRetransmissionTimeout = 10ms;
constexpr Duration kMaxRetransmissionTimeout = 50ms;  // Or twice the shortest round trip.
constexpr Duration kMaxUnmeasuredTimeout = 150ms;

// The last chunk is shorter than the others, and may be empty.
std::size_t count_chunks(std::size_t checkpoint_bytes) {
  return checkpoint_bytes / kCheckpointChunkBytes + 1;
}

}  // namespace

CheckpointSender::CheckpointSender(Bytes checkpoint, LogPosition position)
    : checkpoint_(std::move(checkpoint)),
      position_(position),
      window_chunk_count_(kMinWindowChunkCount) {}

bool CheckpointSender::can_send_new_chunk() const {
  return next_index_ < count_chunks(checkpoint_.size()) &&
         unacknowledged_.size() < window_chunk_count_;
}

std::optional<CheckpointChunkMessage> CheckpointSender::poll_chunk(TimePoint now) {
  if (now < get_next_deadline()) {
    return std::nullopt;
  }
  if (now >= burst_end_) {
    burst_end_ = now + kBurstInterval;
    burst_chunk_count_ = 0;
  }
  ++burst_chunk_count_;

  Transmission transmission{.time = now};
  if (!unacknowledged_.empty() && now >= get_retransmission_time()) {
    transmission.index = unacknowledged_.front().index;
    transmission.is_repeated = true;
    unacknowledged_.pop_front();
  } else {
    transmission.index = next_index_++;
  }
  unacknowledged_.push_back(transmission);

  const ByteSpan remainder =
      ByteSpan(checkpoint_).subspan(transmission.index * kCheckpointChunkBytes);
  return CheckpointChunkMessage{
      .position = position_,
      .checkpoint_bytes = checkpoint_.size(),
      .index = transmission.index,
      .data = remainder.first(std::min(remainder.size(), kCheckpointChunkBytes))};
}

void CheckpointSender::handle_ack(std::size_t index, TimePoint now) {
  const auto transmission = std::ranges::find(unacknowledged_, index, &Transmission::index);
  if (transmission == unacknowledged_.end()) {
    return;
  }
  if (transmission->is_repeated && min_round_trip_ == Duration::max()) {
    // A timeout below the round trip repeats every chunk, and so never gets a sample.
    retransmission_timeout_ = kMaxUnmeasuredTimeout;
  } else if (!transmission->is_repeated) {
    min_round_trip_ = std::min(min_round_trip_, now - transmission->time);
    retransmission_timeout_ = std::clamp(2 * (now - transmission->time), kMinRetransmissionTimeout,
                                         std::max(kMaxRetransmissionTimeout, 2 * min_round_trip_));
    window_chunk_count_ = now - transmission->time <= min_round_trip_ + kMaxQueueingDelay
                              ? std::min(window_chunk_count_ + 1, kMaxWindowChunkCount)
                              : std::max(window_chunk_count_ - 1, kMinWindowChunkCount);
  }
  if (transmission == unacknowledged_.begin()) {
    progress_time_ = now;
  }
  unacknowledged_.erase(transmission);
}

// While the chunks are acknowledged in order, the next one is queued and not lost.
TimePoint CheckpointSender::get_retransmission_time() const {
  return std::max(unacknowledged_.front().time, progress_time_) + retransmission_timeout_;
}

TimePoint CheckpointSender::get_next_deadline() const {
  TimePoint deadline = TimePoint::min();
  if (!can_send_new_chunk()) {
    deadline = unacknowledged_.empty() ? kNever : get_retransmission_time();
  }
  return burst_chunk_count_ < kMaxBurstChunkCount ? deadline : std::max(deadline, burst_end_);
}

bool CheckpointReceiver::add_chunk(const CheckpointChunkMessage& chunk) {
  if (has_chunk_.empty()) {
    checkpoint_bytes_ = chunk.checkpoint_bytes;
    missing_count_ = count_chunks(checkpoint_bytes_);
    has_chunk_.resize(missing_count_);
    checkpoint_.reserve(checkpoint_bytes_);  // A reallocation would copy the initial checkpoint on
                                             // the worker's thread.
  }
  if (chunk.checkpoint_bytes != checkpoint_bytes_) {
    return false;
  }
  if (!has_chunk_[chunk.index]) {
    has_chunk_[chunk.index] = true;
    --missing_count_;
    const std::size_t offset = chunk.index * kCheckpointChunkBytes;
    checkpoint_.resize(std::max(checkpoint_.size(), offset + chunk.data.size()));
    std::ranges::copy(chunk.data, checkpoint_.begin() + offset);
  }
  return true;
}

}  // namespace tickwire::replication
