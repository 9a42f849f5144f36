// Copies that are less complete than others, or that hold frames that the match never had.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StaleCopyTest : public ResultTest {
 protected:
  void set_peer_partition(const std::vector<SimulatedNode*>& nodes, bool is_partitioned) {
    for (SimulatedNode* node : nodes) {
      node->set_conditions({.is_partitioned_from_peers = is_partitioned});
    }
  }

  // Leaves the first primary with a copy that ends the match at its last tick, but in term 1 and
  // with another result. Returns the nodes of the last members.
  std::vector<SimulatedNode*> end_match_with_forked_copy() {
    play_match({.cluster = {.node_count = 5}});
    SimulatedNode& deposed = get_node(match.primary);
    deposed.kill();
    cluster->run_for(2s);
    call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.standbys.at(0)));
    cluster->run_for(1s);
    std::vector<SimulatedNode*> members = find_holders();
    deposed.restart();
    cluster->run_for(1s);
    deposed.kill();
    edit_copy(deposed, [&](ArchiveSummary& summary) {
      summary.position.tick = read_record().min_tick;
      summary.is_over = true;
      summary.result = "fork";
    });
    return members;
  }
};

TEST_F(StaleCopyTest, CopyOfADeposedPrimaryAtTheLastTickIsNeitherServedNorDuplicated) {
  const std::vector<SimulatedNode*> members = end_match_with_forked_copy();
  set_peer_partition(members, true);
  get_node(match.primary).restart();
  cluster->run_for(20s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}, get_node_index(match.primary)).get_code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(count_files(".twa"), 4);
  set_peer_partition(members, false);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StaleCopyTest, RecordWithoutTheLastTermDoesNotServeTheCopyOfADeposedPrimary) {
  const std::vector<SimulatedNode*> members = end_match_with_forked_copy();
  MatchConfig config = read_record();
  config.incarnation = 0;
  config.complete_position.reset();
  config.archive_copies.clear();
  write_record(config);
  std::ranges::for_each(members, &SimulatedNode::kill);
  get_node(match.primary).restart();
  cluster->run_for(5s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}, get_node_index(match.primary)),
              is_error(StatusCode::kUnavailable, "complete copy"));
  members.front()->restart();
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StaleCopyTest, RecordRestoredFromADeposedPrimaryDoesNotClaimItsEnd) {
  const std::vector<SimulatedNode*> members = end_match_with_forked_copy();
  std::ranges::for_each(members, &SimulatedNode::kill);
  delete_all_keys();
  get_node(match.primary).restart();
  cluster->run_for(20s);
  const auto result = call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary));
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_TRUE(result.may_lack_events);
}

TEST_F(StaleCopyTest, HolderDoesNotUnlistMoreCompleteCopies) {
  play_match();
  SimulatedNode& stale_node = stop_first_standby();
  std::ignore = get_error(SendCommandRequest{"m", "throw"}, get_node_index(match.primary));
  cluster->run_for(2min);
  const std::vector<SimulatedNode*> members = find_holders();
  const std::vector<ArchiveCopy> complete_copies = read_record().archive_copies;
  stale_node.restart();
  set_peer_partition(members, true);
  EXPECT_FALSE(cluster->run_until(
      [&] {
        return !std::ranges::all_of(complete_copies,
                                    [config = read_record()](const ArchiveCopy& copy) {
                                      return std::ranges::count(config.archive_copies, copy) > 0;
                                    });
      },
      20s));

  // Its own side of the partition is told that more may exist.
  const int node_index = get_node_index(match.standbys.at(0));
  ASSERT_GT(read_record().archive_copies.size(), members.size());
  const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
  EXPECT_THAT(result.missing_nodes, testing::SizeIs(3));
  EXPECT_TRUE(result.may_lack_events);
  EXPECT_FALSE(read_page(live_events.size() - 100, node_index).is_last_page);
  EXPECT_EQ(get_error(ReadEventsRequest{"m", live_events.size()}, node_index).get_code(),
            StatusCode::kUnavailable);

  set_peer_partition(members, false);
  EXPECT_THAT(expect_complete_archive().missing_nodes, IsEmpty());
}

TEST_F(StaleCopyTest, CopyOfADeposedPrimaryDoesNotStandInForThoseOfAnAbortedMatch) {
  play_match();
  get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(3s);
  std::ignore = get_error(SendCommandRequest{"m", "throw"}, get_node_index(match.standbys.at(0)));
  const auto lists_deposed_copy = [&] {
    return std::ranges::count(read_record().archive_copies, match.primary.worker,
                              &ArchiveCopy::worker) > 0;
  };
  ASSERT_TRUE(cluster->run_until(lists_deposed_copy, 10s));
  EXPECT_EQ(get_error(ReadEventsRequest{"m", live_events.size()}, get_node_index(match.primary))
                .get_code(),
            StatusCode::kUnavailable);
}

TEST_F(StaleCopyTest, AbortedResultOutlivesTheOnlyLongestCopy) {
  play_match();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(100ms);
  MatchConfig config = read_record();
  ArchiveCopy& longest = config.archive_copies.at(0);
  ++longest.position.tick;
  cluster->find_node(longest.worker.node).wipe_disk();
  write_record(config);
  cluster->run_for(10s);
  EXPECT_THAT(expect_complete_archive().missing_nodes, ElementsAre(longest.worker.node));
}

TEST_F(StaleCopyTest, PrimaryThatEndsBeforeMinTickDoesNotClaimACompleteResult) {
  play_match();
  // As if this replica had won a takeover, and had not appended the frames that it had fetched.
  MatchConfig config = read_record();
  config.phase = MatchPhase::kAborted;
  config.min_tick = 1'000'000;
  write_record(config);
  cluster->run_for(10s);
  EXPECT_TRUE(expect_complete_archive().may_lack_events);
}

TEST_F(StaleCopyTest, MissingNodesOmitsMembersThatHavePassedTheirCopiesOn) {
  play_match();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(1s);
  std::ranges::for_each(find_holders(), &SimulatedNode::start_drain);
  cluster->run_for(20s);
  ASSERT_THAT(read_record().archive_copies,
              testing::Each(testing::Truly([&](const ArchiveCopy& copy) {
                return cluster->find_node(copy.worker.node).is_running();
              })));
  EXPECT_THAT(expect_complete_archive().missing_nodes, IsEmpty());
}

TEST_F(StaleCopyTest, MatchThatEndedAfterTheBackupIsReportedAsEnded) {
  // With a delay, the nodes without a copy abort the match first.
  for (const Duration holder_delay : {0s, 30s}) {
    SCOPED_TRACE(to_seconds(holder_delay));
    live_events.clear();
    play_match();
    const MemoryStore backup = get_store_data();
    end_match();
    const std::vector<SimulatedNode*> holders = find_holders();
    get_store_data() = backup;
    restart_cluster_after_power_loss();
    std::ranges::for_each(holders, &SimulatedNode::kill);
    cluster->run_for(holder_delay);
    std::ranges::for_each(holders, &SimulatedNode::restart);
    cluster->run_for(5s);
    const MatchResult result = expect_complete_archive();
    EXPECT_EQ(result.phase, MatchPhase::kEnded);
    EXPECT_EQ(result.end_reason, "");
    EXPECT_FALSE(result.may_lack_events);
  }
}

}  // namespace
}  // namespace tickwire::test
