// Plays the input as a demo, and as a patch of a valid one whose checksums are then corrected.
#include "common/error.h"
#include "support/demo_recording.h"

namespace tickwire {
namespace {

Bytes patch_demo(ByteSpan patch) {
  static const Bytes original = test::record_random_demo(1, 70, /*max_capacity=*/8).bytes;
  static const DemoIndex index = *index_demo(original);
  Bytes demo = encode_demo_header(*index.layout, index.info.session);
  ByteWriter writer(demo);
  for (DemoSegment segment : index.segments) {
    Bytes body = serialize(segment);
    ByteReader reader(patch);
    while (reader.get_remaining().size() >= 3) {
      const std::size_t offset = reader.read_fixed<std::uint16_t>() % body.size();
      body[offset] ^= std::byte{reader.read_fixed<std::uint8_t>()};
    }
    if (deserialize(body, segment)) {
      write_demo_segment(writer, segment);
    }
    patch = patch.subspan(patch.size() / 2);
  }
  return demo;
}

void play_demo(Bytes demo) {
  test::ViewLog log;
  Result<DemoPlayer> player = DemoPlayer::open(std::move(demo), &log);
  if (!player.is_ok()) {
    return;
  }
  for (const double tick : {40.5, 1e18, 3.0}) {
    std::ignore = player->advance(tick);
    std::ignore = player->seek(tick);
    const RenderFrame frame = player->get_frame();
    check(
        frame.from.get_tick() <= frame.to.get_tick() && frame.fraction >= 0 && frame.fraction <= 1,
        "a frame must lie between its views");
    while (const std::optional<Event> event = player->poll_event()) {
      check(event->payload.size() <= kMaxEventBytes, "an event must fit kMaxEventBytes");
    }
  }
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const tickwire::ByteSpan input = std::as_bytes(std::span(data, size));
  tickwire::play_demo({input.begin(), input.end()});
  tickwire::play_demo(tickwire::patch_demo(input));
  return 0;
}
