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

struct ListingOutcome {
  enum class Kind : std::uint8_t {
    kListed,    // `record` lists the copy.
    kWritten,   // `record` is the one after a write, whether or not its comparison held.
    kObsolete,  // The result is acknowledged, or the match has gone on without the copy.
    kForeign,   // The copy's match belongs to another store.
    kUnknown,   // Ask again after `retry_delay`.
  };

  Kind kind = Kind::kUnknown;
  StoredConfig record;
  Duration retry_delay{};
  std::string_view proof;  // For kObsolete: a string literal with the reason.
};

// Lists the copy with `summary` in the record, which it reads unless `known_record` is given, and
// restores if the store has lost it.
void list_copy(WorkerContext& context, const ArchiveSummary& summary, CopyOrigin origin,
               const std::optional<StoredConfig>& known_record,
               const Callback<ListingOutcome>& callback);

void unlist_copies(WorkerContext& context, const std::string& match_id, const StoredConfig& record,
                   const std::vector<std::string>& nodes, const Callback<ListingOutcome>& callback);

}  // namespace tickwire
