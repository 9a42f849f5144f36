#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class FloodKnownIssueTest : public ClusterTest {
 protected:
  // Starts a match with one player, and then records the delays of all ticks.
  MatchSummary start_match(const CpuCosts& costs) {
    start_cluster({.cluster = {.node_count = 3}, .costs = costs});
    MatchSummary match = create_match("m");
    join_match({"m", "p"});
    cluster->run_for(1s);
    cluster->set_observer(
        {.handle_event = [this](int /*node_index*/,
                                const NodeEvent& event) { events.push_back(event); },
         .record_tick_start_delay =
             [this](Duration delay) { max_tick_delay = std::max(max_tick_delay, delay); }});
    return match;
  }

  Duration max_tick_delay{};
};

TEST_F(FloodKnownIssueTest, BurstOfCreationsDelaysNoTick) {
  start_match({.datagram_receive = 50us});  // A machine that is short of CPU time.
  cluster->run_for(200ms);
  ASSERT_LT(max_tick_delay, 10ms);

  std::vector<ControlRequest> requests;
  requests.reserve(700);
  for (int index = 0; index < 700; ++index) {
    requests.emplace_back(CreateMatchRequest{make_test_spec(std::to_string(index))});
  }
  call_concurrently(requests);
  cluster->run_for(1s);

  expect_known_failure([&] { EXPECT_LT(max_tick_delay, 100ms); });
}

// The worker can read 20,000 datagrams per second, and gets as many.
TEST_F(FloodKnownIssueTest, JunkDatagramsMoveNoMatch) {
  const MatchSummary match = start_match({.datagram_receive = 50us});
  const std::unique_ptr<PlayerSocket> socket = cluster->open_socket();
  for (int elapsed_ms = 0; elapsed_ms < 5000; ++elapsed_ms) {
    for (int index = 0; index < 20; ++index) {
      socket->send_datagram(match.primary.worker.client_address, Bytes(100));
    }
    cluster->run_for(1ms);
  }
  cluster->run_for(1s);
  const Term term = call<MatchStatus>(GetMatchRequest{"m"}).summary.term;

  expect_known_failure([&] { EXPECT_EQ(term, match.term); });
}

}  // namespace
}  // namespace tickwire::test
