// What the journal keeps of a voter: the content of a VoterEntryRecord.
#pragma once

#include "node/voting/published_record.h"
#include "replication/consensus/voter.h"

namespace tickwire {

struct VoterEntry {
  PublishedRecord record;  // A final one may be published once the entry is durable.
  ListedRevisions listed_revisions{};
  bool is_stopped = false;  // Rule O5: `record` may have been reported, and must never change.
};

[[nodiscard]] Bytes encode_voter_entry(const VoterEntry& entry);
// Returns kDataLoss for malformed or empty `bytes`.
Result<VoterEntry> decode_voter_entry(ByteSpan bytes);

}  // namespace tickwire
