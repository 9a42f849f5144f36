// The segments of all broadcasts that a node has in memory, and the calls by which other nodes'
// control planes read them.
#pragma once

#include "node/broadcast/broadcast_segment.h"
#include "node/services/service_context.h"

namespace tickwire {

struct ListedSegment {
  BroadcastSegmentIndex index = 0;
  bool is_last = false;
  std::size_t size = 0;
  Duration remaining_delay{};  // Negative once the segment is readable.
  TICKWIRE_FIELDS(index, is_last, size, remaining_delay)
};

struct ListSegmentsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kListSegments;
  using Response = std::vector<ListedSegment>;
  BroadcastId broadcast;
  TICKWIRE_FIELDS(broadcast)
};

// Returns the next part of a segment, or nothing if the node lacks it.
struct ReadSegmentPartRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadSegmentPart;
  using Response = Bytes;
  BroadcastId broadcast;
  BroadcastSegmentIndex index = 0;
  std::size_t offset = 0;
  TICKWIRE_FIELDS(broadcast, index, offset)
};

struct StoredSegment {
  BroadcastSegment segment;
  TimePoint release_time;
};

class SegmentStore {
 public:
  // `context` must outlive the store.
  explicit SegmentStore(ServiceContext& context);

  // Keeps the segment until kSegmentRetention after its release, unless the node is out of space.
  void add_segment(const BroadcastId& broadcast, StoredSegment stored);
  // Returns null if there is none.
  [[nodiscard]] const StoredSegment* find_segment(const BroadcastId& broadcast,
                                                  BroadcastSegmentIndex index) const;
  [[nodiscard]] std::vector<ListedSegment> list_segments(const BroadcastId& broadcast) const;

 private:
  using Key = std::pair<BroadcastId, BroadcastSegmentIndex>;

  [[nodiscard]] Bytes read_part(const ReadSegmentPartRequest& request) const;

  ServiceContext& context_;
  std::map<Key, StoredSegment> segments_;
  std::size_t byte_count_ = 0;
};

}  // namespace tickwire
