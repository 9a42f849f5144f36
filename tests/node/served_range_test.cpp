// An acknowledgement covers only the revision of the result that the backend has read.
#include "node/result_fixture.h"
#include "node/result_pages.h"

namespace tickwire::test {
namespace {

class ServedRangeTest : public ResultTest {
 protected:
  // Reads the result of an aborted match from a stale copy, and then restarts its last primary.
  void SetUp() override {
    play_match({.cluster = {.node_count = 6}, .outbox_retention = 1min});
    SimulatedNode& stale_node = stop_first_standby();
    const MatchConfig config = read_record();
    for (const ReplicaEndpoint& member : list_members(config)) {
      get_node(member).lose_power();
    }
    stale_node.restart();
    cluster->run_for(40s);
    stale_node_index = get_node_index(match.standbys.at(0));
    stale_result = read_result();
    ASSERT_LT(stale_result.last_tick, live_events.back().tick);
    get_node(config.primary).restart();
    cluster->run_for(1s);
  }

  MatchResult read_result() { return call<MatchResult>(GetResultRequest{"m"}, stale_node_index); }

  Status acknowledge_result(std::optional<std::uint64_t> revision) {
    return get_error(AcknowledgeResultRequest{.match_id = "m", .result_revision = revision},
                     stale_node_index);
  }

