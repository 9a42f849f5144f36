// The numeric members of LinkOptions with their limits, for validation and for scenario files.
#pragma once

#include <array>
#include <string_view>

#include "tickwire/link_model.h"

namespace tickwire {

struct LinkOptionRange {
  std::string_view name;
  double LinkOptions::* member;
  double min;
  double max;
};

inline constexpr double kMaxLinkRttMs = 10'000;
inline constexpr std::size_t kMinLinkMtu = 68;
inline constexpr std::size_t kMaxLinkMtu = 65'535;

// All but `rtt_ms` and `mtu`.
inline constexpr std::array<LinkOptionRange, 10> kLinkOptionRanges{{
    {"jitter_ms", &LinkOptions::jitter_ms, 0, 10'000},
    {"reorder_percent", &LinkOptions::reorder_percent, 0, 100},
    {"duplicate_percent", &LinkOptions::duplicate_percent, 0, 100},
    {"loss_percent", &LinkOptions::loss_percent, 0, 100},
    {"burst_packets", &LinkOptions::burst_packets, 1, 10'000},
    {"outage_mean_ms", &LinkOptions::outage_mean_ms, 0.1, 600'000},
    {"outage_max_ms", &LinkOptions::outage_max_ms, 0.1, 3'600'000},
    {"downlink_kbit_s", &LinkOptions::downlink_kbit_s, 1, 100'000'000},
    {"uplink_kbit_s", &LinkOptions::uplink_kbit_s, 1, 100'000'000},
    {"queue_ms", &LinkOptions::queue_ms, 0, 60'000},
}};

}  // namespace tickwire
