// A node that cannot tell from etcd's revisions that keys were lost denies no match, and gives no
// id away.
#include "node/control/worker_record.h"
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class UnnoticedRestoreTest : public ResultTest {
 protected:
  static constexpr int kNodeIndex = 4;
  static constexpr int kSmallNodeCount = 5;
  static constexpr int kLargeNodeCount = 40;  // Exceeds one sample of workers.

  // Starts "m" while node kNodeIndex is partitioned, so that it sees no revision after `backup`.
  void play_match_after_backup(int node_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    cluster->run_for(5s);
    cluster->get_node(kNodeIndex).set_conditions({.is_partitioned = true});
    cluster->run_for(100ms);
    backup = get_store_data();
    play_match_on_cluster();
    incarnation = read_record().incarnation;
  }

  void restore_backup() {
    get_store_data() = backup;
    cluster->get_node(kNodeIndex).set_conditions({});
  }

  static void write_key(MemoryStore& store, const std::string& key) {
    store.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                   .key = key,
                   .expected_revision = store.execute({.key = key}).get_revision()});
  }

  // Raises the revision of `store` above all that a node has seen.
  static void advance_revision(MemoryStore& store) {
    for (int count = 0; count < 10'000; ++count) {
      write_key(store, "unrelated");
    }
  }

  bool has_marker() { return !list_keys("rollback").empty(); }

  StatusCode get_result_code(const std::string& match_id = "m") {
    return get_error(GetResultRequest{match_id}, kNodeIndex).get_code();
  }

  void expect_creation_to_keep_first_match() {
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    cluster->call_node(kNodeIndex, CreateMatchRequest{spec});
    ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 30s));
    EXPECT_EQ(read_record().incarnation, incarnation);
  }

  // Models a saturated store, which answers some workers much later than others.
  void delete_keys_and_block_members() {
    cluster->get_node(kNodeIndex).set_conditions({});
    set_member_conditions({.blocks_store = true});
    delete_all_keys();
  }

  void set_member_conditions(const NodeConditions& conditions) {
    get_node(match.primary).set_conditions(conditions);
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).set_conditions(conditions);
    }
  }

  bool wait_for_second_match(Duration timeout) {
    return cluster->run_until(
        [&] { return has_record() && read_record().incarnation != incarnation; }, timeout);
  }

  bool creates_second_match() {
    cluster->submit_request(kNodeIndex, CreateMatchRequest{make_test_spec("m")},
                            [](const ControlResponse&) {});
    return wait_for_second_match(2s);
  }

  void expect_blocked_members_to_keep_id() {
    delete_keys_and_block_members();
    cluster->run_for(10s);
    ASSERT_FALSE(has_record());
    ASSERT_FALSE(creates_second_match());
    EXPECT_NE(get_result_code(), StatusCode::kNotFound);
    ASSERT_FALSE(creates_second_match());
    set_member_conditions({});
    cluster->run_for(15s);
    EXPECT_EQ(read_record().incarnation, incarnation);
    create_match("other");
  }

  MemoryStore backup;
  Incarnation incarnation = 0;
};

TEST_F(UnnoticedRestoreTest, NodeThatSawNoRevisionAfterTheBackupDoesNotDenyAResult) {
  play_match_after_backup(kSmallNodeCount);
  end_match();
  restore_backup();
  EXPECT_NE(get_result_code(), StatusCode::kNotFound);
  cluster->run_for(10s);
  expect_complete_archive();
  EXPECT_EQ(get_result_code("other"), StatusCode::kNotFound);
}

TEST_F(UnnoticedRestoreTest, FinishedMatchKeepsItsIdIfTheRevisionHasCaughtUp) {
  play_match_after_backup(12);
  end_match();
  advance_revision(backup);
  restore_backup();
  expect_creation_to_keep_first_match();
}

TEST_F(UnnoticedRestoreTest, RunningMatchKeepsItsIdIfTheRevisionHasCaughtUp) {
  play_match_after_backup(12);
  advance_revision(backup);
  restore_backup();
  expect_creation_to_keep_first_match();
}

