// Deletes the records of acknowledged matches in such a way that the holder of a stale copy can
// tell a deletion from a loss. The evidence is the store's continuity at the match's creation, or
// else a tombstone.
#pragma once

#include "journal/archive_file.h"
#include "node/services/worker_context.h"
#include "replication/stored_config.h"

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

// For a copy whose match has no record: passes true only if `delete_expired_records` has deleted
// it. The error is kUnavailable.
void check_record_deletion(WorkerContext& context, const ArchiveSummary& summary,
                           const Callback<Result<bool>>& callback);

}  // namespace tickwire
