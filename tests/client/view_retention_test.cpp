// Decoding and interpolation in a world whose capacity is far larger than its content.
#include <gtest/gtest.h>

#include "support/player_network.h"

namespace tickwire::test {
namespace {

GameDefinition make_large_capacity_game() {
  GameDefinition game = make_test_game();
  auto schema = std::make_shared<Schema>(*game.schema);
  const TypeId prop = schema->add_type("prop", {.capacity = 6000});
  for (int index = 0; index < 20; ++index) {
    schema->add_int(prop, "column_" + std::to_string(index));
  }
  game.schema = std::move(schema);
  return game;
}

MatchSpec make_fast_spec() {
  MatchSpec spec = make_test_spec();
  spec.tick_rate = 128;
  return spec;
}

class ViewRetentionTest : public testing::Test {
 protected:
  // Calls `observe_frame` in each frame after the first two seconds.
  ClientStats play(const LinkOptions& options, Duration frame_interval,
                   const std::function<void(Client&)>& observe_frame) {
    LinkModel& link = network.add_link(options);
    Client client = *Client::connect({.schema = cluster.game.schema, .entropy_seed = 1},
                                     network.issue_token("alice"), cluster.now);
    TimePoint frame_time = cluster.now;
    network.run_for(5s, [&] {
      if (cluster.now < frame_time) {
        return;
      }
      frame_time += frame_interval;
      while (const auto datagram = link.poll_downlink(cluster.now)) {
        client.handle_datagram(datagram->address, datagram->bytes, cluster.now);
      }
      while (const auto datagram = client.poll_datagram(cluster.now)) {
        link.push_uplink(datagram->destination, datagram->payload, cluster.now);
      }
      if (cluster.now > SessionCluster::kStartTime + 2s) {
        observe_frame(client);
      }
    });
    return client.get_stats(cluster.now);
  }

  SessionCluster cluster{make_fast_spec(), 1, make_large_capacity_game()};
  PlayerNetwork network{cluster};
};

TEST_F(ViewRetentionTest, EveryAcknowledgedViewIsStillABaseline) {
  LinkOptions options = make_clean_link(200);
  options.jitter_ms = 10;
  const ClientStats stats = play(options, 16ms, [](Client& /*client*/) {});
  EXPECT_GT(stats.view_count, 400U);
  EXPECT_EQ(stats.undecodable_snapshot_count, 0U);
}

TEST_F(ViewRetentionTest, DrawnTimeDoesNotJumpOverEvictedViews) {
  constexpr Duration kFrameInterval = 4ms;
  std::optional<double> previous_tick;
  int frame_count = 0;
  play({.rtt_ms = 40, .loss_percent = 10}, kFrameInterval, [&](Client& client) {
    const double tick = client.advance_render_tick(cluster.now).value();
    if (previous_tick) {
      ++frame_count;
      EXPECT_LT(tick - *previous_tick, 1.5 * to_seconds(kFrameInterval) * 128);
    }
    // A frame that has reached the newest view catches up once the next one arrives.
    const bool is_starved = tick >= static_cast<double>(client.get_view().get_tick());
    previous_tick = is_starved ? std::nullopt : std::optional(tick);
  });
  EXPECT_GT(frame_count, 500);
}

}  // namespace
}  // namespace tickwire::test
