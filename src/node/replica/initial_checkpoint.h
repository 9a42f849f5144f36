// The state from which a new replica starts: a checkpoint, and the layout of the World, so that the
// replica can follow the match while it still loads the game.
#pragma once

#include "match/match.h"

namespace tickwire {

struct LoadedMatch {
  std::unique_ptr<Match> match;
  Bytes checkpoint;  // Of `match`.
};

// `capacities`, `event_terms` and `abort` are those of the Match.
[[nodiscard]] Bytes encode_initial_checkpoint(const CheckpointContent& content,
                                              const std::map<TypeId, std::size_t>& capacities,
                                              const EventTerms& event_terms,
                                              const std::optional<MatchAbort>& abort);

// Returns a match without a game instance, or kDataLoss unless `initial` is of `spec` at `tick`.
Result<LoadedMatch> decode_initial_checkpoint(const GameDefinition& game, const MatchSpec& spec,
                                              ByteSpan initial, Tick tick);

}  // namespace tickwire
