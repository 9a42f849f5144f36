#include "replication/move_planner.h"

#include <gtest/gtest.h>

namespace tickwire::replication {
namespace {

using enum HandoverReason;

class MovePlannerTest : public testing::Test {
 protected:
  [[nodiscard]] std::pair<Suspect, bool> get_attribution() const {
    const Attribution attribution = attribute_outcome(outcome, standbys);
    return {attribution.suspect, attribution.is_confirmed};
  }

  static constexpr std::pair kNoSuspect{Suspect::kNone, false};

  OutcomeObservation outcome{.stall_timeout = 300ms, .counts_probes = true};
  std::vector<StandbyObservation> standbys{
      {.id = 1, .is_responsive = true, .is_known_to_clients = true},
      {.id = 2, .is_responsive = true, .is_known_to_clients = true}};
};

TEST_F(MovePlannerTest, BadOutcomeOrDegradedMachineAloneHasNoSuspect) {
  outcome.release_delay = 200ms;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  outcome.has_local_queue = outcome.has_slow_probes = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, false));
  standbys[0].health.probing_percent = 30;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
  standbys[0].health.probing_percent = 0;
  outcome.release_delay = 20ms;
  EXPECT_EQ(get_attribution(), kNoSuspect);
}

TEST_F(MovePlannerTest, LateTicksDoNotReturnAMatchToItsOnlyStandby) {
  standbys.resize(1);
  outcome.release_delay = 60ms;
  outcome.is_slow = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
  standbys[0].has_just_handed_over = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kStandby, true));
}

TEST_F(MovePlannerTest, DelayOfAllMachinesHasNoSuspect) {
  outcome.release_delay = 200ms;
  outcome.has_local_queue = outcome.has_slow_probes = true;
  standbys[0].health.has_slow_probes = standbys[1].health.has_slow_probes = true;
  EXPECT_EQ(get_attribution(), kNoSuspect);
}

TEST_F(MovePlannerTest, ProbesOfAMinorityCountOnlyAgainstADegradedMachine) {
  standbys[1].health.probing_percent = 30;
  outcome.receives_clients = false;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  outcome.is_slow = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
}

TEST_F(MovePlannerTest, ProbesOfAMajorityAreConfirmedIfTheWorkerReceivesNoClient) {
  standbys[1].health.probing_percent = 60;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, false));
  outcome.receives_clients = false;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
  outcome.counts_probes = false;
  EXPECT_EQ(get_attribution(), kNoSuspect);
}

TEST_F(MovePlannerTest, LateWorkersMakeNoPrimaryASuspectThatReceivesClients) {
  standbys[1].health.probing_percent = 60;
  outcome.is_slow = outcome.is_behind = true;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  outcome.is_behind = false;
  standbys[0].health.rank.is_behind = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
  standbys[1].health.rank.is_behind = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
  outcome.release_delay = 60ms;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  outcome.receives_clients = false;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, true));
}

TEST_F(MovePlannerTest, WorkerThatReachesClientsMovesAMatchOnceAndOnlyToAHealthyMachine) {
  standbys[1].health.probing_percent = 60;
  outcome.reaches_clients = standbys[0].health.rank.is_slow = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, false));
  standbys[1].health.rank.is_behind = true;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  standbys[1].health.rank = StandbyRank::of_load(1.1);
  EXPECT_EQ(get_attribution(), kNoSuspect);
  standbys[1].health.rank = {};
  outcome.has_just_moved = true;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  outcome.reaches_clients = false;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, false));
}

TEST_F(MovePlannerTest, LostRouteMovesAMatchAgainAndAlsoToADegradedMachine) {
  standbys[1].health.probing_percent = 60;
  standbys[0].health.rank.is_slow = standbys[1].health.rank.is_slow = true;
  outcome.reaches_clients = outcome.has_just_moved = outcome.has_lost_route = true;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kPrimary, false));
}

TEST_F(MovePlannerTest, SlowStandbyIsASuspectOnlyIfItIsTheOnlyOne) {
  outcome.release_delay = 60ms;
  standbys[0].health.rank.is_slow = true;
  standbys[0].health.probing_percent = 40;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  standbys.pop_back();
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kStandby, true));
  EXPECT_TRUE(plan_move({.suspect = Suspect::kStandby, .standbys = standbys}).replaces_standby);
}

TEST_F(MovePlannerTest, OnlyStandbyIsASuspectIfItAloneHasSlowProbes) {
  standbys.pop_back();
  outcome.release_delay = 60ms;
  outcome.has_local_queue = outcome.has_slow_probes = true;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  standbys[0].health.has_slow_probes = true;
  EXPECT_EQ(get_attribution(), kNoSuspect);
  outcome.has_slow_probes = false;
  EXPECT_EQ(get_attribution(), std::pair(Suspect::kStandby, false));
}

TEST_F(MovePlannerTest, OnlyABadOutcomeMovesAMatchToARecentlySlowMachine) {
  standbys[0].is_responsive = false;
  standbys[1].health.rank.is_slow = true;
  const HandoverRequest request{.successor_id = 1, .reason = kSlowMachine};
  EXPECT_EQ(plan_move({.request = request, .standbys = standbys}).successor_id, 0U);
  EXPECT_EQ(plan_move({.suspect = Suspect::kPrimary, .request = request, .standbys = standbys})
                .successor_id,
            2U);
}

TEST_F(MovePlannerTest, TakeoverIsAllowedOnlyForABadLinkAndAStandbyThatCanLead) {
  standbys[0].is_responsive = standbys[1].is_responsive = false;
  EXPECT_TRUE(plan_move({.suspect = Suspect::kPrimary, .standbys = standbys}).allows_takeover);
  EXPECT_FALSE(plan_move({.fault = kLeaving, .standbys = standbys}).allows_takeover);
  standbys[0].health.game_readiness = GameReadiness::kOutdated;
  standbys[1].health.is_catching_up = true;
  EXPECT_FALSE(plan_move({.suspect = Suspect::kPrimary, .standbys = standbys}).allows_takeover);
}

// Returns the time until a move, if the outcome is bad in `bad_count` of every ten samples.
Duration measure_delay(OutcomeMonitor& monitor, TimePoint& now, int bad_count, bool is_confirmed) {
  const TimePoint start_time = now;
  for (int index = 0; now - start_time < 10s; ++index, now += 10ms) {
    monitor.record_attribution(
        {index % 10 < bad_count ? Suspect::kPrimary : Suspect::kNone, is_confirmed}, now);
    if (monitor.get_lasting_suspect() == Suspect::kPrimary) {
      break;
    }
  }
  return now - start_time;
}

TEST(OutcomeMonitorTest, ShortRecoveriesDoNotRestartTheWait) {
  for (const auto& [bad_count, expected_delay] : {std::pair(10, 400ms), {9, 480ms}, {4, 10000ms}}) {
    OutcomeMonitor monitor;
    TimePoint now{1h};
    EXPECT_EQ(measure_delay(monitor, now, bad_count, /*is_confirmed=*/false), expected_delay);
  }
}

TEST(OutcomeMonitorTest, EachMoveDoublesTheWaitUntilTheOutcomeIsGood) {
  OutcomeMonitor monitor;
  TimePoint now{1h};
  for (const Duration expected_delay : {50ms, 100ms, 200ms}) {
    EXPECT_EQ(measure_delay(monitor, now, 10, /*is_confirmed=*/true), expected_delay);
    monitor.record_move();
  }
  now += 3s;
  EXPECT_EQ(measure_delay(monitor, now, 10, /*is_confirmed=*/true), 50ms);
}

}  // namespace
}  // namespace tickwire::replication
