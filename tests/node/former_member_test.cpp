// A record from a backup lists a standby that has since been replaced.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class FormerMemberTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match();
    backup = create_backup();
    standby = &get_node(match.standbys.at(0));
  }

  void replace_standby() {
    standby->kill();
    cluster->run_for(10s);
    standby->restart();
    cluster->run_for(10s);
  }

  // Returns `missing_nodes` of the result.
  std::vector<std::string> restore_backup() {
    stop_cluster();
    get_store_data().restore_backup(backup);
    restart_cluster_after_power_loss();
    cluster->run_for(60s);
    const MatchResult result = expect_complete_archive();
    EXPECT_TRUE(result.may_lack_events);
    return result.missing_nodes;
  }

  Bytes backup;
  SimulatedNode* standby = nullptr;
};

TEST_F(FormerMemberTest, MissingNodesNamesNoRunningNodeAfterARestore) {
  replace_standby();
  EXPECT_THAT(restore_backup(), testing::IsEmpty());
}

TEST_F(FormerMemberTest, UnreachableFormerMemberIsNotMissing) {
  replace_standby();
  standby->set_conditions({.is_partitioned = true});
  stop_cluster();
  get_store_data().restore_backup(backup);
  restart_cluster_after_power_loss();
  cluster->run_for(60s);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary)).missing_nodes,
              testing::IsEmpty());
}

TEST_F(FormerMemberTest, FormerMemberWithAnUnreadableSegmentIsNotMissing) {
  standby->kill();
  cluster->run_for(10s);
  standby->get_disk().set_unreadable_file(
      make_segment_name(list_segments(standby->get_disk())->front().index));
  EXPECT_THAT(restore_backup(), testing::IsEmpty());
}

TEST_F(FormerMemberTest, MissingNodesNamesNoNodeThatHasNotRestarted) {
  standby->set_conditions({.is_partitioned = true});
  cluster->run_for(3s);
  standby->set_conditions({});
  cluster->run_for(10s);
  get_store_data().restore_backup(backup);
  cluster->run_for(60s);
  EXPECT_FALSE(read_record().has_member(match.standbys.at(0).id));
  end_match();
  const MatchResult result = expect_complete_archive();
  EXPECT_THAT(result.missing_nodes, testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
