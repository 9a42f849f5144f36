#include "replication/seed_transfer.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

constexpr std::size_t kMaxUnacknowledgedChunkCount = 96;
constexpr std::size_t kMaxBurstChunkCount = 32;
constexpr Duration kBurstInterval = 1ms;
constexpr Duration kMinRetransmissionTimeout = 10ms;
constexpr Duration kMaxRetransmissionTimeout = 50ms;

// The last chunk is shorter than the others, and may be empty.
std::size_t count_chunks(std::size_t seed_bytes) { return seed_bytes / kSeedChunkBytes + 1; }

}  // namespace

SeedSender::SeedSender(Bytes seed, LogPosition position)
    : seed_(std::move(seed)), position_(position) {}

bool SeedSender::can_send_new_chunk() const {
  return next_index_ < count_chunks(seed_.size()) &&
         unacknowledged_.size() < kMaxUnacknowledgedChunkCount;
}

std::optional<SeedChunkMessage> SeedSender::poll_chunk(TimePoint now) {
  if (now < get_next_deadline()) {
    return std::nullopt;
  }
  if (now >= burst_end_) {
    burst_end_ = now + kBurstInterval;
    burst_chunk_count_ = 0;
  }
  ++burst_chunk_count_;

  Transmission transmission{.time = now};
  if (!unacknowledged_.empty() && now >= unacknowledged_.front().time + retransmission_timeout_) {
    transmission.index = unacknowledged_.front().index;
    transmission.is_repeated = true;
    unacknowledged_.pop_front();
  } else {
    transmission.index = next_index_++;
  }
  unacknowledged_.push_back(transmission);

  const ByteSpan remainder = ByteSpan(seed_).subspan(transmission.index * kSeedChunkBytes);
  return SeedChunkMessage{.position = position_,
                          .seed_bytes = seed_.size(),
                          .index = transmission.index,
                          .data = remainder.first(std::min(remainder.size(), kSeedChunkBytes))};
}

void SeedSender::handle_ack(std::size_t index, TimePoint now) {
  const auto transmission = std::ranges::find(unacknowledged_, index, &Transmission::index);
  if (transmission == unacknowledged_.end()) {
    return;
  }
  if (!transmission->is_repeated) {
    retransmission_timeout_ = std::clamp(2 * (now - transmission->time), kMinRetransmissionTimeout,
                                         kMaxRetransmissionTimeout);
  }
  unacknowledged_.erase(transmission);
}

TimePoint SeedSender::get_next_deadline() const {
  TimePoint deadline = TimePoint::min();
  if (!can_send_new_chunk()) {
    deadline =
        unacknowledged_.empty() ? kNever : unacknowledged_.front().time + retransmission_timeout_;
  }
  return burst_chunk_count_ < kMaxBurstChunkCount ? deadline : std::max(deadline, burst_end_);
}

bool SeedReceiver::add_chunk(const SeedChunkMessage& chunk) {
  if (has_chunk_.empty()) {
    seed_bytes_ = chunk.seed_bytes;
    missing_count_ = count_chunks(seed_bytes_);
    has_chunk_.resize(missing_count_);
  }
  if (chunk.seed_bytes != seed_bytes_) {
    return false;
  }
  if (!has_chunk_[chunk.index]) {
    has_chunk_[chunk.index] = true;
    --missing_count_;
    const std::size_t offset = chunk.index * kSeedChunkBytes;
    seed_.resize(std::max(seed_.size(), offset + chunk.data.size()));
    std::ranges::copy(chunk.data, seed_.begin() + offset);
  }
  return true;
}

}  // namespace tickwire::replication
