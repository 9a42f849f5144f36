// Splits a payload into equal shards with Reed-Solomon parity, and reassembles it.
#pragma once

#include <cstdint>
#include <vector>

#include "tickwire/types.h"

namespace tickwire {

inline constexpr std::size_t kMaxPayloadBytes = 1'500'000;
// The largest payload fits this many shards on every supported path.
inline constexpr std::size_t kMaxDataShardCount = 2048;
inline constexpr std::size_t kMaxParityShardCount = 128;  // Per block.
// Up to this many data shards, any `data_count` shards restore the payload. A larger payload is
// coded as interleaved blocks, among which the parity shards are dealt in turn.
inline constexpr std::size_t kMaxShardsPerBlock = 128;

// Shards [0, data_count) are the payload, padded with zeros; parity shards follow. A parity shard
// does not depend on how many others are sent, so the receiver need not know their number.
struct ShardLayout {
  std::size_t payload_size = 0;
  std::size_t data_count = 1;

  // Returns the layout with the fewest shards of at most `max_shard_size` bytes. It may be invalid.
  [[nodiscard]] static ShardLayout plan(std::size_t payload_size, std::size_t max_shard_size);

  // True if both members are within their limits, and a shard fits in kMaxDatagramBytes.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] std::size_t get_shard_size() const {
    return (payload_size + data_count - 1) / data_count;
  }
  // Returns the number of data shards and of all possible parity shards.
  [[nodiscard]] std::size_t get_max_shard_count() const;
  bool operator==(const ShardLayout&) const = default;
};

// Writes shard `index` of `payload` to `output`, of `layout.get_shard_size()` bytes. Requires a
// valid `layout` of this payload and `index < layout.get_max_shard_count()`. Does not
// allocate.
void write_shard(ByteSpan payload, const ShardLayout& layout, std::size_t index,
                 std::span<std::byte> output);

enum class ShardOutcome : std::uint8_t {
  kStored,
  kCompleted,
  kRedundant,  // A duplicate, or its payload is complete, discarded or too old to keep.
  kInvalid,    // The layout, index or size is wrong, or the layout differs from earlier shards'.
};

// Collects the shards of several payloads at once. Payload ids grow with time; when a limit is
// reached, the payload with the lowest id is dropped. Does not allocate in steady state.
class Reassembler {
 public:
  // One payload is accepted even if it alone exceeds `max_buffered_bytes`.
  explicit Reassembler(std::size_t max_payload_count = 8,
                       std::size_t max_buffered_bytes = 512 * 1024);
  ~Reassembler();
  Reassembler(Reassembler&&) noexcept;
  Reassembler& operator=(Reassembler&&) noexcept;

  // All arguments may be untrusted.
  ShardOutcome add_shard(std::uint64_t payload_id, const ShardLayout& layout, std::size_t index,
                         ByteSpan shard);
  // Valid after kCompleted, and until the next call of a non-const function.
  [[nodiscard]] ByteSpan get_payload() const { return payload_; }

  // Drops the payloads with ids below `payload_id`, and their shards that arrive later.
  void discard_before(std::uint64_t payload_id);
  void prefetch() const;
  // Forgets all payloads and ids.
  void reset();

 private:
  class Assembly;
  Assembly* find_or_start_assembly(std::uint64_t payload_id, const ShardLayout& layout);

  std::size_t max_payload_count_;
  std::size_t max_buffered_bytes_;
  std::vector<Assembly> assemblies_;  // Grows on demand, because each shard scans it.
  std::uint64_t first_payload_id_ = 0;
  ByteSpan payload_;
};

}  // namespace tickwire
