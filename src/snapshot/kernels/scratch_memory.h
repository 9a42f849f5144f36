// Helpers for the encoder's working memory, which all matches of a thread share so that it stays in
// the cache. Its content means nothing from one call of the encoder to the next.
#pragma once

#include "common/prefetch.h"
#include "world/bit_set.h"

namespace tickwire {

// Vector code reads this many words past the end of a mask.
inline constexpr std::size_t kMaskPadding = 8;
// Vector code reads and writes this many entries past the end of a list.
inline constexpr std::size_t kListPadding = 64;

// Holds a mask of any layout.
struct alignas(64) MaskBuffer : std::array<std::uint64_t, kMaxBlockCount + kMaskPadding> {};

// Holds a list of object indices of any layout.
using IndexBuffer = std::array<std::uint16_t, kMaxBlockCount * 64 + kListPadding>;

using Indices = std::span<const std::uint16_t>;

template <class Vector>
void grow_to(Vector& vector, std::size_t min_size) {
  if (vector.size() < min_size) [[unlikely]] {
    vector.resize(min_size);
  }
}

// Memory for a worst case. It is not initialized, so most of its pages are never touched.
template <class Value>
class UninitializedBuffer {
 public:
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] Value* get_data() const { return values_.get(); }

  // Discards the content if the buffer has to grow.
  Value* reserve(std::size_t size) {
    if (size > size_) [[unlikely]] {
      size_ = size + size / 8;
      values_ = std::make_unique_for_overwrite<Value[]>(size_);
    }
    return values_.get();
  }

 private:
  std::unique_ptr<Value[]> values_;
  std::size_t size_ = 0;
};

}  // namespace tickwire
