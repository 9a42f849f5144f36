// Assembles one client's payload from the shared records.
#pragma once

#include "snapshot/mask_cache.h"
#include "snapshot/shared_records.h"

namespace tickwire {

// Memory that writing reuses.
struct PayloadScratch {
  explicit PayloadScratch(const CodecPlan& plan);

  std::vector<std::uint64_t> kept;      // In the baseline and in the new view.
  std::vector<std::uint64_t> set;       // The enclosing set of the section being written.
  std::vector<std::uint64_t> subset;    // Its members.
  std::vector<std::uint64_t> anchored;  // Sent as spawn records.
  std::vector<std::uint32_t> indices;   // `subset` as a list.
  std::vector<std::uint32_t> rank_bases;
  std::vector<std::uint64_t> listed;
};

struct PayloadRequest {
  const CodecPlan& plan;
  const World& world;
  const SharedRecords& records;  // Prepared for `age`.
  const MaskCache& mask_cache;
  PlayerIndex viewer;
  std::size_t age;  // 0 without a baseline.
  MaskCache::Masks masks;
  ConstMaskSpan entitled;  // The objects of which the viewer receives private columns.
  Word checksum;
};

// An upper bound for the memory that write_payload touches.
[[nodiscard]] std::size_t get_max_payload_size(const PayloadRequest& request);

// Returns the size in bytes.
std::size_t write_payload(const PayloadRequest& request, PayloadScratch& scratch,
                          std::byte* output);

}  // namespace tickwire
