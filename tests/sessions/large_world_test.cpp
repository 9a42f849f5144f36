// Worlds of many unchanging objects, which a client must not get again.
#include "sessions/session_checks.h"
#include "snapshot/format/baseline_rule.h"
#include "snapshot/fragments.h"
#include "transport/datagram_sizes.h"
#include "transport/server_message.h"

namespace tickwire::test {
namespace {

// The balls have random positions and do not move.
class StaticGame : public TestGame {
 public:
  using TestGame::TestGame;

  void start(TickContext& context) override {
    TestGame::start(context);
    World& world = context.get_world();
    const TestSchema& schema = get_test_schema();
    world.for_each(schema.ball, [&](ObjectId ball) {
      world.set(ball, schema.ball_x, context.get_random().draw_int(0, 1 << 30));
      world.set(ball, schema.ball_y, context.get_random().draw_int(0, 1 << 30));
      world.set(ball, schema.ball_velocity_x, 0);
      world.set(ball, schema.ball_velocity_y, 0);
    });
  }

  void step(TickContext& /*context*/) override {}
};

// In turns of 300 ticks, 20 balls move in every tick, or 600 jump in every 20th.
class AlternatingGame : public StaticGame {
 public:
  using StaticGame::StaticGame;

  void step(TickContext& context) override {
    World& world = context.get_world();
    const auto values = world.get_column(get_test_schema().ball_x);
    if (world.get_tick() / 300 % 2 == 0) {
      for (std::int32_t& value : values.first(20)) {
        value += 5;
      }
    } else if (world.get_tick() % 20 == 0) {
      const auto max_index = static_cast<std::int32_t>(values.size()) - 2;
      for (int count = 0; count < 600; ++count) {
        values[context.get_random().draw_int(0, max_index)] += 1000;
      }
    }
  }
};

// 40 balls move in every tick, and nearly all jump in `kLoadTick`.
class LevelLoadGame : public StaticGame {
 public:
  static constexpr Tick kLoadTick = 1000;

  using StaticGame::StaticGame;

  void step(TickContext& context) override {
    World& world = context.get_world();
    for (std::int32_t& value : world.get_column(get_test_schema().ball_x).first(40)) {
      value += context.get_random().draw_int(0, 1000);
    }
    const auto values = world.get_column(get_test_schema().ball_y);
    for (std::int32_t& value :
         values.first(world.get_tick() == kLoadTick ? values.size() - 64 : 0)) {
      value = context.get_random().draw_int(0, 1 << 30);
    }
  }
};

// Both coordinates jump in `kLoadTick`.
class LargeLevelLoadGame : public LevelLoadGame {
 public:
  using LevelLoadGame::LevelLoadGame;

  void step(TickContext& context) override {
    LevelLoadGame::step(context);
    World& world = context.get_world();
    const auto values = world.get_column(get_test_schema().ball_x);
    for (std::int32_t& value :
         values.first(world.get_tick() == kLoadTick ? values.size() - 64 : 0)) {
      value = context.get_random().draw_int(0, 1 << 30);
    }
  }
};

// The test schema with more fields, so that a view can reach kMaxPayloadBytes.
struct WideSchema : TestSchema {
  explicit WideSchema(int field_count) {
    for (int index = 0; index < field_count; ++index) {
      extra_fields.push_back(schema->add_int(ball, std::string(1, static_cast<char>('a' + index))));
    }
  }

  std::vector<IntField> extra_fields;
};

template <int kFieldCount>
const WideSchema& get_wide_schema() {
  static const WideSchema schema(kFieldCount);
  return schema;
}

template <int kFieldCount>
class WideGame : public StaticGame {
 public:
  using StaticGame::StaticGame;

  void start(TickContext& context) override {
    StaticGame::start(context);
    World& world = context.get_world();
    const WideSchema& schema = get_wide_schema<kFieldCount>();
    world.for_each(schema.ball, [&](ObjectId ball) {
      for (const IntField field : schema.extra_fields) {
        world.set(ball, field, context.get_random().draw_int(0, 1 << 30));
      }
    });
  }
};

template <class Implementation>
GameDefinition make_large_game() {
  GameDefinition game = make_test_game<Implementation>();
  game.parameters.front().max = kMaxObjectCount;
  return game;
}

template <int kFieldCount>
GameDefinition make_wide_game() {
  GameDefinition game = make_large_game<WideGame<kFieldCount>>();
  game.schema = get_wide_schema<kFieldCount>().schema;
  return game;
}

// The world is at the object limit, and its full snapshot takes over 300 ticks.
class LongTransferTest : public testing::Test {
 protected:
  static MatchSpec make_large_spec() {
    MatchSpec spec = make_spec(32400, 0);
    spec.tick_rate = kMaxTickRate;
    return spec;
  }

