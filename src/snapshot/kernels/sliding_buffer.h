// A queue whose values are contiguous, and which a loop can append to without a check per value.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

namespace tickwire {

// A position counts all values that were ever appended, modulo 2^32.
template <class Value>
class SlidingBuffer {
 public:
  explicit SlidingBuffer(std::uint32_t capacity)
      : values_(std::make_unique<Value[]>(capacity + kPadding)), capacity_(capacity) {}

  [[nodiscard]] std::uint32_t get_end_position() const { return origin_ + end_; }
  // Oldest first. A cache line of readable memory follows.
  [[nodiscard]] std::span<Value> get_values() const {
    return {values_.get() + begin_, values_.get() + end_};
  }
  [[nodiscard]] std::span<Value> get_values_from(std::uint32_t position) const {
    return {values_.get() + (position - origin_), values_.get() + end_};
  }

  void discard_before(std::uint32_t position) { begin_ = position - origin_; }
  void clear() { begin_ = end_ = 0; }

  // Returns room for `count` more values and a cache line. Pass the end of those that were written
  // to `commit_values`.
  [[nodiscard]] Value* reserve_values(std::size_t count) {
    if (end_ + count > capacity_) [[unlikely]] {
      make_room(count);
    }
    return values_.get() + end_;
  }
  void commit_values(const Value* end) { end_ = static_cast<std::uint32_t>(end - values_.get()); }
  void append_value(const Value& value) {
    *reserve_values(1) = value;
    ++end_;
  }

 private:
  static constexpr std::size_t kPadding = 64 / sizeof(Value) + 1;

  void make_room(std::size_t count) {
    const std::span values = get_values();
    if (const std::size_t size = values.size() + count; size + size / 2 > capacity_) {
      capacity_ = static_cast<std::uint32_t>(2 * size);
      auto grown = std::make_unique<Value[]>(capacity_ + kPadding);
      std::ranges::copy(values, grown.get());
      values_ = std::move(grown);
    } else {
      std::copy(values.begin(), values.end(), values_.get());
    }
    origin_ += begin_;
    end_ -= std::exchange(begin_, 0);
  }

  std::unique_ptr<Value[]> values_;
  std::uint32_t capacity_;
  std::uint32_t origin_ = 0;  // The position of `values_[0]`.
  std::uint32_t begin_ = 0;
  std::uint32_t end_ = 0;
};

}  // namespace tickwire
