// What a game's process may allocate, and what the kernel does if memory runs out.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tickwire {

// Limits the private memory that the calling process maps from now on. 0 sets no limit.
void limit_memory(std::uint64_t limit_bytes);

// Makes the calling process the OOM killer's first victim, unless its cgroup has
// `memory.oom.group`, as in Kubernetes: the kernel would then kill the node with it, even for
// another container's leak. `root_directory` has `proc` and `sys`.
void raise_oom_score(const std::filesystem::path& root_directory = "/");

}  // namespace tickwire
