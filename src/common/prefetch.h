// Hints that start loading memory which the caller is about to use, and which is probably not in
// the cache. Requests overlap, whereas each miss of a later access would wait for the one before
// it.
#pragma once

#include <hwy/cache_control.h>

#include <atomic>
#include <cstddef>
#include <iterator>

namespace tickwire {

inline constexpr std::size_t kCacheLineBytes = 64;

inline void prefetch_bytes(const void* address, std::size_t size) {
  // Without a side effect, GCC removes the calls of a function that only prefetches.
  std::atomic_signal_fence(std::memory_order_acquire);
  const auto* const bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset + 1 < size; offset += kCacheLineBytes) {
    hwy::Prefetch(bytes + offset);
  }
  if (size != 0) {
    hwy::Prefetch(bytes + size - 1);
  }
}

template <class Object>
void prefetch_object(const Object& object) {
  prefetch_bytes(&object, sizeof object);
}

// Requires a contiguous range.
template <class Range>
void prefetch_elements(const Range& range) {
  prefetch_bytes(std::data(range), std::size(range) * sizeof(*std::data(range)));
}

// Prefetches the position of the next `push_back` of a vector.
template <class Vector>
void prefetch_end(const Vector& vector) {
  prefetch_bytes(vector.data() + vector.size(),
                 vector.size() < vector.capacity() ? sizeof(*vector.data()) : 0);
}

}  // namespace tickwire
