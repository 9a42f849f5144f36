#include "tickwire/demo.h"

#include <gmock/gmock.h>

#include <cmath>

#include "runtime/system/system.h"
#include "support/demo_recording.h"
#include "support/player_network.h"
#include "world/world_access.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

std::vector<Event> poll_events(DemoPlayer& player) {
  std::vector<Event> events;
  while (std::optional<Event> event = player.poll_event()) {
    events.push_back(*std::move(event));
  }
  return events;
}

std::string get_open_error(Bytes demo) {
  return DemoPlayer::open(std::move(demo)).get_status().get_message();
}

class RandomDemoTest : public testing::TestWithParam<int> {};

TEST_P(RandomDemoTest, PlaysEveryViewAndEventExactly) {
  const RandomDemo demo = record_random_demo(GetParam(), 200);
  ViewLog log;
  DemoPlayer player = *DemoPlayer::open(demo.bytes, &log);
  ASSERT_TRUE(player.advance(INFINITY).is_ok());
  EXPECT_TRUE(log.views == demo.views);
  EXPECT_EQ(poll_events(player), demo.events);
  EXPECT_EQ(player.get_info().damaged_byte_count, 0);
  EXPECT_EQ(player.get_info().schema->compute_hash(), demo.views[0].get_schema().compute_hash());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDemoTest, testing::Range(1, 9));

TEST(DemoTest, SeeksBackToEveryPairOfViews) {
  const RandomDemo demo = record_random_demo(1, 140, 20);
  DemoPlayer player = *DemoPlayer::open(demo.bytes);
  for (std::size_t index = demo.views.size() - 1; index > 0; --index) {
    const Tick from_tick = demo.views[index - 1].get_tick();
    const double tick = static_cast<double>(from_tick) + 0.5;
    ASSERT_TRUE(player.seek(tick).is_ok());
    const RenderFrame frame = player.get_frame();
    ASSERT_TRUE(frame.from == demo.views[index - 1] && frame.to == demo.views[index]) << tick;
    EXPECT_NEAR(frame.get_render_tick(), tick, 1e-4);
    EXPECT_EQ(player.poll_event(), std::nullopt);
  }
}

TEST(DemoTest, EventsAreDueAtTheirTicksAndRepeatAfterASeek) {
  DemoPlayer player = *DemoPlayer::open(record_random_demo(1, 100).bytes);
  ASSERT_TRUE(player.advance(19.9).is_ok());
  EXPECT_EQ(poll_events(player).size(), 1);
  ASSERT_TRUE(player.advance(20).is_ok());
  EXPECT_EQ(player.poll_event()->tick, 20);
  ASSERT_TRUE(player.advance(5).is_ok());
  EXPECT_EQ(player.get_render_tick(), 20);
  ASSERT_TRUE(player.seek(10).is_ok());
  EXPECT_EQ(player.poll_event()->tick, 10);
  EXPECT_THAT(player.seek(NAN).get_message(), HasSubstr("render_tick"));
}

TEST(DemoTest, SeekReportsTheDifferenceFromTheLastView) {
  ViewLog log;
  DemoPlayer player = *DemoPlayer::open(record_random_demo(2, 200).bytes, &log);
  std::set<ObjectId> objects;
  for (const double tick : {150, 3, 90}) {
    ASSERT_TRUE(player.seek(tick).is_ok());
    for (const auto& [id, kind] : log.changes.back()) {
      EXPECT_TRUE(kind == ChangeKind::kEntered ? objects.insert(id).second
                  : kind == ChangeKind::kLeft  ? objects.erase(id) == 1
                                               : kind == ChangeKind::kTeleported);
    }
    EXPECT_EQ(objects.size(), player.get_frame().to.get_alive_mask().count());
  }
  EXPECT_EQ(log.views.size(), 3);
}

TEST(DemoTest, ListenerGetsNoChangesOfPages) {
  const auto schema = std::make_shared<Schema>();
  const TypeId type = schema->add_type("player");
  schema->add_int_array(type, "items", 70);
  World view(
      *WorldLayout::create(schema, std::vector<std::size_t>(schema->get_types().size(), 4), 2));
  const ObjectId id = view.spawn(type);
  WorldAccess::canonicalize(view);
  DemoRecorder recorder;
  ASSERT_TRUE(recorder.start_recording().is_ok());
  recorder.add_view({.player = 0, .tick_rate = 60}, view, {});
  ViewLog log;
  DemoPlayer player = *DemoPlayer::open(recorder.stop_recording(), &log);
  ASSERT_TRUE(player.advance(INFINITY).is_ok());
  ASSERT_EQ(log.changes.at(0).size(), 1);
  EXPECT_EQ(log.changes[0][0].id, id);
}

TEST(DemoTest, DamageCostsOnlyItsSegmentAndIsReported) {
  const RandomDemo demo = record_random_demo(1, 4 * kMaxViewsPerDemoSegment);
  Bytes bytes = demo.bytes;
  bytes[index_demo(demo.bytes)->segments[1].views.data() - demo.bytes.data()] ^= std::byte{1};
  bytes.pop_back();
  ViewLog log;
  DemoPlayer player = *DemoPlayer::open(bytes, &log);
  ASSERT_TRUE(player.advance(INFINITY).is_ok());
  std::vector<World> expected_views;
  for (const std::size_t segment_index : {0, 2}) {
    std::ranges::copy(
        std::span(demo.views)
            .subspan(segment_index * kMaxViewsPerDemoSegment, kMaxViewsPerDemoSegment),
        std::back_inserter(expected_views));
  }
  EXPECT_TRUE(log.views == expected_views);
  EXPECT_GT(player.get_info().damaged_byte_count, bytes.size() / 4);
}

