#include <gtest/gtest.h>

#include <future>

#include "support/scripted_match.h"

namespace tickwire {
namespace {

TEST(CheckpointCaptureTest, LaterTicksChangeNeitherTheCaptureNorTheMatch) {
  const GameDefinition game = test::make_test_game();
  test::ScriptedMatch captured(game);
  test::ScriptedMatch reference(game);
  for (test::ScriptedMatch* const match : {&captured, &reference}) {
    match->add_players(8);
    match->run_ticks(30);
  }
  const Bytes expected = *reference.get_match().save_checkpoint();
  const CheckpointContent content = *captured.get_match().capture_checkpoint(1);

  std::future<Bytes> concurrent =
      std::async(std::launch::async, [&] { return encode_checkpoint(content); });
  captured.run_ticks(10);
  reference.run_ticks(10);
  EXPECT_EQ(concurrent.get(), expected);
  EXPECT_EQ(encode_checkpoint(content), expected);
  EXPECT_EQ(*captured.get_match().save_checkpoint(), *reference.get_match().save_checkpoint());
}

}  // namespace
}  // namespace tickwire
