// Matches with a failure_tolerance of 2 (rule D4).
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

class FailureToleranceTest : public testing::Test {
 protected:
  [[nodiscard]] bool is_degraded() {
    return match.find_host(match.config.primary.id)->replica.is_degraded();
  }

  RunningMatch match{{.machine_count = 7, .failure_tolerance = 2}};
  const int first_standby = match.get_standby_machine(0);
  const int second_standby = match.get_standby_machine(1);
};

TEST(DoubleFailureTest, MatchSurvivesTheLossOfAnyTwoVoters) {
  for (std::size_t first = 0; first < kMaxVoterCount; ++first) {
    for (std::size_t second = first + 1; second < kMaxVoterCount; ++second) {
      RunningMatch match({.failure_tolerance = 2});
      const std::vector<VoterEndpoint> voters = match.config.list_voters();
      match.kill_machine(ReplicaCluster::get_machine(voters.at(first)));
      match.kill_machine(ReplicaCluster::get_machine(voters.at(second)));
      EXPECT_TRUE(match.wait_until_steady(2s)) << first << " and " << second;
      match.run_for(500ms);
      EXPECT_LT(match.max_release_gap, 300ms) << first << " and " << second;
    }
  }
}

TEST_F(FailureToleranceTest, TickWaitsForBothStandbys) {
  match.machines[second_standby].can_receive = false;
  match.run_for(2ms);
  const std::size_t released_count = match.released.size();
  match.run_for(25ms);
  EXPECT_EQ(match.released.size(), released_count);
  match.run_for(100ms);
  EXPECT_GT(match.released.size(), released_count);
  EXPECT_FALSE(match.has_member_on(second_standby));
}

TEST_F(FailureToleranceTest, StandbyWithTheShorterLogContinuesAlone) {
  match.machines[0].unreachable_machines = {second_standby};
  match.run_for(25ms);
  match.kill_machine(0);
  match.kill_machine(first_standby);
  EXPECT_TRUE(match.wait_until_steady());
  EXPECT_EQ(match.get_primary_machine(), second_standby);
}

TEST_F(FailureToleranceTest, ExcludedStandbyWithALongerLogIsNotListed) {
  const ReplicaId excluded_id = match.config.standbys[0].id;
  match.machines[0].unreachable_machines = {second_standby};
  match.run_for(25ms);
  match.kill_machine(0);
  match.pause_machine(first_standby, 500ms);
  match.run_for(1s);
  EXPECT_TRUE(match.wait_until_steady());
  EXPECT_FALSE(match.config.has_member(excluded_id));
}

TEST_F(FailureToleranceTest, StandbyThatOnlySendsDoesNotBlockTheTakeover) {
  match.kill_machine(0);
  match.machines[first_standby].can_receive = false;
  match.run_for(2s);
  EXPECT_EQ(match.get_primary_machine(), second_standby);
  EXPECT_LT(match.now - match.release_time, kUnnoticeableGap);
  EXPECT_LT(match.max_release_gap, 300ms);
}

TEST(DoubleFailureTest, StandbyThatOnlySendsDoesNotBlockTheAbort) {
  RunningMatch match;
  match.machines[match.get_standby_machine(0)].can_receive = false;
  match.kill_machine(0);
  match.run_for(11s);
  EXPECT_EQ(match.config.abort_cause, AbortCause::kReplicasLost);
}

TEST(DoubleFailureTest, ShortPausesOfTheLastStandbyDoNotPreventTheAbort) {
  RunningMatch match;
  const int last_standby = match.get_standby_machine(1);
  match.kill_machine(match.get_standby_machine(0));
  match.kill_machine(0);
  for (int count = 0; count < 13; ++count) {
    match.run_for(1s);
    match.pause_machine(last_standby, 120ms);
  }
  EXPECT_EQ(match.config.abort_cause, AbortCause::kReplicasLost);
}

TEST_F(FailureToleranceTest, StandbyThatAnswersLateIsRemoved) {
  for (Duration delay = 5ms; delay <= 400ms; delay += 5ms) {
    match.machines[second_standby].extra_delay = delay;
    match.run_for(10ms);
  }
  EXPECT_FALSE(match.has_member_on(second_standby));
  EXPECT_EQ(match.config.term, 1U);
}

TEST_F(FailureToleranceTest, StandbyThatIsCutOffFromBothReplicasDoesNotTakeOver) {
  match.machines[second_standby].unreachable_machines = {0, first_standby};
  match.machines[0].unreachable_machines = {second_standby};
  match.machines[first_standby].unreachable_machines = {second_standby};
  match.run_for(2s);
  EXPECT_EQ(match.config.term, 1U);
  EXPECT_LT(match.max_release_gap, 150ms);
}

TEST_F(FailureToleranceTest, MatchPlaysDegradedUntilItHasTwoStandbysAgain) {
  EXPECT_FALSE(is_degraded());
  match.are_workers_full = true;
  match.kill_machine(first_standby);
  match.run_for(1s);
  EXPECT_LT(match.now - match.release_time, kUnnoticeableGap);
  EXPECT_TRUE(is_degraded());
  match.are_workers_full = false;
  match.run_for(2s);
  EXPECT_FALSE(is_degraded());
}

}  // namespace
}  // namespace tickwire::test
