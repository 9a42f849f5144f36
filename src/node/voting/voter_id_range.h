// The voter ids of one run of one worker. See rule O7 in docs/replication.md.
#pragma once

#include <optional>
#include <span>

#include "replication/match_config.h"

namespace tickwire {

// The ids are a sequence with a random start. The worker journals the range when it starts, and
// again before it deletes an entry. So if an id of an earlier run has no entry and is not counted
// as used, none of its entries has ever been durable.
struct VoterIdRange {
  VoterId key = 0;  // Random. The range is stored like the entry of a voter with this id.
  std::uint64_t used_count = 0;
  std::uint64_t restart_count = 0;  // Of the node, since that run.

  [[nodiscard]] VoterId allocate_id();
  // Counts `id` and all before it as used, if it is in the sequence.
  void mark_used(VoterId id);
  // True if `id` is in the sequence, after the first `used_count` ids.
  [[nodiscard]] bool is_unused(VoterId id) const;

  TICKWIRE_FIELDS(key, used_count, restart_count)
};

[[nodiscard]] bool is_unused_id(std::span<const VoterIdRange> ranges, VoterId id);

// The content of a VoterEntryRecord. The second returns nullopt for any other entry.
[[nodiscard]] Bytes encode_voter_id_range(const VoterIdRange& range);
[[nodiscard]] std::optional<VoterIdRange> decode_voter_id_range(ByteSpan entry);

}  // namespace tickwire
