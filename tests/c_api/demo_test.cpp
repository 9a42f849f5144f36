#include <gmock/gmock.h>

#include "support/c_api_player.h"

namespace tickwire::test {
namespace {

class CApiDemoTest : public testing::Test {
 protected:
  CApiDemoTest() {
    player.connect(network.issue_token("player"), network.add_link(), cluster.now);
    player.require(tw_schema_find_field(player.schema, "avatar", "x", &avatar_x));
  }
  ~CApiDemoTest() override { tw_client_destroy(demo); }

  void play(Duration duration) {
    network.run_for(duration, [&] {
      player.receive(cluster.now);
      while (player.get_state().is_input_due != 0) {
        const int32_t values[] = {1, 0, 1};
        player.require(tw_client_submit_input(player.client, values, 3, nullptr));
      }
      player.send(cluster.now);
      for (tw_event event; tw_client_poll_event(player.client, &event) == TW_OK;) {
        ++event_count;
      }
    });
  }

  double read_x(tw_client* client, tw_world world) const {
    const tw_object_id avatar = player.get_state().avatar;
    double x = 0;
    EXPECT_EQ(tw_world_read_numbers(client, world, avatar_x, &avatar, 1, &x), TW_OK);
    return x;
  }

  SessionCluster cluster;
  PlayerNetwork network{cluster};
  CApiPlayer player{*get_test_schema().schema};
  tw_field avatar_x{};
  int event_count = 0;
  tw_client* demo = nullptr;
  const uint8_t* bytes = nullptr;
  size_t size = 0;
};

TEST_F(CApiDemoTest, KillCamIsReadWithTheFunctionsOfALiveClient) {
  player.require(tw_client_keep_recent_views(player.client, 1000));
  play(3s);
  player.require(tw_client_copy_recent_demo(player.client, &bytes, &size));
  ASSERT_EQ(tw_demo_open(bytes, size, nullptr, &demo, nullptr), TW_OK);
  tw_demo_info info{};
  ASSERT_EQ(tw_demo_get_info(demo, &info), TW_OK);
  EXPECT_EQ(info.avatar.index, player.get_state().avatar.index);
  uint32_t followed_player = 0;
  for (tw_client* const client : {demo, player.client}) {
    EXPECT_EQ(tw_world_get_followed_player(client, TW_WORLD_VIEW, &followed_player), TW_NOT_FOUND);
  }

  float fraction = 0;
  ASSERT_EQ(tw_demo_seek(demo, static_cast<double>(info.last_tick) - 0.5, &fraction), TW_OK);
  const double from = read_x(demo, TW_WORLD_FRAME_FROM);
  const double to = read_x(demo, TW_WORLD_FRAME_TO);
  EXPECT_LT(from, to);
  EXPECT_EQ(to, read_x(player.client, TW_WORLD_VIEW));
  EXPECT_EQ(to, read_x(demo, TW_WORLD_SMOOTHED));
  EXPECT_NEAR(read_x(demo, TW_WORLD_BLENDED), from + fraction * (to - from), 1e-6);
}

TEST_F(CApiDemoTest, RecordingHasItsSchemaViewsAndEvents) {
  player.require(tw_client_start_recording(player.client));
  std::vector<uint8_t> file;
  for (const auto take_bytes : {tw_client_take_recorded_bytes, tw_client_stop_recording}) {
    play(1500ms);
    player.require(take_bytes(player.client, &bytes, &size));
    file.insert(file.end(), bytes, bytes + size);
  }
  uint64_t view_count = 0;
  const tw_callbacks callbacks{
      .user_data = &view_count,
      .handle_view = [](void* count, tw_client*, uint64_t, const tw_view_change*, size_t) {
        ++*static_cast<uint64_t*>(count);
      }};
  ASSERT_EQ(tw_demo_open(file.data(), file.size(), &callbacks, &demo, nullptr), TW_OK);
  ASSERT_EQ(tw_demo_advance(demo, 1e9, nullptr), TW_OK);

  tw_stats stats{};
  player.require(tw_client_get_stats(player.client, &stats));
  EXPECT_EQ(view_count, stats.view_count);
  ASSERT_GT(event_count, 0);
  for (tw_event event; tw_client_poll_event(demo, &event) == TW_OK;) {
    --event_count;
  }
  EXPECT_EQ(event_count, 0);
  tw_schema* schema = nullptr;
  ASSERT_EQ(tw_demo_copy_schema(demo, &schema), TW_OK);
  EXPECT_EQ(tw_schema_find_field(schema, "avatar", "x", &avatar_x), TW_OK);
  tw_schema_destroy(schema);
}

TEST_F(CApiDemoTest, FunctionsOfTheOtherKindOfClientFail) {
  player.require(tw_client_start_recording(player.client));
  play(1s);
  player.require(tw_client_stop_recording(player.client, &bytes, &size));
  tw_error error{};
  EXPECT_EQ(tw_demo_open(bytes, size - 1, nullptr, &demo, &error), TW_DATA_LOSS);
  EXPECT_THAT(error.message, testing::HasSubstr("no intact view"));
  ASSERT_EQ(tw_demo_open(bytes, size, nullptr, &demo, nullptr), TW_OK);
  tw_client_state state{};
  tw_stats stats{};
  tw_datagram datagram{};
  const int32_t values[] = {0, 0, 0};
  EXPECT_THAT(
      (std::array{tw_client_get_state(demo, &state), tw_client_get_stats(demo, &stats),
                  tw_client_receive(demo), tw_client_send(demo), tw_client_wait(demo, 0),
                  tw_client_poll_datagram(demo, &datagram), tw_client_disconnect(demo),
                  tw_client_interpolate(demo, nullptr), tw_client_start_recording(demo),
                  tw_client_submit_input(demo, values, 3, nullptr),
                  tw_client_submit_command(demo, nullptr, 0, nullptr),
                  tw_client_keep_recent_views(demo, 1), tw_demo_seek(player.client, 0, nullptr)}),
      testing::Each(TW_FAILED_PRECONDITION));
}

}  // namespace
}  // namespace tickwire::test
