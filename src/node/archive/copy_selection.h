// Chooses the copies from which the backend reads a finished match.
#pragma once

#include "node/services/worker_context.h"
#include "replication/match_config.h"

namespace tickwire {

struct CopySelection {
  std::vector<ArchiveCopy> copies;  // All have the same range. Empty if no copy may be read.
  // The nodes that are listed with a more complete copy, but do not answer with it.
  std::vector<std::string> unreachable_nodes;
};

// Returns the listed copies that may be read, the most complete first.
[[nodiscard]] std::vector<ArchiveCopy> list_readable_copies(const MatchConfig& config);

// Selects the most complete readable copies of which one answers. Asks no holder if all are equal.
void select_copies(WorkerContext& context, const std::string& match_id, const MatchConfig& config,
                   const Callback<CopySelection>& callback);

// Returns the nodes of the last members that have never listed a copy.
[[nodiscard]] std::vector<std::string> list_unreported_nodes(const MatchConfig& config);

}  // namespace tickwire
