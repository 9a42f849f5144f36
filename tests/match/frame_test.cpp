#include "match/frame.h"

#include <gtest/gtest.h>

#include "match/fault_injection.h"
#include "support/scripted_match.h"

namespace tickwire {
namespace {

Frame make_full_frame() {
  Frame frame{.tick = 70000,
              .term = 3,
              .is_catching_up = true,
              .seat_changes = {test::make_join(5, "five")},
              .backend_commands = {"first", ""},
              .command_receipts = {{"id", "reply"}, {}},
              .has_backend_request = true,
              .has_end_request = true,
              .first_event = 12,
              .is_last = true,
              .result = "red wins",
              .state_hash = 0xfedcba9876543210};
  frame.inputs.push_back({0, 1, Input{{1, -2, 0, 1 << 30}}, ViewTime{69990, 69993, 255}});
  frame.inputs.push_back({.player = 0, .sequence = 2, .command = Bytes(3, std::byte{7})});
  frame.inputs.push_back({191, 1ULL << 40, Input{}, ViewTime{69999, 69999, 0}});
  frame.round_trips = {{0, 40}, {191, 65535}};
  frame.add_event({.type = {2}, .audience = Audience::of_group(4), .payload = to_byte_span("ab")});
  frame.add_event({.type = kInjectedEventType});
  return frame;
}

Bytes encode(const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  return bytes;
}

TEST(FrameTest, DecodingRestoresEveryField) {
  Frame decoded = make_full_frame();
  const Frame abort_frame{
      .tick = 2, .kind = FrameKind::kAbort, .abort = {MatchAbort::Cause::kRequested, "reason"}};
  for (const Frame& frame : {Frame{.tick = 1, .term = 1}, abort_frame, make_full_frame()}) {
    ASSERT_TRUE(decode_frame(encode(frame), decoded).is_ok());
    EXPECT_EQ(decoded, frame);
  }
}

TEST(FrameTest, FrameOfVersion2WithACommandDecodes) {
  // Tick 7, term 1, a zero hash, event 1, no seat change, the command "x", and no input.
  constexpr std::array<std::uint8_t, 19> kBytes{2, 0, 7, 1, 0, 0, 0,   0, 0, 0,
                                                0, 0, 1, 0, 1, 1, 'x', 0, 0};
  Frame decoded;
  ASSERT_TRUE(decode_frame(std::as_bytes(std::span(kBytes)), decoded).is_ok());
  EXPECT_EQ(decoded, (Frame{.tick = 7, .term = 1, .backend_commands = {"x"}, .first_event = 1}));
}

TEST(FrameTest, InputsOfEveryWidthAreRestored) {
  Random random(3);
  Frame decoded;
  for (int round = 0; round < 2000; ++round) {
    const auto draw_value = [&](int max_width) {
      const int width = random.draw_int(0, max_width);
      return width == 0 ? 0 : static_cast<std::int64_t>(random.draw_bits()) >> (64 - width);
    };
    Frame frame{.tick = static_cast<Tick>(draw_value(40))};
    const int field_count = random.draw_int(0, kMaxInputFieldCount);
    for (int player = random.draw_int(0, 191); player < 192; player += random.draw_int(0, 90)) {
      FrameInput& entry = frame.inputs.emplace_back();
      entry.player = static_cast<PlayerIndex>(player);
      entry.sequence = static_cast<InputSequence>(draw_value(64));
      if (random.draw_bool(0.2)) {
        entry.command = Bytes(random.draw_int(0, 3), std::byte{9});
        continue;
      }
      entry.view_time = {static_cast<Tick>(draw_value(64)), static_cast<Tick>(draw_value(64)),
                         static_cast<std::uint8_t>(draw_value(8))};
      entry.entered_indices.resize(random.draw_int(0, 2), 300);
      for (int field = 0; field < field_count; ++field) {
        entry.input.values[field] = static_cast<std::int32_t>(draw_value(32));
      }
    }
    ASSERT_TRUE(decode_frame(encode(frame), decoded).is_ok()) << round;
    ASSERT_EQ(decoded, frame) << round;
  }
}

TEST(FrameTest, UnorderedOrOutOfRangeInputsAreRejected) {
  Frame decoded;
  for (const std::vector<FrameInput>& inputs :
       {std::vector<FrameInput>{{.player = 2}, {.player = 1}},
        {{.player = 192}},
        {{.command = Bytes(kMaxPlayerCommandBytes + 1)}}}) {
    EXPECT_FALSE(decode_frame(encode({.tick = 1, .inputs = inputs}), decoded).is_ok());
  }
}

TEST(FrameTest, CorruptFrameIsRejectedOrHasValidPlayers) {
  const Bytes bytes = encode(make_full_frame());
  Frame decoded;
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    for (const int value : {0, 1, 8, 57, 64, 65, 127, 255}) {
      Bytes corrupt = bytes;
      corrupt[offset] = static_cast<std::byte>(value);
      if (decode_frame(corrupt, decoded).is_ok() && !decoded.inputs.empty()) {
        EXPECT_LT(std::ranges::max(decoded.inputs, {}, &FrameInput::player).player, 192);
      }
    }
  }
}

TEST(FrameTest, FrameOfVersion3WithEnteredObjectsAndAPlayerCommandDecodes) {
  // After the header: two inputs of one field. Player 1 has sequence 5, the view from tick 4 to 5
  // with the entered object 9, fraction 17 and the value -2. Then it has the command "x".
  constexpr std::array<std::uint8_t, 30> kBytes{3, 0, 0, 7, 1, 0, 0, 0, 0, 0,  0, 0, 0, 1, 0,
                                                0, 2, 1, 2, 5, 2, 3, 1, 9, 17, 3, 1, 6, 1, 'x'};
  Frame decoded;
  ASSERT_TRUE(decode_frame(std::as_bytes(std::span(kBytes)), decoded).is_ok());
  EXPECT_EQ(decoded.inputs, (std::vector<FrameInput>{
                                {1, 5, Input{{-2}}, ViewTime{4, 5, 17}, std::nullopt, {9}},
                                {.player = 1, .sequence = 6, .command = Bytes{std::byte{'x'}}}}));
}

TEST(FrameTest, PeekReadsTheHeader) {
  const std::optional<FrameHeader> header = peek_frame(encode(make_full_frame()));
  ASSERT_TRUE(header);
  EXPECT_EQ(header->tick, 70000U);
  EXPECT_EQ(header->term, 3U);
  EXPECT_TRUE(header->has_events);
  EXPECT_TRUE(header->is_last);
  EXPECT_EQ(header->state_hash, 0xfedcba9876543210);
}

TEST(FrameTest, EveryTruncationIsRejected) {
  const Bytes bytes = encode(make_full_frame());
  Frame decoded;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(decode_frame(ByteSpan(bytes).first(size), decoded).get_code(), StatusCode::kDataLoss);
  }
}

