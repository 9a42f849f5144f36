// What the nodes restore, and what they confirm, right after the store has lost its rows.
#include "node/upload_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class StoreLossTest : public UploadTest {
 protected:
  void create_results(int result_count, Duration interval) {
    for (int index = 0; index < result_count; ++index) {
      create_match(fmt::format("m{}", index));
      call<AppliedTick>(EndMatchRequest{fmt::format("m{}", index)});
      cluster->run_for(interval);
    }
  }

  std::size_t count_rows() {
    return get_store_data().execute(StoreListMatches{"", 1000})->matches.size();
  }
};

TEST_F(StoreLossTest, NodesAreNotReconciledUntilASlowStoreHasAllTheirResults) {
  constexpr int kMatchCount = 60;
  start_cluster({.cluster = {.node_count = 3}, .simulation = {.store_request_rate = 40}});
  create_results(kMatchCount, 500ms);
  get_store_data().clear();
  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  const auto is_reconciled = [&] {
    return get_store_data().execute(StoreListNodes{})->nodes.size() == 3 &&
           get_store_data().execute(StoreGetState())->unreconciled_nodes.empty();
  };
  for (int step = 0; step < 600 && !is_reconciled(); ++step) {
    cluster->run_for(100ms);
  }
  EXPECT_TRUE(is_reconciled());
  for (int index = 0; index < kMatchCount; ++index) {
    ASSERT_TRUE(has_complete_result(fmt::format("m{}", index))) << index;
  }
}

TEST_F(StoreLossTest, RecoveryModeRestoresAllOldResultsWithinThreeSeconds) {
  constexpr int kMatchCount = 150;
  start_cluster({.cluster = {.node_count = 3}});
  const Bytes backup = create_backup();
  create_results(kMatchCount, 0s);
  cluster->run_for(90s);
  get_store_data().restore_backup(backup);
  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  cluster->run_for(3s);
  EXPECT_EQ(count_rows(), kMatchCount);
}

TEST_F(StoreLossTest, StaleCopyDoesNotAbortAMatchWhoseCompleteCopyIsOnARunningNode) {
  play_match({.cluster = {.node_count = 12}});
  SimulatedNode& stale_node = stop_first_standby();
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  cluster->run_for(85s);
  get_store_data().delete_match("m");
  stale_node.restart();
  ASSERT_TRUE(cluster->run_until([&] { return has_record() && read_record().is_final(); }, 10s));
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(StoreLossTest, NodeThatStartsRightAfterTheStoreIsEmptiedDoesNotAbortARunningMatch) {
  play_match();
  SimulatedNode& stale_node = stop_first_standby();
  get_store_data().clear();
  stale_node.restart();
  cluster->run_for(15s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  EXPECT_FALSE(read_row()->is_unresolved);
}

TEST_F(StoreLossTest, RowAloneDoesNotConfirmACreation) {
  start_cluster({.cluster = {.node_count = 4}});
  const CreateMatchRequest creation{make_test_spec("m")};
  cluster->submit_request(0, creation, [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 2s));
  const MatchConfig config = read_record();
  for (const ReplicaEndpoint& member : list_members(config)) {
    get_node(member).set_conditions({.is_paused = true});
  }
  const MatchSummary members{.primary = config.primary, .standbys = config.standbys};
  EXPECT_EQ(get_error(creation, find_uninvolved_node(members)).get_code(),
            StatusCode::kUnavailable);
}

// The restored store has the pruned match "m", and `match` is the later one with that id. The prune
// is sooner than kMinPruneAge allows, so the restored row owns the id again.
class ReusedIdTest : public StoreLossTest {
 protected:
  void SetUp() override {
    start_cluster({.cluster = {.node_count = 4}, .outbox_retention = 1min});
    create_match("m");
    end_match();
    call<std::monostate>(AcknowledgeResultRequest{"m"});
    const Bytes backup = create_backup();
    cluster->run_for(90s);
    ASSERT_EQ(get_store_data().execute(StorePrune{1min})->match_count, 1U);
    play_match_on_cluster();
    end_match();
    get_store_data().restore_backup(backup);
    restart_cluster_after_power_loss();
    cluster->run_for(5s);
  }
};

TEST_F(ReusedIdTest, MatchThatReusedAPrunedIdIsReadableByItsIncarnationAfterARestore) {
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m", match.incarnation}).phase, MatchPhase::kEnded);
  const auto page = call<EventPage>(ReadEventsRequest{
      .match_id = "m", .first_sequence = live_events.size(), .incarnation = match.incarnation});
  ASSERT_FALSE(page.events.empty());
  EXPECT_EQ(page.events.front().event, live_events.back());
}

TEST_F(StoreLossTest, UndeletableFileDoesNotReserveAPrunedId) {
  play_match({.cluster = {.node_count = 6}, .outbox_retention = 1min});
  end_match();
  find_holders().at(0)->get_disk().set_removal_failing(true);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(90s);
  ASSERT_EQ(get_store_data().execute(StorePrune{1min})->match_count, 1U);
  cluster->run_for(20s);
  ASSERT_EQ(find_holders().size(), 1U);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(create_match("m").phase, MatchPhase::kRunning);
}

TEST_F(StoreLossTest, CreationWhoseRowIsDeletedBeforeItsAnswerIsNeverDenied) {
  start_cluster();
  // The repeat finds the row of an attempt whose primary is gone.
  match = create_match("m");
  get_node(match.primary).kill();
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).wipe_disk();
  }
  cluster->get_queue().post(cluster->get_time() + 100ms, [&] { get_store_data().clear(); });
  EXPECT_EQ(
      get_error(CreateMatchRequest{make_test_spec("m")}, find_uninvolved_node(match)).get_code(),
      StatusCode::kUnavailable);
}

TEST_F(StoreLossTest, EndedMatchStaysEndedAfterARestoreWhileItsHoldersLackTheStore) {
  for (const bool is_recovering : {true, false}) {
    live_events.clear();
    play_match({.cluster = {.node_count = 7}});
    const Bytes backup = create_backup();
    end_match();
    cluster->run_for(30s);
    set_member_conditions({.blocks_store = true});
    get_store_data().restore_backup(backup);
    ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{is_recovering}).is_ok());
    const int node_index = find_uninvolved_node(match);
    for (int count = 0; count < 10; ++count) {
      cluster->run_for(1s);
      EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, node_index).summary.phase,
                MatchPhase::kEnded);
      EXPECT_EQ(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
    }
    set_member_conditions({});
    cluster->run_for(15s);
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }
}

TEST_F(StoreLossTest, StandbyThatWasPausedDuringARestoreKeepsALaterAcknowledgement) {
  play_match();
  const Bytes backup = create_backup();
  stop_first_standby().restart();
  cluster->run_for(2s);
  SimulatedNode& standby = get_node(read_record().standbys.at(1));
  standby.set_conditions({.is_paused = true});
  get_store_data().restore_backup(backup);
  cluster->run_for(30s);
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  call<std::monostate>(AcknowledgeResultRequest{"m"}, get_node_index(match.primary));
  standby.set_conditions({});
  EXPECT_FALSE(cluster->run_until([&] { return !read_row()->is_acknowledged; }, 10s));
}

}  // namespace
}  // namespace tickwire::test
