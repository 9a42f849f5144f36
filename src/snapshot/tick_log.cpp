#include "snapshot/tick_log.h"

#include <algorithm>

namespace tickwire {

void TickLog::append(const TickDraft& draft) {
  Extent extent;
  for (std::size_t section = 0; section < kLogSectionCount; ++section) {
    extent.section_sizes[section] = static_cast<std::uint32_t>(draft[section].size());
    extent.size += draft[section].size();
  }
  record_count_ = std::min<std::size_t>(record_count_, kMaxBaselineAge - 1);
  extent.position = allocate(extent.size);
  std::uint64_t* destination = &ring_[extent.position % ring_.size()];
  for (const std::vector<std::uint64_t>& section : draft) {
    destination = std::ranges::copy(section, destination).out;
  }
  newest_extent_ = (newest_extent_ + 1) % kMaxBaselineAge;
  extents_[newest_extent_] = extent;
  ++record_count_;
}

TickRecord TickLog::get_record(std::size_t age) const {
  const Extent& extent = extents_[locate_extent(age)];
  const std::uint64_t* begin = &ring_[extent.position % ring_.size()];
  TickRecord record;
  for (std::size_t section = 0; section < kLogSectionCount; ++section) {
    record[section] = {begin, extent.section_sizes[section]};
    begin += extent.section_sizes[section];
  }
  return record;
}

// Returns the position of `size` contiguous entries that no retained record uses.
std::uint64_t TickLog::allocate(std::size_t size) {
  if (record_count_ == 0) {
    return size < ring_.size() ? 0 : grow(size);
  }
  const Extent& newest = extents_[newest_extent_];
  std::uint64_t position = newest.position + newest.size;
  if (const std::size_t remaining = ring_.size() - position % ring_.size(); size > remaining) {
    position += remaining;
  }
  const std::uint64_t oldest_position = extents_[locate_extent(record_count_ - 1)].position;
  return position + size - oldest_position <= ring_.size() ? position : grow(size);
}

// Moves the records to the start of a larger ring, and returns the position after them.
std::uint64_t TickLog::grow(std::size_t extra_size) {
  std::size_t required_size = extra_size + 1;
  for (std::size_t age = 0; age < record_count_; ++age) {
    required_size += extents_[locate_extent(age)].size;
  }
  std::vector<std::uint64_t> ring(std::max(required_size * 3 / 2, ring_.size()));
  std::uint64_t position = 0;
  for (std::size_t age = record_count_; age-- > 0;) {
    Extent& extent = extents_[locate_extent(age)];
    std::copy_n(&ring_[extent.position % ring_.size()], extent.size, &ring[position]);
    extent.position = position;
    position += extent.size;
  }
  ring_ = std::move(ring);
  return position;
}

}  // namespace tickwire
