// What a match's identity records of the request that created it, to tell a repeated creation from
// a conflicting one.
#pragma once

#include "match/match_spec.h"

namespace tickwire {

// Replaces the stated defaults of an imported match that did not record them.
inline constexpr std::string_view kUnknownStatedDefaults = "?";

// Omits the build, because a request that names none gets that of the node that receives it.
[[nodiscard]] std::uint64_t hash_spec(MatchSpec spec);

[[nodiscard]] bool is_default_stated(const MatchSpec& spec, const ParameterSpec& parameter);

// Returns a digit for each parameter of `game`, without trailing zeros: 1 if `spec` sets it to its
// default.
[[nodiscard]] std::string encode_stated_defaults(const MatchSpec& spec, const GameDefinition& game);

}  // namespace tickwire
