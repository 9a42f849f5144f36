// The creation setting failure_tolerance. tests/replication has the protocol's cases.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class FailureToleranceTest : public VotingTest {
 protected:
  void start_tolerant_match(int node_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    MatchSpec spec = make_test_spec("m");
    spec.failure_tolerance = 2;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(1s);
  }

  MatchProgress get_progress(int node_index) {
    return call<MatchStatus>(GetMatchRequest{"m"}, node_index).progress.value();
  }
};

TEST_F(FailureToleranceTest, ResultIsCompleteAfterThePrimaryAndAStandbyLoseTheirDisks) {
  start_tolerant_match(5);
  const int node_index = get_node_index(match.standbys.at(1));
  const SimulatedClient& player = join_match({"m", "player"});
  EXPECT_EQ(get_progress(node_index).failure_tolerance, 2);
  EXPECT_FALSE(get_progress(node_index).is_degraded);
  cluster->run_for(1s);
  get_node(match.primary).wipe_disk();
  get_node(match.standbys.at(0)).wipe_disk();
  const std::size_t event_count = player.get_events().size();
  cluster->run_for(3s);
  EXPECT_GT(player.get_events().size(), event_count);
  EXPECT_TRUE(get_progress(node_index).is_degraded);  // Three machines are left.
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  EXPECT_FALSE(call<MatchResult>(GetResultRequest{"m"}, node_index).may_lack_events);
}

TEST_F(FailureToleranceTest, ClusterThatCannotSurviveTwoFailuresRefusesTheMatch) {
  MatchSpec spec = make_test_spec("m");
  spec.failure_tolerance = 2;
  for (const auto& [node_count, witness_node_count] : {std::pair(4, 0), {3, 2}}) {
    start_cluster(
        {.cluster = {.node_count = node_count, .witness_node_count = witness_node_count}});
    EXPECT_THAT(get_error(CreateMatchRequest{spec}),
                is_error(StatusCode::kFailedPrecondition, "needs 5 machines"));
  }
}

TEST_F(FailureToleranceTest, MatchStartsDegradedWhileAMachineIsDrained) {
  start_cluster({.cluster = {.node_count = 5, .witness_node_count = 1}});
  cluster->run_for(1s);
  cluster->get_node(3).start_drain();
  cluster->get_node(4).start_drain();
  cluster->run_for(10s);
  MatchSpec spec = make_test_spec("m");
  spec.failure_tolerance = 2;
  call<MatchStatus>(CreateMatchRequest{spec});
  EXPECT_TRUE(get_progress(0).is_degraded);
}

TEST_F(FailureToleranceTest, RepeatedCreationWithAnotherToleranceConflicts) {
  start_tolerant_match(5);
  EXPECT_EQ(get_error(CreateMatchRequest{make_test_spec("m")}).get_code(),
            StatusCode::kAlreadyExists);
}

}  // namespace
}  // namespace tickwire::test
