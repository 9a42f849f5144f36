// A node that reaches the store but no other node, for minutes.
#include "node/archive_fixture.h"
#include "node/control/worker_record.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class IsolatedNodeTest : public ArchiveTest {
 protected:
  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Each creation probes the registered workers. Returns the number of deleted registrations.
  int count_deletions_during_creations(Duration duration) {
    int deletion_count = 0;
    cluster->get_store().set_observer([&](const StoreRequest& request) {
      deletion_count += request.kind == StoreRequest::Kind::kCompareAndDelete &&
                                request.key.starts_with(kWorkerKeyPrefix)
                            ? 1
                            : 0;
    });
    for (const TimePoint end_time = cluster->get_time() + duration;
         cluster->get_time() < end_time;) {
      EXPECT_FALSE(get_error(CreateMatchRequest{make_test_spec("m")}).is_ok());
      cluster->run_for(1min);
    }
    cluster->get_store().set_observer({});
    return deletion_count;
  }
};

TEST_F(IsolatedNodeTest, DeletesNoRegistrationOfARunningNode) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->get_node(0).set_conditions({.is_partitioned_from_peers = true});
  EXPECT_EQ(count_deletions_during_creations(15min), 0);
}

TEST_F(IsolatedNodeTest, DeletesTheRegistrationOfADeadNode) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->get_node(0).set_conditions({.is_partitioned_from_peers = true});
  cluster->get_node(1).kill();
  EXPECT_EQ(count_deletions_during_creations(15min), 1);
}

TEST_F(IsolatedNodeTest, MatchThatWaitsForAnIsolatedReplicaIsAborted) {
  for (const bool is_primary_isolated : {false, true}) {
    start_cluster({.cluster = {.node_count = 5}});
    match = create_match("m");
    cluster->run_for(1s);
    get_node(is_primary_isolated ? match.primary : match.standbys[0])
        .set_conditions({.is_partitioned_from_peers = true});
    get_node(is_primary_isolated ? match.standbys[0] : match.primary).kill();
    EXPECT_TRUE(
        cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 90s));
  }
}

TEST_F(IsolatedNodeTest, IsolatedStandbyAbortsNoMatchThatPlays) {
  start_cluster({.cluster = {.node_count = 3}});
  match = create_match("m");
  cluster->run_for(1s);
  get_node(match.primary).set_conditions({.blocks_store = true});
  get_node(match.standbys[0]).set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(3min);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

using IsolatedNodeKnownIssueTest = IsolatedNodeTest;

// Each standby is on one side of a partition, where its worker plays another match and so vetoes.
TEST_F(IsolatedNodeKnownIssueTest, MatchWhoseStandbysAreSeparatedIsAbortedWhileOthersPlay) {
  start_cluster({.cluster = {.node_count = 5}});
  match = create_match("m");
  const int separated_index = find_uninvolved_node(match);
  get_node(match.standbys[0]).set_conditions({.is_partitioned_from_peers = true});
  cluster->get_node(separated_index).set_conditions({.is_partitioned_from_peers = true});
  get_node(match.primary).kill();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (cluster->get_node(index).is_running()) {
      MatchSpec spec = make_test_spec(fmt::format("other-{}", index));
      spec.standby_count = 1;
      call<MatchStatus>(CreateMatchRequest{spec}, index);
    }
  }
  cluster->run_for(2min);
  expect_known_failure([&] { EXPECT_EQ(read_record().phase, MatchPhase::kAborted); });
}

}  // namespace
}  // namespace tickwire::test
