#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

// Returns the share of ticks since `first_tick` that applied exactly one input of `player`.
double measure_even_share(SessionCluster& cluster, PlayerIndex player, Tick first_tick) {
  std::map<Tick, int> counts;
  for (const AppliedInput& input : cluster.applied_inputs[player]) {
    counts[input.tick] += input.tick > first_tick ? 1 : 0;
  }
  const auto even_count = std::ranges::count(counts, 1, &std::pair<const Tick, int>::second);
  return static_cast<double>(even_count) /
         static_cast<double>(cluster.get_match().get_tick() - first_tick);
}

TEST(InputLaneTest, EveryInputIsAppliedOnceUnderHeavyLoss) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client(
      "alice", {.reorder_percent = 20, .duplicate_percent = 20, .loss_percent = 30});
  cluster.run_for(5s);
  expect_complete_history(cluster, client);
  EXPECT_GT(client.inputs.size(), 350);
}

TEST(InputLaneTest, AcknowledgementAndSnapshotsWaitForReplication) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  cluster.is_replicating = false;
  const std::size_t replicated_count = cluster.applied_inputs[0].size();
  cluster.run_for(500ms);
  EXPECT_EQ(client.connection.get_acknowledged_input(), replicated_count);
  EXPECT_EQ(client.views.back().tick, cluster.replicated_tick);
  cluster.is_replicating = true;
  expect_complete_history(cluster, client);
}

TEST(InputLaneTest, CongestedServerGetsHalfTheDatagramsAndEveryInput) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  int datagram_count = 0;
  client.drops_uplink = [&](const Address&, ByteSpan) {
    ++datagram_count;
    return false;
  };
  for (const auto& [is_congested, expected_count] : {std::pair(true, 60), {false, 120}}) {
    cluster.get_primary().gateway.set_congested(is_congested);
    cluster.run_for(1s);
    datagram_count = 0;
    cluster.run_for(2s);
    EXPECT_NEAR(datagram_count, expected_count, 12);
  }
  expect_complete_history(cluster, client);
}

TEST(InputLaneTest, UnderTheWorkersLimitAClientSendsAtThatRateAndNoInputIsLate) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  cluster.run_for(5s);
  const std::uint64_t datagram_count = client.connection.get_stats().sent_datagram_count;
  const std::vector<AppliedInput>& inputs = cluster.applied_inputs[client.get_player()];
  const std::size_t first_index = inputs.size();
  cluster.run_for(2s);
  EXPECT_NEAR(client.connection.get_stats().sent_datagram_count - datagram_count, 40, 4);
  for (std::size_t index = first_index; index < inputs.size(); ++index) {
    ASSERT_EQ(inputs[index].tick, inputs[index - 1].tick + 1);
  }
  expect_complete_history(cluster, client);
}

TEST(InputLaneTest, BufferHidesJitter) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice", {.reorder_percent = 0, .loss_percent = 0});
  cluster.run_for(3s);
  const Tick first_tick = cluster.get_match().get_tick();
  cluster.run_for(5s);
  EXPECT_GE(measure_even_share(cluster, client.get_player(), first_tick), 0.99);
  EXPECT_LE(measure_input_delays(cluster, client, cluster.get_tick_time(first_tick)).get_mean(),
            50 + 20);
}

TEST(InputLaneTest, DilationCancelsClockDrift) {
  SessionCluster cluster(make_spec(0, 0), 1);
  cluster.step = 4ms;
  for (const double drift : {0.005, -0.005}) {
    cluster.add_client("player" + std::to_string(cluster.clients.size())).clock_drift = drift;
  }
  cluster.run_for(590s);
  const Tick first_tick = cluster.get_match().get_tick();
  cluster.run_for(10s);
  for (const SessionClient& client : cluster.clients) {
    EXPECT_LE(measure_input_delays(cluster, client, cluster.get_tick_time(first_tick)).get_max(),
              20 + 25);
    EXPECT_GE(measure_even_share(cluster, client.get_player(), first_tick), 0.95);
    const double arriving_tick = to_seconds(cluster.now - 20ms - cluster.kStartTime) * 60;
    EXPECT_NEAR(*client.connection.estimate_arriving_tick(client.get_local_time(cluster.now)),
                arriving_tick, 1);
    EXPECT_GT(client.views.size(), 35900);
  }
}

