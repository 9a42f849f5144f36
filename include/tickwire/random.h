// A seeded generator whose results are the same with every compiler and standard library.
#pragma once

#include <cstdint>

namespace tickwire {

// SplitMix64. Not for keys or tokens. The whole state is one integer, so it is cheap to save.
class Random {
 public:
  explicit Random(std::uint64_t state = 0) : state_(state) {}

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Returns a value in [low, high]. Requires `low <= high`.
  std::int32_t draw_int(std::int32_t low, std::int32_t high) {
    const auto range = static_cast<std::uint64_t>(std::int64_t{high} - low + 1);
    return static_cast<std::int32_t>(
        low + static_cast<std::int64_t>(((draw_bits() >> 32) * range) >> 32));
  }

  // Returns a value in [low, high).
  double draw_real(double low = 0, double high = 1) {
    return low + (high - low) * (static_cast<double>(draw_bits() >> 11) * 0x1p-53);
  }

  bool draw_bool(double probability) { return draw_real() < probability; }

  [[nodiscard]] std::uint64_t get_state() const { return state_; }

 private:
  std::uint64_t state_;
};

}  // namespace tickwire
