#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class FloodTest : public ClusterTest {
 protected:
  // Starts a match with one player, and then records the delays of all ticks.
  MatchSummary start_match(const CpuCosts& costs, std::uint64_t seed = 1) {
    players.clear();
    start_cluster({.seed = seed, .cluster = {.node_count = 3}, .costs = costs});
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

  void send_junk(const Address& destination, int datagrams_per_ms) {
    const std::unique_ptr<PlayerSocket> socket = cluster->open_socket();
    for (int elapsed_ms = 0; elapsed_ms < 5000; ++elapsed_ms) {
      for (int index = 0; index < datagrams_per_ms; ++index) {
        socket->send_datagram(destination, Bytes(100));
      }
      cluster->run_for(1ms);
    }
  }

  Duration max_tick_delay{};
};

using FloodKnownIssueTest = FloodTest;

// The junk takes 60% of the worker's time.
TEST_F(FloodTest, JunkDatagramsCauseNoRefusal) {
  const MatchSummary match = start_match({.datagram_receive = 50us});
  send_junk(match.primary.worker.client_address, 12);
  EXPECT_EQ(cluster->find_node(match.primary.worker.node).get_worker_stats().snapshot_rate_limit,
            kMaxTickRate);
  EXPECT_TRUE(join_match({"m", "second"}).get_client().has_view());
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).summary.term, match.term);
}

// A change of timing can let one seed pass, so the promise is asserted for a range of seeds.
TEST_F(FloodKnownIssueTest, BurstOfCreationsDelaysNoTick) {
  std::vector<ControlRequest> requests;
  requests.reserve(700);
  for (int index = 0; index < 700; ++index) {
    requests.emplace_back(CreateMatchRequest{make_test_spec(std::to_string(index))});
  }
  for (std::uint64_t seed = 1; seed <= 8 && max_tick_delay < 100ms; ++seed) {
    max_tick_delay = {};
    start_match({.datagram_receive = 50us}, seed);  // A machine that is short of CPU time.
    cluster->run_for(200ms);
    ASSERT_LT(max_tick_delay, 10ms);
    call_concurrently(requests);
    cluster->run_for(1s);
  }

  expect_known_failure([&] { EXPECT_LT(max_tick_delay, 100ms); });
}

TEST_F(FloodKnownIssueTest, BurstOfCreationsKeepsTheMinimumSnapshotRate) {
  constexpr std::uint64_t kMinViewCount = 20;
  std::vector<ControlRequest> requests;
  requests.reserve(700);
  for (int index = 0; index < 700; ++index) {
    requests.emplace_back(CreateMatchRequest{make_test_spec(std::to_string(index))});
  }
  const auto get_view_count = [&] {
    return players.front().get_client().get_stats(cluster->get_time()).view_count;
  };
  std::uint64_t min_view_count = kMinViewCount;
  for (std::uint64_t seed = 1; seed <= 8 && min_view_count >= kMinViewCount; ++seed) {
    start_match({.datagram_receive = 50us}, seed);
    ASSERT_GE(get_view_count(), kMinViewCount);
    for (int index = 0; index < std::ssize(requests); ++index) {
      cluster->submit_request(index % cluster->get_node_count(), requests[index],
                              [](const ControlResponse&) {});
    }
    for (int elapsed_s = 0; elapsed_s < 3; ++elapsed_s) {
      const std::uint64_t start_count = get_view_count();
      cluster->run_for(1s);
      min_view_count = std::min(min_view_count, get_view_count() - start_count);
    }
  }

  expect_known_failure([&] { EXPECT_GE(min_view_count, kMinViewCount); });
}

// The worker can read 20,000 datagrams per second, and gets as many.
TEST_F(FloodTest, JunkDatagramsMoveNoMatch) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const MatchSummary match = start_match({.datagram_receive = 50us}, seed);
    send_junk(match.primary.worker.client_address, 20);
    cluster->run_for(1s);
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).summary.term, match.term) << seed;
    EXPECT_LT(max_tick_delay, 10ms) << seed;
  }
}

}  // namespace
}  // namespace tickwire::test
