// The arena is the workload of every published figure, so these tests pin how hard it is.
#include <gmock/gmock.h>

#include "arena/scoreboard.h"
#include "support/arena_match.h"
#include "world/view.h"

namespace arena {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

std::size_t count_moving_objects(const World& world) {
  const ArenaSchema& schema = get_schema();
  std::size_t count = 0;
  for (const BodyType* type : std::array<const BodyType*, 5>{
           &schema.player, &schema.rocket, &schema.grenade, &schema.ball, &schema.drone}) {
    world.for_each(type->type, [&](ObjectId id) {
      count +=
          type->velocity.get(world, id) != Vector2{} || world.get(id, type->vertical_velocity) != 0;
    });
  }
  return count;
}

double compute_mean_visible_count(const ArenaMatch& match) {
  const World& world = match.get_world();
  tickwire::ObjectMask mask(world.get_layout());
  std::size_t total = 0;
  for (PlayerIndex player = 0; player < 64; ++player) {
    tickwire::select_view_objects(world, *match.get_match().get_relevance_rule(), player, mask);
    total += mask.count() - world.count_objects(get_schema().score_row.type);
  }
  return static_cast<double>(total) / 64;
}

double measure_event_rate(ArenaMatch& match, int seconds) {
  std::size_t event_count = 0;
  for (int tick = 0; tick < seconds * 60; ++tick) {
    const tickwire::Frame& frame = match.step();
    event_count += frame.events.size();
    EXPECT_EQ(frame.event_payloads.size(), 16 * frame.events.size());
  }
  return static_cast<double>(event_count) / seconds;
}

class WorkloadSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(WorkloadSeedTest, DefaultWorldIsAtSteadyStateFromTheFirstSecond) {
  ArenaMatch match({}, 64, GetParam());
  match.add_bots(64);
  for (int second = 0; second < 12; ++second) {
    match.run_ticks(second == 0 ? 10 : 60);
    EXPECT_THAT(count_moving_objects(match.get_world()), AllOf(Ge(1900U), Le(2000U))) << second;
    EXPECT_THAT(compute_mean_visible_count(match), AllOf(Ge(860), Le(1030))) << second;
  }
}

TEST_P(WorkloadSeedTest, ClientsSeeAtLeast900ObjectsBesidesTheScoreboard) {
  ArenaMatch match({}, 64, GetParam());
  match.add_bots(64);
  constexpr int kSampleCount = 40;
  double total = 0;
  for (int sample = 0; sample < kSampleCount; ++sample) {
    match.run_ticks(30);
    total += compute_mean_visible_count(match);
  }
  EXPECT_THAT(total / kSampleCount, AllOf(Ge(900), Le(980)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, WorkloadSeedTest, testing::Values(1, 2, 3));

class WorkloadPlayerCountTest : public testing::TestWithParam<std::size_t> {};

TEST_P(WorkloadPlayerCountTest, EventRateIsMetWithFewUnpredictableDeaths) {
  constexpr int kSeconds = 20;
  ArenaMatch match({}, GetParam());
  match.add_bots(GetParam());
  EXPECT_NEAR(measure_event_rate(match, kSeconds), 20, 2);
  int death_count = 0;
  for (const Score& score : read_scoreboard(match.get_world())) {
    death_count += score.deaths;
  }
  // A death and a respawn each correct one snapshot of the victim.
  EXPECT_LT(2.0 * death_count / static_cast<double>(GetParam() * kSeconds * 60), 0.01);
  EXPECT_TRUE(GetParam() < 64 || death_count > 2 * kSeconds) << death_count;
}

INSTANTIATE_TEST_SUITE_P(Counts, WorkloadPlayerCountTest, testing::Values(1, 4, 64, 128));

TEST(WorkloadTest, OtherEventRatesAreMet) {
  for (const double rate : {0.0, 2.0, 100.0}) {
    ArenaMatch match({{"event_rate_hz", rate}});
    match.add_bots(64);
    EXPECT_NEAR(measure_event_rate(match, 15), rate, 0.15 * rate);
  }
}

TEST(WorkloadTest, ProjectilesAreReplacedOncePerLifetimeFromTheStart) {
  ArenaMatch match;
  match.add_bots(64);
  const ArenaSchema& schema = get_schema();
  for (int second = 0; second < 5; ++second) {
    std::size_t spawn_count = 0;
    for (int tick = 0; tick < 60; ++tick) {
      const World before = match.get_world();
      match.step();
      for (const TypeId type : {schema.rocket.type, schema.grenade.type}) {
        match.get_world().for_each(type, [&](ObjectId id) { spawn_count += !before.contains(id); });
      }
    }
    EXPECT_THAT(spawn_count, AllOf(Ge(540U), Le(720U))) << second;
  }
}

TEST(WorkloadTest, OnlyFloatPhysicsLeavesTheMotionModel) {
  for (const bool uses_floats : {false, true}) {
    ArenaMatch match({{"float_physics", uses_floats}});
    match.run_ticks(30);
    const World before = match.get_world();
    match.run_ticks(8);
    const World& after = match.get_world();
    const ProjectileType& rocket = get_schema().rocket;
    std::size_t unpredicted_count = 0;
    after.for_each(rocket.type, [&](ObjectId id) {
      unpredicted_count += before.contains(id) && rocket.position.get(after, id) !=
                                                      rocket.position.get(before, id) +
                                                          rocket.velocity.get(before, id) * 8;
    });
    EXPECT_EQ(unpredicted_count > 600, uses_floats);
    EXPECT_EQ(unpredicted_count == 0, !uses_floats);
  }
}

TEST(WorkloadTest, EmptyAndExtremeWorldsRun) {
  const std::vector<tickwire::ParameterValues> worlds{
      {{"projectile_count", 0.0},
       {"bouncing_count", 0.0},
       {"steered_count", 0.0},
       {"pickup_count", 0.0}},
      {{"size_m", 16.0}, {"hotspot_radius_m", 2048.0}, {"projectile_lifetime_s", 0.1}},
      {{"size_m", 4096.0}, {"hotspot_share", 1.0}, {"projectile_lifetime_s", 30.0}},
      {{"projectile_count", 12000.0}, {"bouncing_count", 6000.0}, {"steered_count", 2000.0}}};
  for (const tickwire::ParameterValues& parameters : worlds) {
    ArenaMatch match(parameters);
    match.add_bots(8);
    match.run_ticks(60);
    EXPECT_EQ(read_scoreboard(match.get_world()).size(), 8U);
  }
}

}  // namespace
}  // namespace arena