TEST_F(UnnoticedRestoreTest, ResultIsNotDeniedWhileItsHoldersGetNoAnswerFromTheStore) {
  play_match_after_backup(kSmallNodeCount);
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->set_conditions({.blocks_store = true});
  }
  restore_backup();
  cluster->run_for(30s);
  EXPECT_EQ(get_result_code(), StatusCode::kUnavailable);
  EXPECT_EQ(get_error(CreateMatchRequest{make_test_spec("m")}, kNodeIndex).get_code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(get_result_code("other"), StatusCode::kNotFound);
}

TEST_F(UnnoticedRestoreTest, FirstWorkerThatNoticesSuspendsALargeFleet) {
  play_match_after_backup(kLargeNodeCount);
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  for (SimulatedNode* holder : holders) {
    holder->set_conditions({.is_paused = true});
  }
  get_store_data() = backup;
  cluster->run_for(300ms);
  advance_revision(get_store_data());
  cluster->get_node(kNodeIndex).set_conditions({});
  cluster->submit_request(kNodeIndex, GetResultRequest{"m"}, [](const ControlResponse& response) {
    EXPECT_NE(response.status.get_code(), StatusCode::kNotFound);
  });
  cluster->submit_request(
      kNodeIndex, CreateMatchRequest{make_test_spec("m")},
      [](const ControlResponse& response) { EXPECT_FALSE(response.status.is_ok()); });
  cluster->run_for(1500ms);
  for (SimulatedNode* holder : holders) {
    holder->set_conditions({});
  }
  cluster->run_for(8s);
  EXPECT_EQ(read_record().incarnation, incarnation);
  EXPECT_FALSE(has_marker());
  create_match("other");
}

TEST_F(UnnoticedRestoreTest, MarkerOfAFailedWorkerIsDeleted) {
  start_cluster({.cluster = {.node_count = kSmallNodeCount}});
  cluster->run_for(5s);
  write_key(get_store_data(), "rollback");
  EXPECT_EQ(get_error(CreateMatchRequest{make_test_spec("m")}).get_code(),
            StatusCode::kUnavailable);
  ASSERT_TRUE(cluster->run_until([&] { return !has_marker(); }, 10s));
  create_match("m");
}

TEST_F(UnnoticedRestoreTest, LossOfOneRegistrationDoesNotSuspendOtherWorkers) {
  start_cluster({.cluster = {.node_count = kSmallNodeCount}});
  cluster->run_for(5s);
  delete_key(list_keys("workers/").at(0).key);
  EXPECT_FALSE(cluster->run_until([&] { return has_marker(); }, 10s));
}

TEST_F(UnnoticedRestoreTest, NodeWithAnEmptyDiskDoesNotDenyAResultThatIsAboutToBeRestored) {
  play_match();
  end_match();
  const int node_index = find_uninvolved_node(match);
  cluster->get_node(node_index).wipe_disk();
  delete_all_keys();
  cluster->get_node(node_index).restart();
  EXPECT_NE(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kNotFound);
}

TEST_F(UnnoticedRestoreTest, HoldersThatRestartedAfterTheBackupKeepTheId) {
  play_match_after_backup(12);
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->kill();
    holder->restart();
  }
  cluster->get_node(kNodeIndex).set_conditions({});
  cluster->run_for(15s);
  for (SimulatedNode* holder : find_holders()) {
    holder->set_conditions({.blocks_store = true});
  }
  advance_revision(backup);
  restore_backup();
  cluster->run_for(2s);
  EXPECT_EQ(get_result_code(), StatusCode::kUnavailable);
  EXPECT_EQ(get_error(CreateMatchRequest{make_test_spec("m")}, kNodeIndex).get_code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(get_result_code("other"), StatusCode::kNotFound);
}

TEST_F(UnnoticedRestoreTest, UndeletableCopyDoesNotReserveAnExpiredId) {
  play_match({.cluster = {.node_count = 6}, .record_retention = 1min});
  end_match();
  find_holders().at(0)->get_disk().set_removal_failing(true);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 120s));
  cluster->run_for(20s);
  ASSERT_EQ(find_holders().size(), 1U);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  create_match("m");
}

