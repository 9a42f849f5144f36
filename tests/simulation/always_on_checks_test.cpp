// Proves that the checks of every run can fail, by simulating a cluster that breaks each promise.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/simulation/simulation.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kScenario = R"(
warmup_s = 2
duration_s = 6
match = { player_count = 2 }
world = { projectile_count = 4, bouncing_count = 1, steered_count = 1, pickup_count = 2 }
players = { frame_rate = 60 }
)";

std::vector<std::string> list_failures(const std::vector<std::string>& overrides,
                                       const std::string& faults = "") {
  const Application application{.game = arena::make_game_definition(),
                                .create_bot = arena::create_bot};
  const Scenario scenario = *parse_scenario(std::string(kScenario) + faults, "checks.toml",
                                            application.game.parameters, overrides);
  return simulate_scenario(scenario, application, {}).record.director.failures;
}

TEST(AlwaysOnChecksTest, FailoverThatTakesOverTwoSecondsFails) {
  EXPECT_THAT(list_failures({"fault.at_s=1"}), IsEmpty());
  EXPECT_THAT(list_failures({"fault.at_s=1", "simulation.failure_timeout_ms=3000"}),
              Contains(HasSubstr("2 clients with a working link did not resume")));
}

TEST(AlwaysOnChecksTest, SilenceAfterTheExclusionFailsUnlessTheLinkCausesIt) {
  EXPECT_THAT(list_failures({"fault.at_s=0", "simulation.failure_timeout_ms=4000"}),
              Contains(HasSubstr("fewer than 20 snapshots")));
  EXPECT_THAT(
      list_failures({"link.outage_mean_ms=900", "link.outage_max_ms=1500", "link.loss_percent=30"}),
      IsEmpty());
}

TEST(AlwaysOnChecksTest, AbortDoesNotExemptSilenceBeforeItsCause) {
  const std::string faults = R"(fault = [
    { at_s = 0, action = "pause", target = "primary", duration_s = 3.5 },
    { at_s = 5, action = "power_loss", target = "all_nodes", duration_s = 0.5 }])";
  EXPECT_THAT(list_failures({}, faults), IsEmpty());
  EXPECT_THAT(list_failures({"simulation.failure_timeout_ms=4000"}, faults),
              Contains(HasSubstr("fewer than 20 snapshots")));
}

// Only a third machine can replace a slow disk.
TEST(AlwaysOnChecksTest, AcknowledgementThatTakesOverTwoSecondsFailsUnlessTwoDisksAreSlow) {
  const std::string fault =
      R"(fault = [{ at_s = 1, action = "slow_disk", duration_s = 3, delay_ms = 2500, target = )";
  EXPECT_THAT(list_failures({}, fault + "'standby' }]"), IsEmpty());
  EXPECT_THAT(
      list_failures({"cluster.standby_count=1", "cluster.node_count=2"}, fault + "'standby' }]"),
      Contains(HasSubstr("was not acknowledged within 2 s")));
  EXPECT_THAT(list_failures({}, fault + "'all_nodes' }]"), IsEmpty());
}

TEST(AlwaysOnChecksTest, FullDiskExemptsAnAcknowledgementOnlyWhileNoSecondDiskIsUsable) {
  const std::vector<std::string> two_machines{"cluster.standby_count=1", "cluster.node_count=2"};
  const std::string full_disk =
      R"(fault = [{ at_s = 0, action = "disk_full", target = "standby", duration_s = )";
  EXPECT_THAT(list_failures(two_machines, full_disk + "5 }]"), IsEmpty());
  EXPECT_THAT(list_failures(two_machines, full_disk + R"(1 },
      { at_s = 2, action = "slow_disk", target = "standby", duration_s = 3, delay_ms = 2500 }])"),
              Contains(HasSubstr("was not acknowledged within 2 s")));
  // The third machine is usable, but its replica loads for longer than 2 s.
  EXPECT_THAT(list_failures({"cluster.standby_count=1", "cluster.node_count=3", "warmup_s=8",
                             "match.extra_load_cost_ms=4000"},
                            full_disk + "5 }]"),
              Contains(HasSubstr("was not acknowledged within 2 s")));
}

TEST(AlwaysOnChecksTest, MatchThatEndsWhileItHasNoClientIsNoFailure) {
  EXPECT_THAT(list_failures({"duration_s=120", "match.player_count=1", "world.match_duration_s=3",
                             "players.churn_per_minute=120"}),
              IsEmpty());
}

class GameWithoutLoad : public test::TestGame {
 public:
  using TestGame::TestGame;
  Status load(ByteSpan /*saved*/) override { return {}; }
};

// The journals replay correctly from tick 0, so only the replacement standby shows the mistake.
TEST(AlwaysOnChecksTest, StandbyThatDivergesAfterItsSeedFails) {
  const Application application{.game = test::make_test_game<GameWithoutLoad>(),
                                .create_bot = test::create_test_bot};
  const std::vector<std::string> overrides{"fault.at_s=1"};
  const Scenario scenario = *parse_scenario("duration_s = 3\nmatch.player_count = 2", "checks.toml",
                                            application.game.parameters, overrides);
  EXPECT_THAT(simulate_scenario(scenario, application, {}).record.director.failures,
              Contains(HasSubstr("standbys diverged")));
}

// The second instance, which is the first standby, spawns a ball that the others lack.
class GameWithOneFaultyInstance : public test::TestGame {
 public:
  static inline int instance_count = 0;

  using TestGame::TestGame;

  void step(TickContext& context) override {
    TestGame::step(context);
    if (is_faulty_) {
      context.get_world().spawn(test::get_test_schema().ball);
    }
  }

 private:
  bool is_faulty_ = ++instance_count == 2;
};

TEST(AlwaysOnChecksTest, JournalsAloneShowADivergedStandby) {
  const Application application{.game = test::make_test_game<GameWithOneFaultyInstance>(),
                                .create_bot = test::create_test_bot};
  GameWithOneFaultyInstance::instance_count = 0;
  const Scenario scenario = *parse_scenario("duration_s = 1\nmatch.player_count = 2", "checks.toml",
                                            application.game.parameters);
  EXPECT_THAT(simulate_scenario(scenario, application, {}).check_result.failures,
              testing::ElementsAre(HasSubstr("a standby diverged")));
}

}  // namespace
}  // namespace tickwire
