// Identifies the copies of a match without an incarnation that has replaced its replicas since its
// record was backed up. No function does I/O.
#pragma once

#include "journal/archive_file.h"
#include "replication/match_config.h"

namespace tickwire {

// Returns the member of `config` whose successor has written the copy with `summary`, or nullptr.
// `holder` has that copy, and `config` must name neither its replica nor another incarnation.
//
// A node that has hosted a member has given up its copies of earlier matches with the same id. So
// its copy is of this match, unless the record or the log position contradicts that.
[[nodiscard]] ReplicaEndpoint* find_replaced_member(MatchConfig& config,
                                                    const ArchiveSummary& summary,
                                                    const WorkerEndpoint& holder);

// True if the copy with `summary` has the `creation_time` of `config`, and reaches its `term` and
// `min_tick`. `config` must have no incarnation.
[[nodiscard]] bool has_recorded_creation_time(const MatchConfig& config,
                                              const ArchiveSummary& summary);

// True if a member that has not listed its copy may still write a `creation_time` to `config` that
// identifies the copy with `summary`. `config` must have no incarnation.
[[nodiscard]] bool is_awaiting_creation_time(const MatchConfig& config,
                                             const ArchiveSummary& summary);

}  // namespace tickwire
