// Spreads the prefetching of much memory over a computation. Issued at once, the requests would
// stall the processor until most of them have completed.
#pragma once

#include <array>
#include <span>

#include "common/prefetch.h"

namespace tickwire {

class PrefetchQueue {
 public:
  // Ignores a range that does not fit the queue.
  template <class Range>
  void add_elements(const Range& range) {
    if (count_ < ranges_.size()) {
      ranges_[count_++] = std::as_bytes(std::span(range));
    }
  }

  void issue_all() {
    for (; first_ < count_; ++first_) {
      prefetch_elements(ranges_[first_]);
    }
  }

 private:
  std::array<std::span<const std::byte>, 24> ranges_;
  std::size_t first_ = 0;
  std::size_t count_ = 0;
};

}  // namespace tickwire
