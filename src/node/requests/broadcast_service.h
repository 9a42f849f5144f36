// Answers requests for the segments of any match's broadcast, and copies to this node the segments
// that precede those of its own replicas.
#pragma once

#include "node/requests/segment_fetcher.h"

namespace tickwire {

// One per control plane.
class BroadcastService {
 public:
  // `context` and `locator` must outlive the service.
  BroadcastService(ServiceContext& context, MatchLocator& locator);

  // Calls `respond` once, possibly before returning. It waits a few seconds for a pending segment.
  void handle_request(SegmentRequest request, Callback<SegmentResponse> respond);
  // No other node takes over the segments of a match that has ended. Its viewers need this node
  // until then.
  [[nodiscard]] TimePoint get_min_stop_time() const { return min_stop_time_; }

 private:
  struct Read {
    SegmentRequest request;
    TimePoint deadline;
    Callback<SegmentResponse> respond;
  };

  void continue_read(const Read& read);
  void answer_from_catalog(const Read& read, const SegmentCatalog& catalog);
  // Continues `read` at `time`, or answers it if that is after its deadline.
  void defer_read(const Read& read, TimePoint time, SegmentResponse::Outcome timeout_outcome);

  void handle_saved_segment(const SavedSegmentMessage& message);
  void continue_backfill(const BroadcastId& broadcast, BroadcastSegmentIndex end_index,
                         TimePoint deadline);

  ServiceContext& context_;
  SegmentStore store_{context_};
  SegmentFetcher fetcher_;
  std::size_t read_count_ = 0;
  TimePoint min_stop_time_ = TimePoint::min();
};

}  // namespace tickwire
