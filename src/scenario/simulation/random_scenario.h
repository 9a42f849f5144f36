// Small scenarios with dense, overlapping faults, for `scenario sweep`.
#pragma once

#include <span>

#include "scenario/scenario.h"

namespace tickwire {

// The game's parameters get their ParameterSpec::sweep_value. Requires `seed` below 2^63.
[[nodiscard]] Scenario generate_scenario(std::uint64_t seed,
                                         std::span<const ParameterSpec> parameter_specs);

}  // namespace tickwire
