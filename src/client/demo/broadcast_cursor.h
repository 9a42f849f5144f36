// Decides which segment of a broadcast to request next, and when.
#pragma once

#include <string>

#include "client/demo/broadcast_format.h"
#include "client/demo/demo_format.h"

namespace tickwire {

struct ReceivedSegment {
  BroadcastSegmentIndex index = 0;
  bool follows_gap = false;  // The segments between the previous one and this have expired.
  std::size_t header_size = 0;
};

// The functions without a comment are those of BroadcastPlayer.
class BroadcastCursor {
 public:
  // Starts at the newest segment, unless `first_index` is given and has not expired.
  explicit BroadcastCursor(std::optional<BroadcastSegmentIndex> first_index = std::nullopt)
      : next_index_(first_index) {}

  [[nodiscard]] std::optional<std::string> poll_request(TimePoint now);
  // Returns nullopt unless `body` is a new segment.
  Result<std::optional<ReceivedSegment>> handle_response(int status_code, ByteSpan body,
                                                         TimePoint now);
  // True once the server has answered that no segment follows.
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  Result<std::optional<ReceivedSegment>> accept_segment(ByteSpan body);

  std::optional<BroadcastSegmentIndex> next_index_;
  bool requests_latest_ = !next_index_;
  bool is_request_pending_ = false;
  bool has_ended_ = false;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace tickwire
