// Open bugs in what becomes of a match's result. README.md lists them under "Known issues".
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class ResultKnownIssueTest : public ResultTest {
 protected:
  void set_member_conditions(const NodeConditions& conditions) {
    for (const ReplicaEndpoint& member :
         {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
      get_node(member).set_conditions(conditions);
    }
  }
};

TEST_F(ResultKnownIssueTest, IdStaysTakenIfAllKeysAreLostWhileItsHoldersAreDown) {
  play_match();
  end_match();
  std::ranges::for_each(find_holders(), &SimulatedNode::kill);
  delete_all_keys();
  cluster->run_for(15s);
  const Status status = get_error(GetMatchRequest{"m"}, find_uninvolved_node(match));
  expect_known_failure([&] { EXPECT_NE(status.get_code(), StatusCode::kNotFound); });
}

TEST_F(ResultKnownIssueTest, ConfirmedCreationOutlivesTheLossOfAllKeysAndOfPower) {
  start_cluster({.cluster = {.node_count = 3}});
  create_match("m");
  restart_cluster_after_power_loss();
  delete_all_keys();
  cluster->run_for(20s);
  const Status status = get_error(GetMatchRequest{"m"});
  expect_known_failure([&] { EXPECT_NE(status.get_code(), StatusCode::kNotFound); });
}

TEST_F(ResultKnownIssueTest, ReplicasThatAreCutOffFromEverythingAgreeOnTheAbort) {
  play_match();
  set_member_conditions({.is_partitioned = true});
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 40s));
  const ControlResponse response =
      cluster->call_node(get_node_index(match.primary), GetMatchRequest{"m"});
  const auto* const status = std::get_if<MatchStatus>(&response.body);
  expect_known_failure(
      [&] { EXPECT_TRUE(status == nullptr || status->summary.phase == MatchPhase::kAborted); });
}

TEST_F(ResultKnownIssueTest, MissingNodesNamesDisksThatWereRestoredFromBackups) {
  play_match();
  stop_cluster();
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    get_node(member).restore_stale_disk();
  }
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  ASSERT_LT(result.last_tick, live_events.back().tick);
  ASSERT_TRUE(result.may_lack_events);
  expect_known_failure(
      [&] { EXPECT_THAT(result.missing_nodes, testing::Not(testing::IsEmpty())); });
}

TEST_F(ResultKnownIssueTest, AcknowledgedCommandOutlivesAPowerLossOfTheCluster) {
  play_match();
  const Tick tick = call<AppliedTick>(SendCommandRequest{"m", "no effect"}).tick;
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  expect_known_failure([&] { EXPECT_GE(result.last_tick, tick); });
}

TEST_F(ResultKnownIssueTest, MatchOutlivesTheLossOfTheStoresRevisions) {
  start_cluster({.cluster = {.node_count = 6}});
  // The writes of the recovery must not reach the record's revision.
  for (int index = 0; index < 100; ++index) {
    get_store_data().execute(
        {.kind = StoreRequest::Kind::kCompareAndSwap, .key = "unrelated/" + std::to_string(index)});
  }
  play_match_on_cluster();
  get_store_data() = {};
  cluster->run_for(20s);
  ASSERT_TRUE(has_record());
  expect_known_failure([&] { EXPECT_EQ(read_record().phase, MatchPhase::kRunning); });
}

TEST_F(ResultKnownIssueTest, ResultOutlivesThreeDisksThatAreDestroyedWithinFourSeconds) {
  play_match();
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->wipe_disk();
    cluster->run_for(2s);
  }
  cluster->run_for(20s);
  const Status status = get_error(GetResultRequest{"m"}, find_uninvolved_node(match));
  expect_known_failure([&] { EXPECT_TRUE(status.is_ok()); });
}

class EarlyStopKnownIssueTest : public ResultTest {
 protected:
  // Models SIGINT: each node exits under the condition of WorkerThread::can_exit_loop.
  void interrupt_nodes() {
    const auto stop_idle_nodes = [&] {
      bool is_any_node_running = false;
      for (int index = 0; index < cluster->get_node_count(); ++index) {
        SimulatedNode& node = cluster->get_node(index);
        if (node.is_running() && node.get_worker_stats().unstarted_match_count == 0) {
          node.shut_down();
        }
        is_any_node_running |= node.is_running();
      }
      return !is_any_node_running;
    };
    // The pauses make the primary's timers up to 2 ms late. With exact timers, it does not update
    // its followers between the time when they become overdue and tick 1.
    for (int pause_count = 0; !cluster->run_until(stop_idle_nodes, 200us); ++pause_count) {
      ASSERT_LT(pause_count, 100);
      get_node(match.primary).set_conditions({.is_paused = true});
      cluster->run_for(2ms);
      get_node(match.primary).set_conditions({});
    }
  }

  // Stops all nodes right after a creation, and restarts them without the match's record and claim.
  StatusCode read_match_after_early_stop(int tick_rate, Duration stop_delay) {
    start_cluster({.cluster = {.node_count = 3}});
    MatchSpec spec = make_test_spec("m");
    spec.tick_rate = tick_rate;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(stop_delay);
    interrupt_nodes();
    for (const std::string& key : {get_match_key("m"), get_claim_key("m")}) {
      for (const StoreEntry& entry : list_keys(key)) {
        delete_key(entry.key);
      }
    }
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).restart();
    }
    cluster->run_for(20s);
    return get_error(GetMatchRequest{"m"}).get_code();
  }
};

// The standbys exit at once, and the primary appends no frame once all of them are overdue.
TEST_F(EarlyStopKnownIssueTest, MatchWithALowTickRateOutlivesAStopAndTheLossOfItsRecord) {
  std::vector<StatusCode> status_codes;
  for (Duration stop_delay = 0ms; stop_delay < 50ms; stop_delay += 5ms) {
    ASSERT_EQ(read_match_after_early_stop(/*tick_rate=*/60, stop_delay), StatusCode::kOk);
    status_codes.push_back(read_match_after_early_stop(/*tick_rate=*/20, stop_delay));
  }
  expect_known_failure(
      [&] { EXPECT_THAT(status_codes, testing::Each(testing::Ne(StatusCode::kNotFound))); });
}

}  // namespace
}  // namespace tickwire::test