TEST_F(UnnoticedRestoreTest, CopyThatCannotBeOrphanedDoesNotReserveAnExpiredId) {
  play_match({.cluster = {.node_count = 6}, .record_retention = 1min});
  end_match();
  SimulatedNode& holder = get_node(match.standbys.at(0));
  holder.kill();
  // The acknowledgement does not cover a copy of a later term.
  edit_copy(holder, [](ArchiveSummary& summary) {
    ++summary.position.term;
    ++summary.position.tick;
  });
  holder.get_disk().set_rename_failing(true);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, get_node_index(match.primary));
  ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 120s));
  holder.restart();
  cluster->run_for(20s);
  ASSERT_THAT(find_holders(), testing::ElementsAre(&holder));
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  create_match("m");
  holder.get_disk().set_rename_failing(false);
  cluster->run_for(20s);
  EXPECT_EQ(count_files(kOrphanedSuffix), 1);
}

TEST_F(UnnoticedRestoreTest, RunningMatchKeepsItsIdWhileItsNodesGetNoAnswer) {
  play_match_after_backup(kLargeNodeCount);
  expect_blocked_members_to_keep_id();
}

TEST_F(UnnoticedRestoreTest, RunningMatchKeepsItsIdIfMostSamplesLackItsBlockedNodes) {
  play_match_after_backup(4 * kLargeNodeCount);
  expect_blocked_members_to_keep_id();
}

TEST_F(UnnoticedRestoreTest, RunningMatchOfASmallClusterKeepsItsIdWhileItsNodesGetNoAnswer) {
  play_match_after_backup(12);
  expect_blocked_members_to_keep_id();
}

TEST_F(UnnoticedRestoreTest, BlockedMembersKeepTheirIdThroughASecondLossOfKeys) {
  play_match_after_backup(12);
  delete_keys_and_block_members();
  cluster->run_for(10s);
  create_match("refreshes-samples");
  ASSERT_FALSE(creates_second_match());
  cluster->run_for(40s);
  expect_blocked_members_to_keep_id();
}

TEST_F(UnnoticedRestoreTest, BlockedMembersOfAnotherBuildKeepTheirId) {
  play_match_after_backup(12);
  set_member_conditions({.blocks_store = true});
  const std::vector<ReplicaEndpoint> members = get_members(read_record());
  for (const StoreEntry& entry : list_keys("workers/")) {
    WorkerRecord record = *parse_worker_record(entry.value);
    if (std::ranges::count(members, record.endpoint, &ReplicaEndpoint::worker) > 0) {
      record.build = "other-build";
      get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                                .key = entry.key,
                                .value = format_worker_record(record),
                                .expected_revision = entry.revision});
    }
  }
  cluster->get_node(kNodeIndex).set_conditions({});
  for (int count = 0; count < 4; ++count) {
    cluster->run_for(15s);
    ASSERT_EQ(get_result_code("refreshes-the-sample"), StatusCode::kNotFound);
  }
  expect_blocked_members_to_keep_id();
}

TEST_F(UnnoticedRestoreTest, FinishedMatchKeepsItsIdWhileItsHoldersGetNoAnswer) {
  play_match_after_backup(kLargeNodeCount);
  end_match();
  expect_blocked_members_to_keep_id();
}

TEST_F(UnnoticedRestoreTest, FailedWorkersDoNotProlongTheSuspensionOfALargeFleet) {
  play_match_after_backup(kLargeNodeCount);
  delete_keys_and_block_members();
  set_member_conditions({.is_paused = true});
  cluster->run_for(8s);
  EXPECT_TRUE(get_error(CreateMatchRequest{make_test_spec("other")}, kNodeIndex).is_ok());
}

using UnnoticedRestoreKnownIssueTest = UnnoticedRestoreTest;

