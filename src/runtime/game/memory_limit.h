// What a game's process may allocate, and what the kernel does if memory runs out.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tickwire {

// Limits the private memory that the calling process maps from now on. 0 sets no limit.
void limit_memory(std::uint64_t limit_bytes);

// Judges an ended child of the calling process, whose memory it has inherited. Runtimes such as
// Mono and Godot exit or abort at a failed allocation, and cannot report the reason.
[[nodiscard]] bool may_have_reached_memory_limit(std::uint64_t peak_resident_bytes,
                                                 std::uint64_t limit_bytes);

// Makes the calling process the OOM killer's first victim, unless its cgroup has
// `memory.oom.group`, as in Kubernetes: the kernel would then kill the node with it, even for
// another container's leak. `root_directory` has `proc` and `sys`.
void raise_oom_score(const std::filesystem::path& root_directory = "/");

}  // namespace tickwire
