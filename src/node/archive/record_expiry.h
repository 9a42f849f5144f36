// Deletes the records of acknowledged matches in such a way that the holder of a stale copy can
// tell a deletion from a loss. The evidence is the store's continuity at the match's creation, or
// else a tombstone.
#pragma once

#include "journal/archive_file.h"
#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

inline constexpr std::string_view kTombstoneKeyPrefix = "tombstones/";

struct ExpiredRecord {
  std::string match_id;
  StoredConfig stored;
};

// True if the result was acknowledged longer ago than the retention.
[[nodiscard]] bool is_expired(const WorkerContext& context, const MatchConfig& config);

// True if the copy is of a match whose record expired before that of `config` took its id.
[[nodiscard]] bool is_of_earlier_match(const WorkerContext& context, const ArchiveSummary& summary,
                                       const MatchConfig& config);

// Makes one attempt per record.
void delete_expired_records(WorkerContext& context, std::vector<ExpiredRecord> records);

// The evidence that the missing record of a match was deleted, and not lost.
enum class DeletionEvidence : std::uint8_t {
  kNone,
  // If the match was in this store, then `delete_expired_records` has deleted its record.
  kByTime,
  kByReplicaId,  // The match was in this store, and its record was deleted.
};

// Passes kUnavailable to `callback` if the store does not answer.
void find_deletion_evidence(WorkerContext& context, const ArchiveSummary& summary,
                            const Callback<Result<DeletionEvidence>>& callback);

// False if the match is too recent for its record to have expired, even if the clocks of nodes
// differ.
[[nodiscard]] bool may_have_expired(const WorkerContext& context, const ArchiveSummary& summary);

}  // namespace tickwire
