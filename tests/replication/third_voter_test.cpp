// A match with one standby, while its third voter changes.
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

TEST(ThirdVoterTest, MatchSurvivesTheLossOfThePrimaryRightAfterTheStandbyIsReplaced) {
  RunningMatch match({.machine_count = 3, .standby_count = 1});
  const int witness_machine = match.get_witness_machine(0);
  match.machines[match.get_standby_machine(0)].fsync_time = 2s;
  ASSERT_TRUE(match.run_until([&] { return match.has_member_on(witness_machine); }, 5s));
  for (TestMachine& machine : match.machines) {
    machine.fsync_time = 1ms;
  }
  match.isolate_machine(0, true);
  match.run_for(500ms);
  EXPECT_LT(match.now - match.release_time, kUnnoticeableGap) << match.describe_state();
  EXPECT_EQ(match.get_primary_machine(), witness_machine);
}

// The standby accepts the new witness, and the primary dies before it can announce the decision.
TEST(ThirdVoterTest, StandbyLearnsTheWitnessThatItHasAccepted) {
  RunningMatch match({.machine_count = 3, .standby_count = 1});
  const int witness_machine = match.get_witness_machine(0);
  match.kill_machine(witness_machine);
  match.run_for(1s);
  ASSERT_EQ(match.config.count_voters(), 2U);
  const Voter& voter = match.find_host(match.config.standbys[0].id)->voter;
  match.restart_machine(witness_machine);
  ASSERT_TRUE(match.run_until(
      [&] { return voter.has_accepted_value() || voter.get_record().config.count_voters() == 3; },
      2s));
  match.kill_machine(0);
  match.run_for(500ms);
  EXPECT_LT(match.now - match.release_time, kUnnoticeableGap) << match.describe_state();
}

}  // namespace
}  // namespace tickwire::test