  int stale_node_index = 0;
  MatchResult stale_result;
};

TEST_F(ServedRangeTest, CopyThatReturnsBetweenTheReadAndTheAcknowledgementIsKept) {
  for (const auto& revision : {std::optional(stale_result.result_revision), {}, {}}) {
    EXPECT_THAT(acknowledge_result(revision), is_error(StatusCode::kFailedPrecondition, "again"));
  }
  cluster->run_for(2min);  // Beyond the retention.
  EXPECT_EQ(read_result_page(*cluster, live_events.size(), stale_node_index).events.at(0).event,
            live_events.back());
}

// The store counts the changes of the result from the start again.
TEST_F(ServedRangeTest, RevisionNamesNoOtherContentAfterTheStoreHasLostItsRows) {
  cluster->get_node(stale_node_index).set_conditions({.blocks_store = true});
  get_store_data().clear();
  cluster->run_for(10s);
  cluster->get_node(stale_node_index).set_conditions({});
  cluster->run_for(5s);
  ASSERT_GE(read_result().last_tick, live_events.back().tick);
  const ReadEventsRequest read{.match_id = "m", .result_revision = stale_result.result_revision};
  EXPECT_EQ(get_error(read, stale_node_index).get_code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(acknowledge_result(stale_result.result_revision).get_code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(ServedRangeTest, ReturnedCopyIsKeptIfOnlyItsResultWasRead) {
  ASSERT_GE(read_result().last_tick, live_events.back().tick);
  read_page(1, stale_node_index);
  EXPECT_EQ(acknowledge_result(std::nullopt).get_code(), StatusCode::kFailedPrecondition);
}

TEST_F(ServedRangeTest, DecodedPageCountsAsTheLastOnlyIfItHasTheLastEvent) {
  const std::uint64_t revision = read_result().result_revision;
  ReadEventsRequest read{.match_id = "m",
                         .first_sequence = live_events.size() - 1,
                         .limit = 1,
                         .result_revision = revision,
                         .is_decoded = true};
  EXPECT_FALSE(call<EventPage>(read, stale_node_index).is_last_page);
  EXPECT_EQ(acknowledge_result(std::nullopt).get_code(), StatusCode::kFailedPrecondition);
  read.limit = kMaxPageSize;
  EXPECT_TRUE(call<EventPage>(read, stale_node_index).is_last_page);
  EXPECT_TRUE(acknowledge_result(std::nullopt).is_ok());
}

TEST_F(ServedRangeTest, ReturnedCopyIsAcknowledgedIfItsEventsAndResultWereRead) {
  read_result();
  read_result_page(*cluster, live_events.size(), stale_node_index);
  EXPECT_TRUE(acknowledge_result(std::nullopt).is_ok());
}

TEST_F(ServedRangeTest, RevisionOfTheReturnedCopyCanBeAcknowledged) {
  EXPECT_TRUE(acknowledge_result(read_result().result_revision).is_ok());
  cluster->run_for(10s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}, stale_node_index),
              is_error(StatusCode::kNotFound, "acknowledged"));
}

// The parameter is true if the store is full during the first read.
class ServedRangeAfterRestoreTest : public ResultTest, public testing::WithParamInterface<bool> {
 protected:
  // Reads the result from the members of a backup, and then restarts the last members.
  void SetUp() override {
    play_match();
    const MatchConfig first = read_record();
    const Bytes backup = create_backup();
    // The primary is last, so that none of these copies has a later term than the backup.
    for (const ReplicaEndpoint& member : {first.standbys[0], first.standbys[1], first.primary}) {
      get_node(member).kill();
      cluster->run_for(5s);
    }
    const MatchConfig last = read_record();
    call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(last.primary));
    cluster->run_for(1s);
    stop_cluster();
    get_store_data().restore_backup(backup);
    const auto restart_members = [&](const MatchConfig& config) {
      for (const ReplicaEndpoint& member : list_members(config)) {
        get_node(member).restart();
      }
    };
    restart_members(first);
    cluster->run_for(20s);
    node_index = get_node_index(first.primary);
    get_store_data().set_full(GetParam());
    const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
    get_store_data().set_full(false);
    ASSERT_EQ(result.phase, MatchPhase::kUnresolved);
    ASSERT_TRUE(result.may_lack_events);

    restart_members(last);
    cluster->run_for(3s);
  }

  Status acknowledge_result() { return get_error(AcknowledgeResultRequest{"m"}, node_index); }

  int node_index = 0;
};

TEST_P(ServedRangeAfterRestoreTest, CopyOfMembersThatTheBackupDoesNotNameIsKept) {
  EXPECT_EQ(acknowledge_result().get_code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_P(ServedRangeAfterRestoreTest, CopyWithTheEndIsKeptIfOnlyItsEventsWereRead) {
  ASSERT_TRUE(read_page(live_events.size(), node_index).is_last_page);
  EXPECT_EQ(acknowledge_result().get_code(), StatusCode::kFailedPrecondition);
}

TEST_P(ServedRangeAfterRestoreTest, CopyWithTheEndIsAcknowledgedIfItsResultWasRead) {
  expect_complete_archive();
  EXPECT_TRUE(acknowledge_result().is_ok());
  cluster->run_for(10s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(FullStates, ServedRangeAfterRestoreTest, testing::Bool());

using FullStoreResultTest = ResultTest;

TEST_F(ResultTest, DecodedReadOfTheLastEventPermitsTheAcknowledgementWhileANodeIsMissing) {
  play_match();
  const auto block_store = [&](const ReplicaEndpoint& replica) {
    get_node(replica).set_conditions({.blocks_store = true});
  };
  get_node(match.standbys[0]).set_conditions({.fsync_delay = 1h});
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(10)});
  stop_cluster();
  get_node(match.standbys[0]).set_conditions({});
  restart_stopped_nodes();
  block_store(match.primary);
  block_store(match.standbys[1]);
  cluster->run_for(30s);
  const int node_index = find_uninvolved_node(match);
  const auto first_result = call<MatchResult>(GetResultRequest{"m"}, node_index);
  get_node(match.primary).set_conditions({});
  cluster->run_for(10s);
  const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
  ASSERT_EQ(result.phase, MatchPhase::kAborted);
  ASSERT_GT(result.last_tick, first_result.last_tick);
  ASSERT_THAT(result.missing_nodes, testing::SizeIs(1));
  ASSERT_FALSE(get_error(AcknowledgeResultRequest{"m"}, node_index).is_ok());
  call<EventPage>(
      ReadEventsRequest{.match_id = "m", .first_sequence = live_events.size(), .is_decoded = true},
      node_index);
  EXPECT_EQ(get_error(AcknowledgeResultRequest{"m"}, node_index).get_message(), "");
}

TEST_F(ResultTest, IncompleteResultIsNotServedUntilItsReadIsRecorded) {
  play_match();
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{.drops_request = std::holds_alternative<StoreRecordRead>(request)};
  });
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kUnavailable);
  EXPECT_EQ(get_error(ReadEventsRequest{"m"}).get_code(), StatusCode::kUnavailable);
  cluster->get_store().set_interceptor({});
  EXPECT_TRUE(expect_complete_archive().may_lack_events);
}

TEST_F(FullStoreResultTest, ResultThatMayLackEventsIsReadableWhileTheStoreIsFull) {
  play_match();
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  get_store_data().set_full(true);
  EXPECT_TRUE(expect_complete_archive().may_lack_events);
  get_store_data().set_full(false);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "acknowledged"));
}

TEST_F(FullStoreResultTest, ResultWithMissingNodesIsReadableWhileTheStoreIsFull) {
  play_match();
  restart_cluster_after_power_loss();
  get_node(match.primary).kill();
  cluster->run_for(40s);
  const int node_index = find_uninvolved_node(match);
  get_store_data().set_full(true);
  EXPECT_TRUE(get_error(GetResultRequest{"m"}, node_index).is_ok());
  get_store_data().set_full(false);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes,
              testing::SizeIs(1));
}

}  // namespace
}  // namespace tickwire::test
