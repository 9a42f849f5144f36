// The ids that a node generates for matches that are created without one.
//
// An id is "tw-" and 40 lowercase hexadecimal digits: its Unix time in seconds (8), a random number
// (24), and a checksum of both and the cluster's name (8). The checksum uses no key, so neither a
// key rotation nor the loss of the store invalidates an id. An id grants no access to its match.
#pragma once

#include <string>
#include <string_view>

#include "common/entropy.h"
#include "common/time.h"

namespace tickwire {

// A repeated request without an id creates another match. So a match with a generated id ends if it
// has had neither a join nor a command for this long after its creation.
inline constexpr Duration kUnusedMatchTimeout = std::chrono::minutes(5);

[[nodiscard]] std::string generate_match_id(std::string_view cluster_name, WallTime now,
                                            EntropySource& entropy);

// Checks only the form. No id of this form can be chosen in a creation.
[[nodiscard]] bool is_generated_match_id(std::string_view match_id);

// True if `match_id` has the form, and the checksum for `cluster_name`.
[[nodiscard]] bool verify_generated_match_id(std::string_view match_id,
                                             std::string_view cluster_name);

// Requires `is_generated_match_id(match_id)`.
[[nodiscard]] WallTime get_generated_id_time(std::string_view match_id);

}  // namespace tickwire
