// The output of Game::save at one tick, and its change from tick to tick in a state frame.
// journal/state-frames.md compares the encodings.
#pragma once

#include <optional>

#include "tickwire/types.h"

namespace tickwire {

class PrivateState {
 public:
  [[nodiscard]] const Bytes& get_bytes() const { return bytes_; }
  void set_bytes(ByteSpan bytes) {
    bytes_.assign(bytes.begin(), bytes.end());
    hash_.reset();
  }
  // Reads the bytes only if they may have changed since the last call.
  [[nodiscard]] std::uint64_t compute_hash() const;

  // Appends the difference from the previous bytes to `bytes` to `delta`, or nothing if they are
  // equal, and stores a copy of `bytes`. Without `has_baseline`, the delta is self-contained.
  void write_delta(ByteSpan bytes, bool has_baseline, Bytes& delta);
  // Returns false if `delta` is malformed, or gives more than kMaxSavedStateBytes.
  [[nodiscard]] bool apply_delta(ByteSpan delta);

 private:
  // The first byte of a delta. A zstd frame follows it.
  enum class Encoding : std::uint8_t {
    kStandalone,
    // The XOR with the previous bytes, transposed into the four byte planes of 32-bit words. The
    // high bytes of slowly changing floats then form runs of zeros.
    kXorPlanes,
    // The previous bytes are zstd's prefix. For data that moves, as after an erase from a vector.
    kPrefix,
  };

  void encode_delta(Encoding encoding, ByteSpan bytes, Bytes& delta) const;

  Bytes bytes_;
  mutable std::optional<std::uint64_t> hash_;
  Encoding encoding_ = Encoding::kXorPlanes;  // The smaller one at the last comparison.
  std::size_t delta_count_ = 0;
};

}  // namespace tickwire
