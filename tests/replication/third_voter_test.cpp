// A match with one standby and three voters, whose spare is on the witness's machine.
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

}  // namespace
}  // namespace tickwire::test