TEST_F(UnnoticedRestoreKnownIssueTest, NodeThatRestartsAfterALossAsksTheBlockedMembers) {
  play_match_after_backup(12);
  delete_keys_and_block_members();
  cluster->run_for(5s);
  cluster->get_node(kNodeIndex).kill();
  cluster->get_node(kNodeIndex).restart();
  cluster->run_for(10s);
  const bool is_replaced = creates_second_match();
  expect_known_failure([&] { EXPECT_FALSE(is_replaced); });
}

TEST_F(UnnoticedRestoreKnownIssueTest, ResultOfHoldersThatTheBackupDoesNotListIsNotDenied) {
  play_match_after_backup(kSmallNodeCount);
  end_match();
  advance_revision(backup);
  restore_backup();
  for (const StoreEntry& entry : list_keys("workers/")) {
    if (&cluster->find_node(parse_worker_record(entry.value)->endpoint.node) !=
        &cluster->get_node(kNodeIndex)) {
      delete_key(entry.key);
    }
  }
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_NE(code, StatusCode::kNotFound); });
}

TEST_F(UnnoticedRestoreKnownIssueTest, ResultOfUnresponsiveHoldersIsNotDenied) {
  play_match_after_backup(kSmallNodeCount);
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->set_conditions({.is_paused = true});
  }
  advance_revision(backup);
  restore_backup();
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_NE(code, StatusCode::kNotFound); });
}

TEST_F(UnnoticedRestoreKnownIssueTest, RunningMatchKeepsItsIdIfItsNodesGetNoAnswerForAMinute) {
  play_match_after_backup(kLargeNodeCount);
  delete_keys_and_block_members();
  cluster->run_for(80s);
  const bool is_created = creates_second_match();
  expect_known_failure([&] { EXPECT_FALSE(is_created); });
}

// The first request has finished its search for holders before the second one creates the match.
TEST_F(UnnoticedRestoreKnownIssueTest, CreationsThatOverlapARestoreStartOneMatch) {
  constexpr int kNodeCount = 6;
  start_cluster({.cluster = {.node_count = kNodeCount}});
  cluster->run_for(5s);
  backup = get_store_data();
  advance_revision(backup);
  const auto set_conditions = [&](int first_index, const NodeConditions& conditions) {
    for (int index = first_index; index < first_index + kNodeCount / 2; ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  };
  // The partition gives each request its own creator.
  set_conditions(kNodeCount / 2, {.is_partitioned_from_peers = true, .extra_load_cost = 3s});
  const CreateMatchRequest creation{make_test_spec("m")};
  cluster->submit_request(kNodeIndex, creation, [](const ControlResponse&) {});
  cluster->run_for(1s);
  ASSERT_FALSE(has_record());
  ASSERT_LT(get_node_index(call<MatchStatus>(creation).summary.primary), kNodeCount / 2);
  incarnation = read_record().incarnation;

  set_conditions(0, {.blocks_store = true});
  set_conditions(kNodeCount / 2, {});
  get_store_data() = backup;
  const bool is_created = wait_for_second_match(10s);
  expect_known_failure([&] { EXPECT_FALSE(is_created); });
}

TEST_F(UnnoticedRestoreKnownIssueTest, TwoNodesWithEmptyDisksDoNotReuseAnId) {
  play_match_after_backup(kSmallNodeCount);
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  ASSERT_EQ(holders.size(), 3U);
  stop_cluster();
  restore_backup();
  for (int index = 0; index < kSmallNodeCount; ++index) {
    if (SimulatedNode& node = cluster->get_node(index); std::ranges::count(holders, &node) == 0) {
      node.wipe_disk();
      node.restart();
    }
  }
  cluster->run_for(500ms);
  cluster->submit_request(kNodeIndex, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  const bool is_created = cluster->run_until([&] { return has_record(); }, 2s);
  expect_known_failure([&] { EXPECT_FALSE(is_created); });
}

TEST_F(UnnoticedRestoreKnownIssueTest, LargeFleetDeniesNoResultBeforeAnyWorkerHasNoticed) {
  play_match_after_backup(kLargeNodeCount);
  end_match();
  advance_revision(backup);
  restore_backup();
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_NE(code, StatusCode::kNotFound); });
}

}  // namespace
}  // namespace tickwire::test
