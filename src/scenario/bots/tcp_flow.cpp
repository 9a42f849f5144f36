#include "scenario/bots/tcp_flow.h"

#include <algorithm>

namespace tickwire {
namespace {

// The first two are Linux's.
constexpr Duration kInitialTimeout = 1s;
constexpr Duration kMinTimeoutMargin = 200ms;
constexpr int kMaxTimeoutCount = 6;
constexpr std::size_t kMaxSegmentCount = 128;

}  // namespace

void TcpFlow::send_message(ByteSpan message, std::size_t framing_size, TimePoint now) {
  if (segments_.size() >= kMaxSegmentCount) {
    return;
  }
  std::size_t size = message.size() + framing_size;
  for (; size > max_segment_size_; size -= max_segment_size_) {
    segments_.push_back({max_segment_size_});
    transmit_segment(segments_.size() - 1, now);
  }
  segments_.push_back({size, Bytes(message.begin(), message.end())});
  transmit_segment(segments_.size() - 1, now);
}

// As in RFC 8985, a segment is lost once one that was sent a quarter of a round trip later has
// been acknowledged.
void TcpFlow::handle_acknowledgement(const Acknowledgement& acknowledgement, TimePoint now) {
  const auto& [sequence, send_time] = acknowledgement.transmission;
  const Duration sample = now - send_time;
  round_trip_time_ = (7 * round_trip_time_.value_or(sample) + sample) / 8;
  timeout_count_ = 0;
  for (; first_sequence_ < acknowledgement.end_sequence; ++first_sequence_) {
    segments_.pop_front();
  }
  if (sequence >= first_sequence_) {
    segments_[sequence - first_sequence_].is_acknowledged = true;
  }
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    if (!segments_[index].is_acknowledged &&
        segments_[index].send_time + *round_trip_time_ / 4 < send_time) {
      transmit_segment(index, now);
    }
  }
}

TimePoint TcpFlow::get_timeout_time() const {
  const Duration timeout =
      round_trip_time_ ? *round_trip_time_ + kMinTimeoutMargin : kInitialTimeout;
  return segments_.empty() ? kNever : segments_.front().send_time + timeout * (1 << timeout_count_);
}

void TcpFlow::handle_timeout(TimePoint now) {
  timeout_count_ = std::min(timeout_count_ + 1, kMaxTimeoutCount);
  transmit_segment(0, now);
}

TcpFlow::Acknowledgement TcpFlow::handle_segment(const Transmission& transmission,
                                                 std::deque<Bytes>& messages) {
  if (transmission.sequence >= first_sequence_) {
    segments_[transmission.sequence - first_sequence_].has_arrived = true;
  }
  for (std::size_t index = delivered_end_sequence_ - first_sequence_;
       index < segments_.size() && segments_[index].has_arrived; ++index) {
    ++delivered_end_sequence_;
    if (std::optional<Bytes>& message = segments_[index].message) {
      messages.push_back(*std::move(message));
    }
  }
  return {transmission, delivered_end_sequence_};
}

void TcpFlow::transmit_segment(std::size_t index, TimePoint now) {
  segments_[index].send_time = now;
  transmit_({first_sequence_ + index, now}, segments_[index].size);
}

}  // namespace tickwire
