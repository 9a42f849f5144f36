// Finds and downloads the segments that the nodes of a match's replicas hold.
#pragma once

#include "node/broadcast/segment_store.h"
#include "node/voting/match_locator.h"

namespace tickwire {

struct LocatedSegment {
  bool is_last = false;
  std::size_t size = 0;
  TimePoint release_time;
  std::vector<WorkerEndpoint> holders{};  // The control planes of other nodes.
};

// What this node and those of the match's replicas have of one broadcast.
struct SegmentCatalog {
  std::map<BroadcastSegmentIndex, LocatedSegment> segments;
  bool is_complete = false;  // Every replica's node has answered.
  bool has_majority = false;
  bool is_match_over = false;  // No other segment exists or can appear.
};

// Concurrent calls share one search or download, so the load on other nodes has a bound.
class SegmentFetcher {
 public:
  static constexpr Duration kMaxCatalogAge = 250ms;

  // The references must outlive the fetcher.
  SegmentFetcher(ServiceContext& context, MatchLocator& locator, SegmentStore& store)
      : context_(context), locator_(locator), store_(store) {}

  // Both call `callback` once, possibly before returning.
  void fetch_catalog(const BroadcastId& broadcast, Callback<const SegmentCatalog&> callback);
  // Adds the segment to the store. Passes null if no holder has supplied it.
  void fetch_segment(const BroadcastId& broadcast, BroadcastSegmentIndex index,
                     const LocatedSegment& located,
                     Callback<std::shared_ptr<const Bytes>> callback);

 private:
  struct Search {
    std::optional<SegmentCatalog> catalog;
    std::vector<Callback<const SegmentCatalog&>> callbacks;
  };
  struct Download {
    LocatedSegment located;  // Its last holder is the current source.
    Bytes bytes;
    std::vector<Callback<std::shared_ptr<const Bytes>>> callbacks;
  };
  using DownloadKey = std::pair<BroadcastId, BroadcastSegmentIndex>;

  void query_replicas(const BroadcastId& broadcast, const MatchConfig& record);
  void add_segments(SegmentCatalog& catalog, std::span<const ListedSegment> segments,
                    const WorkerEndpoint* holder) const;
  void finish_search(const BroadcastId& broadcast, SegmentCatalog catalog);
  void continue_download(const DownloadKey& key);

  ServiceContext& context_;
  MatchLocator& locator_;
  SegmentStore& store_;
  std::map<BroadcastId, Search> searches_;
  std::map<DownloadKey, Download> downloads_;
};

}  // namespace tickwire