  LongTransferTest() { client.submits_inputs = false; }

  bool wait_for_recent_view(Duration timeout) {
    return cluster.run_until(
        [&] {
          return client.is_connected() &&
                 cluster.now - cluster.get_tick_time(client.views.back().tick) < 200ms;
        },
        timeout);
  }

  void expect_full_rate_after_one_full_snapshot() {
    cluster.run_for(1s);
    const std::size_t view_count = client.views.size();
    cluster.run_for(500ms);
    EXPECT_GE(client.views.size() - view_count, 60U);
    EXPECT_EQ(std::ranges::count(client.views, false, &ViewRecord::has_baseline), 1);
    EXPECT_EQ(client.undecodable_count, 0U);
  }

  static LinkOptions make_thin_link() {
    LinkOptions link = make_clean_link(200);
    link.downlink_kbit_s = 1000;
    return link;
  }

  SessionCluster cluster{make_large_spec(), 1, make_large_game<LevelLoadGame>()};
  SessionClient& client = cluster.add_client("alice", make_thin_link());
};

TEST_F(LongTransferTest, ClientCatchesUpAfterItsJoinAndAfterALevelLoad) {
  ASSERT_TRUE(wait_for_recent_view(6s));
  EXPECT_GT(cluster.get_match().get_tick() - client.views.front().tick, 2 * kMaxBaselineAge);
  expect_full_rate_after_one_full_snapshot();
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_match().get_tick() > LevelLoadGame::kLoadTick + kMaxBaselineAge; },
      5s));
  ASSERT_LT(client.views.back().tick, LevelLoadGame::kLoadTick);
  ASSERT_TRUE(wait_for_recent_view(3s));
  expect_full_rate_after_one_full_snapshot();
}

TEST_F(LongTransferTest, LevelLoadMovesToAMuchFasterSecondPath) {
  ASSERT_TRUE(wait_for_recent_view(6s));
  LinkOptions link = make_clean_link(200);
  client.second_link.emplace(link, 2, cluster.now);
  link.downlink_kbit_s = 300;
  client.link = LinkModel(link, 1, cluster.now);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_match().get_tick() > LevelLoadGame::kLoadTick; }, 10s));
  // The first path would take over 7 s.
  EXPECT_TRUE(
      cluster.run_until([&] { return client.views.back().tick >= LevelLoadGame::kLoadTick; }, 3s));
}

TEST_F(LongTransferTest, TransferThatMakesUpForLossesMovesToAMuchFasterSecondPath) {
  ASSERT_TRUE(wait_for_recent_view(6s));
  LinkOptions link = make_clean_link();
  link.downlink_kbit_s = 500;
  link.queue_ms = 100;
  client.link = LinkModel(link, 1, cluster.now);
  cluster.run_for(cluster.get_tick_time(LevelLoadGame::kLoadTick) - cluster.now);
  // The second path appears when the planned shards have been sent, of which 80 were dropped.
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
  cluster.observe_downlink = [&](const auto& /*replica*/, const RecordedDatagram& sent) {
    sent_count += sent.bytes.size() > 700 ? 1 : 0;
  };
  client.drops_downlink = [&](const Address& /*server*/, ByteSpan datagram) {
    received_count += datagram.size() > 700 ? 1 : 0;
    return datagram.size() > 700 && received_count > 10 && received_count <= 90;
  };
  ASSERT_TRUE(cluster.run_until([&] { return sent_count >= 260; }, 20s));
  ASSERT_LT(client.views.back().tick, LevelLoadGame::kLoadTick);
  client.second_link.emplace(make_clean_link(), 2, cluster.now);
  EXPECT_TRUE(
      cluster.run_until([&] { return client.views.back().tick >= LevelLoadGame::kLoadTick; }, 1s));
}

