#include "scenario/simulation/simulated_store.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class StoreFixture {
 public:
  explicit StoreFixture(double timeout_percent = 0)
      : store(queue, 3, {.store_timeout_percent = timeout_percent}, 1) {}

  // Returns whether the write was confirmed within 200 ms.
  bool put(const std::string& node) {
    const auto is_confirmed = std::make_shared<bool>();
    store.submit_request(0, StoreHeartbeat{.node = node}, queue.get_time(),
                         [=](const auto& response) { *is_confirmed = response.is_ok(); });
    return queue.run_until(queue.get_time() + 200ms, [&] { return *is_confirmed; });
  }
  std::size_t count_keys() { return store.get_data().execute(StoreListNodes{})->nodes.size(); }
  void run_for(Duration duration) {
    queue.run_until(queue.get_time() + duration, [] { return false; });
  }

  EventQueue queue;
  SimulatedStore store;
};

TEST(SimulatedStoreTest, WritesFailUntilAnotherLeaderIsElected) {
  StoreFixture fixture;
  EXPECT_TRUE(fixture.put("a"));
  fixture.store.set_member_state(0, StoreMemberState::kKilled);
  EXPECT_FALSE(fixture.put("b"));
  fixture.run_for(3s);
  EXPECT_NE(fixture.store.get_leader_index(), 0);
  EXPECT_TRUE(fixture.put("d"));
  EXPECT_EQ(fixture.count_keys(), 2U);
}

TEST(SimulatedStoreTest, MinorityCommitsNothing) {
  StoreFixture fixture;
  fixture.store.set_member_state(1, StoreMemberState::kKilled);
  fixture.store.set_member_state(2, StoreMemberState::kKilled);
  fixture.run_for(5s);
  EXPECT_FALSE(fixture.put("a"));
  EXPECT_EQ(fixture.count_keys(), 0U);
  fixture.store.set_member_state(2, StoreMemberState::kRunning);
  EXPECT_TRUE(fixture.put("a"));
}

TEST(SimulatedStoreTest, WritesCommitWhenThePausedLeaderResumes) {
  StoreFixture fixture;
  fixture.store.set_all_member_states(StoreMemberState::kPaused);  // No standby is promoted.
  for (int index = 0; index < 20; ++index) {
    EXPECT_FALSE(fixture.put(std::to_string(index)));
  }
  EXPECT_EQ(fixture.count_keys(), 0U);
  fixture.store.set_all_member_states(StoreMemberState::kRunning);
  fixture.run_for(1s);
  EXPECT_EQ(fixture.count_keys(), 20U);
}

TEST(SimulatedStoreTest, TimedOutWritesCommitEarlyLateOrNever) {
  constexpr std::size_t kWriteCount = 30;
  StoreFixture fixture(100);
  std::size_t early_count = 0;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    const std::size_t count_before = fixture.count_keys();
    EXPECT_FALSE(fixture.put(std::to_string(index)));
    early_count += fixture.count_keys() - count_before;
    fixture.run_for(2s);
  }
  EXPECT_GT(early_count, 0U);
  EXPECT_GT(fixture.count_keys(), early_count);
  EXPECT_LT(fixture.count_keys(), kWriteCount);
}

}  // namespace
}  // namespace tickwire
