// The disconnect reason that a primary sends if the store is restored while it is cut off.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class CutOffPrimaryTest : public ResultTest {
 protected:
  // Takes a backup of the store. `client` then reaches only the primary, which is cut off.
  void SetUp() override {
    start_cluster({.cluster = {.node_count = 3}});
    match = create_match("m");
    client = &join_match({"m", "alice"}).get_client();
    token = call<IssuedToken>(IssueTokenRequest{"m", "bob"}).token;
    backup = get_store_data().create_backup();
    cluster->run_for(6s);
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).set_conditions({.blocks_client_input = true, .blocks_client_output = true});
    }
    get_node(match.primary).set_conditions({.is_partitioned = true});
  }

  void end_match_at_successor() {
    cluster->run_for(500ms);
    call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(read_record().primary));
    cluster->run_for(500ms);
  }

  void kill_standbys() {
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).kill();
    }
  }

  void restore_backup() {
    get_store_data().restore_backup(backup);
    get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  }

  Bytes backup;
  const Client* client = nullptr;
  std::string token;
};

TEST_F(CutOffPrimaryTest, DeposedPrimaryReportsNoAbortOfAnEndedMatch) {
  end_match_at_successor();
  restore_backup();
  const Client& joining_client =
      players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client();
  cluster->run_for(20s);
  ASSERT_EQ(read_record().phase, MatchPhase::kEnded);
  EXPECT_EQ(client->get_disconnect_reason(), DisconnectReason::kTimedOut);
  EXPECT_EQ(joining_client.get_disconnect_reason(), DisconnectReason::kMatchEnded);
}

TEST_F(CutOffPrimaryTest, PrimaryWithoutAQuorumReportsNoOutcome) {
  kill_standbys();
  cluster->run_for(1s);
  restore_backup();
  cluster->run_for(6s);
  EXPECT_THAT(client->get_disconnect_reason(),
              testing::AnyOf(DisconnectReason::kNone, DisconnectReason::kTimedOut));
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

TEST_F(CutOffPrimaryTest, DeposedPrimaryReportsNoAbortWhileTheHoldersOfTheEndAreDown) {
  end_match_at_successor();
  kill_standbys();
  restore_backup();
  cluster->run_for(8s);
  get_node(match.standbys.at(0)).restart();
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kEnded; }, 30s));
  EXPECT_NE(client->get_disconnect_reason(), DisconnectReason::kMatchAborted);
}

}  // namespace
}  // namespace tickwire::test
