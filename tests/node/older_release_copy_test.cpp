// Archive files and holders of a release before 0.4.0, whose matches have no incarnation.
#include "node/archive/store_identity.h"
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class OlderReleaseCopyTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match();
    end_match();
    holders = find_holders();
    node_index = find_uninvolved_node(match);
  }

  void remove_incarnations() {
    for (SimulatedNode* holder : holders) {
      holder->kill();
      edit_copy(*holder, [](ArchiveSummary& summary) { summary.identity = {}; });
    }
  }

  std::vector<SimulatedNode*> holders;
  int node_index = 0;
};

TEST_F(OlderReleaseCopyTest, FileWithoutItsCreationTimeDoesNotRestoreAnExpiredRecord) {
  remove_incarnations();
  MemoryFileSystem& disk = holders[0]->get_disk();
  const Result<std::vector<FileInfo>> files = disk.list_files();
  for (const FileInfo& file : *files) {
    if (file.name.starts_with("journal-")) {
      ASSERT_TRUE(disk.remove_file(file.name).is_ok());
    } else if (file.name == make_archive_name("m")) {
      disk.corrupt_byte(file.name, file.size - 1);
    }
  }
  // The expiry of a record left no other trace.
  delete_key(get_match_key("m"));
  delete_key(get_claim_key("m"));
  holders[0]->restart();
  cluster->run_for(20s);
  EXPECT_FALSE(has_record());
  EXPECT_EQ(count_files(kCorruptSuffix), 1);
}

using OlderReleaseKnownIssueTest = OlderReleaseCopyTest;

// Holders of 0.3.0 answer their peers, but do not read the store until their next audit.
TEST_F(OlderReleaseKnownIssueTest, ResultIsNotDeniedWhileItsHoldersMissTheLossOfAllKeys) {
  for (SimulatedNode* holder : holders) {
    holder->set_conditions({.blocks_store = true, .emulates_older_release = true});
  }
  delete_all_keys();
  cluster->run_for(20s);
  expect_known_failure([&] {
    EXPECT_NE(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kNotFound);
  });
}

// The record is that of a backup, and all its replicas were replaced before the match ended.
class MovedMatchTest : public OlderReleaseCopyTest {
 protected:
  void SetUp() override {
    OlderReleaseCopyTest::SetUp();
    remove_incarnations();
    for (SimulatedNode* holder : holders) {
      edit_copy(*holder, [](ArchiveSummary& summary) {
        ++summary.replica_id;
        summary.creation_time -= 13h;
      });
    }
    // The record of the backup, after its abort.
    config = read_record();
    config.incarnation = 0;
    config.phase = MatchPhase::kAborted;
    config.min_tick = 0;
    config.archive_copies.clear();
    config.complete_position.reset();
  }

  void restart_holders() {
    std::ranges::for_each(holders, &SimulatedNode::restart);
    cluster->run_for(20s);
  }

  void restore_backup() {
    write_record(config);
    restart_holders();
  }

  void expect_served_result() {
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
    EXPECT_EQ(count_files(kOrphanedSuffix), 0);
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  }

