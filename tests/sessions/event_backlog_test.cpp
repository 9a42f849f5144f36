// More events than a link carries at once: they must use the link well, and starve nothing else.
#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

// The backend command "large N" emits N events of the greatest size, to each audience in turn.
class LargeEventGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    const std::array audiences{Audience{}, Audience::of_group(1), Audience::of_player(1)};
    const std::size_t count = std::stoul(std::string(command.substr(command.find(' '))));
    for (std::size_t index = 0; index < count; ++index) {
      context.emit_event(get_test_schema().echo_event,
                         Bytes(kMaxEventBytes, static_cast<std::byte>(index)),
                         audiences[index % audiences.size()]);
    }
  }
};

// Emits 3,000 events of 16 bytes in each of `tick_count` ticks.
void emit_storms(SessionCluster& cluster, int tick_count) {
  for (int count = 0; count < tick_count; ++count) {
    cluster.backend_commands = {make_event_storm_command(3000)};
    cluster.run_for(17ms);
  }
}

// Runs for `duration`, and returns the longest time without a view or an input acknowledgement.
Duration measure_longest_gap(SessionCluster& cluster, SessionClient& client, Duration duration) {
  InputSequence acknowledged = client.connection.get_acknowledged_input();
  TimePoint acknowledgement_time = cluster.now;
  Duration gap{};
  cluster.run_until(
      [&] {
        if (std::exchange(acknowledged, client.connection.get_acknowledged_input()) !=
            client.connection.get_acknowledged_input()) {
          acknowledgement_time = cluster.now;
        }
        gap = std::max(gap, cluster.now - std::min(acknowledgement_time, client.views.back().time));
        return false;
      },
      duration);
  return gap;
}

class LowRateLinkBacklogTest : public testing::TestWithParam<double> {};

// Each new primary is a replica that did not exist when the backlog began.
TEST_P(LowRateLinkBacklogTest, ClientFollowsEachNewPrimary) {
  SessionCluster cluster(make_spec(20), 2, make_test_game<LargeEventGame>());
  cluster.step = 2ms;
  SessionClient& client =
      cluster.join_client("alice", {.rtt_ms = 160, .downlink_kbit_s = GetParam()});
  cluster.backend_commands = {"large " + std::to_string(static_cast<int>(GetParam() * 4))};
  cluster.run_for(1s);
  for (int count = 0; count < 5; ++count) {
    cluster.fail_over();
    cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()));
    EXPECT_LT(measure_longest_gap(cluster, client, 2s), 1s);
    ASSERT_EQ(client.views.back().term, cluster.term);
  }
  cluster.is_saving = false;
  cluster.run_for(12s);
  EXPECT_TRUE(client.is_connected());
  EXPECT_TRUE(client.events == cluster.list_expected_events(client));
}

INSTANTIATE_TEST_SUITE_P(KbitPerSecond, LowRateLinkBacklogTest, testing::Values(150, 300, 600));

TEST(EventBacklogTest, BurstOfTwoMegabytesNearlyFillsTheDefaultLink) {
  for (const LossModel model : {LossModel::kOutage, LossModel::kUniform}) {
    SessionCluster cluster(make_spec(20, 0));
    SessionClient& client = cluster.join_client("alice", {.rtt_ms = 120, .loss_model = model});
    const TimePoint start_time = cluster.now;
    emit_storms(cluster, 40);
    EXPECT_LT(measure_longest_gap(cluster, client, 3s), 250ms);
    ASSERT_TRUE(client.events == cluster.list_expected_events(client));
    // The datagrams alone take 1.8 s.
    EXPECT_LT(client.event_times.back() - start_time, 2700ms);
  }
}

TEST(EventBacklogTest, QueueOfOneDatagramIsNotFlooded) {
  SessionCluster cluster(make_spec(20, 0));
  SessionClient& client = cluster.join_client("alice", {.downlink_kbit_s = 600, .queue_ms = 30});
  emit_storms(cluster, 8);
  cluster.run_for(1s);
  EXPECT_LT(measure_downlink(cluster, client.address, 3s).byte_count, 2 * 3 * 75'000);
  cluster.run_for(6s);
  expect_complete_history(cluster, client);
}

TEST(EventBacklogTest, BacklogOutlastsTheSessionTimeoutAtTheEndOfAMatch) {
  SessionCluster cluster(make_spec(20, 0));
  cluster.step = 2ms;
  SessionClient& client = cluster.join_client("alice", {.downlink_kbit_s = 300});
  emit_storms(cluster, 8);
  cluster.backend_commands = {"finish"};
  cluster.run_for(50ms);
  const TimePoint end_time = cluster.now;
  cluster.close(DisconnectReason::kMatchEnded);
  // The datagrams alone take 12 s. Three replicas that each sent them would take far longer.
  EXPECT_EQ(wait_for_disconnect(cluster, client, 20s), DisconnectReason::kMatchEnded);
  EXPECT_GT(cluster.now - end_time, kSessionTimeout);
  EXPECT_TRUE(client.events == cluster.list_expected_events(client));
}

}  // namespace
}  // namespace tickwire::test
