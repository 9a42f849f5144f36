#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

#include "tickwire/types.h"

namespace tickwire {

struct ProcessUsage {
  Duration cpu_time{};  // User plus system time of all threads.
  std::uint64_t resident_bytes = 0;

  ProcessUsage& operator+=(const ProcessUsage& other) {
    cpu_time += other.cpu_time;
    resident_bytes += other.resident_bytes;
    return *this;
  }
};

// These return zeros or nothing if there is no such process.
ProcessUsage read_process_usage(pid_t pid);
Duration read_process_cpu_time(pid_t pid);
// Sums the descendants of `pid`, with the children that they have reaped. A page that several
// processes share counts proportionally.
ProcessUsage read_descendant_usage(pid_t pid, bool reads_memory = true);
std::vector<pid_t> list_child_processes(pid_t pid);
std::vector<std::filesystem::path> list_thread_directories(pid_t pid);
// The threads that run or wait for a core.
std::vector<pid_t> list_runnable_threads(pid_t pid);

}  // namespace tickwire
