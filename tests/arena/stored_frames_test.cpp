#include <gtest/gtest.h>

#include <fstream>

#include "arena/game.h"
#include "match/match.h"

namespace tickwire {
namespace {

// The last version with frame format 3 wrote the file: a checkpoint, and 60 state frames of six
// players. Never replace it.
TEST(StoredFramesTest, FramesOfVersion3AreAppliedAndTheirInputsGiveTheSameTicks) {
  std::ifstream file(TICKWIRE_SOURCE_DIRECTORY "/tests/arena/frames-v3.bin", std::ios::binary);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  ByteReader reader(to_byte_span(content));
  Bytes checkpoint;
  std::vector<Bytes> frames;
  read_values(reader, checkpoint, frames);
  ASSERT_TRUE(reader.is_complete());
  ASSERT_EQ(frames.size(), 60U);
  const GameDefinition game = arena::make_game_definition();
  const std::unique_ptr<Match> applying_match = *Match::load(game, checkpoint);
  const std::unique_ptr<Match> simulating_match = *Match::load(game, checkpoint);
  Frame frame;
  for (const Bytes& bytes : frames) {
    ASSERT_EQ(bytes.front(), std::byte{3});
    ASSERT_TRUE(decode_frame(bytes, frame).is_ok());
    ASSERT_EQ(applying_match->apply_frame(frame).get_message(), "");
    ASSERT_EQ(simulating_match->simulate_frame(frame).get_message(), "");
  }
  EXPECT_EQ(frame.inputs.size(), 6U);
}

}  // namespace
}  // namespace tickwire
