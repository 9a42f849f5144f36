// Decides when a draining or cordoned node gives up.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace tickwire {

enum class NodeMode : std::uint8_t { kServing, kCordoned, kDraining };

class DrainTimer {
 public:
  DrainTimer(Duration drain_timeout, Duration upgrade_timeout)
      : drain_timeout_(drain_timeout), upgrade_timeout_(upgrade_timeout) {}

  // `is_upgrading` if the cluster has nodes that cannot host this node's matches. The timeout does
  // not run while the node waits for its matches to end: during a cordon, and during a drain for up
  // to `upgrade_timeout` if `is_upgrading`.
  void update(NodeMode mode, bool has_matches, bool is_upgrading, TimePoint now) {
    if (mode == NodeMode::kDraining) {
      drain_start_time_ = std::min(drain_start_time_, now);
    }
    const bool waits_for_matches =
        has_matches && (mode == NodeMode::kCordoned ||
                        (is_upgrading && now - drain_start_time_ < upgrade_timeout_));
    deadline_ = mode == NodeMode::kServing || waits_for_matches
                    ? kNever
                    : std::min(deadline_, now + drain_timeout_);
  }

  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  // True if only an upgrade keeps the drain from timing out.
  [[nodiscard]] bool is_extended(TimePoint now) const {
    return deadline_ == kNever && now - drain_start_time_ > drain_timeout_;
  }

 private:
  Duration drain_timeout_;
  Duration upgrade_timeout_;
  TimePoint drain_start_time_ = kNever;
  TimePoint deadline_ = kNever;
};

}  // namespace tickwire
