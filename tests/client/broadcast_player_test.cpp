#include <gmock/gmock.h>

#include "common/time.h"
#include "support/broadcast_segments.h"
#include "tickwire/broadcast.h"

namespace tickwire::test {
namespace {

// Segment N becomes readable 2 * N seconds after the start.
class BroadcastPlayerTest : public testing::Test {
 protected:
  void play(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      if (const std::optional<std::string> name = player.poll_request(now)) {
        answer_request(*name);
      }
      ASSERT_TRUE(player.advance(now).is_ok());
      while (const auto event =
                 player.find_demo() ? player.find_demo()->poll_event() : std::nullopt) {
        event_sequences.push_back(event->sequence);
      }
      buffering_time += player.get_state() == BroadcastState::kBuffering ? 10ms : 0ms;
    }
  }

  void answer_request(const std::string& name) {
    const std::size_t newest =
        std::min<std::size_t>(now.time_since_epoch() / 2s, segments.size() - 1);
    const std::size_t index = name == "latest" ? newest : std::stoul(name);
    int status_code = index > newest ? 404 : 200;
    status_code = index == segments.size() ? 204 : status_code;
    status_code = index + 5 < newest ? 410 : status_code;
    status_code = is_server_down ? 502 : status_code;
    ASSERT_TRUE(
        player.handle_response(status_code, status_code == 200 ? segments[index] : Bytes(), now)
            .is_ok());
  }

  std::vector<Bytes> segments = make_random_segments(20);
  ViewLog log;
  BroadcastPlayer player{&log};
  TimePoint now;
  bool is_server_down = false;
  Duration buffering_time{};
  std::vector<EventSequence> event_sequences;
};

TEST_F(BroadcastPlayerTest, PlaysEveryViewAndEventThroughAShortOutageWithBoundedMemory) {
  play(9s);
  EXPECT_LE(std::exchange(buffering_time, {}), 2500ms);
  is_server_down = true;
  play(2s);
  is_server_down = false;
  play(32s);
  EXPECT_EQ(buffering_time, 0s);
  EXPECT_EQ(player.get_state(), BroadcastState::kEnded);
  ASSERT_EQ(log.views.size(), 800);
  EXPECT_EQ(log.views.back().get_tick(), 800);
  EXPECT_EQ(event_sequences.size(), 20);
  EXPECT_TRUE(std::ranges::is_sorted(event_sequences));
  EXPECT_EQ(player.find_demo()->get_info().first_tick, 561);
}

TEST_F(BroadcastPlayerTest, LongFrameLosesNoEvent) {
  play(5s);
  for (const TimePoint end_time = now + 30s; now < end_time; now += 10ms) {
    if (const std::optional<std::string> name = player.poll_request(now)) {
      answer_request(*name);
    }
  }
  play(15s);
  EXPECT_EQ(player.get_state(), BroadcastState::kEnded);
  EXPECT_EQ(event_sequences.size(), 20);
}

TEST_F(BroadcastPlayerTest, SkipsExpiredSegmentsAfterALongOutage) {
  play(5s);
  is_server_down = true;
  play(20s);
  EXPECT_EQ(player.get_state(), BroadcastState::kBuffering);
  is_server_down = false;
  play(3s);
  EXPECT_EQ(player.get_state(), BroadcastState::kPlaying);
  EXPECT_GT(player.find_demo()->get_render_tick(), 12 * 40);
}

TEST_F(BroadcastPlayerTest, ReportsAWrongResponseAndRepeatsTheRequest) {
  EXPECT_EQ(player.handle_response(200, segments[0], now).get_code(),
            StatusCode::kFailedPrecondition);
  play(100ms);
  const Bytes truncated(segments[1].begin(), segments[1].end() - 1);
  for (const auto& [status_code, body, expected_code] :
       {std::tuple(200, segments[2], StatusCode::kDataLoss),
        std::tuple(200, truncated, StatusCode::kDataLoss),
        std::tuple(403, Bytes(), StatusCode::kUnauthenticated),
        std::tuple(200, segments[1], StatusCode::kOk)}) {
    EXPECT_EQ(player.poll_request(now), std::nullopt);
    now += 1s;
    EXPECT_EQ(player.poll_request(now), "1");
    EXPECT_EQ(player.handle_response(status_code, body, now).get_code(), expected_code);
  }
}

TEST_F(BroadcastPlayerTest, DemoRefusesToAppendAnEarlierOrForeignDemo) {
  DemoPlayer demo = *DemoPlayer::open(segments[1]);
  EXPECT_THAT(demo.append(segments[1]).get_status().get_message(), testing::HasSubstr("overlaps"));
  EXPECT_THAT(demo.append(record_random_demo(2, 3).bytes).get_status().get_message(),
              testing::HasSubstr("another schema"));
  EXPECT_EQ(*demo.append(segments[2]), 81);
}

}  // namespace
}  // namespace tickwire::test
