#pragma once

#include <vector>

namespace tickwire {

// Returns the cores on which the calling thread may run.
std::vector<int> get_allowed_cores();
// Confines the calling thread, and the threads that it starts later, to `cores`.
void set_allowed_cores(const std::vector<int>& cores);

}  // namespace tickwire
