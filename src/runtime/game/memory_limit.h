// What a game's process may allocate, and what the kernel does if memory runs out.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tickwire {

// Limits the private memory that the calling process maps from now on. 0 sets no limit.
void limit_memory(std::uint64_t limit_bytes);

// Raises that limit by a step, up to a quarter of `limit_bytes` in all. Returns false at that
// bound.
[[nodiscard]] bool use_memory_reserve();
// Undoes those steps. What is mapped stays mapped.
void release_memory_reserve();

// Judges an ended child of the calling process, whose memory it has inherited. Runtimes such as
// Mono and Godot exit or abort at a failed allocation, and cannot report the reason.
[[nodiscard]] bool may_have_reached_memory_limit(std::uint64_t peak_resident_bytes,
                                                 std::uint64_t limit_bytes);

// Makes the calling process the OOM killer's first victim, unless its cgroup has
// `memory.oom.group`, as in Kubernetes: the kernel would then kill the node with it, even for
// another container's leak. `root_directory` has `proc` and `sys`.
void raise_oom_score(const std::filesystem::path& root_directory = "/");

}  // namespace tickwire
