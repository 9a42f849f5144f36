// Stores, for each recent tick, how it differs from the prediction of the tick before it.
#pragma once

#include <array>

#include "snapshot/format/baseline_rule.h"
#include "snapshot/format/codec_plan.h"

namespace tickwire {

// The parts of the record of one tick. A residual is a column's value minus its previous value,
// minus the acceleration for a linear velocity, minus the scaled new velocity for a linear
// position.
enum LogSection : std::uint8_t {
  // The objects that exist in both ticks and have a residual in a column of that kind. The first
  // section is a mask. The others have few objects, and are pairs of a block and some of its bits.
  kPublicChanges,
  kPrivateChanges,
  kOwnershipChanges,
  kChangedColumns,  // A word per type. A velocity's residual marks its position too.
  kOldIdentities,   // OldIdentity entries.
  kOldViewers,      // OldViewer entries.
  // The residuals that snapshots are made of: SparseResidual entries, and blocks of three widths.
  kSparseResiduals,
  kDenseResiduals8,
  kDenseResiduals16,
  kDenseResiduals32,
  // Only a rewind reads the rest. First, the same sections for server-only columns.
  kSparseRewindResiduals,
  kDenseRewindResiduals8,
  kDenseRewindResiduals16,
  kDenseRewindResiduals32,
  kOldValues,  // For each OldIdentity that was alive, its columns as ValuePair entries.
  kLogSectionCount,
};
// A dense section is found by its distance from the sparse one.
static_assert(kDenseResiduals32 == kSparseResiduals + 3 &&
              kDenseRewindResiduals32 == kSparseRewindResiduals + 3);

// The number of words of a section that is a mask, and otherwise 0.
inline std::size_t get_mask_size(const CodecPlan& plan, std::size_t section) {
  if (section == kChangedColumns) {
    return std::max<std::size_t>(plan.types.size(), 1);  // No record may be empty.
  }
  return section == kPublicChanges ? plan.block_count : 0;
}

// Every entry is 64 bits, stored with std::bit_cast.
struct OldIdentity {
  std::uint32_t index;
  std::uint16_t generation;
  std::uint16_t was_alive;
};

struct OldViewer {
  std::uint16_t index;
  GroupId group;
  std::uint32_t avatar;
};

struct SparseResidual {
  std::uint32_t word_index;
  Word value;
};

using ValuePair = std::array<std::int32_t, 2>;

// Refers to a record in a TickLog, until the next is appended.
struct TickRecord {
  const std::uint64_t* entries;
  const std::uint32_t* section_offsets;

  std::span<const std::uint64_t> operator[](std::size_t section) const {
    return {entries + section_offsets[section], entries + section_offsets[section + 1]};
  }
};

using TickDraft = std::array<std::vector<std::uint64_t>, kLogSectionCount>;

// Removes the first block of a dense section: a word index, and the 64 residuals from that word on.
template <class Narrow>
std::pair<std::size_t, const Narrow*> pop_dense_block(std::span<const std::uint64_t>& section) {
  const std::uint64_t* block = section.data();
  section = section.subspan(1 + 8 * sizeof(Narrow));
  return {block[0], reinterpret_cast<const Narrow*>(block + 1)};
}

// The newest kMaxBaselineAge records, in one ring buffer that grows until they fit.
class TickLog {
 public:
  void clear() { record_count_ = 0; }
  void append(const TickDraft& draft);

  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
  // Returns the record that leads from age `age + 1` to `age`. Requires `age < get_record_count()`.
  [[nodiscard]] TickRecord get_record(std::size_t age) const {
    const Extent& extent = extents_[locate_extent(age)];
    return {ring_.data() + extent.offset, extent.section_offsets.data()};
  }
  // These two prefetch the sections that snapshots are made of.
  void prefetch_masks(std::size_t age) const;
  void prefetch_residuals(std::size_t age) const;
  // Prefetches the memory that `append` will probably use.
  void prefetch_end() const;
  [[nodiscard]] std::size_t get_capacity_bytes() const { return ring_.size() * sizeof ring_[0]; }

 private:
  struct Extent {
    std::size_t offset = 0;  // In the ring.
    std::array<std::uint32_t, kLogSectionCount + 1> section_offsets{};

    [[nodiscard]] std::size_t get_size() const { return section_offsets.back(); }
  };

  [[nodiscard]] std::size_t locate_extent(std::size_t age) const {
    return (newest_extent_ + kMaxBaselineAge - age) % kMaxBaselineAge;
  }
  std::size_t allocate(std::size_t size);
  std::size_t grow(std::size_t extra_size);

  std::vector<std::uint64_t> ring_;
  std::size_t newest_extent_ = 0;
  std::size_t record_count_ = 0;
  std::array<Extent, kMaxBaselineAge> extents_;
};

}  // namespace tickwire
