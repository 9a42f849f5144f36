// A node deletes an outbox file only after the store has confirmed that very incarnation and the
// retention has passed. A retained file never revives a pruned match.
#include "journal/match_export.h"
#include "node/result_pages.h"
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class OutboxRetentionTest : public UploadTest {
 protected:
  OutboxRetentionTest() {
    start_cluster({.cluster = {.node_count = 6}, .outbox_retention = 1min});
    cluster->run_for(30s);
    play_match_on_cluster();
    node_index = find_uninvolved_node(match);
  }

  void acknowledge_result() { call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index); }

  void acknowledge_and_prune() {
    acknowledge_result();
    cluster->run_for(90s);
    ASSERT_EQ(get_store_data().execute(StorePrune{1min})->match_count, 1U);
  }

  // Returns a holder of "m", which has been down since the end.
  SimulatedNode& prune_ended_match() {
    end_match();
    SimulatedNode& holder = *find_holders().back();
    holder.kill();
    acknowledge_and_prune();
    return holder;
  }

  // The node reports each file that it keeps because the store has never confirmed it.
  void expect_no_match_after_restart(SimulatedNode& node, int kept_file_count = 0) {
    node.restart();
    cluster->run_for(10s);
    EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, ""));
    EXPECT_FALSE(has_record());
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), kept_file_count);
  }

  // Returns the holders of "m", which stay down while a second match takes its id.
  std::vector<SimulatedNode*> replace_ended_match() {
    end_match();
    std::vector<SimulatedNode*> holders = find_holders();
    std::ranges::for_each(holders, &SimulatedNode::kill);
    get_store_data().delete_match("m");
    cluster->run_for(15s);
    call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, node_index);
    cluster->run_for(1s);
    return holders;
  }

  void expect_result_of_first_incarnation() {
    const auto result = call<MatchResult>(GetResultRequest{"m", match.incarnation}, node_index);
    EXPECT_EQ(result.phase, MatchPhase::kEnded);
    EXPECT_FALSE(result.may_lack_events);
    EXPECT_GE(result.last_tick, live_events.back().tick);
    EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 0);
  }

  int node_index = 0;  // Of a node without a replica of the first match.
};

TEST_F(OutboxRetentionTest, FilesOfAnAcknowledgedResultAreDeletedEvenOnANodeThatWasDown) {
  end_match();
  SimulatedNode& holder = *find_holders().at(0);
  EXPECT_EQ(holder.get_control_plane_stats().outbox_file_count, 1U);
  holder.kill();
  const auto is_listed_as_acknowledged = [&] {
    return call<MatchPage>(ListMatchesRequest{}, node_index).matches.at(0).is_result_acknowledged;
  };
  EXPECT_FALSE(is_listed_as_acknowledged());
  acknowledge_result();
  acknowledge_result();
  EXPECT_TRUE(is_listed_as_acknowledged());
  holder.restart();
  cluster->run_for(50s);
  EXPECT_THAT(find_holders(), SizeIs(3));
  cluster->run_for(25s);
  EXPECT_THAT(find_holders(), IsEmpty());
  EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "acknowledged"));
}

TEST_F(OutboxRetentionTest, AcknowledgementRightAfterTheEndLeavesNoFileAfterTheRetention) {
  call<AppliedTick>(EndMatchRequest{"m"});
  acknowledge_result();
  cluster->run_for(75s);
  EXPECT_EQ(count_files(".twa") + count_files(".twm") + count_files(".tmp"), 0);
}

TEST_F(OutboxRetentionTest, FileOfAMatchThatContinuedWithoutTheNodeIsDeletedAfterTheEnd) {
  SimulatedNode& primary = get_node(match.primary);
  primary.kill();
  primary.restart();
  cluster->run_for(3s);
  end_match();
  cluster->run_for(75s);
  EXPECT_THAT(find_holders(), IsEmpty());
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(OutboxRetentionTest, DeletedRowIsNoConfirmation) {
  end_match();
  for (int round = 0; round < 2; ++round) {
    cluster->run_for(40s);
    get_store_data().delete_match("m");
    restart_cluster_after_power_loss();
    cluster->run_for(5s);
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }
}

TEST_F(OutboxRetentionTest, RunningMatchWithTheSameIdIsNoConfirmation) {
  std::ranges::for_each(replace_ended_match(), &SimulatedNode::restart);
  cluster->run_for(5s);
  expect_result_of_first_incarnation();
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).summary.phase, MatchPhase::kRunning);
}

TEST_F(OutboxRetentionTest, AcknowledgedMatchWithTheSameIdIsNoConfirmation) {
  const std::vector<SimulatedNode*> holders = replace_ended_match();
  cluster->run_for(5s);
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  acknowledge_result();
  std::ranges::for_each(holders, &SimulatedNode::restart);
  cluster->run_for(5s);
  expect_result_of_first_incarnation();
}

TEST_F(OutboxRetentionTest, BothMatchesWithOneIdCanBeExported) {
  std::ranges::for_each(replace_ended_match(), &SimulatedNode::restart);
  const Incarnation second = read_record().incarnation;
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  cluster->run_for(5s);
  std::vector<const FileSystem*> disks;
  disks.reserve(cluster->get_node_count());
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    disks.push_back(&cluster->get_node(index).get_disk());
  }
  std::vector<std::string> corruptions;
  EXPECT_THAT(list_incarnations("m", {}, disks), SizeIs(2));
  EXPECT_EQ(export_match("m", {}, disks, corruptions)->summary.identity.incarnation, second);
  EXPECT_GT(
      export_match("m", {}, disks, corruptions, match.incarnation)->events.get_next_sequence(),
      live_events.size());
  EXPECT_THAT(corruptions, IsEmpty());
}

