#pragma once

#include <gtest/gtest.h>

#include "support/replica_cluster.h"

namespace tickwire::test {

// A match that has run for half a second, with its primary on machine 0.
class RunningMatch : public ReplicaCluster {
 public:
  explicit RunningMatch(const ReplicaClusterOptions& cluster_options = {})
      : ReplicaCluster(cluster_options) {
    create_match();
    run_for(500ms);
    EXPECT_TRUE(is_steady()) << describe_state();
  }

  testing::AssertionResult wait_until_steady(Duration timeout = 1s) {
    if (run_until([this] { return is_steady(); }, timeout)) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << describe_state();
  }

  bool wait_for_event(ReplicaEventKind kind, Duration timeout = 1s) {
    const int previous_count = count_events(kind);
    return run_until([&] { return count_events(kind) > previous_count; }, timeout);
  }

  void pause_machine(int machine, Duration duration) {
    machines[machine].resume_time = now + duration;
  }

  [[nodiscard]] bool has_member_on(int machine) const {
    return get_primary_machine() == machine ||
           std::ranges::count(config.standbys, machine, &get_machine) > 0;
  }
};

// With no fault, one tick is released per tick interval.
inline constexpr Duration kUnnoticeableGap = 20ms;

}  // namespace tickwire::test
