// Deletes the records of acknowledged matches, and leaves the proof of each acknowledgement in the
// ledger for holders that return later.
#pragma once

#include "journal/archive_file.h"
#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// A record without an incarnation also leaves such a key.
inline constexpr std::string_view kTombstoneKeyPrefix = "tombstones/";

struct ExpiredRecord {
  std::string match_id;
  StoredConfig stored;
};

[[nodiscard]] WallTime get_expiry_time(const WorkerContext& context, const MatchConfig& config);
// True if the result was acknowledged longer ago than the retention.
[[nodiscard]] bool is_expired(const WorkerContext& context, const MatchConfig& config);

// Returns what the backend could read when it acknowledged the result of `config`.
[[nodiscard]] CopyRange get_acknowledged_range(const MatchConfig& config);

// Makes one attempt, and passes true to `callback` if the ledger then has the acknowledgement.
void add_to_ledger(WorkerContext& context, const ExpiredRecord& record,
                   const Callback<bool>& callback);

// Makes one attempt per record.
void delete_expired_records(WorkerContext& context, const std::vector<ExpiredRecord>& records);

// What the store knows about a copy's match, apart from the match record. Only
// `acknowledged_range` is a proof. The flags rest on wall clocks, so they must not cause a
// deletion.
struct ExpiryEvidence {
  // Set if this very match was acknowledged, and its record has expired.
  std::optional<CopyRange> acknowledged_range;
  // A record with this match id and no incarnation has expired, and it ended after the copy's match
  // was created.
  bool has_expired_id = false;
  bool may_be_evicted = false;  // The ledger has evicted a match that ended after that creation.
  Revision claim_revision = 0;
  KeyRevision ledger_bucket;  // A write that relies on the absence of an entry must guard it.
};

// Passes kUnavailable to `callback` if the store does not answer.
void read_expiry_evidence(WorkerContext& context, const ArchiveSummary& summary,
                          const Callback<Result<ExpiryEvidence>>& callback);

// Returns the tolerated difference between the wall clocks of two nodes.
[[nodiscard]] Duration get_clock_margin(const WorkerContext& context);

}  // namespace tickwire
