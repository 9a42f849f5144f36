// The replacement of standbys, and the handover of the primary's role.
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;

// Pitfall: a stopped standby stalls the primary, or makes its buffer grow.
TEST(ReconfigurationTest, LoadedPrimaryDelaysOnlyTheReplacementOfOneOfTwoStandbys) {
  for (const int standby_count : {1, 2}) {
    RunningMatch match({.standby_count = standby_count});
    match.get_primary().replica.set_rank(StandbyRank::of_load(0.5));
    match.kill_machine(match.get_standby_machine(0));
    ASSERT_TRUE(match.wait_for_event(ReplicaEventKind::kStandbyRemoved, 150ms));
    match.run_for(20ms);
    EXPECT_EQ(match.config.standbys.size(), 1);
    EXPECT_TRUE(match.wait_until_steady(standby_count == 1 ? 0ms : 250ms));
  }
}

TEST(ReconfigurationTest, NearlyFullPrimaryDelaysTheReplacementOfAStandbyFurther) {
  int late_count = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    RunningMatch match({.seed = seed});
    match.get_primary().replica.set_rank(StandbyRank::of_load(0.8));
    match.kill_machine(match.get_standby_machine(0));
    ASSERT_TRUE(match.wait_for_event(ReplicaEventKind::kStandbyRemoved, 150ms));
    late_count += match.wait_until_steady(250ms) ? 0 : 1;
    EXPECT_TRUE(match.wait_until_steady(400ms));
  }
  EXPECT_GT(late_count, 2);
}

TEST(ReconfigurationTest, StoppedStandbyIsReplacedWithoutAGapAndDiscardsItselfWhenItResumes) {
  RunningMatch match;
  const int machine = match.get_standby_machine(0);
  match.pause_machine(machine, 30s);
  match.run_for(200ms);
  EXPECT_FALSE(match.has_member_on(machine));
  EXPECT_EQ(match.config.standbys.size(), 2);
  EXPECT_GT(match.config.min_tick, 30);
  match.run_for(30s);
  EXPECT_TRUE(match.is_steady());
  EXPECT_EQ(match.config.term, 1);
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
}

TEST(ReconfigurationTest, SilentStandbyIsRemovedEvenWithoutALearnerSoThatATakeoverCanSucceed) {
  RunningMatch match({.machine_count = 3});
  match.kill_machine(2);
  match.run_for(150ms);
  EXPECT_EQ(match.config.standbys.size(), 1);

  match.kill_machine(0);
  match.run_for(1s);
  const std::size_t released_count = match.released.size();
  match.restart_machine(0);
  match.restart_machine(2);
  EXPECT_TRUE(match.wait_until_steady());
  EXPECT_EQ(match.get_primary_machine(), 1);
  EXPECT_GT(match.released.size(), released_count);
}

TEST(ReconfigurationTest, OnlyStandbyIsReplacedWhileTheMatchStalls) {
  RunningMatch match({.standby_count = 1});
  match.kill_machine(match.get_standby_machine(0));
  match.run_for(200ms);
  EXPECT_TRUE(match.is_steady());
  EXPECT_GT(match.max_release_gap, 100ms);
  EXPECT_EQ(match.config.term, 1);
}

TEST(ReconfigurationTest, StandbyThatAPendingProposalRemovesReleasesNothingByItself) {
  RunningMatch match({.machine_count = 3});
  match.voter_message_hook = [](const VoterMessage& message) {
    return !std::holds_alternative<AcceptedReply>(message.body);
  };
  match.pause_machine(1, 300ms);
  match.run_for(400ms);
  ASSERT_EQ(match.count_events(kReconfigurationStarted), 1);

  match.pause_machine(2, 1s);
  match.run_for(5ms);
  const std::size_t released_count = match.released.size();
  match.run_for(200ms);
  EXPECT_EQ(match.released.size(), released_count);
}

TEST(ReconfigurationTest, StandbyThatFallsBehindTheLogLimitIsSeededAgain) {
  RunningMatch match({.machine_count = 3, .large_frame_probability = 1});
  const ReplicaId standby = match.config.standbys[0].id;
  match.can_vote = false;
  match.isolate_machine(match.get_standby_machine(0), true);
  match.run_for(4s);
  const std::size_t standby_tick = match.get_standby(0).history.size();
  match.isolate_machine(match.get_standby_machine(0), false);
  match.run_for(1s);
  EXPECT_EQ(match.get_standby(0).history.size(), standby_tick);

  match.can_vote = true;
  match.run_for(300ms);
  EXPECT_TRUE(match.wait_until_steady(2s));
  EXPECT_EQ(match.find_host(standby), nullptr);
}

