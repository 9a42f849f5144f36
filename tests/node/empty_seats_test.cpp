#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using EmptySeatsTest = ClusterTest;

// A snapshot takes 1 ms, so each player takes 6% of a worker at the full rate.
TEST_F(EmptySeatsTest, WorkerWithRoomKeepsTheFullRate) {
  start_cluster({.cluster = {.node_count = 3}, .costs = {.snapshot_encode = 1ms}});
  MatchSpec spec = make_test_spec("m");
  spec.player_capacity = 64;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  ASSERT_TRUE(join_match({"m", "first"}).get_client().has_view());
  ASSERT_TRUE(join_match({"m", "second"}).get_client().has_view());
  cluster->run_for(10s);
  const WorkerStats stats = cluster->find_node(match.primary.worker.node).get_worker_stats();
  ASSERT_EQ(stats.session_count, 2U);
  EXPECT_EQ(stats.snapshot_rate_limit, kMaxTickRate);
}

// Each session takes 2% of a worker at the minimum rate, so the players fit, but not all seats.
TEST_F(EmptySeatsTest, SpectatorsDoNotTakeTheCapacityOfEmptyPlayerSeats) {
  start_cluster({.cluster = {.node_count = 3}, .costs = {.snapshot_encode = 1ms}});
  constexpr int kSeatCount = 32;
  MatchSpec spec = make_test_spec("m");
  spec.player_capacity = spec.spectator_capacity = kSeatCount;
  call<MatchStatus>(CreateMatchRequest{spec});
  const auto join_clients = [&](bool is_spectator) {
    int admitted_count = 0;
    for (int index = 0; index < kSeatCount; ++index) {
      const std::string player_id = fmt::format("{}-{}", is_spectator, index);
      admitted_count +=
          join_match({"m", player_id, "", is_spectator}).get_client().has_view() ? 1 : 0;
      cluster->run_for(200ms);
    }
    return admitted_count;
  };
  EXPECT_GT(join_clients(/*is_spectator=*/true), 0);
  EXPECT_EQ(join_clients(/*is_spectator=*/false), kSeatCount);
}

}  // namespace
}  // namespace tickwire::test
