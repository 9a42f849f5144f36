// A simulated cluster of the test game, driven through backend requests and the public client.
#pragma once

#include <gmock/gmock.h>

#include <list>

#include "support/simulated_client.h"
#include "support/test_game.h"

namespace tickwire::test {

class ClusterTest : public testing::Test {
 protected:
  void TearDown() override {
    if (cluster) {
      EXPECT_THAT(cluster->get_monitor().get_violations(), testing::IsEmpty());
    }
  }

  void start_cluster(const SimulatedClusterOptions& options = {}) {
    cluster.emplace(game, options);
    cluster->set_observer({.handle_event = [this](int /*node_index*/, const NodeEvent& event) {
      events.push_back(event);
    }});
  }

  // Fails the test unless the request succeeds.
  template <class Body>
  Body call(ControlRequest request, int node_index = 0) {
    const ControlResponse response = cluster->call_node(node_index, std::move(request));
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
    const Body* const body = std::get_if<Body>(&response.body);
    return body == nullptr ? Body() : *body;
  }

  Status get_error(ControlRequest request, int node_index = 0) {
    return cluster->call_node(node_index, std::move(request)).status;
  }

  // Runs the last tick of "m", and does not wait for the response.
  void submit_end_request(int node_index) {
    cluster->submit_request(node_index, EndMatchRequest{"m"}, [](const ControlResponse&) {});
    cluster->run_for(150ms);
  }

  MatchSummary create_match(const std::string& match_id) {
    return call<MatchStatus>(CreateMatchRequest{make_test_spec(match_id)}).summary;
  }

  // Submits all requests at the same time, to the nodes in turn.
  std::vector<ControlResponse> call_concurrently(const std::vector<ControlRequest>& requests) {
    std::vector<ControlResponse> responses;
    for (int index = 0; index < std::ssize(requests); ++index) {
      cluster->submit_request(
          index % cluster->get_node_count(), requests[index],
          [&](ControlResponse response) { responses.push_back(std::move(response)); });
    }
    EXPECT_TRUE(cluster->run_until([&] { return responses.size() == requests.size(); }, 6s));
    return responses;
  }

  // Returns when the player has a view or has been refused.
  SimulatedClient& join_match(const IssueTokenRequest& request, int node_index = 0) {
    SimulatedClient& player = players.emplace_back(*cluster, ClientOptions{.schema = game.schema},
                                                   call<IssuedToken>(request, node_index).token);
    const Client& client = player.get_client();
    EXPECT_TRUE(cluster->run_until(
        [&] { return client.has_view() || client.get_state() == ConnectionState::kDisconnected; },
        3s));
    return player;
  }

  // Returns a running node that holds no replica of the match.
  int find_uninvolved_node(const MatchSummary& match) {
    int index = 0;
    const auto is_involved = [&](const ReplicaEndpoint& replica) {
      return replica.worker.node == SimulatedNode::make_name(index);
    };
    while (is_involved(match.primary) || std::ranges::any_of(match.standbys, is_involved)) {
      ++index;
    }
    return index;
  }

  [[nodiscard]] std::ptrdiff_t count_events(NodeEventKind kind) const {
    return std::ranges::count(events, kind, &NodeEvent::kind);
  }

  GameDefinition game = make_test_game();
  std::vector<NodeEvent> events;
  std::optional<SimulatedCluster> cluster;
  std::list<SimulatedClient> players;
};

MATCHER_P2(is_error, code, text, "") {
  *result_listener << to_string(arg.get_code()) << ": " << arg.get_message();
  return arg.get_code() == code && arg.get_message().find(text) != std::string::npos;
}

}  // namespace tickwire::test
