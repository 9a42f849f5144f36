#include "runtime/game/memory_limit.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>

namespace tickwire {
namespace {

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

}  // namespace

// RLIMIT_DATA, unlike RLIMIT_AS, ignores the address space that a runtime only reserves.
void limit_memory(std::uint64_t limit_bytes) {
  std::ifstream status("/proc/self/status");
  std::uint64_t inherited_kib = 0;
  for (std::string word; status >> word && word != "VmData:";) {
  }
  status >> inherited_kib;
  if (rlimit limit{}; limit_bytes > 0 && getrlimit(RLIMIT_DATA, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max =
        std::min<rlim_t>(limit.rlim_max, inherited_kib * 1024 + limit_bytes);
    setrlimit(RLIMIT_DATA, &limit);
  }
}

void raise_oom_score(const std::filesystem::path& root_directory) {
  if (!has_oom_group(root_directory)) {
    // A locale would format a number.
    std::ofstream(root_directory / "proc/self/oom_score_adj") << "1000";
  }
}

}  // namespace tickwire
