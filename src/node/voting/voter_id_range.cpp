#include "node/voting/voter_id_range.h"

#include <algorithm>

namespace tickwire {
namespace {

// Timers take their jitter from ids, so consecutive ids must differ in all bits.
constexpr std::uint64_t kIdStride = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kInverseIdStride = 0xf1de83e19937733d;
static_assert(kIdStride * kInverseIdStride == 1);
// A later id is unique too, but cannot be told from those of other ranges.
constexpr std::uint64_t kMaxIdIndex = std::uint64_t{1} << 32;

// A voter's entry starts with its match id, which is never empty.
struct StoredRange {
  std::string match_id;
  VoterIdRange range;

  TICKWIRE_FIELDS(match_id, range)
};

std::uint64_t get_id_index(const VoterIdRange& range, VoterId id) {
  return (id - range.key) * kInverseIdStride;
}

}  // namespace

VoterId VoterIdRange::allocate_id() {
  const VoterId id = key + ++used_count * kIdStride;
  return id != 0 ? id : allocate_id();
}

void VoterIdRange::mark_used(VoterId id) {
  if (is_unused(id)) {
    used_count = get_id_index(*this, id);
  }
}

bool VoterIdRange::is_unused(VoterId id) const {
  const std::uint64_t index = get_id_index(*this, id);
  return index > used_count && index <= kMaxIdIndex;
}

bool is_unused_id(std::span<const VoterIdRange> ranges, VoterId id) {
  return std::ranges::any_of(ranges,
                             [&](const VoterIdRange& range) { return range.is_unused(id); });
}

Bytes encode_voter_id_range(const VoterIdRange& range) { return serialize(StoredRange{{}, range}); }

std::optional<VoterIdRange> decode_voter_id_range(ByteSpan entry) {
  StoredRange stored;
  return deserialize(entry, stored) && stored.match_id.empty() ? std::optional(stored.range)
                                                               : std::nullopt;
}

}  // namespace tickwire
