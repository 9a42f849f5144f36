#include "scenario/simulation/result_check.h"

#include <gmock/gmock.h>

#include "replication/store/stored_config.h"
#include "scenario/check/known_issue.h"
#include "scenario/simulation/deletion_check.h"
#include "scenario/simulation/simulation.h"
#include "support/test_game.h"
#include "test_support/fault_commands.h"

namespace tickwire {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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
  EXPECT_THAT(
      check_results(cluster, {}, players, {.has_lost_two_disks = true, .has_lost_claims = true}),
      Contains(HasSubstr("lack event 99, which p received")));
}

// An ended match with saved events, and a copy on each of three nodes.
class FinishedMatchCheckTest : public testing::Test {
 protected:
  void SetUp() override {
    MatchSpec spec = test::make_test_spec("m");
    spec.allows_fault_injection = true;
    ASSERT_TRUE(cluster.call_node(0, CreateMatchRequest{spec}).status.is_ok());
    cluster.call_node(0, SendCommandRequest{"m", make_event_storm_command(5)});
    cluster.call_node(0, EndMatchRequest{"m"});
    cluster.run_for(1s);
    players.matches["m"].history = {.match_id = "m", .clients = {{.player_id = "p"}}};
  }

  void remove_copy(int node_index) {
    ASSERT_TRUE(
        cluster.get_node(node_index).get_disk().remove_file(make_archive_name("m")).is_ok());
  }

  GameDefinition game = test::make_test_game();
  SimulatedCluster cluster{game, {.cluster = {.node_count = 3}}};
  SimulatedBackend backend{cluster, 1};
  PlayerRecord players;
};

TEST_F(FinishedMatchCheckTest, DeletionThatLeavesOneCopyOfAReadResultFails) {
  DeletionCheck deletions(cluster, backend.get_histories());
  backend.poll_result("m");
  cluster.run_for(1s);
  remove_copy(0);
  EXPECT_THAT(deletions.list_failures(players), IsEmpty());
  remove_copy(1);
  EXPECT_THAT(deletions.list_failures(players), ElementsAre(HasSubstr("remains on 1 machines")));
}

TEST_F(FinishedMatchCheckTest, DeletionsAfterTheAcknowledgementPass) {
  DeletionCheck deletions(cluster, backend.get_histories());
  backend.acknowledge_result("m", kNever);
  cluster.run_for(1s);
  EXPECT_EQ(deletions.get_deletion_count(), 3U);
  EXPECT_THAT(deletions.list_failures(players), IsEmpty());
}

// The backend has sent its acknowledgement, but the record only has the range that it was served.
TEST_F(FinishedMatchCheckTest, ServedRangeIsNoAcknowledgement) {
  backend.poll_result("m");
  cluster.run_for(1s);
  BackendHistories histories = backend.get_histories();
  histories.at("m").acknowledged_read = histories.at("m").reads.at(0);
  DeletionCheck deletions(cluster, histories);
  const StoreResponse record = cluster.get_store().get_data().execute({.key = get_match_key("m")});
  MatchConfig config = *parse_match_config(record.entries.at(0).value);
  config.acknowledged_range = CopyRange();
  cluster.get_store().submit_attempt({.request = {.kind = StoreRequest::Kind::kCompareAndSwap,
                                                  .key = get_match_key("m"),
                                                  .value = format_match_config(config),
                                                  .expected_revision = record.get_revision()}},
                                     cluster.get_time(), [](auto&&...) {});
  remove_copy(0);
  remove_copy(1);
  EXPECT_THAT(deletions.list_failures(players), ElementsAre(HasSubstr("remains on 1 machines")));
}

TEST_F(FinishedMatchCheckTest, DeletionOfAnUnreadEventIsNoKnownIssue) {
  backend.acknowledge_result("m", kNever);
  BackendHistories histories;
  const ResultRead read{.result = MatchResult{.missing_nodes = {"node-0"}}};
  histories["m"] = {.reads = {read}, .acknowledged_read = read};
  DeletionCheck deletions(cluster, histories);
  cluster.run_for(1s);
  EXPECT_THAT(deletions.list_failures(players),
              AllOf(testing::Not(IsEmpty()), Each(testing::Not(HasSubstr(kKnownIssuePrefix)))));
}

TEST_F(FinishedMatchCheckTest, EarlierRestoreDoesNotExplainARepeatedOffer) {
  const TimePoint acknowledgement_time = cluster.get_time() - 100ms;
  backend.poll_result("m");
  cluster.run_for(1s);
  BackendHistories histories = backend.get_histories();
  histories.at("m").acknowledgement = {acknowledgement_time, acknowledgement_time};
  for (const Duration delay : {-50ms, 50ms}) {
    const TimePoint time = acknowledgement_time + delay;
    const std::vector<std::string> failures = check_backend_reads(
        histories, players, {}, {.restore_time = time, .last_store_loss_time = time});
    ASSERT_THAT(failures, ElementsAre(HasSubstr("offered again")));
    EXPECT_EQ(get_known_issue(failures[0]).empty(), delay < 0ms);
  }
}

TEST_F(FinishedMatchCheckTest, EachKindOfWrongAnswerFails) {
  backend.poll_result("m");
  cluster.run_for(1s);
  const std::vector<JournalSource> disks = cluster.shut_down();
  const ResultRead correct = backend.get_histories().at("m").reads.at(0);
  ClientHistory& client = players.matches["m"].history.clients.front();
  client.events = {{.sequence = 5, .content_hash = correct.event_hashes.at(4)}};
  client.expects_events_through_tick = ClientHistory::kAllTicks;
  ResultRead read = correct;
  const auto check_read = [&](TimePoint acknowledgement_time = kNever) {
    const BackendHistory history{.reads = {std::exchange(read, correct)},
                                 .acknowledgement = {acknowledgement_time, acknowledgement_time}};
    return check_backend_reads({{"m", history}}, players, disks, {});
  };

  EXPECT_THAT(check_read(), IsEmpty());
  EXPECT_THAT(check_read(TimePoint()), ElementsAre(HasSubstr("offered again")));
  read.event_hashes.resize(4);
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("without event 5")));
  ++read.event_hashes.at(4);
  read.result->may_lack_events = true;
  read.result->missing_nodes = {"node-0"};
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("without event 5")));
  read.result->result = "another winner";
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("differs from the saved end")));
  read.result->phase = MatchPhase::kAborted;
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("p was told match_ended")));
  read.status = {StatusCode::kNotFound, "no such match"};
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("is not_found")));
}

}  // namespace
}  // namespace tickwire