TEST(DemoTest, ErrorsNameTheCause) {
  const Bytes demo = record_random_demo(1, 5).bytes;
  EXPECT_THAT(get_open_error({}), HasSubstr("not a Tickwire demo"));
  EXPECT_THAT(get_open_error({demo.begin(), demo.begin() + 40}), HasSubstr("header is truncated"));
  EXPECT_THAT(get_open_error({demo.begin(), demo.end() - 1}), HasSubstr("no intact view"));
  Bytes newer_demo = demo;
  newer_demo[14] = std::byte{2};
  EXPECT_THAT(get_open_error(newer_demo), HasSubstr("format version 2; expected 1"));
}

// A random world with fractional motion. The hash is of the last view that was recorded. Every
// later version must read the file, so never replace it.
TEST(DemoTest, PlaysTheFixtureOfVersion1) {
  const std::string file = *read_file(TICKWIRE_SOURCE_DIRECTORY "/tests/client/fixture-v1.twd");
  const ByteSpan bytes = to_byte_span(file);
  DemoPlayer player = *DemoPlayer::open({bytes.begin(), bytes.end()});
  ASSERT_TRUE(player.advance(INFINITY).is_ok());
  EXPECT_EQ(WorldAccess::compute_hash(player.get_frame().to), 0x456a61b3a30ba2f9U);
}

class ClientDemoTest : public testing::Test {
 protected:
  void play(Duration duration) {
    network.run_for(duration, [&] {
      while (const auto datagram = link.poll_downlink(cluster.now)) {
        client.handle_datagram(datagram->address, datagram->bytes, cluster.now);
      }
      while (client.is_input_due(cluster.now)) {
        ASSERT_TRUE(client.submit_input(draw_test_input(random), cluster.now).is_ok());
      }
      while (const auto datagram = client.poll_datagram(cluster.now)) {
        link.push_uplink(datagram->destination, datagram->payload, cluster.now);
      }
      while (const auto event = client.poll_event()) {
        events.push_back(*event);
      }
      ByteWriter(file).write_bytes(client.take_recorded_bytes());
    });
  }

  SessionCluster cluster;
  PlayerNetwork network{cluster};
  LinkModel& link = network.add_link({.rtt_ms = 80, .loss_percent = 10});
  ViewLog live;
  Client client =
      *Client::connect({.schema = get_test_schema().schema, .listener = &live, .entropy_seed = 1},
                       network.issue_token("player"), cluster.now);
  Random random{1};
  std::vector<Event> events;
  Bytes file;
};

TEST_F(ClientDemoTest, RecordingHasTheViewsChangesAndEventsThatTheClientHad) {
  ASSERT_TRUE(client.start_recording().is_ok());
  EXPECT_EQ(client.start_recording().get_code(), StatusCode::kFailedPrecondition);
  play(4s);
  EXPECT_TRUE(DemoPlayer::open(file).is_ok());
  ByteWriter(file).write_bytes(client.stop_recording());
  const ViewLog recorded = live;
  const std::vector<Event> recorded_events = events;
  play(2s);

  ViewLog played;
  DemoPlayer player = *DemoPlayer::open(file, &played);
  ASSERT_TRUE(player.advance(INFINITY).is_ok());
  ASSERT_GT(recorded.views.size(), 150);
  ASSERT_GT(recorded_events.size(), 5);
  EXPECT_TRUE(played.views == recorded.views);
  EXPECT_TRUE(played.changes == recorded.changes);
  EXPECT_EQ(poll_events(player), recorded_events);
  EXPECT_EQ(player.get_info().session.player, client.get_session().player);
}

TEST_F(ClientDemoTest, KillCamHasTheLastSecondsAndDoesNotDisturbARecording) {
  EXPECT_THAT(client.copy_recent_demo().get_status().get_message(), HasSubstr("keep_recent_views"));
  EXPECT_THAT(client.keep_recent_views(11min).get_message(), HasSubstr("duration (660000 ms)"));
  ASSERT_TRUE(client.keep_recent_views(2s).is_ok());
  play(1s);
  const std::size_t unrecorded_count = live.views.size();
  ASSERT_TRUE(client.start_recording().is_ok());
  play(6s);

  DemoPlayer kill_cam = *DemoPlayer::open(*client.copy_recent_demo());
  const DemoInfo& info = kill_cam.get_info();
  EXPECT_THAT(info.last_tick - info.first_tick, testing::AllOf(testing::Ge(115), testing::Le(210)));
  ASSERT_TRUE(kill_cam.advance(INFINITY).is_ok());
  EXPECT_TRUE(kill_cam.get_frame().to == client.get_view());

  play(1s);
  EXPECT_EQ(client.get_state(), ConnectionState::kConnected);
  ByteWriter(file).write_bytes(client.stop_recording());
  ViewLog played;
  ASSERT_TRUE(DemoPlayer::open(file, &played)->advance(INFINITY).is_ok());
  EXPECT_TRUE(std::ranges::equal(played.views, std::span(live.views).subspan(unrecorded_count)));
}

}  // namespace
}  // namespace tickwire::test
