// After the store has lost keys, no node denies a match or gives its id away while a running node
// has it.
#include <fmt/format.h>

#include "node/archive/store_identity.h"
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class CertainAbsenceTest : public ResultTest {
 protected:
  // Asks all nodes in turn for `duration`.
  void expect_no_denial(Duration duration) {
    const TimePoint end_time = cluster->get_time() + duration;
    for (int count = 0; cluster->get_time() < end_time && !HasFailure(); ++count) {
      const int node_index = count % cluster->get_node_count();
      EXPECT_NE(get_error(GetMatchRequest{"m"}, node_index).get_code(), StatusCode::kNotFound);
      cluster->run_for(100ms);
    }
  }

  // Repeats the creation of "m" until it succeeds.
  MatchPhase repeat_creation(int node_index) {
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    for (int attempt = 0; attempt < 5 && !get_error(CreateMatchRequest{spec}, node_index).is_ok();
         ++attempt) {
    }
    return call<MatchStatus>(CreateMatchRequest{spec}, node_index).summary.phase;
  }

  // Takes the backup now, and restores it under running nodes after a match has ended.
  void expect_no_denial_after_restore() {
    const MemoryStore backup = get_store_data();
    play_match_on_cluster();
    end_match();
    get_store_data() = backup;
    EXPECT_NE(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
    expect_no_denial(10s);
    expect_complete_archive();
    EXPECT_EQ(get_error(GetMatchRequest{"other"}).get_code(), StatusCode::kNotFound);
  }

  // Restores a backup from before the match, which was running when all nodes stopped.
  void restore_backup_without_match() {
    start_cluster({.cluster = {.node_count = 5}});
    const MemoryStore backup = get_store_data();
    play_match_on_cluster();
    stop_cluster();
    get_store_data() = backup;
    restart_cluster_after_power_loss();
  }
};

TEST_F(CertainAbsenceTest, RepeatedCreationOfAnEarlierReleasesMatchNeedsNoAnswerOfItsPrimary) {
  play_match();
  MatchConfig config = read_record();
  for (const ReplicaEndpoint& member : get_members(config)) {
    cluster->find_node(member.worker.node).set_conditions({.is_paused = true});
  }
  config.incarnation = 0;
  get_store_data().execute(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key("m"),
       .value = format_match_config(config),
       .expected_revision = get_store_data().execute({.key = get_match_key("m")}).get_revision()});
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  EXPECT_TRUE(get_error(CreateMatchRequest{spec}, find_uninvolved_node(match)).is_ok());
}

TEST_F(CertainAbsenceTest, OldResultIsNeverDeniedAfterAllKeysAreDeleted) {
  play_match();
  end_match();
  cluster->run_for(85s);
  delete_all_keys();
  expect_no_denial(15s);
  EXPECT_EQ(repeat_creation(0), MatchPhase::kEnded);
  expect_complete_archive();
}

TEST_F(CertainAbsenceTest, MatchThatTheBackupLacksIsNeverDenied) {
  restore_backup_without_match();
  expect_no_denial(15s);
  expect_complete_archive();
}

TEST_F(CertainAbsenceTest, RepeatedCreationAfterARestoreReturnsTheFirstMatch) {
  restore_backup_without_match();
  EXPECT_EQ(repeat_creation(find_uninvolved_node(match)), MatchPhase::kAborted);
  expect_complete_archive();
}

TEST_F(CertainAbsenceTest, ResultIsNotDeniedRightAfterARestoreUnderRunningNodes) {
  start_cluster({.cluster = {.node_count = 4}});
  expect_no_denial_after_restore();
}

TEST_F(CertainAbsenceTest, ResultIsNotDeniedRightAfterARestoreOfALaterBackup) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->run_for(1s);
  expect_no_denial_after_restore();
}

TEST_F(CertainAbsenceTest, RepeatedCreationRightAfterARestoreUnderRunningNodesTakesNoId) {
  start_cluster({.cluster = {.node_count = 8}});
  cluster->run_for(1s);
  const MemoryStore backup = get_store_data();
  play_match_on_cluster();
  end_match();
  cluster->run_for(40s);
  get_store_data() = backup;
  EXPECT_EQ(repeat_creation(find_uninvolved_node(match)), MatchPhase::kEnded);
  expect_complete_archive();
}

TEST_F(CertainAbsenceTest, RestoredRecordRefusesOtherSettings) {
  restore_backup_without_match();
  cluster->run_for(15s);
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("m")}),
              is_error(StatusCode::kAlreadyExists, "other settings"));
}

