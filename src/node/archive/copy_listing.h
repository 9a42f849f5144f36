// Keeps a finished match's record in agreement with a copy on this node's disk.
#pragma once

#include "journal/archive_file.h"
#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// How the store under which a copy was written relates to the current store.
enum class CopyOrigin : std::uint8_t {
  kThisStore,
  kOtherStore,    // The current store has this node's keys, so it may replace a lost store.
  kOtherCluster,  // The current store has other cluster keys.
};

struct HeldCopy {
  ArchiveSummary summary;
  CopyOrigin origin = CopyOrigin::kThisStore;
  bool was_listed = false;      // The last record that this worker read listed the copy's range.
  bool is_of_this_run = false;  // A replica of this process wrote it.
};

struct ListingOutcome {
  enum class Kind : std::uint8_t {
    kListed,   // `record` lists the copy, or enough others that contain it.
    kWritten,  // `record` is the one after a write, whether or not its comparison held.
    // It is proven that this match was acknowledged, and that the backend could read all of the
    // copy, or that two current replicas of this match have every saved event on disk. Or
    // the copy has no tick, and so no saved event, and its match has no record.
    kObsolete,
    kOrphaned,  // The copy must not be served, but nothing proves that it is obsolete.
    kForeign,   // The copy's match belongs to another store.
    kReserved,  // A running record or a claim has the id. Ask again after `retry_delay`.
    kUnknown,   // Ask again after `retry_delay`.
  };

  Kind kind = Kind::kUnknown;
  StoredConfig record;
  Duration retry_delay{};
  std::string_view reason;  // For kObsolete and kOrphaned: a string literal.
  // For kReserved: the copy's own match has no record, and the wait ends once
  // `may_restore_unfinished` is set.
  bool is_record_missing = false;
};

// Lists `copy` in the record, which it reads unless `known_record` is given. If the store has lost
// the record, this restores it from a copy with the match's saved end, and from another copy only
// if `may_restore_unfinished` is set. Until then, the record of an earlier match with the same id
// does not make the copy an orphaned file.
void list_copy(WorkerContext& context, const HeldCopy& copy,
               const std::optional<StoredConfig>& known_record, bool may_restore_unfinished,
               const Callback<ListingOutcome>& callback);

// `nodes` must come from select_removable_nodes.
void unlist_copies(WorkerContext& context, const std::string& match_id, const StoredConfig& record,
                   const std::vector<std::string>& nodes, const Callback<ListingOutcome>& callback);

}  // namespace tickwire
