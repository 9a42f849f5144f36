#include "snapshot/history/tick_log.h"

#include <algorithm>

#include "common/prefetch.h"

namespace tickwire {

void TickLog::append(const TickDraft& draft) {
  Extent extent;
  for (std::size_t section = 0; section < kLogSectionCount; ++section) {
    extent.section_offsets[section + 1] =
        extent.section_offsets[section] + static_cast<std::uint32_t>(draft[section].size());
  }
  record_count_ = std::min<std::size_t>(record_count_, kMaxBaselineAge - 1);
  extent.offset = allocate(extent.get_size());
  std::uint64_t* destination = &ring_[extent.offset];
  for (const std::vector<std::uint64_t>& section : draft) {
    destination = std::copy_n(section.data(), section.size(), destination);
  }
  newest_extent_ = (newest_extent_ + 1) % kMaxBaselineAge;
  extents_[newest_extent_] = extent;
  ++record_count_;
}

void TickLog::prefetch_masks(std::size_t age) const {
  constexpr std::size_t kExtentLookAhead = 3;
  prefetch_object(extents_[locate_extent((age + kExtentLookAhead) % kMaxBaselineAge)]);
  const TickRecord record = get_record(age);
  prefetch_elements(std::span(record.entries, record.section_offsets[kSparseResiduals]));
}

void TickLog::prefetch_residuals(std::size_t age) const {
  const TickRecord record = get_record(age);
  prefetch_elements(
      std::span(record[kSparseResiduals].data(), record[kSparseRewindResiduals].data()));
}

void TickLog::prefetch_end() const {
  if (record_count_ == 0) {
    return;
  }
  // The extents of the oldest record and of the one after it.
  prefetch_object(extents_[locate_extent(kMaxBaselineAge - 1)]);
  prefetch_object(extents_[locate_extent(kMaxBaselineAge - 2)]);
  const Extent& newest = extents_[newest_extent_];
  const std::span rest = std::span(ring_).subspan(newest.offset + newest.get_size());
  prefetch_elements(rest.first(std::min(rest.size(), newest.get_size())));
}

// Returns the offset of `size` contiguous entries that no retained record uses. No record is empty.
std::size_t TickLog::allocate(std::size_t size) {
  if (record_count_ == 0) {
    return size <= ring_.size() ? 0 : grow(size);
  }
  const Extent& newest = extents_[newest_extent_];
  const std::size_t end = newest.offset + newest.get_size();
  const std::size_t begin = extents_[locate_extent(record_count_ - 1)].offset;
  const bool is_wrapped = end <= begin;
  if (end + size <= (is_wrapped ? begin : ring_.size())) {
    return end;
  }
  return !is_wrapped && size <= begin ? 0 : grow(size);
}

// Moves the records to the start of a larger ring, and returns the offset after them.
std::size_t TickLog::grow(std::size_t extra_size) {
  std::size_t required_size = extra_size;
  for (std::size_t age = 0; age < record_count_; ++age) {
    required_size += extents_[locate_extent(age)].get_size();
  }
  std::vector<std::uint64_t> ring(std::max(required_size * 3 / 2, ring_.size()));
  std::size_t offset = 0;
  for (std::size_t age = record_count_; age-- > 0;) {
    Extent& extent = extents_[locate_extent(age)];
    std::copy_n(&ring_[extent.offset], extent.get_size(), &ring[offset]);
    extent.offset = offset;
    offset += extent.get_size();
  }
  ring_ = std::move(ring);
  return offset;
}

}  // namespace tickwire
