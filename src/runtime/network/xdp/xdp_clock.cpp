#include "runtime/network/xdp/xdp_clock.h"

#include <fstream>

#include "runtime/network/udp_socket.h"

namespace tickwire {

// A kernel without time namespaces lacks the file. Its first line is that of CLOCK_MONOTONIC.
Duration read_monotonic_clock_offset() {
  std::string clock_name;
  timespec offset{};
  std::ifstream("/proc/self/timens_offsets") >> clock_name >> offset.tv_sec >> offset.tv_nsec;
  return from_timespec(offset);
}

TimePoint convert_arrival_time(TimePoint kernel_time, Duration clock_offset, TimePoint now) {
  return now - validate_datagram_age(now - (kernel_time + clock_offset));
}

}  // namespace tickwire