TEST(ReconfigurationTest, StandbyThatLagsOnDiskOrInSimulationIsReplaced) {
  RunningMatch match;
  const MatchConfig previous = match.config;
  match.machines[match.get_standby_machine(0)].fsync_time = 1h;
  match.get_standby(1).is_simulating = false;
  match.run_for(900ms);
  EXPECT_EQ(match.config, previous);
  match.run_for(3s);
  EXPECT_FALSE(match.config.has_member(previous.standbys[0].id));
  EXPECT_FALSE(match.config.has_member(previous.standbys[1].id));
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
}

TEST(ReconfigurationTest, StandbysAreKeptIfEveryDiskIsStalled) {
  RunningMatch match;
  for (TestMachine& machine : match.machines) {
    machine.fsync_time = 1h;
  }
  const MatchConfig previous = match.config;
  match.run_for(5s);
  EXPECT_EQ(match.config, previous);
}

TEST(ReconfigurationTest, LeavingStandbyIsReplacedByOneThatIsTicksAway) {
  RunningMatch match({.machine_count = 3, .standby_count = 1});
  const int machine = match.get_standby_machine(0);
  match.machines[3 - machine].extra_delay = 40ms;
  match.set_draining(machine, true);
  match.run_for(1s);
  EXPECT_EQ(match.get_standby_machine(0), 3 - machine);
}

TEST(ReconfigurationTest, LeavingStandbyWithoutAReplacementStaysOnlyIfItIsTheLastOne) {
  RunningMatch match({.machine_count = 3});
  match.set_draining(1, true);
  match.set_draining(2, true);
  match.run_for(1s);
  EXPECT_EQ(match.config.standbys.size(), 1);
  EXPECT_EQ(match.hosts.size(), 2);
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
}

// Pitfall: a standby's simulation differs from the primary's.
TEST(DivergenceTest, DivergedStandbyIsReportedAndReplaced) {
  RunningMatch match;
  const ReplicaId standby = match.config.standbys[0].id;
  match.get_standby(0).diverges = true;
  match.run_for(100ms);
  EXPECT_EQ(match.count_events(kStandbyDiverged), 1);
  EXPECT_EQ(match.find_host(standby), nullptr);
  EXPECT_TRUE(match.is_steady());
}

TEST(DivergenceTest, DivergedStandbyServesItsFramesButIsNotPromoted) {
  RunningMatch match;
  const ReplicaId healthy_standby = match.config.standbys[1].id;
  match.machines[0].can_reach_voters = false;
  match.get_standby(0).diverges = true;
  match.machines[0].unreachable_machines = {match.get_standby_machine(1)};
  match.run_for(50ms);
  match.kill_machine(0);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  EXPECT_EQ(match.config.primary.id, healthy_standby);
  EXPECT_TRUE(match.wait_until_steady());
}

TEST(DivergenceTest, MatchWithOnlyDivergedStandbysRaisesTheAlarmAndAbortsWithItsPrimary) {
  RunningMatch match;
  match.machines[0].can_reach_voters = false;
  match.get_standby(0).diverges = match.get_standby(1).diverges = true;
  match.run_for(50ms);
  EXPECT_EQ(match.count_events(kNoPromotableStandby), 1);
  EXPECT_FALSE(match.get_primary().replica.has_promotable_standby());
  match.restart_machine(0);
  match.machines[0].can_reach_voters = true;
  match.run_for(1s);
  EXPECT_EQ(match.config.phase, MatchPhase::kAborted);
  EXPECT_EQ(match.count_events(kPrimaryChanged), 0);
}

TEST(DivergenceTest, SuccessorThatDivergesOnFetchedFramesHandsOverWithoutTicking) {
  RunningMatch match;
  const ReplicaId healthy_standby = match.config.standbys[0].id;
  match.machines[0].unreachable_machines = {match.get_standby_machine(1)};
  match.run_for(50ms);
  match.get_standby(1).diverges = true;
  match.kill_machine(0);
  match.run_for(300ms);
  EXPECT_EQ(match.config.term, 3);
  EXPECT_EQ(match.config.primary.id, healthy_standby);
  EXPECT_TRUE(match.is_steady()) << match.describe_state();
}

TEST(HandoverTest, LeavingPrimaryHandsOverWithinATickAndIsThenReplaced) {
  for (const int standby_count : {1, 2}) {
    RunningMatch match({.standby_count = standby_count});
    // With two standbys, the first one has the higher load.
    match.get_standby(0).replica.set_rank(StandbyRank::of_load(0.5));
    match.run_for(20ms);
    const ReplicaId successor = match.config.standbys.back().id;
    match.set_draining(0, true);
    match.run_for(1s);
    EXPECT_TRUE(match.is_steady());
    EXPECT_EQ(match.config.primary.id, successor);
    EXPECT_FALSE(match.has_member_on(0));
    EXPECT_LT(match.max_release_gap, 33ms);
    EXPECT_EQ(match.count_events(kTakeoverStarted), 0);
  }
}

