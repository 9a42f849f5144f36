// A match without a game that takes the responses of a GameServer.
#include <gmock/gmock.h>

#include "common/error.h"
#include "match/game_server.h"
#include "node/diverging_game.h"
#include "support/scripted_match.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

class GameProtocolTest : public testing::TestWithParam<FrameKind> {
 protected:
  explicit GameProtocolTest(GameDefinition definition = make_test_game())
      : game(std::move(definition)) {
    spec.allows_fault_injection = true;
    reference.emplace(game, spec);
    reference->set_frame_kind(GetParam());
    reference->add_players(4);
    EXPECT_TRUE(deserialize(*call_game(LoadGameRequest{spec}), traits));
    const Bytes body = *call_game(StartGameRequest{});
    EXPECT_TRUE(read_tick_outputs(body, outputs).is_ok());
    match = *Match::create(game, spec, traits.to_setup(nullptr), outputs);
  }

  // Returns the body of the response.
  Result<Bytes> call_game(const GameRequest& request) {
    Bytes response;
    for (const ByteSpan part : server->handle_request(request)) {
      ByteWriter(response).write_bytes(part);
    }
    ByteReader reader(response);
    GameResponseHeader header;
    read_values(reader, header);
    TICKWIRE_RETURN_IF_ERROR(header.status);
    return Bytes(reader.get_remaining().begin(), reader.get_remaining().end());
  }

  Result<Bytes> run_game_tick(Frame& frame) {
    match->prepare_frame(frame);
    Bytes bytes;
    encode_frame(frame, bytes);
    return call_game(RunTickRequest{.frame = bytes,
                                    .is_primary = true,
                                    .needs_saved_state = match->needs_saved_state(frame),
                                    .previous_state_hash = match->get_state_hash()});
  }

  // Runs the reference's next tick, and returns its frame without the outputs.
  Frame run_reference_tick() {
    Frame frame = reference->get_next_frame();
    frame.inputs = reference->run_tick().inputs;
    return frame;
  }

  void expect_equal_ticks(int count) {
    for (int index = 0; index < count; ++index) {
      Frame frame = run_reference_tick();
      const Bytes body = *run_game_tick(frame);
      ASSERT_TRUE(read_tick_outputs(body, outputs).is_ok());
      ASSERT_TRUE(match->produce_frame(frame, outputs).is_ok());
      ASSERT_EQ(frame, reference->get_last_frame());
    }
    EXPECT_EQ(*match->save_checkpoint(), *reference->get_match().save_checkpoint());
  }

  GameDefinition game;
  MatchSpec spec = make_test_spec();
  std::optional<ScriptedMatch> reference;
  std::atomic<PlayerIndex> executing_player = kNoPlayer;
  PlayerIndex fault_player = kNoPlayer;
  std::optional<GameServer> server{
      std::in_place, game, executing_player,
      [this](GameFault /*fault*/) { fault_player = executing_player; }};
  GameTraits traits;
  TickOutputs outputs;
  std::unique_ptr<Match> match;
};

TEST_P(GameProtocolTest, FramesEqualThoseOfAGameInTheSameProcess) {
  expect_equal_ticks(50);
  reference->get_next_frame().backend_commands = {"emit", "kick 1"};
  reference->get_next_frame().seat_changes = {make_join(0, "occupied"), make_join(5, "late")};
  expect_equal_ticks(50);
  reference->get_next_frame().has_end_request = true;
  expect_equal_ticks(1);
  EXPECT_THAT(match->get_result(), HasSubstr("joins=5"));
}

TEST_P(GameProtocolTest, RestoredInstanceContinuesTheMatch) {
  expect_equal_ticks(50);
  server.emplace(game, executing_player);
  ASSERT_TRUE(call_game(LoadGameRequest{spec}).is_ok());
  const Bytes section = match->save_state_section().join_parts();
  ASSERT_TRUE(call_game(RestoreGameRequest{match->get_tick(), section, true}).is_ok());
  expect_equal_ticks(200);
}

TEST_P(GameProtocolTest, ExecutingPlayerIsPublishedDuringItsCommand) {
  expect_equal_ticks(1);
  Frame frame = reference->get_next_frame();
  const ByteSpan command = to_byte_span(kCrashCommand);
  frame.inputs = {{.player = 2, .sequence = 1, .command = Bytes(command.begin(), command.end())}};
  EXPECT_FALSE(run_game_tick(frame).is_ok());
  EXPECT_EQ(fault_player, 2);
}

