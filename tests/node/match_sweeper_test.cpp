#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class MatchSweeperTest : public ClusterTest {
 protected:
  explicit MatchSweeperTest(Duration record_retention = WorkerOptions().record_retention) {
    start_cluster({.cluster = {.node_count = 5}, .record_retention = record_retention});
    match = create_match("m");
  }

  std::vector<SimulatedNode*> get_member_nodes() {
    return {&cluster->find_node(match.primary.worker.node),
            &cluster->find_node(match.standbys.at(0).worker.node),
            &cluster->find_node(match.standbys.at(1).worker.node)};
  }

  std::vector<StoreEntry> read_record() {
    return cluster->get_store().get_data().execute({.key = get_match_key("m")}).entries;
  }
  MatchPhase read_phase() { return parse_match_config(read_record().at(0).value)->phase; }

  void set_wall_clock_offset(Duration offset) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.wall_clock_offset = offset});
    }
  }

  MatchSummary match;
};

TEST_F(MatchSweeperTest, AbortsAtOnceWhenEveryMemberHasRestarted) {
  for (SimulatedNode* node : get_member_nodes()) {
    node->wipe_disk();
    node->restart();
  }
  cluster->run_for(1s);
  EXPECT_EQ(read_phase(), MatchPhase::kAborted);
}

TEST_F(MatchSweeperTest, AbortsSilentMembersOnlyAfterTenSeconds) {
  for (SimulatedNode* node : get_member_nodes()) {
    node->kill();
  }
  cluster->run_for(9500ms);
  EXPECT_EQ(read_phase(), MatchPhase::kRunning);
  cluster->run_for(15s);
  EXPECT_EQ(read_phase(), MatchPhase::kAborted);
}

TEST_F(MatchSweeperTest, KeepsTheRecordUntilADayAfterItsAcknowledgement) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  set_wall_clock_offset(25h);
  cluster->run_for(10s);
  EXPECT_EQ(read_record().size(), 1U);

  set_wall_clock_offset(23h);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10s);
  EXPECT_EQ(read_record().size(), 1U);

  // A holder that went down just before the acknowledgement must still find the record.
  set_wall_clock_offset(23h + 23h);
  cluster->run_for(10s);
  EXPECT_EQ(read_record().size(), 1U);

  set_wall_clock_offset(23h + 25h);
  cluster->run_for(10s);
  EXPECT_TRUE(read_record().empty());
}

class ShortRetentionTest : public MatchSweeperTest {
 protected:
  ShortRetentionTest() : MatchSweeperTest(1min) {}
};

TEST_F(ShortRetentionTest, DeletesTheRecordAfterTheConfiguredRetention) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(55s);
  EXPECT_EQ(read_record().size(), 1U);
  cluster->run_for(15s);
  EXPECT_TRUE(read_record().empty());
}

}  // namespace
}  // namespace tickwire::test
