#include "transport/model/delay_queue.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"

namespace tickwire {
namespace {

// About as many datagrams as a frame delivers.
constexpr std::size_t kPrefetchedEntryCount = 3;

}  // namespace

void DelayQueue::push(const Address& address, ByteSpan bytes,
                      const LinkDirection::ArrivalTimes& times) {
  for (const TimePoint time : times) {
    if (time == kNever) {
      continue;
    }
    if (size_ == ring_.size()) {
      std::ranges::rotate(ring_, ring_.begin() + static_cast<std::ptrdiff_t>(first_));
      first_ = 0;
      ring_.resize(2 * size_);
    }
    // Only reordered datagrams are not in order, so the search from the back is short.
    std::size_t position = size_++;
    for (; position > 0 && get_entry(position - 1).delivery_time > time; --position) {
      get_entry(position) = std::move(get_entry(position - 1));
    }
    Entry& entry = get_entry(position) = {time, address};
    if (!free_buffers_.empty()) {
      entry.bytes = std::move(free_buffers_.back());
      free_buffers_.pop_back();
    }
    entry.bytes.assign(bytes.begin(), bytes.end());
    next_time_ = std::min(next_time_, time);
  }
}

std::optional<LinkDatagram> DelayQueue::poll(TimePoint now) {
  if (size_ == 0 || next_time_ > now) {
    return std::nullopt;
  }
  Entry& entry = get_entry(0);
  prefetch_elements(entry.bytes);
  free_buffers_.push_back(std::exchange(polled_bytes_, std::move(entry.bytes)));
  first_ = (first_ + 1) & (ring_.size() - 1);
  next_time_ = --size_ == 0 ? kNever : get_entry(0).delivery_time;
  if (next_time_ <= now) {
    prefetch_elements(get_entry(0).bytes);
  }
  return LinkDatagram{entry.address, polled_bytes_, entry.delivery_time};
}

void DelayQueue::prefetch() const {
  for (std::size_t offset = 0; offset < kPrefetchedEntryCount; ++offset) {
    prefetch_object(ring_[(first_ + offset) & (ring_.size() - 1)]);
    prefetch_object(ring_[(first_ + size_ + offset - 1) & (ring_.size() - 1)]);
  }
  prefetch_elements(
      std::span(free_buffers_).last(std::min(free_buffers_.size(), kPrefetchedEntryCount)));
}

}  // namespace tickwire
