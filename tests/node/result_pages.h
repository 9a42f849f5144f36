// Reads events as a backend does before it gives up an unresolved match.
#pragma once

#include "scenario/simulation/simulated_cluster.h"

namespace tickwire::test {

// Names the current result_revision of "m", so the page also has the events after `saved_tick`.
inline EventPage read_result_page(SimulatedCluster& cluster, EventSequence first_sequence,
                                  int node_index) {
  const auto result =
      std::get<MatchResult>(cluster.call_node(node_index, GetResultRequest{"m"}).body);
  const ReadEventsRequest request{
      .match_id = "m", .first_sequence = first_sequence, .result_revision = result.result_revision};
  return std::get<EventPage>(cluster.call_node(node_index, request).body);
}

}  // namespace tickwire::test
