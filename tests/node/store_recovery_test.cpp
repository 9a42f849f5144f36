// Recovery mode: when it starts and ends, and what the nodes restore and answer meanwhile.
#include "node/upload_fixture.h"
#include "replication/match_attributes.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class StoreRecoveryTest : public UploadTest {
 protected:
  void start_nodes(int node_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    cluster->run_for(3s);
    backup = create_backup();
  }

  StoreState read_state() { return *get_store_data().execute(StoreGetState()); }
  void start_recovery() {
    ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  }

  void drop_reports() {
    cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
      return StoreRequestFault{.drops_request =
                                   std::holds_alternative<StoreReportMatches>(request)};
    });
  }

  // Returns a backup with the acknowledged row of "m" from three days ago, and no other match.
  Bytes create_backup_with_old_row() {
    MatchReport report{"m", 1, {}};
    report.record.incarnation = 1;
    report.record.phase = MatchPhase::kEnded;
    report.record.end_time = get_store_data().execute(StoreListNodes{})->next_cursor - 72h;
    report.record.extension = make_record_extension({report.record.end_time - 10min, {}});
    report.is_unused = true;
    EXPECT_TRUE(get_store_data().execute(StoreReportMatches{{report}}).is_ok());
    Bytes result = create_backup();
    get_store_data().delete_match("m");
    return result;
  }

  Bytes backup;
};

// The operator starts the mode in the restored database, which the nodes use only later.
TEST_F(StoreRecoveryTest, PassOfThePreviousDatabaseDoesNotCount) {
  for (Duration delay = 10s; delay < 15s; delay += 1s) {
    start_nodes(3);
    create_match("m");
    end_match();
    const Bytes current = create_backup();
    get_store_data().restore_backup(backup);
    start_recovery();
    const Bytes restored = create_backup();
    get_store_data().restore_backup(current);
    cluster->run_for(delay);
    get_store_data().restore_backup(restored);
    cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
      return StoreRequestFault{.drops_request =
                                   !std::holds_alternative<StoreFinishReconciliation>(request)};
    });
    cluster->run_for(10s);
    EXPECT_THAT(read_state().reconciled_nodes, IsEmpty());
    drop_reports();  // The nodes now learn of the mode.
    cluster->run_for(10s);
    EXPECT_THAT(read_state().reconciled_nodes, IsEmpty());
    cluster->get_store().set_interceptor({});
    cluster->run_for(10s);
    EXPECT_THAT(read_state().reconciled_nodes, SizeIs(3));
    EXPECT_TRUE(read_state().is_recovering);
    EXPECT_TRUE(has_complete_result("m"));
  }
}

TEST_F(StoreRecoveryTest, UnannouncedRestoreNeitherDeniesNorReusesAnId) {
  start_nodes(6);
  play_match_on_cluster();
  end_match();
  cluster->run_for(15s);
  get_store_data().restore_backup(backup);
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  for (const ControlResponse& response :
       call_concurrently({GetResultRequest{"m"}, CreateMatchRequest{spec}})) {
    EXPECT_THAT(response.status, is_success());
  }
  EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
  cluster->run_for(5s);
  EXPECT_FALSE(read_state().is_recovering);
}

TEST_F(StoreRecoveryTest, ListRightAfterAnUnannouncedRestoreOmitsNoMatch) {
  start_nodes(3);
  create_match("m");
  cluster->run_for(5s);
  get_store_data().restore_backup(backup);
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}).matches, SizeIs(1));
}

TEST_F(StoreRecoveryTest, MissingRowStartsTheModeAfterARestartOfAllNodes) {
  start_nodes(3);
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data().restore_backup(backup);
  restart_stopped_nodes();
  EXPECT_TRUE(cluster->run_until([&] { return read_state().is_recovery_automatic; }, 2s));
  cluster->run_for(5s);
  EXPECT_FALSE(read_state().is_recovering);
}

