#pragma once

#include <sys/types.h>

#include <cstdint>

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

// Returns zeros if there is no such process.
ProcessUsage read_process_usage(pid_t pid);

}  // namespace tickwire