TEST(HandoverTest, RequestExchangesThePrimaryWithTheNamedStandby) {
  for (const std::size_t index : {0, 1}) {
    RunningMatch match;
    MatchConfig expected = match.config;
    std::swap(expected.primary, expected.standbys[index]);
    match.request_handover(expected.primary.id, 1s);
    match.run_for(2s);
    EXPECT_TRUE(match.is_steady());
    EXPECT_EQ(match.config.primary, expected.primary);
    EXPECT_EQ(match.config.standbys, expected.standbys);
    EXPECT_LT(match.max_release_gap, 33ms);
  }
}

TEST(HandoverTest, RequestExpiresAtItsDeadline) {
  RunningMatch match;
  match.can_vote = false;
  match.run_for(100ms);
  match.request_handover(match.config.standbys[0].id, 1s);
  match.run_for(1s);
  match.can_vote = true;
  EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 3s));
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
}

TEST(HandoverTest, MovesOfOneDrainAreSpreadOverTime) {
  std::set<Tick> handover_ticks;
  std::set<std::size_t> seeding_ticks;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    RunningMatch match({.seed = seed});
    match.set_draining(0, true);
    ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
    handover_ticks.insert(match.config.min_tick);
    ASSERT_TRUE(match.wait_for_event(kReconfigurationStarted));
    EXPECT_GE(match.released.size(), match.config.min_tick + 5);
    seeding_ticks.insert(match.released.size());
  }
  EXPECT_GE(handover_ticks.size(), 5);
  EXPECT_GE(seeding_ticks.size(), 5);
}

TEST(HandoverTest, HandoversSplitBetweenStandbysOfEqualLoad) {
  int first_standby_count = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    RunningMatch match({.seed = seed});
    const ReplicaId first_standby = match.config.standbys[0].id;
    match.set_draining(0, true);
    ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
    first_standby_count += match.config.primary.id == first_standby ? 1 : 0;
  }
  EXPECT_NEAR(first_standby_count, 20, 10);
}

TEST(HandoverTest, NewPrimaryRunsATickAndWaitsForClientsBeforeItHandsOver) {
  RunningMatch match({.standby_count = 1});
  match.set_draining(match.get_standby_machine(0), true);
  match.kill_machine(0);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  const Tick inherited_tick = match.config.min_tick;
  EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 600ms));
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  EXPECT_GT(match.config.min_tick, inherited_tick);
}

TEST(HandoverTest, LeavingPrimaryPrefersTheStandbyThatHasAllClients) {
  RunningMatch match;
  const ReplicaId successor = match.config.standbys[1].id;
  match.get_standby(0).replica.set_missing_clients(true);
  match.get_standby(1).replica.set_rank(StandbyRank::of_load(0.3));
  match.run_for(20ms);
  match.set_draining(0, true);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged, 400ms));
  EXPECT_EQ(match.config.primary.id, successor);
}

TEST(HandoverTest, LeavingPrimaryWaitsALimitedTimeForClientsOrAQuickQuorum) {
  for (const bool is_quorum_slow : {false, true}) {
    RunningMatch match({.standby_count = 1});
    match.get_standby(0).replica.set_missing_clients(!is_quorum_slow);
    match.vote_delay = is_quorum_slow ? 60ms : 0ms;
    match.run_for(20ms);
    match.set_draining(0, true);
    EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 650ms));
    EXPECT_TRUE(match.wait_for_event(kHandoverStarted, 150ms));
    EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 150ms));
  }
}

TEST(HandoverTest, WaitForTheSuccessorsClientsStartsAfterItsLoad) {
  RunningMatch match({.standby_count = 1});
  Replica& successor = match.get_standby(0).replica;
  successor.set_game_readiness(GameReadiness::kOutdated);
  successor.set_missing_clients(true);
  match.run_for(20ms);
  match.set_draining(0, true);
  EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 2s));
  successor.set_game_readiness(GameReadiness::kUnused);
  EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 400ms));
  successor.set_missing_clients(false);
  EXPECT_TRUE(match.wait_for_event(kHandoverStarted, 150ms));
}

TEST(HandoverTest, UnsavedEventsWaitForTheSuccessorsClientsButNotForAQuickQuorum) {
  RunningMatch match({.standby_count = 1});
  match.machines[0].fsync_time = 1h;
  match.vote_delay = 60ms;
  match.get_standby(0).replica.set_missing_clients(true);
  match.run_for(20ms);
  match.set_draining(0, true);
  EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 400ms));
  match.get_standby(0).replica.set_missing_clients(false);
  EXPECT_TRUE(match.wait_for_event(kHandoverStarted, 150ms));
}