TEST_F(StoreRecoveryTest, AutomaticModeWaitsForEveryListedNode) {
  start_nodes(5);
  cluster->run_for(2s);
  cluster->get_node(3).kill();
  get_store_data().restore_backup(backup);
  cluster->run_for(30s);
  EXPECT_TRUE(read_state().is_recovery_automatic);
  EXPECT_THAT(get_error(ListMatchesRequest{}), is_error(StatusCode::kUnavailable, "recovery"));
  cluster->get_node(3).restart();
  cluster->run_for(5s);
  EXPECT_FALSE(read_state().is_recovering);
}

// Shows why the mode cannot end while even one node is down.
TEST_F(StoreRecoveryTest, NodeThatIsDownCanBeTheOnlyHolderOfAnId) {
  for (const bool ends_mode_early : {false, true}) {
    events.clear();
    start_nodes(6);
    match = create_match("m");
    end_match();
    cluster->run_for(10s);
    const int holder_index = get_node_index(match.primary);
    for (const ReplicaEndpoint& standby : match.standbys) {  // Their machines are replaced.
      SimulatedNode& node = get_node(standby);
      node.start_drain();
      ASSERT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 30s));
      node.wipe_disk();
      node.restart();
      cluster->run_for(3s);
    }
    cluster->get_node(holder_index).kill();
    get_store_data().restore_backup(backup);
    cluster->run_for(30s);
    ASSERT_THAT(read_state().reconciled_nodes, SizeIs(5));
    if (ends_mode_early) {
      ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{false}).is_ok());
    }
    const int node_index = find_uninvolved_node(match);
    EXPECT_EQ(get_error(CreateMatchRequest{make_test_spec("m")}, node_index).get_code(),
              ends_mode_early ? StatusCode::kOk : StatusCode::kUnavailable);
    cluster->get_node(holder_index).restart();
    cluster->run_for(15s);
    EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), ends_mode_early ? 2 : 1);
    EXPECT_EQ(read_record().incarnation != match.incarnation, ends_mode_early);
  }
}

TEST_F(StoreRecoveryTest, EventTypesOfAReplacedBuildReturnWithItsResults) {
  start_nodes(3);
  const std::string stable_build = std::exchange(game.build, "canary");
  restart_cluster_after_power_loss();
  cluster->run_for(2s);
  MatchSpec spec = make_test_spec("m");
  spec.build = game.build;
  call<MatchStatus>(CreateMatchRequest{spec});
  end_match();
  game.build = stable_build;
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  get_store_data().restore_backup(backup);
  start_recovery();
  ASSERT_TRUE(cluster->run_until([&] { return read_state().reconciled_nodes.size() == 3; }, 15s));
  EXPECT_THAT(get_error(ReadEventsRequest{.match_id = "m", .is_decoded = true}), is_success());
}

TEST_F(StoreRecoveryTest, EventTypesOfABuildWithoutResultsAreDeleted) {
  start_nodes(3);
  game.build = "next";
  restart_cluster_after_power_loss();
  cluster->run_for(2s);
  EXPECT_EQ(count_files(".twt"), 3);
}

TEST_F(StoreRecoveryTest, PruneDuringARecoveryLosesNoResult) {
  start_nodes(3);
  play_match_on_cluster();
  end_match();
  cluster->run_for(10s);
  get_store_data().restore_backup(backup);
  start_recovery();
  EXPECT_FALSE(get_store_data().execute(StorePrune{1s}).is_ok());
  cluster->run_for(10s);
  EXPECT_TRUE(has_complete_result("m"));
}

TEST_F(StoreRecoveryTest, HoldersRestoreAnAcknowledgementThatTheyHaveSeen) {
  start_nodes(3);
  play_match_on_cluster();
  end_match();
  backup = create_backup();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(5s);
  get_store_data().restore_backup(backup);
  cluster->run_for(5s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "acknowledged"));
}

