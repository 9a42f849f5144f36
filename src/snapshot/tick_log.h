// Stores, for each recent tick, how it differs from the prediction of the tick before it.
#pragma once

#include <array>
#include <cstring>

#include "snapshot/codec_plan.h"

namespace tickwire {

// The greatest distance from a baseline to the tick that is encoded against it.
inline constexpr Tick kMaxBaselineAge = 128;

// The parts of the record of one tick. A residual is a column's value minus its previous value,
// minus the acceleration for a linear velocity, minus the scaled new velocity for a linear
// position.
enum LogSection : std::uint8_t {
  // Masks of the objects that exist in both ticks and have a residual in a column of that kind.
  kPublicChanges,
  kPrivateChanges,
  kOwnershipChanges,
  kOldIdentities,  // OldIdentity entries.
  kOldViewers,     // OldViewer entries.
  // The residuals that snapshots are made of.
  kSparseResiduals,
  kDenseResiduals,
  // Residuals of server-only columns and of spawns and despawns, which only a rewind reads.
  kSparseRewindResiduals,
  kDenseRewindResiduals,
  kLogSectionCount,
};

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

// Followed by the 64 residuals of one column in one block, as signed integers of `width` bytes.
struct DenseHeader {
  std::uint32_t word_index;
  std::uint32_t width;
};

using TickRecord = std::array<std::span<const std::uint64_t>, kLogSectionCount>;
using TickDraft = std::array<std::vector<std::uint64_t>, kLogSectionCount>;
using DenseResiduals = std::array<Word, 64>;

template <class Narrow>
void widen_residuals(const std::uint64_t* packed, DenseResiduals& residuals) {
  std::array<Narrow, 64> narrow;
  std::memcpy(narrow.data(), packed, sizeof narrow);
  for (std::size_t lane = 0; lane < 64; ++lane) {
    residuals[lane] = static_cast<Word>(std::int32_t{narrow[lane]});
  }
}

// Removes the first entry of a dense section, and returns the word index of its first residual.
inline std::size_t pop_dense_residuals(std::span<const std::uint64_t>& section,
                                       DenseResiduals& residuals) {
  const auto header = std::bit_cast<DenseHeader>(section.front());
  if (header.width == 1) {
    widen_residuals<std::int8_t>(&section[1], residuals);
  } else if (header.width == 2) {
    widen_residuals<std::int16_t>(&section[1], residuals);
  } else {
    widen_residuals<std::int32_t>(&section[1], residuals);
  }
  section = section.subspan(1 + header.width * 8);
  return header.word_index;
}

// The newest kMaxBaselineAge records, in one ring buffer that grows until they fit.
class TickLog {
 public:
  void clear() { record_count_ = 0; }
  void append(const TickDraft& draft);

  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
  // Returns the record that leads from age `age + 1` to `age`. Requires `age < get_record_count()`.
  [[nodiscard]] TickRecord get_record(std::size_t age) const;
  [[nodiscard]] std::size_t get_capacity_bytes() const { return ring_.size() * sizeof ring_[0]; }

 private:
  struct Extent {
    std::uint64_t position = 0;  // Increases without wrapping; modulo the ring's size, an offset.
    std::size_t size = 0;
    std::array<std::uint32_t, kLogSectionCount> section_sizes{};
  };

  [[nodiscard]] std::size_t locate_extent(std::size_t age) const {
    return (newest_extent_ + kMaxBaselineAge - age) % kMaxBaselineAge;
  }
  std::uint64_t allocate(std::size_t size);
  std::uint64_t grow(std::size_t extra_size);

  std::vector<std::uint64_t> ring_;
  std::array<Extent, kMaxBaselineAge> extents_;
  std::size_t newest_extent_ = 0;
  std::size_t record_count_ = 0;
};

}  // namespace tickwire
