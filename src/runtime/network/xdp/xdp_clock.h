// Converts the XDP program's timestamps, which ignore time namespaces, to the process's clock.
#pragma once

#include "common/time.h"

namespace tickwire {

// Returns this process's CLOCK_MONOTONIC minus that of the initial time namespace.
Duration read_monotonic_clock_offset();

// Returns `now` if the converted time is in the future or older than kMaxDatagramAge, as it can be
// if /proc did not provide `clock_offset`.
TimePoint convert_arrival_time(TimePoint kernel_time, Duration clock_offset, TimePoint now);

}  // namespace tickwire