TEST(LargeWorldTest, LevelLoadIsNotRepeatedOnAThinSecondPath) {
  // The delay sets the phase of the link status, which the client reports during a transfer.
  for (const Duration join_delay : {0ms, 50ms, 100ms, 150ms, 200ms}) {
    SCOPED_TRACE(join_delay / 1ms);
    SessionCluster cluster(make_spec(32400, 0), 1, make_large_game<LargeLevelLoadGame>());
    cluster.run_for(join_delay);
    LinkOptions link = make_clean_link(80);
    link.downlink_kbit_s = 20'000;
    SessionClient& client = cluster.add_client("alice", link);
    cluster.run_for(5s);
    link.downlink_kbit_s = 300;
    client.second_link.emplace(link, 2, cluster.now);
    cluster.run_for(cluster.get_tick_time(LevelLoadGame::kLoadTick) - cluster.now);
    EXPECT_LT(measure_downlink(cluster, client.second_address, 1s).byte_count, 15'000U);
    EXPECT_GT(client.views.back().tick, LevelLoadGame::kLoadTick);
  }
}

TEST(LargeWorldTest, LevelLoadReturnsFromAThinnerSecondPathAndIsNotRestartedAgain) {
  // With the longer round trip, the second path is also much worse than the first.
  for (const int second_rtt_ms : {50, 120}) {
    SessionCluster cluster(make_spec(32400, 0), 1, make_large_game<LevelLoadGame>());
    LinkOptions link = make_clean_link(40);
    SessionClient& client = cluster.add_client("alice", link);
    cluster.run_for(3s);
    link.queue_ms = 100;
    link.downlink_kbit_s = 300;
    client.link = LinkModel(link, 1, cluster.now);
    link.rtt_ms = second_rtt_ms;
    link.downlink_kbit_s = 100;
    client.second_link.emplace(link, 2, cluster.now);
    cluster.run_for(cluster.get_tick_time(LevelLoadGame::kLoadTick) - cluster.now);
    // The second path would take over 10 s.
    EXPECT_TRUE(
        cluster.run_until([&] { return client.views.back().tick >= LevelLoadGame::kLoadTick; }, 8s))
        << second_rtt_ms;
  }
}

TEST_F(LongTransferTest, LostDeltasAreSentAgainAfterTheirBaselineHasLeftTheHistory) {
  // The first view is followed by its parity shards, and then by the deltas.
  ASSERT_TRUE(cluster.run_until([&] { return client.views.size() >= 2; }, 6s));
  client.drops_downlink = drop_all;
  cluster.run_for(200ms);
  client.drops_downlink = nullptr;
  ASSERT_TRUE(wait_for_recent_view(2s));
  expect_full_rate_after_one_full_snapshot();
}

TEST(LargeWorldTest, LevelLoadUnderACapNeitherStopsTheViewsNorKeepsTheClientProbing) {
  MatchSpec spec = make_spec(32400, 0);
  spec.max_downlink_kbit_s = 300;
  SessionCluster cluster(spec, 2, make_large_game<LevelLoadGame>());
  LinkOptions link = make_clean_link();
  link.downlink_kbit_s = 5000;
  const SessionClient& client = cluster.add_client("alice", link);
  cluster.run_for(cluster.get_tick_time(LevelLoadGame::kLoadTick) - cluster.now);
  ASSERT_TRUE(client.is_connected());
  Duration probing_time{};
  for (const TimePoint end_time = cluster.now + 3s; cluster.now < end_time;) {
    cluster.run_for(10ms);
    probing_time += cluster.replicas[1].sessions.get_probing_share(cluster.now) > 0 ? 10ms : 0ms;
    ASSERT_LT(cluster.now - client.views.back().time, 1s);
  }
  EXPECT_LT(probing_time / 1ms, 400);
  const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 3s);
  EXPECT_GE(traffic.snapshot_count, 3 * 20U);
  EXPECT_LE(traffic.byte_count * 8 / 1000, 3 * spec.max_downlink_kbit_s);
  EXPECT_EQ(std::ranges::count(client.views, false, &ViewRecord::has_baseline), 1);
}

TEST(LargeWorldTest, LowFrameRateDoesNotSlowALevelLoadOrTheLaterViews) {
  for (const Duration frame_interval : {97ms, 143ms, 163ms, 190ms, 207ms}) {
    SCOPED_TRACE(frame_interval / 1ms);
    SessionCluster cluster(make_spec(32400, 0), 1, make_large_game<LevelLoadGame>());
    SessionClient& client = cluster.add_client("alice", make_clean_link(2));
    const auto run_frame = [&] {
      client.is_frozen = true;
      cluster.run_for(frame_interval - 1ms);
      client.is_frozen = false;
      cluster.run_for(1ms);
    };
    const TimePoint load_time = cluster.get_tick_time(LevelLoadGame::kLoadTick);
    while (cluster.now < load_time + 700ms) {
      run_frame();
    }
    ASSERT_TRUE(client.is_connected());
    EXPECT_GE(client.views.back().tick, LevelLoadGame::kLoadTick);
    const std::size_t view_count = client.views.size();
    while (cluster.now < load_time + 5700ms) {
      run_frame();
    }
    EXPECT_GE(client.views.size() - view_count, 5 * 50U);
  }
}