TEST_F(OutboxRetentionTest, EventsThatTheBackendCouldNotReadAreOfferedAfterItsAcknowledgement) {
  SimulatedNode& stale_node = stop_first_standby();
  const MatchConfig config = read_record();
  for (const ReplicaEndpoint& member :
       {config.primary, config.standbys.at(0), config.standbys.at(1)}) {
    get_node(member).lose_power();
  }
  stale_node.restart();
  cluster->run_for(40s);
  node_index = get_node_index(match.standbys.at(0));
  ASSERT_THAT(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes, SizeIs(3));
  acknowledge_result();

  get_node(config.primary).restart();
  cluster->run_for(5s);
  EXPECT_FALSE(read_row()->is_acknowledged);
  const EventPage page = read_result_page(*cluster, live_events.size(), node_index);
  ASSERT_FALSE(page.events.empty());
  EXPECT_EQ(page.events.front().event, live_events.back());
}

TEST_F(OutboxRetentionTest, ReplicasThatPlayedOnAfterAnAcknowledgementDeliverTheirEvents) {
  const std::vector members{match.primary, match.standbys.at(0), match.standbys.at(1)};
  for (const ReplicaEndpoint& member : members) {
    get_node(member).set_conditions({.is_partitioned = true});
  }
  cluster->run_for(40s);
  acknowledge_result();
  for (const ReplicaEndpoint& member : members) {
    get_node(member).set_conditions({});
  }
  cluster->run_for(15s);
  end_match();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(OutboxRetentionTest, HolderThatReturnsAfterThePruningDoesNotOfferTheResultAgain) {
  expect_no_match_after_restart(prune_ended_match());
}

TEST_F(OutboxRetentionTest, HolderWhoseClockIsAheadDoesNotOfferAPrunedResultAgain) {
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions(
        {.wall_clock_offset = index == get_node_index(match.standbys.at(0)) ? 24h : 0h});
  }
  end_match();
  SimulatedNode& holder = get_node(match.standbys.at(0));
  holder.kill();
  acknowledge_and_prune();
  expect_no_match_after_restart(holder);
}

TEST_F(OutboxRetentionTest, PrimaryThatReturnsAfterThePruningDoesNotReportAnAbort) {
  SimulatedNode& primary = get_node(match.primary);
  primary.lose_power();
  cluster->run_for(2s);
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  acknowledge_and_prune();
  expect_no_match_after_restart(primary, /*kept_file_count=*/1);
}

TEST_F(OutboxRetentionTest, WitnessThatReturnsAfterThePruningIsReleasedByALaterPruning) {
  SimulatedNode& witness = get_node(read_record().witnesses.at(0));
  witness.kill();
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  node_index = get_node_index(match.primary);
  acknowledge_and_prune();
  witness.restart();
  int report_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    report_count += std::holds_alternative<StoreReportMatches>(request) ? 1 : 0;
  });
  cluster->run_for(2min);
  ASSERT_GT(report_count, 0);
  ASSERT_TRUE(get_store_data().execute(StorePrune{1min}).is_ok());
  cluster->run_for(30s);
  report_count = 0;
  witness.kill();
  witness.restart();
  cluster->run_for(1min);
  EXPECT_EQ(report_count, 0);
  EXPECT_FALSE(has_record());
}

TEST_F(OutboxRetentionTest, LogFromJustBeforeAnOutageDoesNotReviveAPrunedMatch) {
  stop_cluster();
  cluster->run_for(1min);
  restart_cluster_after_power_loss();
  SimulatedNode& primary = get_node(match.primary);
  primary.kill();
  cluster->run_for(20s);
  acknowledge_and_prune();
  // The standbys keep their files too, because the store never had the match's outcome.
  expect_no_match_after_restart(primary, /*kept_file_count=*/3);
  EXPECT_THAT(find_holders(), testing::SizeIs(3));
}

TEST_F(OutboxRetentionTest, FileThatTheStoreHasNeverConfirmedIsKeptAfterThePruning) {
  SimulatedNode& primary = get_node(match.primary);
  stop_cluster();
  restart_cluster_after_power_loss();
  primary.kill();
  cluster->run_for(20s);
  acknowledge_and_prune();
  primary.restart();
  cluster->run_for(3min);
  EXPECT_THAT(find_holders(), testing::Contains(&primary));
}

TEST_F(OutboxRetentionTest, FileOfAPrunedMatchIsNotServedForAnAbortedOneWithItsId) {
  SimulatedNode& holder = prune_ended_match();
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  call<MatchStatus>(CreateMatchRequest{spec}, node_index);
  std::ignore = get_error(SendCommandRequest{"m", "throw"}, node_index);
  const auto second_result = call<MatchResult>(GetResultRequest{"m"}, node_index);
  holder.restart();
  cluster->run_for(5s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_EQ(result.last_tick, second_result.last_tick);
  EXPECT_EQ(result.result_revision, second_result.result_revision);
}

TEST_F(OutboxRetentionTest, PruningDoesNotApplyToALaterMatchWithTheSameId) {
  prune_ended_match().restart();
  const Bytes backup = get_store_data().create_backup();
  live_events.clear();
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data().restore_backup(backup);
  cluster->run_for(140s);
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().incarnation, match.incarnation);
}

}  // namespace
}  // namespace tickwire::test
