#include "node/replica/crash_notice.h"

#include <gtest/gtest.h>

#include "support/test_game.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

using Kind = CrashCause::Kind;

class CrashNoticeTest : public testing::Test {
 protected:
  std::unique_ptr<Match> create_match(const std::string& player_id) {
    MatchSpec spec = make_test_spec();
    spec.allows_fault_injection = true;
    std::unique_ptr<Match> match = *Match::create(game_, spec);
    Frame frame;
    frame.reset(1, 1);
    frame.seat_changes.push_back(
        {.kind = SeatChange::Kind::kJoin, .player = 0, .player_id = player_id});
    EXPECT_TRUE(match->produce_frame(frame).is_ok());
    return match;
  }

  static Status run_command(Match& match, std::string_view command) {
    Frame frame;
    frame.reset(2, 1);
    frame.inputs.push_back({.player = 0, .sequence = 1, .command = to_bytes(command)});
    return match.produce_frame(frame);
  }

  CrashNoticeBytes crash_match_of(const std::string& player_id) {
    const std::unique_ptr<Match> match = create_match(player_id);
    CrashNoticeBytes notice{};
    match->set_crash_hook([&] { notice = make_crash_notice(*match); });
    EXPECT_FALSE(run_command(*match, kCrashCommand).is_ok());
    return notice;
  }

 private:
  static Bytes to_bytes(std::string_view text) {
    const ByteSpan bytes = to_byte_span(text);
    return {bytes.begin(), bytes.end()};
  }

  GameDefinition game_ = make_test_game();
};

TEST_F(CrashNoticeTest, AttributesACrashOnlyToAPendingInput) {
  const CrashNoticeBytes notice = crash_match_of("player");
  const std::unique_ptr<Match> successor = create_match("player");
  const CrashCause cause = find_crash_cause(notice, successor->get_seat_table());
  EXPECT_EQ(cause.kind, Kind::kPlayer);
  EXPECT_EQ(cause.player, 0);
  ASSERT_TRUE(run_command(*successor, "harmless").is_ok());
  EXPECT_EQ(find_crash_cause(notice, successor->get_seat_table()).kind, Kind::kUnrelated);
}

TEST_F(CrashNoticeTest, DoesNotAttributeACrashToAnotherHolderOfTheSeat) {
  const std::unique_ptr<Match> successor = create_match("other");
  EXPECT_EQ(find_crash_cause(crash_match_of("player"), successor->get_seat_table()).kind,
            Kind::kUnknown);
}

TEST_F(CrashNoticeTest, MatchThatWasNotExecutingIsUnrelated) {
  const std::unique_ptr<Match> match = create_match("player");
  EXPECT_EQ(find_crash_cause(make_crash_notice(*match), match->get_seat_table()).kind,
            Kind::kUnrelated);
}

}  // namespace
}  // namespace tickwire::test