TEST(LargeWorldTest, ClientGetsDeltasAfterAFullSnapshotThatTakesOver128Ticks) {
  MatchSpec spec = make_spec(8000, 0);
  spec.tick_rate = 128;
  SessionCluster cluster(spec, 1, make_test_game<StaticGame>());
  LinkOptions link = make_clean_link();
  link.downlink_kbit_s = 400;
  SessionClient& client = cluster.add_client("alice", link);
  client.submits_inputs = false;
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 10s));
  cluster.run_for(5s);
  client.views.erase(client.views.begin(), client.views.end() - 1);
  cluster.run_for(3s);
  ASSERT_TRUE(client.is_connected());
  EXPECT_GE(client.views.size(), 3 * 20U);
}

// Each ball adds 26 bytes to a full snapshot.
class WideWorldTest : public testing::Test {
 protected:
  void start_match(double ball_count) {
    cluster = std::make_unique<SessionCluster>(make_spec(ball_count, 0), 1, make_wide_game<5>());
  }

  // Returns a client that has been admitted.
  SessionClient& add_client(const LinkOptions& link) {
    const auto player = static_cast<PlayerIndex>(cluster->clients.size());
    SessionClient& client = cluster->add_client(std::to_string(player), link);
    client.submits_inputs = false;
    client.decoder.emplace(
        std::make_shared<WorldLayout>(cluster->get_match().get_world().get_layout()), player);
    EXPECT_TRUE(
        cluster->run_until([&] { return client.connection.get_admission() != nullptr; }, 2s));
    return client;
  }

  static LinkOptions make_short_queue_link(int downlink_kbit_s, int queue_ms) {
    LinkOptions link = make_clean_link(60);
    link.downlink_kbit_s = downlink_kbit_s;
    link.queue_ms = queue_ms;
    return link;
  }

  void expect_view_after_queue_grows(int queue_ms) {
    start_match(30000);
    SessionClient& client = add_client(make_short_queue_link(1000, queue_ms));
    cluster->run_for(10s);
    client.link = LinkModel(make_clean_link(60), 1, cluster->now);
    ASSERT_TRUE(cluster->run_until([&] { return client.is_connected(); }, 20s));
    EXPECT_GT(client.views.front().payload_size, 1024 * get_max_shard_size(kMinDatagramBytes));
  }

  std::unique_ptr<SessionCluster> cluster;
};

TEST_F(WideWorldTest, ViewThatExceedsTheShardLimitOfSmallDatagramsDoesNotEndTheSession) {
  expect_view_after_queue_grows(20);
}

TEST_F(WideWorldTest, OverflowThatLooksLikeABlackHoleDoesNotEndTheSession) {
  expect_view_after_queue_grows(10);
}

TEST_F(WideWorldTest, LargeViewArrivesOnAPathWithASmallMtu) {
  start_match(30000);
  LinkOptions link = make_clean_link(60);
  link.mtu = 900;
  const SessionClient& client = add_client(link);
  EXPECT_TRUE(cluster->run_until([&] { return client.is_connected(); }, 30s));
}

TEST(LargeWorldTest, ViewAboveThePayloadLimitEndsTheSession) {
  SessionCluster cluster(make_spec(30000, 0), 1, make_wide_game<13>());
  const SessionClient& client = cluster.add_client("alice");
  EXPECT_EQ(wait_for_disconnect(cluster, client), DisconnectReason::kViewTooLarge);
}

TEST_F(WideWorldTest, SnapshotOfSeveralBlocksArrivesThroughAQueueOfOneDatagram) {
  start_match(10000);
  LinkOptions link = make_short_queue_link(500, 10);
  link.jitter_ms = 2;
  for (int index = 0; index < 6; ++index) {
    add_client(link);
  }
  EXPECT_TRUE(cluster->run_until(
      [&] { return std::ranges::all_of(cluster->clients, &SessionClient::is_connected); }, 30s));
}

TEST_F(WideWorldTest, LargeViewArrivesThroughAShortQueue) {
  start_match(18000);
  const SessionClient& client = add_client(make_short_queue_link(2000, 10));
  EXPECT_TRUE(cluster->run_until([&] { return client.is_connected(); }, 30s));
}

