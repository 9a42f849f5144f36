#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "tickwire/random.h"
#include "tickwire/types.h"

namespace tickwire {

// The source of identifiers, nonces and keys: the operating system in production, a seed in the
// simulator and in tests.
class EntropySource {
 public:
  virtual ~EntropySource() = default;
  virtual void fill_bytes(std::span<std::byte> output) = 0;

  // Returns 64 random bits, never 0, so that 0 can mean "none".
  std::uint64_t draw_id() {
    std::array<std::byte, sizeof(std::uint64_t)> bytes{};
    while (std::bit_cast<std::uint64_t>(bytes) == 0) {
      fill_bytes(bytes);
    }
    return std::bit_cast<std::uint64_t>(bytes);
  }
};

class SeededEntropy final : public EntropySource {
 public:
  explicit SeededEntropy(std::uint64_t seed) : random_(seed) {}

  void fill_bytes(std::span<std::byte> output) override {
    for (std::size_t offset = 0; offset < output.size(); offset += sizeof(std::uint64_t)) {
      const std::uint64_t bits = random_.draw_bits();
      std::memcpy(&output[offset], &bits, std::min(sizeof bits, output.size() - offset));
    }
  }

 private:
  Random random_;
};

}  // namespace tickwire
