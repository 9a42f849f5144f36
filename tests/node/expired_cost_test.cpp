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

}  // namespace
}  // namespace tickwire::test
