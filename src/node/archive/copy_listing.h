// Keeps a finished match's record in agreement with a copy on this node's disk.
#pragma once

#include "journal/archive_file.h"
#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// The store under which a copy was written.
enum class CopyOrigin : std::uint8_t {
  kThisStore,
  kOtherStore,    // This one has the node's keys, so it may replace one that was lost.
  kOtherCluster,  // This one has other keys.
};

struct ListingOutcome {
  enum class Kind : std::uint8_t {
    kListed,    // `record` lists the copy.
    kWritten,   // `record` is the one after a write, whether or not its comparison held.
    kObsolete,  // The result is acknowledged, or the match has gone on without the copy.
    kForeign,   // The store is not the one of the copy's match.
    kUnknown,   // Ask again after `retry_delay`.
  };

  Kind kind = Kind::kUnknown;
  StoredConfig record;
  Duration retry_delay{};
  std::string_view proof;  // For kObsolete. A literal.
};

// Lists the copy with `summary` in the record, which it reads unless `known_record` is given, and
// restores if the store has lost it.
void list_copy(WorkerContext& context, const ArchiveSummary& summary, CopyOrigin origin,
               const std::optional<StoredConfig>& known_record,
               const Callback<ListingOutcome>& callback);

void unlist_copies(WorkerContext& context, const std::string& match_id, const StoredConfig& record,
                   const std::vector<std::string>& nodes, const Callback<ListingOutcome>& callback);

}  // namespace tickwire
