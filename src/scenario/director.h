// Conducts one run of a scenario: matches, tokens, churn, faults, and the drain at the end.
#pragma once

#include <memory>

#include "node/node_event.h"
#include "scenario/run_record.h"
#include "scenario/scenario_host.h"

namespace tickwire {

// Performs no I/O and reads no clock. `now` must not decrease between calls. Not thread-safe.
class Director {
 public:
  // Construct it once every node is ready: the warm-up begins at `start_time`. `scenario` and
  // `host` must outlive the director.
  Director(const Scenario& scenario, ScenarioHost& host, TimePoint start_time);
  ~Director();

  void handle_control_response(std::uint64_t request_id, const ControlResponse& response,
                               TimePoint now);
  void handle_node_event(int node_index, const NodeEvent& event, TimePoint now);
  // Reports an exit that `stop_node` did not ask for, such as a crash of the game.
  void handle_node_exit(int node_index, TimePoint now);
  void handle_player_notice(const PlayerNotice& notice, TimePoint now);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // True once the run has drained, or the drain has timed out. The host then lets the journals
  // reach the disks, stops everything, and calls `finish`.
  [[nodiscard]] bool is_finished() const;
  // Applies the checks that need no journal.
  [[nodiscard]] DirectorRecord finish();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