TEST(HandoverTest, RequestedHandoverStartsOnlyOnceTheSuccessorHasAllClients) {
  RunningMatch match;
  Replica& successor = match.get_standby(0).replica;
  successor.set_missing_clients(true);
  match.run_for(20ms);
  match.get_primary().replica.request_handover(
      {match.config.standbys[0].id, HandoverReason::kHighLoad, match.now + 3s}, match.now);
  EXPECT_FALSE(match.wait_for_event(kHandoverStarted, 2s));
  successor.set_missing_clients(false);
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 100ms));
}

TEST(HandoverTest, PrimaryKeepsTickingWithoutAQuorum) {
  RunningMatch match;
  match.can_vote = false;
  match.set_draining(0, true);
  match.run_for(3s);
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
  match.can_vote = true;
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged));
}

TEST(HandoverTest, PrimaryDoesNotTickWhileItsProposalMayStillCommit) {
  RunningMatch match({.event_probability = 0});
  match.set_draining(0, true);
  ASSERT_TRUE(match.wait_for_event(kHandoverStarted));
  match.can_vote = false;
  const std::size_t tick_count = match.get_primary().history.size();
  match.set_draining(0, false);
  match.run_for(2s);
  EXPECT_EQ(match.get_primary().history.size(), tick_count);
}

TEST(HandoverTest, PrimaryResumesIfItsSuccessorDiesBeforeTheProposal) {
  RunningMatch match({.link_delay = 3ms});
  const ReplicaId other_standby = match.config.standbys[1].id;
  match.get_standby(0).is_simulating = false;
  match.get_standby(1).replica.set_rank(StandbyRank::of_load(0.5));
  match.run_for(50ms);
  match.set_draining(0, true);
  ASSERT_TRUE(match.wait_for_event(kHandoverStarted));
  match.kill_machine(match.get_standby_machine(0));
  match.run_for(1s);
  EXPECT_EQ(match.config.primary.id, other_standby);
  EXPECT_LT(match.max_release_gap, 120ms);
}

// Pitfall: a drain begins while the match is still being created.
TEST(HandoverTest, MatchThatIsCreatedOnALeavingWorkerMovesAway) {
  ReplicaCluster cluster({});
  cluster.create_match();
  cluster.set_draining(0, true);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.is_steady()) << cluster.describe_state();
  EXPECT_EQ(cluster.config.term, 2);
  EXPECT_NE(cluster.get_standby_machine(1), 0);
}

TEST(HandoverTest, StalledDiskCausesAHandoverOnlyIfEventsAreNotSaved) {
  for (const int standby_count : {1, 2}) {
    RunningMatch match({.standby_count = standby_count});
    match.machines[0].fsync_time = 1h;
    match.run_for(3s);
    EXPECT_EQ(match.has_member_on(0), standby_count == 2);
    EXPECT_GE(match.saved_tick + 2, match.released.size());
  }
}

TEST(HandoverTest, LastingProbesOfClientsMoveThePrimaryToTheStandbyThatTheyReach) {
  RunningMatch match;
  Replica& standby = match.get_standby(1).replica;
  standby.set_probing_share(1);
  match.run_for(300ms);
  standby.set_probing_share(0);
  match.run_for(300ms);
  EXPECT_EQ(match.config.term, 1);

  standby.set_probing_share(1);
  match.run_for(500ms);
  EXPECT_EQ(standby.get_role(), ReplicaRole::kPrimary);
}

TEST(HandoverTest, HandoverForProbesCompletesAlthoughTheyPauseAndAClientIsMissing) {
  RunningMatch match({.link_delay = 3ms});
  Replica& standby = match.get_standby(1).replica;
  standby.set_missing_clients(true);
  standby.set_probing_share(1);
  ASSERT_TRUE(match.wait_for_event(kHandoverStarted));
  standby.set_probing_share(0);
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 100ms));
}

TEST(HandoverTest, ProbesThatOutlastAPromotionByARoundTripCauseNoSecondHandover) {
  RunningMatch match;
  Replica& first = match.get_standby(0).replica;
  Replica& second = match.get_standby(1).replica;
  first.set_probing_share(1);
  second.set_probing_share(1);
  match.run_for(1100ms);
  EXPECT_EQ(match.config.term, 2);

  match.run_for(500ms);
  EXPECT_EQ(match.config.term, 3);
}

TEST(HandoverTest, HandoversThatDoNotEndTheProbesBecomeRarerUntilTheProbesEnd) {
  RunningMatch match;
  const auto set_probed = [&](bool is_probed) {
    for (const auto& [id, host] : match.hosts) {
      host->replica.set_probing_share(is_probed ? 1 : 0);
    }
  };
  set_probed(true);
  match.run_for(30s);
  EXPECT_LT(match.config.term, 16);

  set_probed(false);
  match.run_for(3s);
  set_probed(true);
  EXPECT_TRUE(match.wait_for_event(ReplicaEventKind::kPrimaryChanged, 500ms));
}

}  // namespace
}  // namespace tickwire::test
