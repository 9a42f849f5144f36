// Decodes mutations of valid frames of every kind, and runs those that decode on a standby and on a
// primary.
#include "support/fuzz_bytes.h"
#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

void run_frames(FuzzedDataProvider& input) {
  static const GameDefinition game = make_test_game();
  ScriptedMatch source(game);
  const auto standby = *Match::create(game, make_test_spec());
  const auto primary = *Match::create(game, make_test_spec());
  source.add_players(4);
  Frame frame;
  Frame second_decoding;
  while (input.remaining_bytes() > 0 && source.get_match().get_tick() < 30) {
    Bytes bytes;
    source.set_frame_kind(static_cast<FrameKind>(input.ConsumeIntegralInRange(0, 2)));
    encode_frame(source.run_tick(), bytes);
    mutate_bytes(input, bytes, 2000);
    if (input.ConsumeIntegralInRange(0, 15) == 15) {
      bytes = consume_bytes(input, 2000);
    }
    if (!decode_frame(bytes, frame).is_ok()) {
      continue;
    }
    check(peek_frame(bytes)->tick == frame.tick, "peek_frame must agree with decode_frame");
    bytes.clear();
    encode_frame(frame, bytes);
    check(decode_frame(bytes, second_decoding).is_ok() && second_decoding == frame,
          "a decoded frame must survive encoding");
    // A standby trusts its primary's input values, so only the primary gets those out of range.
    const bool has_valid_values = std::ranges::all_of(frame.inputs, [](const FrameInput& entry) {
      return std::ranges::all_of(entry.input.values, [](int value) { return value / 4 == 0; });
    });
    if (standby->is_game_outdated() && standby->can_replace_game()) {
      standby->replace_game(*create_match_setup(game, make_test_spec()));
    }
    if (has_valid_values && !standby->apply_frame(frame).is_ok()) {
      std::ignore = standby->recover_frame(frame);
    }
    frame.tick = primary->get_tick() + 1;
    if (!primary->is_over()) {
      std::ignore = primary->produce_frame(frame);
    }
  }
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::run_frames(input);
  return 0;
}
