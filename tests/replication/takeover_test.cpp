// Detection, takeover, and the abort of a match that cannot be recovered.
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;

// Keeps the last three ticks from the second standby, and kills the primary.
void kill_primary_with_uneven_logs(RunningMatch& match) {
  match.machines[0].unreachable_machines = {match.get_standby_machine(1)};
  match.run_for(50ms);
  match.kill_machine(0);
}

TEST(TakeoverTest, FirstStandbyLeadsSoonAfterTheTimeoutAndKeepsTheSchedule) {
  RunningMatch match;
  match.run_for(5ms);
  const ReplicaId first_standby = match.config.standbys[0].id;
  const TimePoint start_time = match.get_primary().replica.get_start_time();
  match.kill_machine(0);
  match.run_for(150ms);
  ASSERT_TRUE(match.wait_until_steady());
  EXPECT_EQ(match.config.term, 2);
  EXPECT_EQ(match.config.primary.id, first_standby);
  EXPECT_LT(match.max_release_gap, 125ms);
  EXPECT_LT(std::chrono::abs(match.get_primary().replica.get_start_time() - start_time), 200us);
  EXPECT_EQ(match.count_events(kPrimaryChanged), 1);
  EXPECT_EQ(match.count_events(kStandbySetComplete), 1);
}

TEST(TakeoverTest, LessLoadedStandbyLeadsWithoutADelay) {
  for (const std::size_t index : {0, 1}) {
    RunningMatch match;
    match.run_for(5ms);
    const ReplicaId expected_primary = match.config.standbys[index].id;
    match.machines[match.get_standby_machine(1 - index)].load = 0.05;
    match.kill_machine(0);
    match.run_for(150ms);
    EXPECT_EQ(match.config.primary.id, expected_primary);
    EXPECT_LT(match.max_release_gap, 125ms);
  }
}

TEST(TakeoverTest, FirstStandbyLeadsWithoutADelayIfBothDecline) {
  RunningMatch match;
  match.run_for(5ms);
  const ReplicaId first_standby = match.config.standbys[0].id;
  // Each message makes the other worker the more loaded one, as simultaneous takeovers can.
  double load = 0;
  match.message_hook = [&](const ReplicaCluster::Host&, const ReplicaEndpoint& destination,
                           Bytes&) {
    match.machines[RunningMatch::get_machine(destination)].load = load += 0.01;
    return true;
  };
  match.kill_machine(0);
  match.run_for(150ms);
  EXPECT_EQ(match.config.primary.id, first_standby);
  EXPECT_LT(match.max_release_gap, 125ms);
}

// Pitfall: clients have seen ticks that the promoted standby had not received.
TEST(TakeoverTest, ShorterLogLeadsWithTheFramesOfTheLongerOne) {
  RunningMatch match({.large_frame_probability = 1});
  const ReplicaId shorter_standby = match.config.standbys[1].id;
  kill_primary_with_uneven_logs(match);
  const ReplicaCluster::History released = match.released;
  ASSERT_LT(match.get_standby(1).history.size(), released.size());
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  EXPECT_EQ(match.config.primary.id, shorter_standby);
  EXPECT_GE(match.config.min_tick, released.size());
  EXPECT_TRUE(std::equal(released.begin(), released.end(), match.get_primary().history.begin()));
}

TEST(TakeoverTest, LongerLogLeadsWithASeededLearnerIfTheShorterOneDoesNotAct) {
  RunningMatch match;
  const ReplicaId longer_standby = match.config.standbys[0].id;
  match.machines[match.get_standby_machine(1)].can_reach_voters = false;
  kill_primary_with_uneven_logs(match);
  ASSERT_TRUE(match.run_until([&] { return match.config.term == 2; }, 1s));
  EXPECT_EQ(match.config.primary.id, longer_standby);
  EXPECT_EQ(match.get_standby(1).history.size(), match.config.min_tick);

  // The learner is why the match survives the new primary too.
  match.kill_machine(match.get_primary_machine());
  match.run_for(1s);
  EXPECT_EQ(match.config.term, 3);
  EXPECT_TRUE(match.is_steady()) << match.describe_state();
}

TEST(TakeoverTest, CandidateProceedsWithoutALearnerAndItsDeathThenAbortsTheMatch) {
  RunningMatch match({.machine_count = 3});
  const int shorter_machine = match.get_standby_machine(1);
  match.machines[shorter_machine].can_reach_voters = false;
  kill_primary_with_uneven_logs(match);
  ASSERT_TRUE(match.run_until([&] { return match.config.term == 2; }, 1s));
  match.restart_machine(match.get_primary_machine());
  match.machines[shorter_machine].can_reach_voters = true;
  match.run_for(1s);
  EXPECT_EQ(match.config.phase, MatchPhase::kAborted);
  EXPECT_EQ(match.config.term, 2);
}

