#include "runtime/system/process_usage.h"

#include <unistd.h>

#include <fstream>

#include "runtime/system/system.h"

namespace tickwire {

ProcessUsage read_process_usage(pid_t pid) {
  clockid_t clock{};
  timespec cpu_time{};
  if (clock_getcpuclockid(pid, &clock) == 0) {
    clock_gettime(clock, &cpu_time);
  }
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> total_page_count >>
      resident_page_count;
  return {from_timespec(cpu_time), resident_page_count * sysconf(_SC_PAGESIZE)};
}

}  // namespace tickwire
