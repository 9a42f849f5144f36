// Costs that a worker has measured for matches that are over.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class ExpiredCostTest : public ClusterTest {
 protected:
  void set_tick_cost(Duration cost) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.extra_tick_cost = cost});
    }
  }

  static CreateMatchRequest make_creation(const std::string& match_id, std::uint16_t seat_count) {
    MatchSpec spec = make_test_spec(match_id);
    spec.player_capacity = seat_count;
    return {spec};
  }

  // Makes each of three workers measure that a seat takes 2% of its time at the minimum rate.
  void measure_snapshot_cost() {
    start_cluster({.cluster = {.node_count = 3}, .costs = {.snapshot_encode = 1ms}});
    for (const char* const match_id : {"a", "b", "c"}) {
      call<MatchStatus>(make_creation(match_id, 6));
      for (int index = 0; index < 6; ++index) {
        join_match({match_id, std::to_string(index)});
      }
      cluster->run_for(3s);
    }
  }

  void end_matches(const std::vector<std::string>& match_ids) {
    for (const std::string& match_id : match_ids) {
      call<AppliedTick>(EndMatchRequest{match_id});
    }
    cluster->run_for(15s);
  }

  // Requests 12 matches, one per second. At the measured cost, a worker has room for one.
  int count_admitted_matches() {
    int admitted_count = 0;
    for (int index = 0; index < 12; ++index) {
      admitted_count += get_error(make_creation(std::to_string(index), 32)).is_ok() ? 1 : 0;
      cluster->run_for(1s);
    }
    return admitted_count;
  }
};

TEST_F(ExpiredCostTest, IdleClusterAdmitsAMatchAfterCostlyOnesHaveEnded) {
  start_cluster({.cluster = {.node_count = 3}});
  const std::vector<std::string> match_ids{"a", "b", "c"};
  for (const std::string& match_id : match_ids) {
    MatchSpec spec = make_test_spec(match_id);
    spec.tick_rate = kMinTickRate;
    call<MatchStatus>(CreateMatchRequest{spec});
  }
  set_tick_cost(16ms);
  cluster->run_for(5s);
  for (const std::string& match_id : match_ids) {
    call<AppliedTick>(EndMatchRequest{match_id});
  }
  set_tick_cost({});
  cluster->run_for(5s);

  create_match("m");
  ASSERT_FALSE(HasFailure());
  EXPECT_TRUE(join_match({"m", "player"}).get_client().has_view());
  cluster->run_for(2s);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_EQ(cluster->get_node(index).get_worker_stats().snapshot_rate_limit, kMaxTickRate);
  }
}

TEST_F(ExpiredCostTest, EmptySeatsDoNotKeepAnExpiredSnapshotCost) {
  measure_snapshot_cost();
  end_matches({"a", "b", "c"});
  EXPECT_EQ(count_admitted_matches(), 12);
}

TEST_F(ExpiredCostTest, EmptySeatsCostWhatAPeerStillMeasures) {
  measure_snapshot_cost();
  end_matches({"a", "b"});
  EXPECT_EQ(count_admitted_matches(), 3);
}

// At the measured cost, the empty seats leave no room for a spectator.
TEST_F(ExpiredCostTest, SpectatorIsNotRefusedForAnExpiredSnapshotCost) {
  measure_snapshot_cost();
  end_matches({"a", "b", "c"});
  call<MatchStatus>(make_creation("m", 42));
  cluster->run_for(1s);
  EXPECT_TRUE(join_match({"m", "spectator", "", true}).get_client().has_view());
}

TEST_F(ExpiredCostTest, BurstOfCreationsIsNotRefusedForAnExpiredCost) {
  measure_snapshot_cost();
  end_matches({"a", "b", "c"});
  std::vector<ControlRequest> requests;
  requests.reserve(12);
  for (int index = 0; index < 12; ++index) {
    requests.emplace_back(make_creation(std::to_string(index), 32));
  }
  for (const ControlResponse& response : call_concurrently(requests)) {
    EXPECT_NE(response.status.get_code(), StatusCode::kResourceExhausted);
  }
}

TEST_F(ExpiredCostTest, ExpiredCostLimitsABurstOfMatchesWithTheSameSettings) {
  measure_snapshot_cost();
  end_matches({"a", "b", "c"});
  std::vector<ControlRequest> requests;
  requests.reserve(40);
  for (int index = 0; index < 40; ++index) {
    requests.emplace_back(make_creation(std::to_string(index), 6));
  }
  // Six seats take 12% of a worker.
  EXPECT_THAT(
      std::ranges::count_if(call_concurrently(requests), &Status::is_ok, &ControlResponse::status),
      testing::AllOf(testing::Ge(9), testing::Le(24)));
}

}  // namespace
}  // namespace tickwire::test
