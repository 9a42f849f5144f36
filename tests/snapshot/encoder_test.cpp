// What the encoders and histories of one thread share, and what they must not.
#include <gtest/gtest.h>

#include <thread>

#include "snapshot/measurement/codec_loopback.h"
#include "support/random_world.h"
#include "support/simd_targets.h"
#include "support/unit_schema.h"
#include "world/view.h"

namespace tickwire {
namespace {

// Counts the evaluations of another rule, and throws on request.
struct ObservedRule : RelevanceRule {
  explicit ObservedRule(std::shared_ptr<const RelevanceRule> observed_rule)
      : rule(std::move(observed_rule)) {}

  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    if (++call_count == throwing_call) {
      throw std::runtime_error("the rule failed");
    }
    rule->select_objects(world, viewer, mask);
  }

  std::shared_ptr<const RelevanceRule> rule;
  mutable int call_count = 0;
  int throwing_call = 0;
};

// A random world whose clients have fixed baseline ages.
struct LoopbackMatch {
  LoopbackMatch(std::uint64_t seed, std::int32_t max_capacity, std::array<Tick, 4> ages,
                const std::shared_ptr<const RelevanceRule>& other_rule = nullptr)
      : source(seed, max_capacity),
        rule(std::make_shared<ObservedRule>(other_rule ? other_rule : source.get_rule())) {
    for (std::size_t viewer = 0; viewer < ages.size(); ++viewer) {
      loopback.add_client(static_cast<PlayerIndex>(viewer), ages[viewer]);
    }
  }

  void run_ticks(int tick_count) {
    World expected_view(source.get_world().share_layout());
    for (int tick = 0; tick < tick_count; ++tick) {
      loopback.record(source.get_world());
      loopback.encode_snapshots();
      for (const CodecLoopback::Client& client : loopback.get_clients()) {
        payloads.insert(payloads.end(), client.payload.begin(), client.payload.end());
        ASSERT_EQ(loopback.decode_snapshot(client, nullptr).get_message(), "");
        project_view(source.get_world(), *rule->rule, client.viewer, expected_view);
        ASSERT_TRUE(*client.decoder->get_newest_view() == expected_view);
      }
      source.step();
    }
  }

  RandomWorld source;
  std::shared_ptr<ObservedRule> rule;
  CodecLoopback loopback{source.get_world().share_layout(), rule};
  Bytes payloads;
};

TEST(EncoderTest, PayloadsDoNotDependOnOtherMatchesOfTheThread) {
  constexpr int kTickCount = 30;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    LoopbackMatch alone(seed, 150, {1, 3, 3, 9});
    std::thread([&] { alone.run_ticks(kTickCount); }).join();
    LoopbackMatch shared(seed, 150, {1, 3, 3, 9});
    LoopbackMatch larger(seed + 10, 700, {2, 2, 5, 12});
    for (int tick = 0; tick < kTickCount; ++tick) {
      larger.run_ticks(1);
      LoopbackMatch failing(seed + 20, 40, {1, 1, 1, 1});
      failing.rule->throwing_call = 7;
      EXPECT_THROW(failing.run_ticks(2), std::runtime_error);
      shared.run_ticks(1);
    }
    EXPECT_EQ(shared.payloads, alone.payloads);
  }
}

TEST(EncoderTest, ClientsWithEqualObjectsKeepTheirOwnViewerAndPrivateFields) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    LoopbackMatch(seed, 100, {2, 2, 2, 2}, make_whole_world_rule()).run_ticks(40);
  }
}

TEST(EncoderTest, LargeWorldsHaveTheSamePayloadsOnEverySimdTarget) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    std::optional<Bytes> first_payloads;
    for_each_simd_target([&] {
      LoopbackMatch match(seed, 5000, {1, 2, 2, 4}, make_radius_rule(300.0 * seed * seed));
      match.run_ticks(6);
      first_payloads = first_payloads.value_or(match.payloads);
      EXPECT_TRUE(match.payloads == *first_payloads);
    });
  }
}

TEST(EncoderTest, RuleRunsOncePerViewAtEveryBaselineAge) {
  constexpr int kTickCount = 200;
  LoopbackMatch match(1, 20, {1, 32, 33, kMaxBaselineAge});
  match.run_ticks(kTickCount);
  EXPECT_EQ(match.rule->call_count, 4 * kTickCount);
}

class HistoryStepTest : public testing::Test, public UnitSchema {
 public:
  HistoryStepTest() { history.finish_step(world); }

  void step_world() { WorldAccess::set_tick(world, world.get_tick() + 1); }
  void record_step() {
    history.begin_step(world);
    step_world();
    history.finish_step(world);
  }

  World world{*make_layout(10)};
  TickHistory history{world.share_layout(), make_whole_world_rule()};
};

TEST_F(HistoryStepTest, TickWithoutItsPreviousWorldDiscardsTheBaselines) {
  record_step();
  EXPECT_TRUE(history.has_baseline(0));
  step_world();
  history.finish_step(world);
  EXPECT_FALSE(history.has_baseline(1));
  record_step();
  EXPECT_TRUE(history.has_baseline(2));
}

TEST_F(HistoryStepTest, UnfinishedStepDiscardsTheBaselines) {
  history.begin_step(world);
  world.spawn(unit);
  EXPECT_TRUE(history.is_stepping());
  record_step();
  EXPECT_FALSE(history.has_baseline(0));
}

TEST_F(HistoryStepTest, StepOfAnotherHistoryInBetweenDiscardsTheBaselines) {
  World other_world = world;
  other_world.spawn(unit);
  TickHistory other_history(world.share_layout(), make_whole_world_rule());
  other_history.finish_step(other_world);
  history.begin_step(world);
  other_history.begin_step(other_world);
  step_world();
  history.finish_step(world);
  EXPECT_FALSE(history.has_baseline(0));
}

}  // namespace
}  // namespace tickwire