TEST(TakeoverTest, OneOfTwoStandbysThatBothProposeWinsAndTheOtherFollows) {
  RunningMatch match;
  match.run_for(5ms);
  match.kill_machine(0);
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted));
  match.can_vote = false;
  match.run_for(700ms);
  match.can_vote = true;
  match.run_for(150ms);
  ASSERT_TRUE(match.wait_until_steady());
  EXPECT_EQ(match.config.term, 2);
  EXPECT_TRUE(match.discard_reasons.empty());
}

TEST(TakeoverTest, SingleStandbySeedsALearnerBeforeItLeads) {
  RunningMatch match({.standby_count = 1});
  match.kill_machine(0);
  ASSERT_TRUE(match.run_until([&] { return match.config.term == 2; }, 150ms));
  EXPECT_EQ(match.config.standbys.size(), 1);
  EXPECT_TRUE(match.wait_until_steady(20ms));
}

// Pitfall: a primary that was stopped resumes after its successor was promoted.
TEST(TakeoverTest, PausedPrimaryReleasesNothingAndDiscardsItselfWithoutAQuorum) {
  RunningMatch match;
  const ReplicaId old_primary = match.config.primary.id;
  match.machines[0].can_reach_voters = false;
  match.pause_machine(0, 1s);
  match.run_for(1010ms);
  EXPECT_EQ(match.find_host(old_primary), nullptr);
  EXPECT_EQ(match.config.term, 2);
  EXPECT_TRUE(match.is_steady());
}

TEST(TakeoverTest, IsolatedPrimaryDiscardsItselfOnceItReachesOnlyAWitness) {
  RunningMatch match;
  match.isolate_machine(0, true);
  match.run_for(3s);
  match.machines[0].unreachable_machines = {1, 2, 3, 4};
  match.machines[0].unreachable_machines.erase(match.get_witness_machine(0));
  match.isolate_machine(0, false);
  EXPECT_TRUE(match.wait_until_steady(500ms));
  EXPECT_EQ(match.config.term, 2);
}

TEST(TakeoverTest, PrimaryThatSendsButReceivesNothingIsReplacedForItsLackOfProgress) {
  RunningMatch match;
  match.machines[0].can_receive = false;
  match.run_for(400ms);
  EXPECT_EQ(match.config.term, 2);
  EXPECT_LT(match.max_release_gap, 350ms);
  EXPECT_EQ(match.count_events(kStandbyRemoved), 0);
}

TEST(TakeoverTest, LivePrimaryReelectsItselfIfTheCandidatesDoNotFinish) {
  RunningMatch match;
  match.pause_machine(0, 130ms);
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted));
  match.machines[match.get_standby_machine(0)].can_reach_voters = false;
  match.machines[match.get_standby_machine(1)].can_reach_voters = false;
  match.run_for(300ms);
  EXPECT_TRUE(match.is_steady()) << match.describe_state();
  EXPECT_EQ(match.config.term, 2);
  EXPECT_EQ(match.get_primary_machine(), 0);
}

TEST(TakeoverTest, CrashOfTheGameHandsOverWithoutATimeoutAndReachesEverySuccessor) {
  RunningMatch match;
  match.run_for(5ms);
  Replica& primary = match.get_primary().replica;
  const std::vector<GameCrash> crashes{{primary.get_last_tick(), 7}};
  primary.request_crash_handover(crashes, match.now);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged, 30ms));
  EXPECT_EQ(read_game_crashes(match.get_primary().replica.get_config()), crashes);

  match.kill_machine(match.get_primary_machine());
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  EXPECT_EQ(read_game_crashes(match.get_primary().replica.get_config()), crashes);
}

TEST(TakeoverTest, CrashOfTheGameReachesALearnerThatDoesNotKnowThatItIsListed) {
  RunningMatch match({.standby_count = 1});
  const ReplicaId old_standby = match.config.standbys[0].id;
  match.kill_machine(match.get_standby_machine(0));
  ASSERT_TRUE(match.run_until([&] { return match.config.standbys[0].id != old_standby; }, 1s));
  ASSERT_NE(match.get_standby(0).replica.get_config().standbys, match.config.standbys);
  Replica& primary = match.get_primary().replica;
  const std::vector<GameCrash> crashes{{primary.get_last_tick(), 7}};
  primary.request_crash_handover(crashes, match.now);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged)) << match.describe_state();
  EXPECT_EQ(read_game_crashes(match.get_primary().replica.get_config()), crashes);
}

TEST(TakeoverTest, PrimaryRunsNoTickWhileItsStandbysAreSealed) {
  RunningMatch match;
  const Replica& primary = match.get_primary().replica;
  match.machines[0].can_send = false;
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted));
  match.can_vote = false;
  match.machines[0].can_send = true;
  match.run_for(50ms);
  ASSERT_EQ(primary.get_role(), ReplicaRole::kPrimary);
  EXPECT_FALSE(primary.can_append_frame());
}

TEST(DetectionTest, StallNoticesPostponeTheTakeoverOnlyWhileTheyArrive) {
  RunningMatch match;
  match.pause_machine(0, 1h);
  for (int count = 0; count < 20; ++count) {
    match.get_primary().replica.send_stall_notice();
    match.run_for(50ms);
  }
  EXPECT_EQ(match.count_events(kTakeoverStarted), 0);
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 100ms));
}

