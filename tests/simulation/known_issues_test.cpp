// Scenarios that break a promise through a known issue of README.md. A change of timing
// can let one seed pass, so each promise is asserted for a range of seeds.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"
#include "support/known_failure.h"
#include "support/seed_limit.h"

namespace tickwire {
namespace {

constexpr std::string_view kLateResume = "did not resume in time";
constexpr std::string_view kLowRate = "fewer than 20 snapshots";

const Application& get_arena() {
  static const Application application{arena::make_game_definition(), arena::create_bot};
  return application;
}

Scenario read_scenario(const std::string& path, const std::vector<std::string>& overrides = {}) {
  return *read_scenario_file(TICKWIRE_SOURCE_DIRECTORY "/" + path + ".toml",
                             get_arena().game.parameters, overrides);
}

Scenario read_open_fault(const std::string& name) {
  return read_scenario("journal/open-faults/" + name);
}

// Two players in a small world, on lossless links.
Scenario make_small_scenario() {
  return {.warmup_s = 2,
          .duration_s = 8,
          .match = {.player_count = 2},
          .parameters = generate_scenario(1, get_arena().game.parameters).parameters,
          .players = {.frame_rate = 30},
          .links = {{.rtt_low_ms = 40, .rtt_high_ms = 40, .options = {.loss_percent = 0}}}};
}

// Enough players for a stable 99.9th percentile, in the world of the customer's workload.
Scenario read_peak(std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(), {"match.count=1", "match.player_count=32", "duration_s=10"});
  return read_scenario("scenarios/peak", overrides);
}

// Returns the failures with `symptom` of the first of `seed_count` seeds that has any.
std::vector<std::string> find_failures(Scenario scenario, std::string_view symptom,
                                       int seed_count = 100) {
  std::vector<std::string> failures;
  for (int index = 0; index < seed_count && failures.empty(); ++index, ++scenario.seed) {
    const SimulationResult result = simulate_scenario(scenario, get_arena());
    EXPECT_THAT(result.check_result.failures, testing::IsEmpty()) << "seed " << scenario.seed;
    build_report(scenario, RunMode::kSimulated, result.record, result.check_result)
        .at("failures")
        .get_to(failures);
    std::erase_if(failures, [&](const std::string& failure) {
      return failure.find(symptom) == std::string::npos;
    });
  }
  return failures;
}

void expect_no_failure(Scenario scenario, std::string_view symptom, int seed_count = 100) {
  EXPECT_THAT(find_failures(std::move(scenario), symptom, test::limit_seed_count(seed_count)),
              testing::IsEmpty());
}

void expect_known_scenario_failure(Scenario scenario, std::string_view symptom,
                                   int seed_count = 100) {
  const std::vector<std::string> failures = find_failures(std::move(scenario), symptom, seed_count);
  test::expect_known_failure([&] { EXPECT_THAT(failures, testing::IsEmpty()); });
}

void expect_known_bound_failure(Scenario scenario, const Bound& bound) {
  scenario.bounds = {bound};
  expect_known_scenario_failure(std::move(scenario), bound.key + " is ", 3);
}

void expect_known_view_lag_failure(Scenario scenario) {
  expect_known_bound_failure(std::move(scenario), {.key = "view_lag_ms.p999", .max = 100});
}

TEST(SlowMachineKnownIssueTest, PlayResumesIfAPrimaryIsThrottledAndTwoMachinesAreLeft) {
  expect_known_scenario_failure(read_open_fault("sweep_9056059"), kLateResume);
}

TEST(ReserveInstanceTest, PlayResumesIfTheGameCrashesWhileTheOnlyStandbyLoads) {
  expect_no_failure(read_open_fault("sweep_9517397"), kLateResume, 10);
}

TEST(DivergenceKnownIssueTest, PlayResumesIfThePrimaryFailsWhileItsStandbysLoadAgain) {
  expect_known_scenario_failure(read_open_fault("sweep_9521567"), kLateResume, 20);
}

TEST(SweepSeedTest, MatchResumesIfItsOnlyOtherMachineIsDrainedDuringATakeover) {
  expect_no_failure(read_open_fault("sweep_70010811"), "neither ends nor aborts", 20);
}

// About half of the seeds fail.
TEST(HandoverKnownIssueTest, ClientsReachASuccessorThatHasJustLoaded) {
  expect_known_scenario_failure(read_open_fault("sweep_71015265"), kLowRate, 20);
}

TEST(RecoveryModeKnownIssueTest, ChosenIdIsCreatedWhileANodeIsDownAfterALossOfRows) {
  expect_known_scenario_failure(read_open_fault("sweep_70003777"), "neither created nor", 20);
}

TEST(OverloadScenarioTest, HeavyGameAtTheMinimumTickRateKeepsTheMinimumSnapshotRate) {
  expect_no_failure(read_open_fault("sweep_9520056"), kLowRate);
}

TEST(SweepSeedTest, ClientWithADownlinkCapResumesAfterItsPrimaryIsThrottled) {
  expect_no_failure(read_open_fault("sweep_9523361"), kLateResume, 10);
}

TEST(SlowLinkTest, PlayResumesIfAThrottledPrimarysPeersLoseDatagrams) {
  expect_no_failure(read_open_fault("sweep_9015182"), kLateResume);
}

// Rule O2 allows the end only after a restarted node has stored a later record for its old voter.
TEST(SweepSeedTest, MatchEndsAfterItsLastVoterWasKilledWithAFullDisk) {
  expect_no_failure(read_open_fault("sweep_7000018"), "could not fsync", 10);
}

TEST(SweepSeedTest, MatchEndsAfterItsLastVoterWasKilledDuringASlowFsync) {
  expect_no_failure(read_open_fault("sweep_9524436"), "could not fsync", 1);
}

// The only voter that can link a record has been removed for over 10 s when its disk has room.
TEST(SweepSeedTest, MatchEndsAfterARemovedVoterHadAFullDiskForLong) {
  expect_no_failure(read_open_fault("sweep_9513427"), "could not fsync", 1);
}

TEST(SweepSeedTest, ReadOfOneResultRevisionSpansALossOfTheStoresRows) {
  expect_no_failure(read_open_fault("sweep_9536972"), "", 1);
}

TEST(SweepSeedTest, DelayedRegistrationOfAnAbandonedAttemptDoesNotKeepTheId) {
  expect_no_failure(read_open_fault("sweep_8100888"), "", 1);
}

TEST(SweepSeedTest, RequestsNeedNoAnswerWhileTheirMatchHasNoQuorum) {
  expect_no_failure(read_open_fault("sweep_9525918"), "", 1);
  expect_no_failure(read_open_fault("sweep_9528962"), "", 1);
}

TEST(SweepSeedTest, CreationMayWaitForTheStoreUntilTheEndOfTheRun) {
  expect_no_failure(read_open_fault("sweep_9541343"), "", 1);
}

TEST(SweepSeedTest, OutcomeMayChangeAfterEveryCopyOfTheEndIsLost) {
  expect_no_failure(read_open_fault("sweep_8003954"), "", 1);
  expect_no_failure(read_open_fault("sweep_9539782"), "", 1);
}

TEST(SweepSeedTest, PlayResumesIfTheGameHangsWhileThePrimaryHasLostItsClients) {
  expect_no_failure(read_open_fault("sweep_4007597"), kLateResume, 1);
}

TEST(SweepSeedTest, SpareOutlastsALongOutageOfItsCandidate) {
  expect_no_failure(read_open_fault("sweep_2005591"), "", 1);
}

TEST(SweepSeedTest, PlayResumesAfterATakeoverInAPartition) {
  expect_no_failure(read_open_fault("sweep_117712"), "", 1);
}

// Scenarios that once failed, and that now pass with each of the 12 seeds after their own too.
class FormerFailureTest : public testing::TestWithParam<const char*> {};

TEST_P(FormerFailureTest, KeepsEveryPromise) {
  expect_no_failure(read_open_fault(GetParam()), "", 1);
}

INSTANTIATE_TEST_SUITE_P(Files, FormerFailureTest,
                         testing::Values("sweep_2000534", "sweep_304009", "sweep_310439",
                                         "sweep_330512", "sweep_542201", "sweep_544225",
                                         "sweep_553796", "sweep_563768", "sweep_8000834",
                                         "sweep_881001499", "sweep_881003474", "sweep_881016859",
                                         "sweep_881019090", "sweep_9019465", "sweep_9035577",
                                         "sweep_9046965", "sweep_9064655", "sweep_9067730",
                                         "sweep_9077891", "sweep_9077911", "sweep_9089442",
                                         "sweep_9091874", "sweep_9097695", "throttled_primary",
                                         "throttled_primary_after_crash"),
                         [](const auto& test) { return test.param; });

TEST(SweepSeedTest, TakeoverListsNoLearnerBesideAStandbyThatAnswersAgain) {
  expect_no_failure(read_open_fault("sweep_72001635"), "two replicas on one machine", 1);
}

TEST(LossyPathTest, LargeFramesCrossALongAndLossyPath) {
  expect_no_failure(read_open_fault("large_frames_on_lossy_path"), "", 10);
}

// Its proposal to four voters can take seconds.
TEST(SlowLinkTest, PlayResumesIfAThrottledPrimaryHasFiveVoters) {
  expect_no_failure(read_open_fault("sweep_2003490"), kLateResume);
}

TEST(SlowLinkTest, SlowOnlyStandbyIsReplaced) {
  expect_no_failure(read_scenario("journal/open-faults/sweep_9051595", {"seed=9052080"}), kLowRate,
                    120);
}

// Both machines find themselves slow.
TEST(SlowLinkTest, PrimaryAndSlowOnlyStandbyDoNotExchangeRolesRepeatedly) {
  expect_no_failure(read_scenario("journal/open-faults/sweep_9051595", {"seed=9052643"}), kLowRate,
                    1);
}

// One seed in three fails, and none without the delay.
TEST(SlowMachineKnownIssueTest, SlowOnlyStandbyIsReplacedDespiteSevereLoss) {
  Scenario scenario = read_open_fault("sweep_9051595");
  scenario.cluster.link_loss_percent = 30;
  scenario.faults.front().delay_ms = 70;
  expect_known_scenario_failure(scenario, kLowRate, 30);
}

TEST(SlowMachineKnownIssueTest, SlowNetworkOfAPrimaryAddsNoLag) {
  Scenario scenario = make_small_scenario();
  scenario.cluster.node_count = 2;
  scenario.cluster.standby_count = 1;
  scenario.links.front().options.loss_percent = 10;
  scenario.faults = {{.at_s = 0, .action = FaultAction::kSlowNetwork, .delay_ms = 60}};
  expect_known_bound_failure(scenario, {.key = "view_lag_without_exclusions_ms.p999", .max = 100});
}

Scenario make_common_delay_scenario(int match_count) {
  Scenario scenario = make_small_scenario();
  scenario.duration_s = 4;
  scenario.cluster.node_count = 6;
  scenario.match.count = match_count;
  scenario.faults = {{.at_s = 1,
                      .action = FaultAction::kSlowNetwork,
                      .targets = {FaultTarget::kAllNodes},
                      .delay_ms = 40}};
  scenario.bounds = {{.key = "primary_change_count", .max = 0}};
  return scenario;
}

TEST(SlowLinkTest, DelayOfAllMachinesMovesNoMatch) {
  expect_no_failure(make_common_delay_scenario(6), "primary_change_count is ");
}

// About one seed in 25 fails.
TEST(SlowMachineKnownIssueTest, DelayOfAllMachinesMovesNoMatchWhoseStandbysLeadNone) {
  expect_known_scenario_failure(make_common_delay_scenario(2), "primary_change_count is ", 300);
}

TEST(StoreOutageTest, PlayResumesIfThePrimaryReturnsDuringAStoreOutage) {
  Scenario scenario = make_small_scenario();
  scenario.cluster.link_loss_percent = 10;
  scenario.faults = {{.at_s = 0.3, .action = FaultAction::kIsolateFromCluster, .duration_s = 0.8},
                     {.at_s = 0.4,
                      .action = FaultAction::kPause,
                      .targets = {FaultTarget::kStoreAll},
                      .duration_s = 8}};
  expect_no_failure(scenario, kLateResume);
}

TEST(OverloadScenarioTest, FullClusterKeepsTheMinimumRateDuringABurstOfCreations) {
  expect_no_failure(read_open_fault("sweep_9082363"), kLowRate, 5);
}

TEST(OverloadScenarioTest, BurstThatOnceMissedTheMinimumRateKeepsIt) {
  Scenario scenario = read_open_fault("sweep_9082363");
  scenario.seed = 9082518;
  expect_no_failure(scenario, kLowRate, 1);
}

// A node drains during a burst of creations.
TEST(OverloadKnownIssueTest, FullClusterKeepsTheMinimumRateAfterAFault) {
  expect_known_scenario_failure(read_open_fault("sweep_3001762"), kLowRate);
}

TEST(OverloadScenarioTest, FullClusterKeepsTheMinimumRateAfterADrain) {
  expect_no_failure(read_open_fault("sweep_9005119"), kLowRate, 3);
}

TEST(StoreOutageTest, HandoverThroughASlowStoreKeepsTheMinimumRate) {
  expect_no_failure(read_open_fault("slow_store_handover"), kLowRate);
}

TEST(OverloadScenarioTest, HeavyGameKeepsTheMinimumRateAfterTheLossOfANode) {
  expect_no_failure(read_open_fault("heavy_game_with_node_loss"), kLowRate, 3);
}

Scenario make_full_worker_scenario(double link_loss_percent) {
  Scenario scenario = make_small_scenario();
  scenario.cluster.node_count = 3;
  scenario.cluster.standby_count = 1;
  scenario.cluster.link_rtt_ms = 9;
  scenario.cluster.link_loss_percent = link_loss_percent;
  scenario.simulation.extra_snapshot_cost_us = 2800;
  scenario.faults = {{.at_s = 0.2, .action = FaultAction::kJoinStorm, .count = 1}};
  return scenario;
}

TEST(OverloadScenarioTest, FullWorkerKeepsTheMinimumRateWithHeavyLossToItsOnlyStandby) {
  expect_no_failure(make_full_worker_scenario(20), kLowRate);
}

TEST(OverloadKnownIssueTest, FullWorkerKeepsTheMinimumRateWithSevereLossToItsOnlyStandby) {
  expect_known_scenario_failure(make_full_worker_scenario(35), kLowRate);
}

TEST(OverloadScenarioTest, BacklogAfterAPauseRefusesNoJoin) {
  expect_no_failure(read_open_fault("sweep_10014147"), "had not lowered its snapshot rate", 1);
}

TEST(OverloadKnownIssueTest, NoMatchIsRefusedAboveTheMinimumRate) {
  expect_known_scenario_failure(read_open_fault("sweep_10009526"),
                                "had not lowered its snapshot rate");
}

TEST(OverloadScenarioTest, NoJoinIsRefusedAboveTheMinimumRate) {
  expect_no_failure(read_scenario("journal/open-faults/sweep_9080033", {"duration_s=0.1"}),
                    "had not lowered its snapshot rate");
}

// A small model of a fleet, whose store has as few requests per match and second.
Scenario read_zone_loss() {
  Scenario scenario =
      read_scenario("scenarios/fleet", {"cluster.node_count=12", "cluster.threads_per_node=1",
                                        "cluster.nodes_per_machine=2", "cluster.zone_count=3",
                                        "match.count=40", "simulation.store_request_rate=31"});
  std::erase_if(scenario.faults, [](const Fault& fault) {
    return fault.targets.front() != FaultTarget::kRandomZone;
  });
  return scenario;
}

class ZoneLossTest : public testing::TestWithParam<int> {};

TEST_P(ZoneLossTest, PlayResumesAndMatchesEndOnRequestIfTheStoreIsNearItsLimit) {
  Scenario scenario = read_zone_loss();
  scenario.seed += GetParam();
  EXPECT_THAT(find_failures(scenario, /*symptom=*/"", /*seed_count=*/1),
              testing::Each(testing::Not(testing::AnyOf(
                  testing::HasSubstr(kLateResume), testing::HasSubstr("did not end on request")))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ZoneLossTest, testing::Range(0, test::limit_seed_count(10)));

TEST(LatencyKnownIssueTest, ViewAgeIsWithin100MillisecondsOnALongPath) {
  expect_known_bound_failure(read_peak({"link.rtt_ms=200", "link.loss_percent=2"}),
                             {.key = "view_age_ms.p999", .max = 100});
}

TEST(LatencyKnownIssueTest, ViewLagIsWithin100MillisecondsWithLongLossBursts) {
  expect_known_view_lag_failure(read_peak({"link.loss_model=gilbert"}));
}

TEST(LatencyKnownIssueTest, ViewLagIsWithin100MillisecondsWithDistantStandbys) {
  expect_known_view_lag_failure(read_peak({"cluster.link_rtt_ms=25"}));
}

TEST(LatencyKnownIssueTest, ViewLagIsWithin100MillisecondsOnALoadedCore) {
  expect_known_view_lag_failure(read_peak({"match.extra_tick_cost_us=13000"}));
}

TEST(LatencyKnownIssueTest, ViewLagIsWithin100MillisecondsOnAThinLink) {
  expect_known_view_lag_failure(read_peak({"link.downlink_kbit_s=400"}));
}

TEST(LatencyKnownIssueTest, ViewLagIsWithin100MillisecondsUnderADownlinkCap) {
  expect_known_view_lag_failure(read_peak({"match.max_downlink_kbit_s=300"}));
}

TEST(LatencyKnownIssueTest, ViewLagIsWithin100MillisecondsInAnEventBacklog) {
  expect_known_view_lag_failure(
      read_scenario("scenarios/event_backlog", {"match.count=1", "match.player_count=4"}));
}

// The first failover of LowRateLinkScenarioTest.NewPrimaryDoesNotFloodTheLink. With that test's 400
// kbit/s, too few seeds fail for a search.
TEST(LatencyKnownIssueTest, PlayResumesOnAThinLinkAfterAFailoverWithAnEventStorm) {
  expect_known_scenario_failure(
      read_scenario("scenarios/failover",
                    {"match.count=1", "duration_s=6.5", "link.downlink_kbit_s=300"}),
      kLateResume, 10);
}

// Expects `scenario` to miss its bound for `key`, and to keep all others.
void expect_one_known_bound_failure(const Scenario& scenario, const std::string& key) {
#ifndef NDEBUG
  GTEST_SKIP() << "a full match takes minutes with a sanitizer";
#endif
  const std::vector<std::string> failures =
      find_failures(scenario, /*symptom=*/"", /*seed_count=*/3);
  EXPECT_THAT(failures, testing::Each(testing::StartsWith(key + " is ")));
  test::expect_known_failure([&] { EXPECT_THAT(failures, testing::IsEmpty()); });
}

TEST(LatencyKnownIssueTest, TwoPathsTakeAtMost410KbitPerSecond) {
  expect_one_known_bound_failure(
      read_scenario("scenarios/two_paths", {"match.count=1", "warmup_s=5", "duration_s=10"}),
      "downlink_kbit_s.mean");
}

// With one match, the file's own seed keeps the bound.
TEST(LatencyKnownIssueTest, CrowdedFailoverStaysWithin8MillisecondsOfTheIdealSender) {
  expect_one_known_bound_failure(
      read_scenario("scenarios/crowded_failover",
                    {"match.count=1", "warmup_s=3", "duration_s=12", "seed=115"}),
      "view_lag_excess_ms.p999");
}

TEST(LatencyKnownIssueTest, ThinLinkWithAShortQueueGetsTheMinimumRate) {
  expect_known_bound_failure(read_peak({"link.downlink_kbit_s=300", "link.queue_ms=30"}),
                             {.key = "snapshot_rate_hz.p50", .min = 20});
}

}  // namespace
}  // namespace tickwire