TEST(FrameTest, OtherFormatVersionIsRejected) {
  Bytes bytes = encode(make_full_frame());
  bytes[0] = std::byte{kFrameFormatVersion + 1};
  Frame decoded;
  EXPECT_FALSE(decode_frame(bytes, decoded).is_ok());
  EXPECT_FALSE(peek_frame(bytes));
}

TEST(FrameTest, UnorderedOrOutOfRangeRoundTripsAreRejected) {
  Frame decoded;
  for (const std::vector<FrameRoundTrip>& round_trips :
       {std::vector<FrameRoundTrip>{{2, 40}, {1, 40}}, {{1, 40}, {1, 41}}, {{192, 40}}}) {
    EXPECT_FALSE(decode_frame(encode({.tick = 1, .round_trips = round_trips}), decoded).is_ok());
  }
}

TEST(FrameTest, InputsOf64PlayersFitOneDatagram) {
  Frame frame{.tick = 36000, .term = 1, .first_event = 12000};
  for (PlayerIndex player = 0; player < 64; ++player) {
    frame.inputs.push_back(
        {player, 35000, Input{{1, -1, 65535, 30000, 3}}, ViewTime{35990, 35991, 17}});
  }
  EXPECT_LE(encode(frame).size(), 1100U);
}

}  // namespace
}  // namespace tickwire
