#pragma once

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

}  // namespace tickwire