TEST_F(CertainAbsenceTest, CreationsWaitForHoldersThatASlowStoreDelays) {
  constexpr int kMatchCount = 60;
  start_cluster({.cluster = {.node_count = 3}, .simulation = {.etcd_request_rate = 40}});
  for (int index = 0; index < kMatchCount; ++index) {
    create_match(fmt::format("m{}", index));
    call<AppliedTick>(EndMatchRequest{fmt::format("m{}", index)});
    cluster->run_for(500ms);
  }
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    ASSERT_EQ(cluster->get_node(index).get_worker_stats().archive_copy_count, kMatchCount);
  }
  delete_all_keys();
  const auto is_denied = [&] {
    return get_error(GetMatchRequest{"other"}).get_code() == StatusCode::kNotFound;
  };
  for (int attempt = 0; attempt < 30 && !is_denied(); ++attempt) {
  }
  EXPECT_THAT(list_keys(std::string(kMatchKeyPrefix)), testing::SizeIs(kMatchCount));
  EXPECT_TRUE(is_denied());
}

TEST_F(CertainAbsenceTest, OneLostRecordMakesAHolderCheckAllItsCopies) {
  constexpr int kMatchCount = 150;
  start_cluster({.cluster = {.node_count = 3}});
  const MemoryStore backup = get_store_data();
  for (int index = 0; index < kMatchCount; ++index) {
    create_match(fmt::format("m{}", index));
    call<AppliedTick>(EndMatchRequest{fmt::format("m{}", index)});
  }
  cluster->run_for(90s);
  get_store_data() = backup;
  cluster->run_for(3s);
  EXPECT_EQ(list_keys(std::string(kMatchKeyPrefix)).size(), kMatchCount);
}

TEST_F(CertainAbsenceTest, StaleCopyDoesNotRestoreARecordWhileACompleteOneRuns) {
  play_match({.cluster = {.node_count = 12}});
  SimulatedNode& stale_node = stop_first_standby();
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  cluster->run_for(85s);
  delete_key(get_match_key("m"));
  stale_node.restart();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 10s));
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
}

TEST_F(CertainAbsenceTest, NodeThatStartsRightAfterAllKeysAreDeletedDoesNotAbortARunningMatch) {
  play_match();
  SimulatedNode& stale_node = stop_first_standby();
  delete_all_keys();
  stale_node.restart();
  cluster->run_for(15s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

TEST_F(CertainAbsenceTest, ExpiredRecordFromABackupGivesWayToALaterMatch) {
  start_cluster({.cluster = {.node_count = 4}, .record_retention = 1min});
  create_match("m");
  end_match();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  const MemoryStore backup = get_store_data();
  ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 90s));
  play_match_on_cluster();
  end_match();
  get_store_data() = backup;
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(CertainAbsenceTest, RecordAloneDoesNotConfirmACreation) {
  start_cluster({.cluster = {.node_count = 4}});
  const CreateMatchRequest creation{make_test_spec("m")};
  cluster->submit_request(0, creation, [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 2s));
  const MatchConfig config = read_record();
  for (const ReplicaEndpoint& member : get_members(config)) {
    get_node(member).set_conditions({.is_paused = true});
  }
  EXPECT_EQ(get_error(creation, find_uninvolved_node(summarize_match("m", config))).get_code(),
            StatusCode::kUnavailable);
}

class StoreIdentityTest : public ResultTest {};

TEST_F(StoreIdentityTest, RunningNodesRestoreItAfterAllKeysAreDeleted) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->run_for(1s);
  const std::string identity = list_keys(std::string(kIdentityKey)).at(0).value;
  delete_all_keys();
  cluster->run_for(5s);
  EXPECT_THAT(list_keys(std::string(kIdentityKey)),
              testing::ElementsAre(testing::Field(&StoreEntry::value, identity)));
}

TEST_F(StoreIdentityTest, RecordIsNotRestoredIntoAYoungClusterWithTheSameKeys) {
  start_cluster({.cluster = {.node_count = 3}});
  cluster->run_for(1s);
  MemoryStore other = get_store_data();
  StoreEntry identity = list_keys(std::string(kIdentityKey)).at(0);
  identity.value.at(2) ^= 1;
  other.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                 .key = identity.key,
                 .value = identity.value,
                 .expected_revision = identity.revision});
  play_match_on_cluster();
  end_match();
  get_store_data() = other;
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_FALSE(has_record());
  EXPECT_EQ(count_files(".twa"), 3);
}

TEST_F(StoreIdentityTest, GainsTheFingerprintOfARotatedKey) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  const StoreEntry before = list_keys(std::string(kIdentityKey)).at(0);
  SeededEntropy entropy(1);
  const auto keyring = std::make_shared<const Keyring>(Keyring::generate(entropy));
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).post_to_workers(
        [keyring](Worker& worker, TimePoint now) { worker.set_keyring(keyring, now); });
  }
  cluster->run_for(1s);
  // The version and the id stay, and one fingerprint is added for all three nodes.
  const std::string after = list_keys(std::string(kIdentityKey)).at(0).value;
  EXPECT_EQ(after.substr(0, 9), before.value.substr(0, 9));
  EXPECT_THAT(after.size() - before.value.size(),
              testing::AllOf(testing::Ge(8U), testing::Le(10U)));
}

}  // namespace
}  // namespace tickwire::test
