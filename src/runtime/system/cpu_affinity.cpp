#include "runtime/system/cpu_affinity.h"

#include <sched.h>

namespace tickwire {

std::vector<int> get_allowed_cores() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof mask, &mask);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) {
      cores.push_back(core);
    }
  }
  return cores;
}

void set_allowed_cores(const std::vector<int>& cores) {
  cpu_set_t mask{};
  for (const int core : cores) {
    CPU_SET(core, &mask);
  }
  sched_setaffinity(0, sizeof mask, &mask);
}

}  // namespace tickwire
