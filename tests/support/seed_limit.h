#pragma once

#include <algorithm>

namespace tickwire::test {

// Returns how many of a simulation's `seed_count` seeds this build runs. The optimized build runs
// all of them. A sanitizer makes a simulation 15 times slower, and further seeds reach little new
// code, so those builds run the first twentieth, and at least one.
constexpr int limit_seed_count(int seed_count) {
#ifdef NDEBUG
  return seed_count;
#else
  return std::max(1, seed_count / 20);
#endif
}

}  // namespace tickwire::test