TEST_P(GameProtocolTest, RequestThatDoesNotFitTheGameIsRefused) {
  for (const GameRequest& request :
       std::vector<GameRequest>{LoadGameRequest{spec}, StartGameRequest{}, RestoreGameRequest{},
                                SelectObjectsRequest{}}) {
    EXPECT_EQ(call_game(request).get_status().get_code(), StatusCode::kFailedPrecondition);
  }
}

// Whatever a game returns, the worker refuses it or produces a frame that every replica can decode,
// and apply if it is a state frame.
TEST_P(GameProtocolTest, CorruptResponseIsRefusedOrGivesAValidFrame) {
  expect_equal_ticks(9);
  const Bytes checkpoint = *match->save_checkpoint();
  reference->get_next_frame().backend_commands = {"emit", "kick 1"};
  reference->get_next_frame().seat_changes = {make_join(5, "late")};
  Frame request = run_reference_tick();
  const Bytes body = *run_game_tick(request);
  Random random(1);
  std::set<std::string> errors;
  int accepted_count = 0;
  for (int round = 0; round < 3000; ++round) {
    Bytes corrupt = body;
    // The outputs and the alive mask are at the start.
    const int end = round % 4 == 0 ? static_cast<int>(body.size()) : 200;
    corrupt[random.draw_int(0, end - 1)] =
        static_cast<std::byte>(random.draw_int(0, round % 2 == 0 ? 255 : 4));
    if (round % 100 == 0) {
      corrupt.pop_back();
    }
    const auto primary = *Match::load(game, checkpoint, traits.to_setup(nullptr));
    Frame frame = request;
    Status status = read_tick_outputs(corrupt, outputs);
    status = status.is_ok() ? primary->produce_frame(frame, outputs) : status;
    if (!status.is_ok()) {
      errors.insert(status.get_message());
      continue;
    }
    ++accepted_count;
    Bytes bytes;
    encode_frame(frame, bytes);
    ASSERT_TRUE(decode_frame(bytes, frame).is_ok());
    if (GetParam() == FrameKind::kState) {
      const auto standby = *Match::load(game, checkpoint, traits.to_setup(nullptr));
      ASSERT_EQ(standby->apply_frame(frame).get_message(), "") << round;
    }
  }
  EXPECT_GT(accepted_count, 0);
  for (const char* const part : {"tick", "event list", "list of seat changes", "World"}) {
    EXPECT_THAT(errors, testing::Contains(make_invalid_response_error(part).get_message()));
  }
}

INSTANTIATE_TEST_SUITE_P(FrameKinds, GameProtocolTest,
                         testing::Values(FrameKind::kInput, FrameKind::kState));

class LargeSaveProtocolTest : public GameProtocolTest {
 protected:
  LargeSaveProtocolTest() : GameProtocolTest(make_test_game<LargeSaveGame>()) {}
};

TEST_P(LargeSaveProtocolTest, TickOutputsLackTheSavedBytesButGiveTheSameFrames) {
  for (int index = 0; index < 2 * spec.tick_rate; ++index) {
    reference->get_next_frame().backend_commands = {"emit"};
    Frame frame = run_reference_tick();
    const Bytes body = *run_game_tick(frame);
    ASSERT_LT(body.size(), kMaxSavedStateBytes);
    ASSERT_TRUE(read_tick_outputs(body, outputs).is_ok());
    ASSERT_TRUE(match->produce_frame(frame, outputs).is_ok());
    ASSERT_EQ(frame, reference->get_last_frame());
  }
  ASSERT_FALSE(match->has_saved_state());
  const auto saved_state = std::make_shared<const Bytes>(*call_game(SaveGameRequest{}));
  match->set_large_saved_state(saved_state);
  EXPECT_EQ(match->save_state_section().large_state, saved_state);
  EXPECT_EQ(*match->save_checkpoint(), *reference->get_match().save_checkpoint());
}

INSTANTIATE_TEST_SUITE_P(FrameKinds, LargeSaveProtocolTest,
                         testing::Values(FrameKind::kInput, FrameKind::kState));

}  // namespace
}  // namespace tickwire::test
