// Starts the scenario's faults on time, finds their targets, and excludes the clients they hit.
#pragma once

#include <set>

#include "scenario/runner/match_tracker.h"
#include "scenario/runner/player_roster.h"

namespace tickwire {

// A fault with a duration is undone at most this long after the drain has begun.
inline constexpr Duration kMaxFaultOverrun = 5s;

class FaultSchedule {
 public:
  FaultSchedule(RunState& state, MatchTracker& matches, PlayerRoster& roster);

  void handle_node_event(int node_index, const NodeEvent& event);
  void handle_node_exit(int node_index);

 private:
  struct Targets {
    std::set<int> nodes;
    std::set<int> store_members;
  };

  void schedule_fault(const Fault& fault, TimePoint time);
  // `trigger_node` reported the event that the fault waited for.
  void start_fault(const Fault& fault, std::optional<int> trigger_node);
  // These return what was hit, for the record.
  std::string start_cluster_fault(const Fault& fault, std::optional<int> trigger_node);
  std::string start_client_fault(const Fault& fault);
  std::string start_match_fault(const Fault& fault);
  std::string start_simulated_fault(const Fault& fault);
  void start_join_storm(const Fault& fault);

  void add_target(FaultTarget target, std::optional<int> trigger_node, Targets& targets);
  void add_machine(std::optional<int> node_index, Targets& targets) const;
  std::optional<int> draw_node(std::vector<int> candidates, const Targets& targets);
  [[nodiscard]] std::vector<int> list_standby_nodes() const;
  [[nodiscard]] std::vector<int> list_witness_nodes() const;
  void handle_promotion(TrackedMatch& match, int node_index);
  void handle_game_crash(TrackedMatch& match, const NodeEvent& event);
  void expect_resume(const TrackedMatch& match);
  void set_resume_deadlines(ClientIndex client);
  void handle_required_standby_fault(TrackedMatch& match);
  void handle_primary_fault(TrackedMatch& match, const Fault& fault);
  [[nodiscard]] TimePoint get_end_time(const Fault& fault) const;

  RunState& state_;
  MatchTracker& matches_;
  PlayerRoster& roster_;
  std::vector<const Fault*> waiting_faults_;
  std::size_t next_match_number_;
  std::set<std::string> crashing_match_ids_;  // Of the matches with an injected game fault.
};

}  // namespace tickwire
