// The output of Game::save at one tick, and its change from tick to tick in a state frame.
// journal/state-frames.md compares the encodings.
#pragma once

#include <memory>
#include <optional>

#include "common/serialization.h"
#include "tickwire/types.h"

namespace tickwire {

using SharedBytes = std::shared_ptr<const Bytes>;

// What a tick's outputs have in place of a saved state above kMaxSavedStateBytes, which a worker
// could not copy or hash without delaying its other matches.
struct SavedStateDigest {
  std::size_t size = 0;
  std::uint64_t state_hash = 0;  // Of the tick as an input frame whose hash covers that state.
  TICKWIRE_FIELDS(size, state_hash)
};

class PrivateState {
 public:
  [[nodiscard]] const Bytes& get_bytes() const { return large_bytes_ ? *large_bytes_ : bytes_; }
  void set_bytes(ByteSpan bytes);
  // The size of the latest state, even if its bytes are missing.
  [[nodiscard]] std::size_t get_size() const { return large_size_.value_or(bytes_.size()); }

  // A state above kMaxSavedStateBytes is immutable, so that other threads can share it. The first
  // returns null for any other, and after `take_large_bytes`.
  [[nodiscard]] const SharedBytes& get_large_bytes() const { return large_bytes_; }
  void set_large_bytes(SharedBytes bytes);
  SharedBytes take_large_bytes() { return std::move(large_bytes_); }
  // Records the size of such a state without its bytes.
  void set_large_size(std::size_t size) { large_size_ = size; }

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
  SharedBytes large_bytes_;
  std::optional<std::size_t> large_size_;
  mutable std::optional<std::uint64_t> hash_;
  Encoding encoding_ = Encoding::kXorPlanes;  // The smaller one at the last comparison.
  std::size_t delta_count_ = 0;
};

}  // namespace tickwire
