#include "node/worker/task_selector.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

using enum MatchTask::Kind;
using enum MatchTask::Urgency;

constexpr TimePoint kNow{1s};
constexpr Duration kMaxLateness = 2ms;
constexpr Duration kTickPeriod = 16ms;

MatchTask make_tick(Duration lateness) { return {kTick, kNow - lateness, kNow - lateness}; }

MatchTask make_encode(Duration tick_age, MatchTask::Urgency urgency = kRequired) {
  return {kEncode, kNow - tick_age, kNow - tick_age + kTickPeriod, urgency};
}

struct SelectionCase {
  std::string_view name;
  std::vector<MatchTask> tasks;
  std::optional<std::size_t> expected_index;
};

void expect_selections(std::span<const SelectionCase> cases) {
  for (const auto& [name, tasks, expected_index] : cases) {
    TaskSelector<const MatchTask> selector(kNow, kMaxLateness);
    for (const MatchTask& task : tasks) {
      selector.add_task(task, &task);
    }
    EXPECT_EQ(selector.get_next_owner(), expected_index ? &tasks[*expected_index] : nullptr)
        << name;
  }
}

TEST(TaskSelectorTest, EncodesYieldOnlyToOverdueTasksAndForOneTickPeriod) {
  const MatchTask release{kRelease, kNow, TimePoint::min()};
  const MatchTask standby_frame{kSimulate, kNow, kNow + 30ms};
  const auto cases = std::to_array<SelectionCase>({
      {"nothing is due", {make_tick(-1ms), {}}, std::nullopt},
      {"the earliest tick", {make_tick(1ms), standby_frame, make_tick(3ms)}, 2},
      {"an encode before a tick that is just due", {make_tick(1ms), make_encode(2ms)}, 1},
      {"an encode before a standby's frame", {standby_frame, make_encode(0ms)}, 1},
      {"the oldest encode", {make_encode(1ms), make_encode(5ms), make_encode(3ms)}, 1},
      {"an overdue tick before an encode", {make_encode(5ms), make_tick(3ms)}, 1},
      {"an encode that delays its own next tick", {make_tick(15ms), make_encode(17ms)}, 1},
      {"a release before any encode", {make_encode(17ms), release}, 1},
  });
  expect_selections(cases);
}

TEST(TaskSelectorTest, OptionalEncodesRunNewestFirstAndDelayNoTickOnceTheyHaveWaited) {
  const MatchTask standby_frame{kSimulate, kNow, kNow + 30ms};
  expect_selections(std::to_array<SelectionCase>({
      {"the newest", {make_encode(5ms, kNormal), make_encode(1ms, kNormal)}, 1},
      {"one after a drop", {make_encode(1ms, kNormal), make_encode(5ms, kAfterDrop)}, 1},
      {"a required one", {make_encode(1ms, kAfterDrop), make_encode(5ms)}, 1},
      {"a tick that is just due", {make_encode(5ms, kNormal), make_tick(0ms)}, 1},
      {"a new one before a standby's frame", {standby_frame, make_encode(1ms, kNormal)}, 1},
      {"an old one after a standby's frame", {make_encode(5ms, kNormal), standby_frame}, 1},
      {"an expired one after earlier ticks", {make_encode(17ms, kNormal), make_tick(15ms)}, 1},
      {"an expired one before later ticks", {make_tick(0ms), make_encode(17ms, kNormal)}, 1},
  }));
}

}  // namespace
}  // namespace tickwire
