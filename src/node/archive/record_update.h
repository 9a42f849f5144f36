// The changes that the holders of copies make to a finished match's record. None of them does I/O.
#pragma once

#include "journal/archive_file.h"
#include "replication/match_config.h"

namespace tickwire {

// Lists `added` in place of an earlier copy of its node. If the list is full, `added` replaces a
// copy that it contains, or is left out.
void add_listing(MatchConfig& config, const ArchiveCopy& added);

// Returns those of `nodes` whose listed copies hold nothing beyond `own_range`. A holder may unlist
// no others: they may only be unreachable from its side of a partition.
[[nodiscard]] std::vector<std::string> select_removable_nodes(const MatchConfig& config,
                                                              const CopyRange& own_range,
                                                              std::vector<std::string> nodes);
void remove_listings(MatchConfig& config, const std::vector<std::string>& nodes);

// True if the match has ended, and a listed copy has all that `range` has, and more.
[[nodiscard]] bool is_superseded(const MatchConfig& config, const CopyRange& range);

// Makes `config` say that the match has ended with the frame at `position`, which must be saved.
void set_saved_end(MatchConfig& config, LogPosition position);

// Corrects the phase and `complete_position` by what the copy with `summary`, which `holder` has,
// proves about the end of the match.
void update_end(MatchConfig& config, const ArchiveSummary& summary, const WorkerEndpoint& holder);

}  // namespace tickwire