TEST_F(StoreRecoveryTest, AcknowledgementSurvivesARestoreRightAfterItsResponse) {
  start_nodes(4);
  play_match_on_cluster();
  end_match();
  backup = create_backup();
  call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
  get_store_data().restore_backup(backup);
  cluster->run_for(5s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "acknowledged"));
}

TEST_F(StoreRecoveryTest, DeletedRowFreesNeitherARunningNorAFinishedMatchsId) {
  for (const bool is_finished : {false, true}) {
    events.clear();
    start_nodes(7);
    match = create_match("m");
    if (is_finished) {
      call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
    }
    cluster->run_for(20s);
    drop_reports();
    get_store_data().delete_match("m", /*runs_trigger=*/true);
    for (int index = 0; index < 7; ++index) {
      cluster->call_node(index, CreateMatchRequest{make_test_spec("m")});
      EXPECT_NE(cluster->call_node(index, GetMatchRequest{"m"}).status.get_code(),
                StatusCode::kNotFound);
    }
    EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
    cluster->get_store().set_interceptor({});
    ASSERT_TRUE(cluster->run_until([&] { return !read_state().is_recovering; }, 30s));
    EXPECT_EQ(read_record().incarnation, match.incarnation);
  }
}

TEST_F(StoreRecoveryTest, SkippedReportsAreRepeatedBeforeTheModeEnds) {
  start_nodes(3);
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& /*request*/) {
    return StoreRequestFault{.finds_locked_matches = true};
  });
  constexpr int kMatchCount = 20;
  for (int index = 0; index < kMatchCount; ++index) {
    create_match(std::to_string(index));
    call<AppliedTick>(EndMatchRequest{std::to_string(index)});
  }
  cluster->run_for(10s);
  get_store_data().restore_backup(backup);
  ASSERT_TRUE(cluster->run_until([&] { return read_state().is_recovering; }, 5s));
  ASSERT_TRUE(cluster->run_until([&] { return !read_state().is_recovering; }, 15s));
  for (int index = 0; index < kMatchCount; ++index) {
    EXPECT_TRUE(has_complete_result(std::to_string(index))) << index;
  }
}

TEST_F(StoreRecoveryTest, RestoredRowOfAPrunedMatchDoesNotHideTheLaterMatch) {
  start_nodes(4);
  backup = create_backup_with_old_row();
  play_match_on_cluster();
  end_match();
  cluster->run_for(15s);
  get_store_data().restore_backup(backup);
  start_recovery();
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).incarnation, match.incarnation);
  EXPECT_EQ(read_record().incarnation, match.incarnation);
}

TEST_F(StoreRecoveryTest, AllNodesAnswerForTheOwnerOfAnIdWithTwoRunningMatches) {
  start_nodes(7);
  match = create_match("m");
  const int node_index = find_uninvolved_node(match) + 1;
  for (int index = 0; index < node_index; ++index) {
    call<MatchStatus>(GetMatchRequest{"m"}, index);
  }
  cluster->run_for(5s);
  drop_reports();
  get_store_data().delete_match("m");
  for (int index = 0; index < 7 && count_events(NodeEventKind::kMatchStarted) < 2; ++index) {
    cluster->call_node(index, CreateMatchRequest{make_test_spec("m")});
  }
  ASSERT_EQ(count_events(NodeEventKind::kMatchStarted), 2);
  cluster->get_store().set_interceptor({});
  cluster->run_for(15s);
  ASSERT_NE(read_record().incarnation, match.incarnation);
  for (int index = 0; index < 7; ++index) {
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.incarnation,
              read_record().incarnation);
  }
}

