// Conducts one run of a scenario: matches, tokens, churn, faults, and the drain at the end.
#pragma once

#include <map>
#include <memory>

#include "node/services/node_event.h"
#include "scenario/runner/run_record.h"
#include "scenario/runner/scenario_host.h"

namespace tickwire {

// What to add to a reading of another machine's monotonic clock to get this machine's.
struct ClockOffset {
  Duration min = Duration::min();
  Duration max = Duration::max();
};

struct DirectorOptions {
  std::string match_id_prefix = "match";
  // This director plays the matches whose number modulo `shard_count` is `shard_index`.
  std::size_t shard_index = 0;
  std::size_t shard_count = 1;
  // The content of views is checked for one match in this many.
  std::size_t view_check_stride = 1;
  std::string preferred_node{};  // For the primary of each match.
  // The nodes have clocks of their own and report no events.
  bool is_cluster_external = false;
  bool allows_aborts = false;        // For external faults that may take two replicas at once.
  bool has_simulated_disks = false;  // The scenario then determines the duration of each fsync.
  Duration path_delay{};             // Half the round trip of the real network.
  // By node name, measured just before the start.
  std::map<std::string, ClockOffset> clock_offsets{};
};

struct DirectorProgress {
  std::size_t running_match_count = 0;
  std::size_t playing_client_count = 0;
  std::uint64_t primary_change_count = 0;
};

// Performs no I/O and reads no clock. `now` must not decrease between calls. Not thread-safe.
class Director {
 public:
  // Construct it once every node is ready: the warm-up begins at `start_time`. `scenario` and
  // `host` must outlive the director.
  Director(const Scenario& scenario, ScenarioHost& host, TimePoint start_time,
           DirectorOptions options = {});
  ~Director();

  void handle_control_response(std::uint64_t request_id, const ControlResponse& response,
                               TimePoint now);
  void handle_node_event(int node_index, const NodeEvent& event, TimePoint now);
  // Reports an exit that `stop_node` did not ask for.
  void handle_node_exit(int node_index, TimePoint now);
  // Reports that the process which `restart_node` asked for has started.
  void handle_node_restart(int node_index, TimePoint now);
  // Optional. Without it, the director learns of witnesses only from its status requests.
  void handle_decided_record(const MatchSummary& record, TimePoint now);
  void handle_player_notice(const PlayerNotice& notice, TimePoint now);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] DirectorProgress get_progress() const;
  // Returns the faults that have started so far.
  [[nodiscard]] std::span<const FaultMark> get_fault_marks() const;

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
