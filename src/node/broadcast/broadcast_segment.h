// The segments of broadcasts, and the requests for them. journal/broadcast.md has the design.
#pragma once

#include <memory>
#include <optional>

#include "client/demo/broadcast_format.h"
#include "common/time.h"
#include "match/match_spec.h"

namespace tickwire {

// The nodes keep a segment for this long after its delay has passed.
inline constexpr Duration kSegmentRetention = 60s;

struct BroadcastId {
  std::string match_id;
  Incarnation incarnation = 0;

  TICKWIRE_FIELDS(match_id, incarnation)
  auto operator<=>(const BroadcastId&) const = default;
};

// It depends only on saved ticks, so every replica produces the same bytes.
struct BroadcastSegment {
  BroadcastSegmentIndex index = 0;
  bool is_last = false;  // The match has ended in it.
  std::shared_ptr<const Bytes> bytes{};
};

// From a worker to its control plane, once the segment's ticks are saved.
struct SavedSegmentMessage {
  BroadcastId broadcast;
  BroadcastSegment segment;
  Duration delay{};
};

// From a worker to its control plane: a replica may not produce the segments before `end_index`.
struct MissingSegmentsMessage {
  BroadcastId broadcast;
  BroadcastSegmentIndex end_index = 0;
};

// From a worker to its control plane: a replica's match is aborted, so no segment is marked as its
// last.
struct AbortedBroadcastMessage {
  Duration delay{};
};

struct SegmentRequest {
  BroadcastId broadcast;
  std::optional<BroadcastSegmentIndex> index{};  // The default is the newest that is readable.
};

struct SegmentResponse {
  enum class Outcome : std::uint8_t {
    kFound,
    kPending,  // It has not been played yet, or its delay has not passed.
    kExpired,
    kEnded,  // The match is over, and the segment would follow its last one.
    kUnavailable,
  };

  Outcome outcome = Outcome::kUnavailable;
  std::shared_ptr<const Bytes> bytes{};  // For kFound.
};

}  // namespace tickwire
