// A diverged replica drops frames that it has not simulated, so it has no position to seed from.
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;

TEST(DivergedSeederTest, PrimaryThatDivergesInFetchedFramesDoesNotSeedItsLearner) {
  RunningMatch match;
  match.options.game_load_time = 40ms;
  const int winner_machine = match.get_standby_machine(0);
  ReplicaCluster::Host& winner = match.get_standby(0);
  match.machines[0].unreachable_machines = {winner_machine};
  match.run_for(60ms);
  match.kill_machine(0);
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted));
  winner.is_simulating = false;
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  ASSERT_EQ(match.get_primary_machine(), winner_machine);
  ASSERT_TRUE(match.wait_for_event(kReconfigurationStarted));

  // The learner finishes its load before the handover commits.
  match.vote_delay = 50ms;
  winner.is_simulating = winner.diverges = true;
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged)) << match.describe_state();
  EXPECT_TRUE(match.wait_until_steady(2s));
}

}  // namespace
}  // namespace tickwire::test
