// A record from a backup lists a standby that has since been replaced, and has deleted its copy.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class FormerMemberTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match();
    backup = get_store_data();
    standby = &get_node(match.standbys.at(0));
  }

  void replace_standby() {
    standby->kill();
    cluster->run_for(10s);
    standby->restart();
    cluster->run_for(10s);
    ASSERT_THAT(find_holders(), testing::IsEmpty());
  }

  // Returns `missing_nodes` of the result.
  std::vector<std::string> restore_backup() {
    stop_cluster();
    get_store_data() = backup;
    restart_cluster_after_power_loss();
    cluster->run_for(60s);
    const MatchResult result = expect_complete_archive();
    EXPECT_TRUE(result.may_lack_events);
    return result.missing_nodes;
  }

  void expect_missing_standby_after_restore() {
    EXPECT_THAT(restore_backup(), testing::ElementsAre(match.standbys.at(0).worker.node));
  }

  MemoryStore backup;
  SimulatedNode* standby = nullptr;
};

TEST_F(FormerMemberTest, MissingNodesNamesNoRunningNodeAfterARestore) {
  replace_standby();
  EXPECT_THAT(restore_backup(), testing::IsEmpty());
}

TEST_F(FormerMemberTest, UnreachableNodeStaysMissing) {
  replace_standby();
  standby->set_conditions({.is_partitioned = true});
  stop_cluster();
  get_store_data() = backup;
  restart_cluster_after_power_loss();
  cluster->run_for(60s);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary)).missing_nodes,
              testing::ElementsAre(match.standbys.at(0).worker.node));
}

TEST_F(FormerMemberTest, NodeWithAnUnreadableSegmentStaysMissing) {
  standby->kill();
  cluster->run_for(10s);
  standby->get_disk().set_unreadable_file(
      make_segment_name(list_segments(standby->get_disk())->front().index));
  expect_missing_standby_after_restore();
}

TEST_F(FormerMemberTest, NodeWithAnOrphanedFileStaysMissing) {
  replace_standby();
  MemoryFileSystem& disk = standby->get_disk();
  ASSERT_TRUE(
      disk.create_file(make_archive_name("m") + ".0" + std::string(kOrphanedSuffix)).is_ok());
  ASSERT_TRUE(disk.sync_directory().is_ok());
  expect_missing_standby_after_restore();
}

using FormerMemberKnownIssueTest = FormerMemberTest;

TEST_F(FormerMemberKnownIssueTest, MissingNodesNamesNoNodeThatHasNotRestarted) {
  standby->set_conditions({.is_partitioned = true});
  cluster->run_for(3s);
  standby->set_conditions({});
  cluster->run_for(10s);
  ASSERT_THAT(find_holders(), testing::IsEmpty());
  get_store_data() = backup;
  cluster->run_for(60s);
  const MatchResult result = expect_complete_archive();
  expect_known_failure([&] { EXPECT_THAT(result.missing_nodes, testing::IsEmpty()); });
}

}  // namespace
}  // namespace tickwire::test
