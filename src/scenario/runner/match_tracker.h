// Creates the matches of a run, and follows their configurations.
#pragma once

#include "scenario/runner/run_state.h"

namespace tickwire {

class MatchTracker {
 public:
  using StartHandler = std::function<void(TrackedMatch&)>;

  // `handle_start` is called once per match, when it runs and its start time is known.
  MatchTracker(RunState& state, StartHandler handle_start);

  // Does nothing if `number` belongs to another shard.
  void create_match(std::size_t number, int generation = 0);
  // Asks the cluster for the match's configuration and phase.
  void refresh_match(TrackedMatch& match);
  void request_end(TrackedMatch& match);
  // A match that ends before the drain is replaced by a new one.
  void mark_ended(TrackedMatch& match);
  void mark_aborted(TrackedMatch& match, const std::string& reason);
  void handle_node_event(int node_index, const NodeEvent& event);
  void handle_decided_record(const MatchSummary& record);
  // Records the rebuilds that never completed, with the time that they have taken so far.
  void finish();

 private:
  void handle_creation(TrackedMatch& match, const ControlResponse& response);
  void handle_status(TrackedMatch& match, const MatchStatus& status, TimePoint send_time);
  void adopt_generated_id(TrackedMatch& match, const std::string& id);
  void update_voters(const MatchSummary& summary);
  void update_configuration(TrackedMatch& match, const MatchSummary& summary);
  void update_start_time(TrackedMatch& match, const MatchStatus& status, TimePoint send_time);
  [[nodiscard]] std::optional<TimeInterval> convert_start_time(const MatchStatus& status) const;
  void handle_primary_change(TrackedMatch& match, Term term, std::optional<int> node_index);
  void record_replica_loss(TrackedMatch& match, TimePoint detection_time) const;
  [[nodiscard]] TrackedMatch* find_match(const MatchSummary& summary) const;
  [[nodiscard]] std::optional<int> find_node(const ReplicaEndpoint& replica) const;

  RunState& state_;
  StartHandler handle_start_;
  std::map<std::string, int> node_indices_;
  std::map<std::string, TrackedMatch*> matches_by_id_;
  // By generated id, until a creation has returned it: the events, with their nodes' indexes.
  std::map<std::string, std::vector<std::pair<int, NodeEvent>>> early_events_;
  bool has_decided_records_ = false;
  std::map<std::string, int> clock_sample_counts_;
};

}  // namespace tickwire
