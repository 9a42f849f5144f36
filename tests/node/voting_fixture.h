// A simulated cluster with the match "m", whose voters fail.
#pragma once

#include "node/result_fixture.h"

namespace tickwire::test {

class VotingTest : public ResultTest {
 protected:
  void start_match(int node_count, int standby_count = 2) {
    start_match({.cluster = {.node_count = node_count}}, standby_count);
  }

  void start_match(const SimulatedClusterOptions& options, int standby_count = 2) {
    players.clear();
    events.clear();
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(1s);
    voters = read_record().list_voters();
  }

  [[nodiscard]] std::span<const VoterEndpoint> get_replicas() const {
    return std::span(voters).first(1 + match.standbys.size());
  }

  void set_conditions(std::span<const VoterEndpoint> targets, const NodeConditions& conditions) {
    for (const VoterEndpoint& target : targets) {
      get_node(target).set_conditions(conditions);
    }
  }

  void set_all_conditions(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  void apply_to_nodes(std::span<const VoterEndpoint> targets, void (SimulatedNode::*action)()) {
    for (const VoterEndpoint& target : targets) {
      (get_node(target).*action)();
    }
  }

  // Returns the phase of the store's row.
  MatchPhase read_phase() {
    const StoredMatch row = get_store_data().execute(StoreGetMatch{"m"})->match.value();
    return row.is_unresolved && !row.record.is_final() ? MatchPhase::kUnresolved : row.record.phase;
  }

  [[nodiscard]] bool wait_for_phase(MatchPhase phase, Duration timeout = 60s) {
    for (Duration elapsed{}; elapsed < timeout && read_phase() != phase; elapsed += 10ms) {
      cluster->run_for(10ms);
    }
    return read_phase() == phase;
  }

  // Returns the phase that the API reports.
  MatchPhase request_phase(int node_index) {
    return call<MatchStatus>(GetMatchRequest{"m"}, node_index).summary.phase;
  }

  std::vector<VoterEndpoint> voters;  // At the start: the primary, the standbys, the witnesses.
};

}  // namespace tickwire::test
