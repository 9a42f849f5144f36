// Restores of the store in combination with key rotations, expired records and older releases.
#include "journal/archive_origins.h"
#include "node/archive/expiry_ledger.h"
#include "node/archive/store_identity.h"
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class AcknowledgementRecoveryTest : public ResultTest {
 protected:
  AcknowledgementRecoveryTest() {
    start_cluster({.cluster = {.node_count = 6}, .record_retention = 1min});
    cluster->run_for(10s);
    backup = get_store_data();
  }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(1s);
  }

  // Restarts all nodes except `stopped_nodes` on `backup`.
  void restore_backup(const std::vector<SimulatedNode*>& stopped_nodes = {}) {
    stop_cluster();
    get_store_data() = backup;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (SimulatedNode& node = cluster->get_node(index);
          std::ranges::count(stopped_nodes, &node) == 0) {
        node.restart();
      }
    }
    cluster->run_for(20s);
  }

  StatusCode get_result_code() {
    return get_error(GetResultRequest{"m"}, find_uninvolved_node(match)).get_code();
  }

  MemoryStore backup;
};

TEST_F(AcknowledgementRecoveryTest, LostLedgerEntryIsWrittenAgain) {
  play_match_on_cluster();
  end_match();
  SimulatedNode& holder = get_node(match.standbys.at(0));
  holder.kill();
  acknowledge_result();
  ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 120s));
  restore_backup({&holder});
  holder.restart();
  cluster->run_for(10s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(AcknowledgementRecoveryTest, EvictedLedgerEntryIsNotWrittenAgain) {
  play_match_on_cluster();
  end_match();
  const WallTime end_time = read_record().end_time;
  acknowledge_result();
  ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 120s));
  const LedgerBucket bucket{.evicted_end_time_s = end_time.time_since_epoch() / 1s + 1};
  backup.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                  .key = get_ledger_key("m"),
                  .value = bucket.format()});
  restore_backup();
  EXPECT_EQ(list_keys(get_ledger_key("m")).at(0).value, bucket.format());
}

// Release 0.3.0 drops the fields that it does not know when it rewrites a record.
class RewrittenRecordTest : public AcknowledgementRecoveryTest {
 protected:
  RewrittenRecordTest() {
    play_match_on_cluster();
    backup = get_store_data();
    end_match();
  }

  void rewrite_record(bool is_result_acknowledged) {
    MatchConfig config = read_record();
    config.incarnation = 0;
    config.is_result_acknowledged = is_result_acknowledged;
    write_record(config);
    if (is_result_acknowledged) {
      delete_key(get_claim_key("m"));
      EXPECT_TRUE(cluster->run_until([&] { return count_files("") == 0; }, 20s));
    }
  }
};

TEST_F(RewrittenRecordTest, AcknowledgementAtAnOlderNodeIsRepeated) {
  rewrite_record(/*is_result_acknowledged=*/true);
  restore_backup();
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
}

TEST_F(RewrittenRecordTest, BackupWithoutTheIncarnationIsIdentifiedByItsReplicas) {
  rewrite_record(/*is_result_acknowledged=*/false);
  backup = get_store_data();
  rewrite_record(/*is_result_acknowledged=*/true);
  restore_backup();
  EXPECT_TRUE(read_record().is_result_acknowledged);
}

TEST_F(RewrittenRecordTest, BackupWithOtherReplicasAndNoIncarnationIsNotAcknowledged) {
  const MatchConfig original = read_record();
  MatchConfig other = original;
  other.incarnation = 0;
  other.primary.id ^= 1;
  other.standbys.clear();
  write_record(other);
  backup = get_store_data();
  write_record(original);
  rewrite_record(/*is_result_acknowledged=*/true);
  restore_backup();
  EXPECT_FALSE(read_record().is_result_acknowledged);
}

// Makes the only key fingerprint in the identity of `store` that of a key which no node has.
void replace_key_fingerprint(MemoryStore& store) {
  StoreEntry identity = store.execute({.key = std::string(kIdentityKey)}).entries.at(0);
  identity.value.at(identity.value.size() - 2) ^= 1;
  store.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                 .key = identity.key,
                 .value = identity.value,
                 .expected_revision = identity.revision});
}

