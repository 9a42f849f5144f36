// What becomes of a result after several faults at once, at the limits of the failure model.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using ResultLimitTest = ResultTest;

TEST_F(ResultLimitTest, IdStaysTakenInRecoveryModeIfTheStoreIsLostWhileItsHoldersAreDown) {
  play_match();
  end_match();
  std::ranges::for_each(find_holders(), &SimulatedNode::kill);
  get_store_data().clear();
  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  cluster->run_for(15s);
  const Status status = get_error(GetMatchRequest{"m"}, find_uninvolved_node(match));
  EXPECT_THAT(status, is_error(StatusCode::kUnavailable, "recovery mode"));
}

TEST_F(ResultLimitTest, ConfirmedCreationOutlivesTheLossOfTheStoreAndOfPower) {
  start_cluster({.cluster = {.node_count = 3}});
  create_match("m");
  restart_cluster_after_power_loss();
  get_store_data().clear();
  cluster->run_for(20s);
  const Status status = get_error(GetMatchRequest{"m"});
  EXPECT_NE(status.get_code(), StatusCode::kNotFound);
}

TEST_F(ResultLimitTest, MatchWhoseReplicasArePartitionedFromEverythingIsUnresolvedAndContinues) {
  play_match();
  set_member_conditions({.is_partitioned = true});
  ASSERT_TRUE(cluster->run_until([&] { return read_row()->is_unresolved; }, 40s));
  set_member_conditions({});
  cluster->run_for(10s);
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).summary.phase, MatchPhase::kRunning);
  EXPECT_FALSE(read_row()->is_unresolved);
}

TEST_F(ResultLimitTest, ResultFromDisksThatWereRestoredFromBackupsSaysThatItMayLackEvents) {
  play_match();
  stop_cluster();
  for (const ReplicaEndpoint& member : list_members(read_record())) {
    get_node(member).restore_stale_disk();
  }
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  ASSERT_LT(result.last_tick, live_events.back().tick);
  EXPECT_TRUE(result.may_lack_events);
}

TEST_F(ResultLimitTest, AcknowledgedCommandOutlivesAPowerLossOfTheCluster) {
  play_match();
  const Tick tick = call<AppliedTick>(SendCommandRequest{"m", "no effect"}).tick;
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_GE(result.last_tick, tick);
}

TEST_F(ResultLimitTest, AcknowledgedInputOutlivesAPowerLossOfTheCluster) {
  play_match();
  SimulatedClient& player = join_match({"m", "player"});
  InputSequence input_count = 0;
  player.set_input_source([&] {
    ++input_count;
    return Input();
  });
  set_member_conditions({.fsync_delay = 300ms});
  cluster->run_for(1s);
  const Client& client = player.get_client();
  const InputSequence sequence = input_count;
  const Tick tick_before_input = client.get_view().get_tick();
  ASSERT_TRUE(
      cluster->run_until([&] { return client.get_acknowledged_sequence() > sequence; }, 1s));
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  const MatchResult result = expect_complete_archive();
  EXPECT_GT(result.last_tick, tick_before_input);
}

TEST_F(ResultLimitTest, InputsOfAMatchWithoutEventsAreAcknowledgedSoonButOnlyFromTwoDisks) {
  start_cluster({.cluster = {.node_count = 3}});
  MatchSpec spec = make_test_spec("m");
  spec.parameters["event_interval_ticks"] = 0.0;
  match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  SimulatedClient& player = join_match({"m", "player"});
  InputSequence input_count = 0;
  player.set_input_source([&] {
    ++input_count;
    return Input();
  });
  const Client& client = player.get_client();
  EXPECT_FALSE(cluster->run_until(
      [&] { return input_count > client.get_acknowledged_sequence() + 12; }, 3s));

  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({.fsync_delay = 3s});
  }
  cluster->run_for(200ms);
  const InputSequence sequence = client.get_acknowledged_sequence();
  const Tick view_tick = client.get_view().get_tick();
  cluster->run_for(2500ms);  // More inputs than a client resends.
  EXPECT_EQ(client.get_acknowledged_sequence(), sequence);
  EXPECT_GE(client.get_view().get_tick(), view_tick + 145);
  EXPECT_GE(input_count, sequence + 145);

  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({});
  }
  cluster->run_for(1s);
  EXPECT_LE(input_count, client.get_acknowledged_sequence() + 12);
}

TEST_F(ResultLimitTest, EndThatAStandbyReportsAcknowledgesTheReplicatedInputs) {
  play_match();
  SimulatedClient& player = join_match({"m", "player"});
  set_member_conditions({.fsync_delay = 400ms});
  InputSequence input_count = 0;
  player.set_input_source([&] {
    ++input_count;
    return Input();
  });
  cluster->run_for(1s);
  const InputSequence replicated_input = input_count;
  cluster->run_for(150ms);
  const Client& client = player.get_client();
  ASSERT_LT(client.get_acknowledged_sequence(), replicated_input);

  get_node(match.primary).set_conditions({.blocks_client_output = true, .fsync_delay = 400ms});
  call<AppliedTick>(EndMatchRequest{"m"});
  get_node(match.primary).kill();
  ASSERT_TRUE(cluster->run_until(
      [&] { return client.get_disconnect_reason() == DisconnectReason::kMatchEnded; }, 5s));
  EXPECT_GE(client.get_acknowledged_sequence(), replicated_input);
}

TEST_F(ResultLimitTest, MatchOutlivesTheLossOfTheStore) {
  start_cluster({.cluster = {.node_count = 6}});
  play_match_on_cluster();
  get_store_data().clear();
  cluster->run_for(20s);
  ASSERT_TRUE(has_record());
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

TEST_F(ResultLimitTest, ResultOutlivesThreeDisksThatAreDestroyedWithinFourSeconds) {
  play_match();
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->wipe_disk();
    cluster->run_for(2s);
  }
  cluster->run_for(20s);
  const Status status = get_error(GetResultRequest{"m"}, find_uninvolved_node(match));
  EXPECT_TRUE(status.is_ok());
}

class EarlyStopTest : public ResultTest {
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

  // Stops all nodes right after a creation, and restarts them without the match's row.
  StatusCode read_match_after_early_stop(int tick_rate, Duration stop_delay) {
    start_cluster({.cluster = {.node_count = 3}});
    MatchSpec spec = make_test_spec("m");
    spec.tick_rate = tick_rate;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(stop_delay);
    interrupt_nodes();
    get_store_data().delete_match("m");
    restart_stopped_nodes();
    cluster->run_for(20s);
    return get_error(GetMatchRequest{"m"}).get_code();
  }
};

// The standbys exit at once, and the primary appends no frame once all of them are overdue.
TEST_F(EarlyStopTest, MatchWithALowTickRateOutlivesAStopAndTheLossOfItsRecord) {
  std::vector<StatusCode> status_codes;
  for (Duration stop_delay = 0ms; stop_delay < 50ms; stop_delay += 5ms) {
    ASSERT_EQ(read_match_after_early_stop(/*tick_rate=*/60, stop_delay), StatusCode::kOk);
    status_codes.push_back(read_match_after_early_stop(/*tick_rate=*/20, stop_delay));
  }
  EXPECT_THAT(status_codes, testing::Each(testing::Ne(StatusCode::kNotFound)));
}

}  // namespace
}  // namespace tickwire::test