TEST_F(StoreRecoveryTest, NodeThatStartedDuringTheOutageDeniesNoLostResult) {
  for (const bool loses_commits : {true, false}) {
    start_nodes(5);
    match = create_match("m");
    end_match();
    cluster->run_for(10s);
    const int node_index = find_uninvolved_node(match);
    SimulatedNode& node = cluster->get_node(node_index);
    const auto set_store_blocked = [&](bool is_blocked) {
      for (int index = 0; index < 5; ++index) {
        cluster->get_node(index).set_conditions({.blocks_store = is_blocked});
      }
    };
    node.kill();
    node.restart();
    set_store_blocked(true);
    cluster->run_for(5s);
    if (loses_commits) {
      get_store_data().restore_backup(backup);
    }
    node.set_conditions({});
    cluster->run_for(5s);
    EXPECT_EQ(get_error(GetResultRequest{loses_commits ? "m" : "unused"}, node_index).get_code(),
              loses_commits ? StatusCode::kUnavailable : StatusCode::kNotFound);

    set_store_blocked(false);
    cluster->run_for(20s);
    EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}, node_index).incarnation, match.incarnation);
    EXPECT_EQ(get_error(GetResultRequest{"unused"}, node_index).get_code(), StatusCode::kNotFound);
  }
}

TEST_F(StoreRecoveryTest, PeersHeartbeatStartsTheModeIfNoOtherNodeHasRunThroughTheLoss) {
  start_nodes(3);
  cluster->run_for(10s);
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  cluster->get_node(0).kill();
  cluster->get_node(0).restart();
  cluster->run_for(5s);
  cluster->get_node(1).kill();
  cluster->get_node(2).kill();
  get_store_data().restore_backup(backup);
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  cluster->run_for(10s);
  EXPECT_TRUE(read_state().is_recovering);

  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{false}).is_ok());
  cluster->run_for(10s);
  EXPECT_FALSE(read_state().is_recovering);
  // Any other list needs a second node.
  EXPECT_THAT(get_error(ListMatchesRequest{.filter = {.phase = MatchPhase::kUnresolved}}, 0),
              is_success());
}

class IsolatedCreationTest : public StoreRecoveryTest {
 protected:
  // The first `node_count` nodes then reach only each other.
  void isolate_nodes(int node_count) {
    for (int index = 0; index < node_count; ++index) {
      cluster->get_node(index).set_conditions({.is_partitioned = true});
    }
    cluster->run_for(10s);
  }

  Status create_generated_match(int node_index = 0) {
    return cluster->call_node(node_index, CreateMatchRequest{make_test_spec("")}).status;
  }
};

TEST_F(IsolatedCreationTest, MinorityConfirmsNoMatchThatAListOmits) {
  start_nodes(6);
  isolate_nodes(2);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THAT(create_generated_match(), is_error(StatusCode::kUnavailable, "majority"));
  }
  EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}, 5).matches, IsEmpty());

  for (const int index : {0, 1}) {
    cluster->get_node(index).set_conditions({});
  }
  EXPECT_THAT(create_generated_match(), is_success());
}

TEST_F(IsolatedCreationTest, ListIsUnavailableWhileAMajorityMayCreateMatches) {
  start_nodes(6);
  isolate_nodes(4);
  EXPECT_THAT(create_generated_match(), is_success());
  EXPECT_THAT(get_error(ListMatchesRequest{}, 5), is_error(StatusCode::kUnavailable, "majority"));
  EXPECT_THAT(get_error(ListMatchesRequest{.filter = {.phase = MatchPhase::kUnresolved}}, 5),
              is_success());
}

TEST_F(IsolatedCreationTest, ListHasAMatchOfAnOutageWhoseVotersAreSilent) {
  start_cluster({.cluster = {.node_count = 40}});
  cluster->run_for(5s);
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  match = create_match("");
  std::set<std::string> voter_nodes;
  for (const VoterEndpoint& voter : cluster->get_record(match.match_id).config.list_voters()) {
    cluster->find_node(voter.worker.node).set_conditions({.is_paused = true});
    voter_nodes.insert(voter.worker.node);
  }
  int listing_index = 39;
  while (voter_nodes.contains(SimulatedNode::make_name(listing_index))) {
    --listing_index;
  }
  cluster->get_store().set_interceptor([&](int node_index, const StoreRequest& /*request*/) {
    return StoreRequestFault{.drops_request = node_index != listing_index};
  });
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}, listing_index).matches, SizeIs(1));
}

