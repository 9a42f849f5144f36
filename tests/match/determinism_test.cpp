#include <gmock/gmock.h>

#include "match/checkpoint.h"
#include "support/scripted_match.h"

namespace tickwire {
namespace {

using test::make_test_game;
using test::make_test_spec;
using test::ScriptedMatch;
using testing::HasSubstr;

Status apply_encoded(Match& standby, const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  Frame decoded;
  const Status status = decode_frame(bytes, decoded);
  return status.is_ok() ? standby.apply_frame(decoded) : status;
}

// Returns the first tick at which a standby that runs `standby_game` fails, or 0.
Tick find_divergence(const GameDefinition& primary_game, const GameDefinition& standby_game) {
  ScriptedMatch primary(primary_game);
  const auto standby = *Match::load(standby_game, *primary.get_match().save_checkpoint());
  primary.add_players(8);
  while (primary.get_match().get_tick() < 300) {
    if (const Status status = apply_encoded(*standby, primary.run_tick()); !status.is_ok()) {
      EXPECT_EQ(status.get_code(), StatusCode::kDataLoss);
      EXPECT_EQ(standby->get_tick() + 1, primary.get_match().get_tick());
      return primary.get_match().get_tick();
    }
  }
  return 0;
}

enum class Fault : std::uint8_t { kNone, kWorldBit, kRandom, kEvent, kPrivateBit };

// Has `PrivateBytes` of private state that never influence the world, and a fault at tick 100.
template <Fault InjectedFault, std::size_t PrivateBytes = 1>
class FaultyGame : public test::TestGame {
 public:
  using TestGame::TestGame;

  void step(TickContext& context) override {
    TestGame::step(context);
    const test::TestSchema& schema = test::get_test_schema();
    if (context.get_world().get_tick() != 100) {
      return;
    }
    context.emit(schema.echo_event, InjectedFault == Fault::kEvent ? 1 : 0);
    if (InjectedFault == Fault::kWorldBit) {
      context.get_world().get_column(schema.missing_count)[3] ^= 1;
    } else if (InjectedFault == Fault::kRandom) {
      context.get_random().draw_bits();
    } else if (InjectedFault == Fault::kPrivateBit) {
      state_.back() ^= std::byte{1};
    }
  }
  void save(Bytes& output) const override { ByteWriter(output).write_bytes(state_); }
  Status load(ByteSpan saved) override {
    state_.assign(saved.begin(), saved.end());
    return {};
  }

 private:
  Bytes state_ = Bytes(PrivateBytes);
};

TEST(DeterminismTest, StandbyDetectsEachKindOfDivergenceInTheSameTick) {
  const GameDefinition game = make_test_game<FaultyGame<Fault::kNone>>();
  EXPECT_EQ(find_divergence(game, game), 0U);
  EXPECT_EQ(find_divergence(game, make_test_game<FaultyGame<Fault::kWorldBit>>()), 100U);
  EXPECT_EQ(find_divergence(game, make_test_game<FaultyGame<Fault::kRandom>>()), 100U);
  EXPECT_EQ(find_divergence(game, make_test_game<FaultyGame<Fault::kEvent>>()), 100U);
  EXPECT_EQ(find_divergence(game, make_test_game<FaultyGame<Fault::kPrivateBit>>()), 100U);
}

TEST(DeterminismTest, DivergenceOfLargePrivateStateIsDetectedWithinASecond) {
  constexpr std::size_t kPrivateBytes = 1 << 20;
  const Tick tick =
      find_divergence(make_test_game<FaultyGame<Fault::kNone, kPrivateBytes>>(),
                      make_test_game<FaultyGame<Fault::kPrivateBit, kPrivateBytes>>());
  EXPECT_GE(tick, 100U);
  EXPECT_LE(tick, 160U);
}

TEST(DeterminismTest, CheckpointTakenWhileAJoinIsQueuedConvergesByteForByte) {
  ScriptedMatch primary(make_test_game());
  primary.add_players(7);
  primary.run_ticks(100);
  primary.get_next_frame().seat_changes.push_back(test::make_join(7, "queued"));
  const Bytes checkpoint = *primary.get_match().save_checkpoint();
  const auto standby = *Match::load(make_test_game(), checkpoint);
  EXPECT_EQ(*standby->save_checkpoint(), checkpoint);
  EXPECT_FALSE(standby->get_seat_table().is_occupied(7));

  // The first hit tests rewind to ticks before the checkpoint.
  while (primary.get_match().get_tick() < 200) {
    ASSERT_TRUE(apply_encoded(*standby, primary.run_tick()).is_ok());
  }
  EXPECT_EQ(*standby->save_checkpoint(), *primary.get_match().save_checkpoint());
  EXPECT_EQ(standby->get_world(), primary.get_match().get_world());
}

TEST(DeterminismTest, FrameThatDoesNotFollowIsRejected) {
  ScriptedMatch primary(make_test_game());
  const auto standby = *Match::create(make_test_game(), make_test_spec());
  primary.run_tick();
  EXPECT_THAT(standby->apply_frame(primary.run_tick()).get_message(),
              HasSubstr("frame 2 does not follow tick 0"));
}

TEST(DeterminismTest, EveryCorruptCheckpointByteIsDetected) {
  Bytes checkpoint = *ScriptedMatch(make_test_game()).get_match().save_checkpoint();
  for (std::byte& byte : checkpoint) {
    byte ^= std::byte{0x10};
    EXPECT_EQ(decode_checkpoint(checkpoint).get_status().get_code(), StatusCode::kDataLoss);
    byte ^= std::byte{0x10};
  }
}

TEST(DeterminismTest, CheckpointOfAnotherBuildOrSchemaIsRefused) {
  const Bytes checkpoint = *ScriptedMatch(make_test_game()).get_match().save_checkpoint();
  GameDefinition other_build = make_test_game();
  other_build.build = "test-2";
  EXPECT_EQ(Match::load(other_build, checkpoint).get_status().get_code(),
            StatusCode::kFailedPrecondition);

  GameDefinition other_schema = make_test_game();
  const auto schema = std::make_shared<Schema>(*other_schema.schema);
  schema->add_int(test::get_test_schema().ball, "spin");
  other_schema.schema = schema;
  EXPECT_THAT(Match::load(other_schema, checkpoint).get_status().get_message(),
              HasSubstr("schema hash"));
}

TEST(DeterminismTest, LoadThatLosesPrivateStateIsRefused) {
  struct GameWithoutLoad : test::TestGame {
    using TestGame::TestGame;
    Status load(ByteSpan /*saved*/) override { return {}; }
  };
  ScriptedMatch primary(make_test_game());
  primary.add_players(1);
  primary.run_tick();
  const auto standby =
      *Match::load(make_test_game<GameWithoutLoad>(), *primary.get_match().save_checkpoint());
  EXPECT_THAT(standby->apply_frame(primary.run_tick()).get_message(),
              HasSubstr("Game::save writes other bytes"));
}

}  // namespace
}  // namespace tickwire