TEST(DetectionTest, StandbysThatAreSlightlyLateDoNotExtendTheTimeout) {
  RunningMatch match;
  match.run_for(5ms);
  match.kill_machine(0);
  match.run_for(85ms);
  match.pause_machine(match.get_standby_machine(0), 25ms);
  match.pause_machine(match.get_standby_machine(1), 25ms);
  match.run_for(150ms);
  EXPECT_EQ(match.config.term, 2);
  EXPECT_LT(match.max_release_gap, 140ms);
}

TEST(DetectionTest, StandbyThatAloneLosesThePrimaryIsReplacedWithoutAnySeal) {
  RunningMatch match;
  const int machine = match.get_standby_machine(0);
  match.machines[0].unreachable_machines = {machine};
  match.run_for(1s);
  EXPECT_TRUE(match.is_steady());
  EXPECT_FALSE(match.has_member_on(machine));
  EXPECT_EQ(match.count_events(kTakeoverStarted), 0);
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
}

TEST(DetectionTest, FalseSuspicionDuringAQuorumOutageDoesNotStopTheMatch) {
  RunningMatch match;
  match.can_vote = false;
  match.pause_machine(0, 500ms);
  match.run_for(520ms);
  EXPECT_TRUE(match.is_steady());
  EXPECT_EQ(match.count_events(kTakeoverStarted), 0);
}

TEST(DetectionTest, TakeoverCostsOneBallot) {
  RunningMatch match({.machine_count = 3});
  match.ballot_message_count = 0;
  match.kill_machine(0);
  match.run_for(1s);
  EXPECT_EQ(match.config.term, 2);
  EXPECT_EQ(match.ballot_message_count, 4);  // Two phases, each to two voters.
}

TEST(DetectionTest, ReplicasThatWerePausedTogetherReportNoFailure) {
  for (const int standby_count : {1, 2}) {
    RunningMatch match({.standby_count = standby_count});
    match.ballot_message_count = 0;
    for (int machine = 0; machine < match.options.machine_count; ++machine) {
      match.pause_machine(machine, machine == 0 ? 1030ms : 1s);
    }
    match.run_for(2s);
    EXPECT_TRUE(match.is_steady());
    EXPECT_EQ(match.ballot_message_count, 0);
  }
}

TEST(DetectionTest, StandbysThatAreAlwaysLateStillTakeOver) {
  RunningMatch match;
  match.kill_machine(0);
  for (int count = 0; count < 12; ++count) {
    for (int machine = 1; machine < match.options.machine_count; ++machine) {
      match.pause_machine(machine, 150ms);
    }
    match.run_for(152ms);
  }
  EXPECT_GE(match.config.term, 2);
}

TEST(AbortTest, MatchWaitsForAPausedZoneThatHoldsThePrimaryAndAStandby) {
  RunningMatch match;
  match.pause_machine(0, 8s);
  match.pause_machine(match.get_standby_machine(0), 8s);
  match.run_for(8s);
  EXPECT_TRUE(match.wait_until_steady());
}

TEST(AbortTest, MatchAbortsTenSecondsAfterItsPrimaryAndAStandbyWentSilent) {
  RunningMatch match;
  match.kill_machine(match.get_standby_machine(0));
  match.kill_machine(0);
  match.run_for(10s);
  EXPECT_EQ(match.config.phase, MatchPhase::kRunning);
  match.run_for(300ms);
  EXPECT_EQ(match.config.phase, MatchPhase::kAborted);
  EXPECT_EQ(match.config.abort_cause, AbortCause::kReplicasLost);
  EXPECT_EQ(match.config.end_reason, "the primary and a standby are both gone");
  EXPECT_EQ(match.count_events(kMatchAborted), 1);
}

TEST(AbortTest, MatchAbortsAtOnceIfBothHaveRestarted) {
  RunningMatch match;
  match.restart_machine(match.get_standby_machine(0));
  match.restart_machine(0);
  match.run_for(150ms);
  EXPECT_EQ(match.config.phase, MatchPhase::kAborted);
}

TEST(AbortTest, StandbyThatWasIsolatedDuringAQuorumOutageDoesNotAbortAHealthyMatch) {
  RunningMatch match;
  const int machine = match.get_standby_machine(0);
  match.can_vote = false;
  match.machines[machine].unreachable_machines = {0, match.get_standby_machine(1)};
  match.machines[0].unreachable_machines = {machine};
  match.run_for(7500ms);
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
  match.run_for(7500ms);  // Play stops by rule L8, because a partition would look the same.
  match.machines[0].can_reach_voters = false;
  match.can_vote = true;
  match.run_for(1s);
  match.machines[0].can_reach_voters = true;
  match.run_for(1s);
  EXPECT_TRUE(match.is_steady()) << match.describe_state();
  EXPECT_LT(match.now - match.release_time, kUnnoticeableGap);
}

}  // namespace
}  // namespace tickwire::test
