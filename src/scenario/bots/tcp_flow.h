// One direction of a modelled TCP connection: segments, retransmission and ordered delivery. It has
// no congestion control.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "common/time.h"
#include "tickwire/types.h"

namespace tickwire {

// Holds the state of both ends, so a segment need not carry its content.
class TcpFlow {
 public:
  struct Transmission {
    std::uint64_t sequence = 0;
    TimePoint send_time;
  };
  struct Acknowledgement {
    Transmission transmission;       // The one that has caused it.
    std::uint64_t end_sequence = 0;  // All earlier segments have arrived.
  };
  using Transmitter = std::function<void(const Transmission&, std::size_t size)>;

  TcpFlow(std::size_t max_segment_size, Transmitter transmit)
      : max_segment_size_(max_segment_size), transmit_(std::move(transmit)) {}

  // The sender's functions. The first drops `message` if the window is full, as both ends of a
  // WebSocket do.
  void send_message(ByteSpan message, std::size_t framing_size, TimePoint now);
  void handle_acknowledgement(const Acknowledgement& acknowledgement, TimePoint now);
  [[nodiscard]] TimePoint get_timeout_time() const;
  void handle_timeout(TimePoint now);
  [[nodiscard]] bool is_acknowledged() const { return segments_.empty(); }

  // The receiver's function. Appends the messages that are now complete and in order.
  Acknowledgement handle_segment(const Transmission& transmission, std::deque<Bytes>& messages);

 private:
  struct Segment {
    std::size_t size = 0;
    std::optional<Bytes> message{};  // In the message's last segment.
    TimePoint send_time{};
    bool has_arrived = false;
    bool is_acknowledged = false;
  };

  void transmit_segment(std::size_t index, TimePoint now);

  std::size_t max_segment_size_;
  Transmitter transmit_;
  std::deque<Segment> segments_;
  std::uint64_t first_sequence_ = 0;  // Of `segments_`.
  std::uint64_t delivered_end_sequence_ = 0;
  std::optional<Duration> round_trip_time_;
  int timeout_count_ = 0;  // Since the last acknowledgement.
};

}  // namespace tickwire
