// The saved tick in a final record. journal/saved-tick.md has the reasons for its definition.
#pragma once

#include "replication/match_config.h"

namespace tickwire {

// Returns the last tick whose events any replica has released or will release. Returns nullopt for
// a running match, and after an abort whose proposer did not know that tick.
[[nodiscard]] std::optional<Tick> read_final_saved_tick(const MatchConfig& config);
// For an aborted record. The value follows the MatchAttributes in `config.extension`.
void write_final_saved_tick(Tick saved_tick, MatchConfig& config);

}  // namespace tickwire
