// Copies that are less complete than others, or that hold frames that the match never had.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;

class StaleCopyTest : public UploadTest {
 protected:
  // Leaves the first primary with a copy that ends the match at its last tick, but in term 1 and
  // with another result. Returns the nodes of the last members.
  std::vector<SimulatedNode*> end_match_with_forked_copy() {
    play_match({.cluster = {.node_count = 5}});
    SimulatedNode& deposed = get_node(match.primary);
    deposed.kill();
    cluster->run_for(2s);
    block_uploads();
    submit_end_request(get_node_index(match.standbys.at(0)));
    cluster->run_for(1s);
    std::vector<SimulatedNode*> members = find_holders();
    deposed.set_conditions({.is_partitioned = true});
    deposed.restart();
    cluster->run_for(1s);
    deposed.kill();
    deposed.set_conditions({});
    edit_copy(deposed, [&](MatchExport& copy) {
      copy.summary.position.tick = read_record().min_tick;
      copy.summary.is_over = true;
      copy.summary.result = "fork";
    });
    std::ranges::for_each(members, &SimulatedNode::kill);
    cluster->get_store().set_interceptor({});
    return members;
  }
};

TEST_F(StaleCopyTest, CopyOfADeposedPrimaryAtTheLastTickIsNotServed) {
  const std::vector<SimulatedNode*> members = end_match_with_forked_copy();
  get_node(match.primary).restart();
  cluster->run_for(20s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}, get_node_index(match.primary)),
              is_error(StatusCode::kUnavailable, "complete copy"));
  members.front()->restart();
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StaleCopyTest, RecordRestoredFromADeposedPrimaryDoesNotClaimItsEnd) {
  end_match_with_forked_copy();
  stop_cluster();
  get_store_data().clear();
  get_node(match.primary).restart();
  cluster->run_for(20s);
  const auto result = call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary));
  EXPECT_EQ(result.phase, MatchPhase::kUnresolved);
  EXPECT_TRUE(result.may_lack_events);
  restart_stopped_nodes();
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StaleCopyTest, StaleCopyDoesNotReplaceMoreCompleteOnes) {
  play_match();
  SimulatedNode& stale_node = stop_first_standby();
  std::ignore = get_error(SendCommandRequest{"m", "throw"}, get_node_index(match.primary));
  cluster->run_for(2min);
  const std::uint64_t revision = read_row()->result_revision;
  for (SimulatedNode* member : find_holders()) {
    member->set_conditions({.is_partitioned_from_peers = true});
  }
  stale_node.restart();
  cluster->run_for(20s);
  const MatchResult result = expect_complete_archive();
  EXPECT_THAT(result.missing_nodes, IsEmpty());
  EXPECT_EQ(result.result_revision, revision);
}

TEST_F(StaleCopyTest, CopyOfADeposedPrimaryDoesNotStandInForThoseOfAnAbortedMatch) {
  play_match();
  const int deposed_index = get_node_index(match.primary);
  cluster->get_store().set_interceptor([=](int node_index, const StoreRequest& request) {
    return StoreRequestFault{.drops_request =
                                 node_index != deposed_index && count_page_bytes(request) > 0};
  });
  // The first command returns just after a tick. The partition starts between the second one's
  // quorum read and its tick.
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(0)}, deposed_index);
  cluster->submit_request(deposed_index, SendCommandRequest{"m", make_event_storm_command(100)},
                          [](const ControlResponse&) {});
  cluster->run_for(3ms);
  get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(3s);
  std::ignore = get_error(SendCommandRequest{"m", "throw"}, get_node_index(match.standbys.at(0)));
  get_node(match.primary).set_conditions({});
  const auto get_result = [&] { return get_store_data().execute(StoreGetMatch{"m"})->result; };
  ASSERT_TRUE(cluster->run_until([&] { return get_result().has_copy; }, 10s));
  const std::string file_name = get_file_name(get_node(match.primary));
  ASSERT_GE(ArchiveReader::open(get_node(match.primary).get_disk(), file_name)->get_event_count(),
            live_events.size() + 100);
  EXPECT_LT(get_result().event_count, live_events.size() + 100);
  EXPECT_EQ(get_error(ReadEventsRequest{"m", get_result().event_count + 1}).get_code(),
            StatusCode::kUnavailable);
}

TEST_F(StaleCopyTest, AbortedResultOutlivesThePrimarysCopy) {
  play_match();
  block_uploads();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(100ms);
  get_node(match.primary).wipe_disk();
  cluster->get_store().set_interceptor({});
  cluster->run_for(10s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kAborted);
}

TEST_F(StaleCopyTest, MissingNodesOmitsMembersThatHaveBeenDrained) {
  play_match();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(1s);
  const auto read_result = [&] { EXPECT_THAT(expect_complete_archive().missing_nodes, IsEmpty()); };
  EXPECT_THAT(drain_nodes(find_holders(), 20s, read_result), testing::Each(is_success()));
}

TEST_F(StaleCopyTest, MatchThatEndedAfterTheBackupIsReportedAsEnded) {
  // With a delay, the nodes without a copy find the match unresolved first.
  for (const Duration holder_delay : {0s, 30s}) {
    SCOPED_TRACE(to_seconds(holder_delay));
    live_events.clear();
    play_match();
    const Bytes backup = create_backup();
    end_match();
    const std::vector<SimulatedNode*> holders = find_holders();
    get_store_data().restore_backup(backup);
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
