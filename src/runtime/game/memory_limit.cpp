#include "runtime/game/memory_limit.h"

#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <fstream>

namespace tickwire {
namespace {

constexpr std::uint64_t kReserveDivisor = 4;

rlimit initial_limit{};  // Of a game's process.
std::atomic<bool> is_reserve_in_use = false;

bool has_oom_group(const std::filesystem::path& root_directory) {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::ifstream cgroups(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    if (line.starts_with(kUnifiedPrefix)) {
      return std::ifstream(root_directory / "sys/fs/cgroup" / line.substr(kUnifiedPrefix.size()) /
                           "memory.oom.group")
                 .get() == '1';
    }
  }
  return false;
}

// Returns the size that has `label`, such as "VmData:", in the status of the calling process.
std::uint64_t read_own_memory_bytes(std::string_view label) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != label;) {
  }
  std::uint64_t size_kib = 0;
  status >> size_kib;
  return size_kib * 1024;
}

}  // namespace

// RLIMIT_DATA, unlike RLIMIT_AS, ignores the address space that a runtime only reserves.
void limit_memory(std::uint64_t limit_bytes) {
  if (rlimit limit{}; limit_bytes > 0 && getrlimit(RLIMIT_DATA, &limit) == 0) {
    const rlim_t soft_limit = read_own_memory_bytes("VmData:") + limit_bytes;
    limit.rlim_max = std::min(limit.rlim_max, soft_limit + limit_bytes / kReserveDivisor);
    limit.rlim_cur = std::min(limit.rlim_max, soft_limit);
    setrlimit(RLIMIT_DATA, &limit);
    initial_limit = limit;
  }
}

// The step is small, because a load that is still allocating gets what the caller leaves of it.
bool use_memory_reserve() {
  constexpr rlim_t kStepBytes = 1 << 20;
  rlimit limit{};
  if (initial_limit.rlim_max == 0 || getrlimit(RLIMIT_DATA, &limit) != 0 ||
      limit.rlim_cur >= limit.rlim_max) {
    return false;
  }
  limit.rlim_cur = std::min(limit.rlim_max, limit.rlim_cur + kStepBytes);
  is_reserve_in_use = true;
  return setrlimit(RLIMIT_DATA, &limit) == 0;
}

void release_memory_reserve() {
  if (is_reserve_in_use.exchange(false)) {
    setrlimit(RLIMIT_DATA, &initial_limit);
  }
}

// The limit counts mapped memory, which is unknown after the exit. A runtime maps stacks and heaps
// that it never touches, so the resident size can stay below the limit.
bool may_have_reached_memory_limit(std::uint64_t peak_resident_bytes, std::uint64_t limit_bytes) {
  return limit_bytes > 0 &&
         peak_resident_bytes >= read_own_memory_bytes("RssAnon:") + limit_bytes / 4 * 3;
}

void raise_oom_score(const std::filesystem::path& root_directory) {
  if (!has_oom_group(root_directory)) {
    // A locale would format a number.
    std::ofstream(root_directory / "proc/self/oom_score_adj") << "1000";
  }
}

}  // namespace tickwire