TEST_F(IsolatedCreationTest, LossOfTheLargerOfTwoZonesStopsNeitherListsNorCreations) {
  start_cluster({.cluster = {.node_count = 5, .zone_count = 2}});
  cluster->run_for(3s);
  for (const int index : {0, 2, 4}) {
    cluster->get_node(index).kill();
  }
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}, 1).matches, IsEmpty());
  cluster->run_for(15s);
  EXPECT_THAT(create_generated_match(1), is_success());
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}, 3).matches, SizeIs(1));
}

TEST_F(IsolatedCreationTest, LossOfTheStoreAndOneOfThreeZonesStopsNoCreation) {
  start_cluster({.cluster = {.node_count = 12, .zone_count = 3}});
  cluster->run_for(3s);
  cluster->get_store().set_all_member_states(StoreMemberState::kPaused);
  for (const int index : {0, 3, 6, 9}) {
    cluster->get_node(index).kill();
  }
  EXPECT_THAT(create_generated_match(1), is_success());
}

// As when a build that runs beside another one crashes on every machine.
TEST_F(IsolatedCreationTest, LossOfOneNodeOnEachMachineStopsNoList) {
  for (const int first_index : {0, 1}) {
    start_cluster({.cluster = {.node_count = 6, .nodes_per_machine = 2}});
    cluster->run_for(3s);
    for (int index = first_index; index < 6; index += 2) {
      cluster->get_node(index).kill();
    }
    EXPECT_THAT(get_error(ListMatchesRequest{}, 1 - first_index), is_success()) << first_index;
  }
}

TEST_F(IsolatedCreationTest, OneNodeOfEachMachineConfirmsNoMatchThatAListOmits) {
  start_cluster({.cluster = {.node_count = 6, .nodes_per_machine = 2}});
  cluster->run_for(3s);
  for (const int index : {0, 2, 4}) {
    cluster->get_node(index).set_conditions({.is_partitioned = true});
  }
  cluster->run_for(10s);
  EXPECT_THAT(create_generated_match(), is_error(StatusCode::kUnavailable, "majority"));
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}, 5).matches, IsEmpty());
}

using ListKnownIssueTest = IsolatedCreationTest;

TEST_F(ListKnownIssueTest, ListOmitsNoMatchOfAMajorityThatIsIsolatedForOverTenMinutes) {
  start_nodes(3);
  isolate_nodes(2);
  cluster->run_for(12min);
  ASSERT_THAT(create_generated_match(), is_success());
  const ControlResponse response = cluster->call_node(2, ListMatchesRequest{});
  expect_known_failure([&] {
    EXPECT_TRUE(!response.status.is_ok() || !std::get<MatchPage>(response.body).matches.empty());
  });
}

// Node 1 answers for its machine, but was no member when that machine confirmed the creation.
TEST_F(ListKnownIssueTest, ListOmitsNoMatchOfAnIsolatedMajorityAfterANodeIsAdded) {
  start_cluster({.cluster = {.node_count = 6, .nodes_per_machine = 2}});
  cluster->get_node(1).kill();
  cluster->run_for(12min);
  for (const int index : {0, 2, 3}) {
    cluster->get_node(index).set_conditions({.is_partitioned = true});
  }
  cluster->run_for(10s);
  ASSERT_THAT(create_generated_match(), is_success());
  ASSERT_THAT(get_error(ListMatchesRequest{}, 4), is_error(StatusCode::kUnavailable, "majority"));
  cluster->get_node(1).restart();
  cluster->run_for(10s);
  const ControlResponse response = cluster->call_node(4, ListMatchesRequest{});
  expect_known_failure([&] {
    EXPECT_TRUE(!response.status.is_ok() || !std::get<MatchPage>(response.body).matches.empty());
  });
}

