#include "client/demo/broadcast_cursor.h"

#include "common/error.h"
#include "common/time.h"

namespace tickwire {
namespace {

constexpr Duration kRetryInterval = 500ms;

}  // namespace

std::optional<std::string> BroadcastCursor::poll_request(TimePoint now) {
  if (is_request_pending_ || has_ended_ || now < request_time_) {
    return std::nullopt;
  }
  is_request_pending_ = true;
  return requests_latest_ ? std::string(kLatestSegmentName) : std::to_string(*next_index_);
}

Result<std::optional<ReceivedSegment>> BroadcastCursor::handle_response(int status_code,
                                                                        ByteSpan body,
                                                                        TimePoint now) {
  if (!std::exchange(is_request_pending_, false)) {
    return Status(StatusCode::kFailedPrecondition, "the broadcast has no pending request");
  }
  request_time_ = now + kRetryInterval;
  if (status_code == kBroadcastForbiddenStatus) {
    return Status(StatusCode::kUnauthenticated, "the server has refused the broadcast's URL");
  }
  if (status_code == kSegmentFoundStatus) {
    Result<std::optional<ReceivedSegment>> segment = accept_segment(body);
    if (segment.is_ok() && segment->has_value()) {
      request_time_ = now;
    }
    return segment;
  }
  has_ended_ = status_code == kBroadcastEndedStatus;
  requests_latest_ |= status_code == kSegmentExpiredStatus;
  return std::optional<ReceivedSegment>();
}

Result<std::optional<ReceivedSegment>> BroadcastCursor::accept_segment(ByteSpan body) {
  const Result<DemoIndex> demo = index_demo(body);
  if (!demo.is_ok() || demo->info.damaged_byte_count > 0) {
    return make_error(StatusCode::kDataLoss, "the response of {} bytes is no intact segment",
                      body.size());
  }
  const BroadcastSegmentIndex index =
      get_segment_index(demo->info.first_tick, demo->info.session.tick_rate);
  if (!requests_latest_ && index != *next_index_) {
    return make_error(StatusCode::kDataLoss, "the response is segment {}; expected {}", index,
                      *next_index_);
  }
  requests_latest_ = false;
  if (next_index_ && index < *next_index_) {  // A cache has kept an older latest segment.
    return std::optional<ReceivedSegment>();
  }
  const bool follows_gap = next_index_ && index > *next_index_;
  next_index_ = index + 1;
  return std::optional(ReceivedSegment{index, follows_gap, demo->header.size()});
}

}  // namespace tickwire
