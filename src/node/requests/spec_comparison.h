// Tells a repeated creation from a conflicting one. A record has the hash of the request as it was
// sent, which every release compares, and says which parameters that request set to their defaults.
#pragma once

#include "node/control/worker_directory.h"

namespace tickwire {

// Omits the build, because a request that names none gets that of the node that receives it.
[[nodiscard]] std::uint64_t hash_spec(MatchSpec spec);

// Returns a digit for each parameter of `game`, without trailing zeros: 1 if `spec` sets it to its
// default.
[[nodiscard]] std::string encode_stated_defaults(const MatchSpec& spec, const GameDefinition& game);

void serve_spec_hashes(WorkerContext& context);

// Passes whether `spec` has the effective settings of the match with `config`, possibly before it
// returns. The error is kUnavailable, if a worker of that match's build has not answered.
void compare_spec(WorkerContext& context, WorkerDirectory& directory, const MatchSpec& spec,
                  const MatchConfig& config, const Callback<Result<bool>>& callback);

}  // namespace tickwire