TEST(InputLaneTest, DelayAndSnapshotRateFollowStepsOfTheRoundTrip) {
  SessionCluster cluster(make_spec(500));
  SessionClient& client = cluster.join_client("alice");
  for (const double rtt_ms : {200, 40}) {
    LinkOptions link = make_clean_link(rtt_ms);
    link.nat = false;
    client.link = LinkModel(link, 1, cluster.now);
    cluster.run_for(4s);
    const TimePoint start_time = cluster.now;
    EXPECT_GE(measure_downlink(cluster, client.address, 1s).snapshot_count, 59);
    EXPECT_LE(measure_input_delays(cluster, client, start_time).get_max(), rtt_ms / 2 + 25);
    EXPECT_NEAR(to_milliseconds(client.connection.get_stats().round_trip_time), rtt_ms, 5);
    EXPECT_NEAR(*client.connection.estimate_arriving_tick(cluster.now),
                (to_seconds(cluster.now - cluster.kStartTime) - rtt_ms / 2000) * 60, 0.5);
  }
}

TEST(InputLaneTest, ClientHitchLeavesNoBurstAndNoDelay) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.is_running = false;
  cluster.run_for(5s);
  client.is_running = true;
  const std::size_t input_count = client.inputs.size();
  const TimePoint start_time = cluster.now;
  cluster.run_for(1s);
  EXPECT_LE(client.inputs.size() - input_count, 63);
  EXPECT_LE(measure_input_delays(cluster, client, start_time).get_max(), 20 + 35);
  expect_complete_history(cluster, client);
}

TEST(InputLaneTest, WithheldInputsDrainAtABoundedRateAndLeaveNoDelay) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.drops_uplink = drop_all;
  cluster.run_for(1s);
  client.drops_uplink = nullptr;
  cluster.run_for(700ms);
  const TimePoint start_time = cluster.now;
  cluster.run_for(500ms);
  EXPECT_LE(measure_input_delays(cluster, client, start_time).get_max(), 20 + 35);
  const std::vector<AppliedInput>& applied = cluster.applied_inputs[0];
  for (std::size_t index = 0; index < applied.size(); ++index) {
    EXPECT_LE(index, applied[index].tick - cluster.get_seat(client).session_tick);
    EXPECT_TRUE(index < 3 || applied[index - 3].tick < applied[index].tick);
  }
}

TEST(InputLaneTest, FullQueueIsReportedAndRecovers) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice", {.uplink_kbit_s = 256, .queue_ms = 500});
  client.link.add_blackout(cluster.now, cluster.now + 4s);
  cluster.run_for(3s);
  EXPECT_EQ(client.connection.get_next_input_time(), kNever);
  EXPECT_EQ(client.connection.submit_input({}, {}, cluster.now).get_status().get_code(),
            StatusCode::kResourceExhausted);
  cluster.run_for(3s);
  const TimePoint start_time = cluster.now;
  cluster.run_for(1s);
  EXPECT_LE(measure_input_delays(cluster, client, start_time).get_percentile(0.5), 50 + 50);
  expect_complete_history(cluster, client);
}

TEST(InputLaneTest, InputsSubmittedAheadOfTimeLeaveNoLastingDelay) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  // As if the server had lost ticks: the client's clock jumps, a little at a time.
  for (int count = 0; count < 20; ++count) {
    client.start_time -= 1h;
    client.clock_drift = 0.05 / 3600;
    cluster.run_for(2ms);
  }
  ASSERT_GT(client.connection.get_stats().unacknowledged_input_count, 40);
  cluster.run_for(5s);
  const TimePoint start_time = cluster.now;
  cluster.run_for(1s);
  EXPECT_LE(measure_input_delays(cluster, client, start_time).get_max(), 20 + 35);
}

TEST(InputLaneTest, CommandsShareTheSequenceAndHaveLimits) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  const auto submit_command = [&](std::size_t size) {
    return client.connection.submit_command(Bytes(size, std::byte{7}), cluster.now);
  };
  EXPECT_EQ(submit_command(kMaxPlayerCommandBytes + 1).get_status().get_code(),
            StatusCode::kInvalidArgument);
  const InputSequence first_sequence = client.inputs.size() + 1;
  for (std::size_t index = 0; index < kMaxPendingCommandCount; ++index) {
    EXPECT_EQ(*submit_command(kMaxPlayerCommandBytes), first_sequence + index);
  }
  EXPECT_EQ(submit_command(0).get_status().get_code(), StatusCode::kResourceExhausted);
  cluster.run_for(100ms);
  EXPECT_TRUE(submit_command(0).is_ok());
  expect_complete_history(cluster, client);
  EXPECT_EQ(std::ranges::count(client.events, Bytes(kMaxPlayerCommandBytes, std::byte{7}),
                               &Event::payload),
            kMaxPendingCommandCount);
}

TEST(InputLaneTest, ValueOutOfRangeIsRefused) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  Input input;
  input.set(get_test_schema().move_y, 4);
  EXPECT_EQ(client.connection.submit_input(input, {}, cluster.now).get_status().get_message(),
            "input field move_y (4) must be in [-3, 3]");
}

}  // namespace
}  // namespace tickwire::test