  void expect_unserved_copies() {
    EXPECT_EQ(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
    EXPECT_EQ(count_files(""), std::ssize(holders));
  }

  MatchConfig config;
};

TEST_F(MovedMatchTest, ResultIsServedAfterABackupThatNamesNoneOfItsHolders) {
  restore_backup();
  expect_served_result();
  std::ranges::for_each(holders, &SimulatedNode::kill);
  restart_holders();
  expect_served_result();
}

// A backup of 0.2.0 has no identity, so the restored store gets another one.
TEST_F(MovedMatchTest, ResultIsServedAfterABackupWithoutAStoreIdentity) {
  stop_cluster();
  delete_key(std::string(kIdentityKey));
  config.phase = MatchPhase::kRunning;
  write_record(config);
  restart_cluster_after_power_loss();
  cluster->run_for(40s);
  expect_served_result();
}

TEST_F(MovedMatchTest, CopyIsRepairedOnANodeThatTheBackupDoesNotName) {
  holders.resize(1);
  restore_backup();
  holders[0]->kill();
  cluster->run_for(10s);
  expect_served_result();
}

// The first holder was killed in the backup's term, and the match ended in the next one.
TEST_F(MovedMatchTest, CompleteCopiesAreServedAfterAStaleCopyIsListed) {
  edit_copy(*holders[0], [](ArchiveSummary& summary) {
    --summary.replica_id;
    summary.saved_tick = --summary.position.tick;
    summary.is_over = false;
  });
  SimulatedNode* const stale_holder = holders[0];
  holders.erase(holders.begin());
  for (SimulatedNode* holder : holders) {
    edit_copy(*holder, [](ArchiveSummary& summary) { ++summary.position.term; });
  }
  write_record(config);
  stale_holder->restart();
  cluster->run_for(2s);
  ASSERT_FALSE(read_record().archive_copies.empty());
  restart_holders();
  expect_served_result();
}

TEST_F(MovedMatchTest, CopyThatEndsBeforeTheBackupIsNotServed) {
  config.min_tick = read_record().min_tick + 1;
  restore_backup();
  expect_unserved_copies();
}

TEST_F(MovedMatchTest, CopyOfAnEarlierTermThanTheBackupIsNotServed) {
  ++config.term;
  restore_backup();
  expect_unserved_copies();
}

// The backup names the node of `stale_holder`, which was killed before the end, and no other
// holder.
class StaleMemberTest : public MovedMatchTest {
 protected:
  void SetUp() override {
    MovedMatchTest::SetUp();
    stale_holder = &get_node(config.primary);
    std::erase(holders, stale_holder);
    edit_copy(*stale_holder, [](ArchiveSummary& summary) {
      --summary.replica_id;
      summary.saved_tick = --summary.position.tick;
      summary.is_over = false;
    });
    for (SimulatedNode* holder : holders) {
      edit_copy(*holder, [](ArchiveSummary& summary) { ++summary.position.term; });
    }
    for (ReplicaEndpoint& standby : config.standbys) {
      standby.worker.node += "-removed";
    }
  }

  SimulatedNode* stale_holder = nullptr;
};

TEST_F(StaleMemberTest, CompleteCopiesOnOtherNodesAreServed) {
  stale_holder->restart();
  restore_backup();
  expect_served_result();
  stale_holder->kill();
  std::ranges::for_each(holders, &SimulatedNode::kill);
  restart_holders();
  expect_served_result();
}

TEST_F(StaleMemberTest, CompleteCopiesAreServedIfTheStaleHolderStartsLast) {
  restore_backup();
  stale_holder->restart();
  cluster->run_for(20s);
  expect_served_result();
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
  cluster->run_for(20s);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(StaleMemberTest, CompleteCopiesAreServedAfterABackupWithoutAStoreIdentity) {
  stop_cluster();
  delete_key(std::string(kIdentityKey));
  config.phase = MatchPhase::kRunning;
  write_record(config);
  restart_cluster_after_power_loss();
  cluster->run_for(40s);
  expect_served_result();
}

TEST_F(StaleMemberTest, CopiesOfAnEarlierMatchAreOrphaned) {
  for (SimulatedNode* holder : holders) {
    edit_copy(*holder, [](ArchiveSummary& summary) { summary.creation_time -= 1h; });
  }
  stale_holder->restart();
  restore_backup();
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}, node_index).phase, MatchPhase::kAborted);
  EXPECT_EQ(count_files(kOrphanedSuffix), std::ssize(holders));
}

TEST_F(StaleMemberTest, UnidentifiedCopiesAreReportedAndOutliveTheAcknowledgement) {
  restore_backup();
  cluster->run_for(3min);
  EXPECT_EQ(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
  EXPECT_EQ(count_files(kOrphanedSuffix), 0);
  EXPECT_GT(count_events(NodeEventKind::kArchiveError), 0);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
  cluster->run_for(1min);
  EXPECT_EQ(count_files(kOrphanedSuffix), std::ssize(holders));
}

using MovedMatchKnownIssueTest = MovedMatchTest;

TEST_F(MovedMatchKnownIssueTest, ResultIsServedAfterABackupThatNamesNoneOfItsNodes) {
  config.primary.worker.node += "-removed";
  for (ReplicaEndpoint& standby : config.standbys) {
    standby.worker.node += "-removed";
  }
  restore_backup();
  EXPECT_EQ(count_files(""), std::ssize(holders));
  expect_known_failure([&] { EXPECT_TRUE(get_error(GetResultRequest{"m"}, node_index).is_ok()); });
}

}  // namespace
}  // namespace tickwire::test