TEST_F(WideWorldTest, LargeViewArrivesThroughAQueueThatHoldsAnEighthOfATick) {
  start_match(18000);
  const SessionClient& client = add_client(make_short_queue_link(10'000, 2));
  EXPECT_TRUE(cluster->run_until([&] { return client.is_connected(); }, 15s));
}

TEST_F(WideWorldTest, TransferThatLosesMoreThanItsParityContinuesUntilItIsComplete) {
  start_match(18000);
  SessionClient& client = add_client(make_short_queue_link(2000, 100));
  std::size_t later_shard_count = 0;
  client.drops_downlink = [&](const Address& /*server*/, ByteSpan datagram) {
    later_shard_count += get_packet_type(datagram) == PacketType::kLaterShard ? 1 : 0;
    return later_shard_count > 100 && later_shard_count < 160;
  };
  const Tick admission_tick = cluster->get_match().get_tick();
  ASSERT_TRUE(cluster->run_until([&] { return client.is_connected(); }, 10s));
  EXPECT_LE(client.views.front().tick, admission_tick);
}

void expect_one_full_snapshot_per_client(int tick_rate, const LinkOptions& link) {
  MatchSpec spec = make_spec(32400, 0);
  spec.tick_rate = tick_rate;
  SessionCluster cluster(spec, 1, make_large_game<StaticGame>());
  for (int index = 0; index < 6; ++index) {
    cluster.add_client(std::to_string(index), link).submits_inputs = false;
  }
  for (const SessionClient& client : cluster.clients) {
    ASSERT_TRUE(cluster.run_until([&] { return client.views.size() >= 60; }, 20s));
    EXPECT_EQ(std::ranges::count(client.views, false, &ViewRecord::has_baseline), 1);
  }
}

TEST(LargeWorldTest, BacklogSurvivesADecreaseOfTheDatagramSize) {
  LinkOptions link = make_clean_link(20);
  link.downlink_kbit_s = 2000;
  link.queue_ms = 500;
  link.reorder_percent = 10;  // Makes bursts seem truncated.
  expect_one_full_snapshot_per_client(128, link);
}

TEST(LargeWorldTest, BacklogContinuesWhileALongQueueMakesTheLinkSeemDown) {
  LinkOptions link = make_clean_link(60);
  link.downlink_kbit_s = 500;
  link.queue_ms = 5000;
  expect_one_full_snapshot_per_client(60, link);
}

TEST(LargeWorldTest, ChangeOfAFieldsStatisticsResendsNoUnchangedObject) {
  SessionCluster cluster(make_spec(16000, 0), 1, make_test_game<AlternatingGame>());
  SessionClient& client = cluster.add_client("alice");
  client.submits_inputs = false;
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 5s));
  const std::size_t full_size = client.views.front().payload_size;
  cluster.run_for(2s);
  client.views.clear();
  cluster.run_for(20s);
  ASSERT_TRUE(client.is_connected());
  ASSERT_TRUE(std::ranges::all_of(client.views, &ViewRecord::has_baseline));
  const ViewRecord largest = std::ranges::max(client.views, {}, &ViewRecord::payload_size);
  EXPECT_LT(largest.payload_size, full_size / 2);
}

TEST(LargeWorldTest, ClientWithALowFrameRateDecodesEveryDeltaAfterAFailover) {
  MatchSpec spec = make_spec(6000, 0);
  spec.tick_rate = 128;
  SessionCluster cluster(spec, 5, make_test_game<AlternatingGame>());
  constexpr std::size_t kRetainedViewCount = 24;  // As with a max_interpolation_delay of 50 ms.
  const auto layout = std::make_shared<WorldLayout>(cluster.get_match().get_world().get_layout());
  for (int index = 0; index < 6; ++index) {
    SessionClient& client = cluster.add_client(std::to_string(index), {.rtt_ms = 200});
    client.submits_inputs = false;
    client.decoder.emplace(layout, static_cast<PlayerIndex>(index), kRetainedViewCount);
    ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 5s));
    ASSERT_EQ(client.get_player(), index);
  }
  const auto run_frames = [&](int frame_count) {
    for (int frame = 0; frame < frame_count; ++frame) {
      for (const bool is_frozen : {false, true}) {
        for (SessionClient& client : cluster.clients) {
          client.is_frozen = is_frozen;
        }
        cluster.run_for(is_frozen ? 32ms : 1ms);
      }
    }
  };
  const auto count_undecodable_snapshots = [&] {
    std::size_t count = 0;
    for (const SessionClient& client : cluster.clients) {
      EXPECT_TRUE(client.is_connected());
      count += client.undecodable_count;
    }
    return count;
  };
  run_frames(120);
  ASSERT_EQ(count_undecodable_snapshots(), 0U);
  for (std::size_t successor = 1; successor < cluster.replicas.size(); ++successor) {
    cluster.get_primary().is_running = false;
    run_frames(6);
    cluster.promote(successor);
    run_frames(60);
  }
  EXPECT_EQ(count_undecodable_snapshots(), 0U);
}

}  // namespace
}  // namespace tickwire::test
