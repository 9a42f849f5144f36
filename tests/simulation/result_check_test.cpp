#include "scenario/simulation/result_check.h"

#include <gmock/gmock.h>

#include "scenario/simulation/simulation.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(ResultCheckTest, DeletedRecordAndAbortOfLiveReplicasLoseNoEvent) {
  const Application application{.game = test::make_test_game(),
                                .create_bot = test::create_test_bot};
  for (const FaultAction action :
       {FaultAction::kDeleteRecord, FaultAction::kPause, FaultAction::kPartition}) {
    const Scenario scenario{.duration_s = 17,
                            .cluster = {.node_count = 5},
                            .match = {.player_count = 2},
                            .faults = {{.at_s = 0,
                                        .action = action,
                                        .targets = {FaultTarget::kPrimary, FaultTarget::kStandby,
                                                    FaultTarget::kStandby},
                                        .duration_s = 16}}};
    const DirectorRecord record = simulate_scenario(scenario, application).record.director;
    EXPECT_THAT(record.failures, testing::IsEmpty()) << to_string(action);
    EXPECT_EQ(record.aborted_match_ids.empty(), action == FaultAction::kDeleteRecord);
  }
}

TEST(ResultCheckTest, ResultThatLacksADeliveredEventFails) {
  const GameDefinition game = test::make_test_game();
  SimulatedCluster cluster(game, {});
  ASSERT_TRUE(cluster.call_node(0, CreateMatchRequest{test::make_test_spec("m")}).status.is_ok());
  PlayerRecord players;
  players.matches["m"].history = {.match_id = "m",
                                  .clients = {{.player_id = "p", .events = {{.sequence = 99}}}}};
  EXPECT_THAT(check_results(cluster, {}, players, {}),
              Contains(HasSubstr("lack event 99, which p received")));
  // The match has ended, so its result claims to be complete.
  EXPECT_THAT(check_results(cluster, {}, players,
                            {.allows_data_loss = true, .were_all_keys_deleted = true}),
              Contains(HasSubstr("lack event 99, which p received")));
}

}  // namespace
}  // namespace tickwire