TEST_F(AcknowledgementRecoveryTest, AcknowledgementIsRepeatedAfterAKeyRotation) {
  play_match_on_cluster();
  backup = get_store_data();
  replace_key_fingerprint(backup);
  end_match();
  acknowledge_result();
  restore_backup();
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
}

TEST_F(AcknowledgementRecoveryTest, MatchOfAnotherClusterWithTheSameIdIsNotAcknowledged) {
  play_match_on_cluster();
  end_match();
  backup = get_store_data();
  const MatchConfig expected_record = read_record();
  live_events.clear();
  SimulatedClusterOptions options{.cluster = {.node_count = 6}};
  options.seed = 2;
  play_match(options);
  end_match();
  acknowledge_result();
  restore_backup();
  EXPECT_EQ(read_record(), expected_record);
  EXPECT_THAT(list_keys(get_claim_key("m")), testing::SizeIs(1));
}

using AcknowledgedIdKnownIssueTest = AcknowledgementRecoveryTest;

TEST_F(AcknowledgedIdKnownIssueTest, IdOfAMatchThatIsNewerThanTheBackupStaysTaken) {
  play_match_on_cluster();
  end_match();
  acknowledge_result();
  restore_backup();
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  const MatchPhase phase = call<MatchStatus>(CreateMatchRequest{spec}).summary.phase;
  expect_known_failure([&] { EXPECT_EQ(phase, MatchPhase::kEnded); });
}

TEST_F(AcknowledgementRecoveryTest, LoggedRecordDoesNotDisplaceALaterMatchWhoseHoldersAreDown) {
  play_match_on_cluster();
  end_match();
  acknowledge_result();
  get_node(match.standbys.at(get_node_index(match.standbys.at(0)) == 0 ? 1 : 0)).kill();
  delete_key(get_match_key("m"));
  cluster->run_for(5s);
  live_events.clear();
  play_match_on_cluster();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  restore_backup(holders);
  std::ranges::for_each(holders, [](SimulatedNode* holder) { holder->restart(); });
  cluster->run_for(10s);
  EXPECT_EQ(count_files(kOrphanedSuffix), 0);
  expect_complete_archive();
}

// The match is played on an emptied store, before the backup is restored.
class InterimStoreTest : public AcknowledgementRecoveryTest {
 protected:
  InterimStoreTest() {
    const MemoryStore original = std::exchange(backup, {});
    restore_backup();
    play_match_on_cluster();
    end_match();
    backup = original;
    restore_backup();
  }
};

TEST_F(InterimStoreTest, ResultIsServedAfterTheOriginsFilesAreRemoved) {
  for (SimulatedNode* holder : find_holders()) {
    holder->kill();
    for (const char* name : kOriginsNames) {
      ASSERT_TRUE(holder->get_disk().remove_file(name).is_ok());
    }
    holder->restart();
  }
  cluster->run_for(10s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

using InterimStoreKnownIssueTest = InterimStoreTest;

TEST_F(InterimStoreKnownIssueTest, ResultIsServedAfterTheRestore) {
  ASSERT_GE(find_holders().size(), 3U);
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_EQ(code, StatusCode::kOk); });
}

TEST_F(AcknowledgementRecoveryTest, ResultIsNotGivenToAStoppedClusterWithTheSameKeys) {
  StoreEntry identity = backup.execute({.key = std::string(kIdentityKey)}).entries.at(0);
  identity.value.at(2) ^= 1;  // A byte of the store id.
  backup.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                  .key = identity.key,
                  .value = identity.value,
                  .expected_revision = identity.revision});
  cluster->run_for(20s);
  play_match_on_cluster();
  end_match();
  restore_backup();
  EXPECT_FALSE(has_record());
}

using RotatedKeyKnownIssueTest = AcknowledgementRecoveryTest;

TEST_F(RotatedKeyKnownIssueTest, ResultOfAnEarlierStoreIsServedAfterARestore) {
  play_match_on_cluster();
  end_match();
  backup = {};
  restore_backup(find_holders());
  backup = get_store_data();
  replace_key_fingerprint(backup);
  restore_backup();
  ASSERT_GE(find_holders().size(), 3U);
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_EQ(code, StatusCode::kOk); });
}

}  // namespace
}  // namespace tickwire::test