TEST_F(StoreRecoveryTest, ListAfterAnOutageHasEveryConfirmedMatch) {
  for (const int node_count : {3, 40}) {
    start_nodes(node_count);
    cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
    for (int index = 0; index < 3; ++index) {
      create_match("");
    }
    cluster->run_for(5s);
    cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
    cluster->get_store().set_interceptor([](int node_index, const StoreRequest& /*request*/) {
      return StoreRequestFault{.drops_request = node_index != 0};
    });
    EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}).matches, SizeIs(3)) << node_count;
  }
}

// The listing node itself has no failure of the store.
TEST_F(StoreRecoveryTest, ListOfALargeClusterHasAMatchWhoseVotersLackTheStore) {
  start_nodes(40);
  int listing_index = -1;
  cluster->get_store().set_interceptor([&](int node_index, const StoreRequest& request) {
    return StoreRequestFault{.request_delay =
                                 node_index != listing_index &&
                                         std::holds_alternative<StoreReportMatches>(request)
                                     ? 1s
                                     : 0s};
  });
  listing_index = find_uninvolved_node(create_match(""));
  EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}, listing_index).matches, SizeIs(1));
}

TEST_F(StoreRecoveryTest, ListDoesNotShareASearchThatStartedBeforeItsRequest) {
  start_nodes(40);
  cluster->get_node(39).kill();  // Each search now lasts until its timeout.
  cluster->get_store().set_interceptor([](int node_index, const StoreRequest& /*request*/) {
    return StoreRequestFault{.drops_request = node_index != 0};
  });
  for (std::size_t match_count = 1; match_count <= 5; ++match_count) {
    cluster->submit_request(0, ListMatchesRequest{}, [](const ControlResponse&) {});
    cluster->run_for(5ms);
    create_match("");
    EXPECT_THAT(call<MatchPage>(ListMatchesRequest{}).matches, SizeIs(match_count));
  }
}

class PrunedIdTest : public StoreRecoveryTest {
 protected:
  void finish_and_prune(int node_index) {
    call<AppliedTick>(EndMatchRequest{"m"}, node_index);
    call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
    cluster->run_for(10s);
    ASSERT_EQ(get_store_data().execute(StorePrune{1s})->match_count, 1U);
  }
};

TEST_F(PrunedIdTest, NodeThatCachedThePrunedMatchAnswersForTheNewOne) {
  start_nodes(4);
  create_match("m");
  for (int index = 1; index < 4; ++index) {
    call<MatchStatus>(GetMatchRequest{"m"}, index);
  }
  finish_and_prune(0);
  match = create_match("m");
  for (int index = 1; index < 4; ++index) {
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.incarnation,
              match.incarnation);
  }
}

TEST_F(PrunedIdTest, PausedNodeDoesNotBringThePrunedMatchBack) {
  start_nodes(4);
  match = create_match("m");
  cluster->run_for(1s);
  SimulatedNode& standby = get_node(match.standbys.at(0));
  standby.set_conditions({.is_paused = true});
  cluster->run_for(2s);
  finish_and_prune(get_node_index(match.primary));
  standby.set_conditions({});
  EXPECT_FALSE(cluster->run_until([&] { return has_record(); }, 15s));
}

TEST_F(PrunedIdTest, RunningMatchThatIsOlderThanTheWatermarkGetsItsRowBack) {
  start_nodes(4);
  create_match("m");
  cluster->run_for(10s);
  ASSERT_TRUE(get_store_data().execute(StorePrune{1s}).is_ok());
  get_store_data().delete_match("m");
  EXPECT_TRUE(cluster->run_until([&] { return has_record(); }, 5s));
}

}  // namespace
}  // namespace tickwire::test
