#include "scenario/simulation/simulated_store.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class StoreFixture {
 public:
  explicit StoreFixture(double timeout_percent = 0)
      : store(queue, 3, {.store_timeout_percent = timeout_percent}, 1) {}

  // Returns whether the write was answered.
  bool put(const std::string& key, std::size_t member_index = 1) {
    std::optional<StoreResponse> result;
    store.submit_attempt({{StoreRequest::Kind::kCompareAndSwap, key}, member_index, 200ms},
                         queue.get_time(),
                         [&](const StoreResponse& response) { result = response; });
    EXPECT_TRUE(queue.run_until(queue.get_time() + 200ms, [&] { return result.has_value(); }));
    return result->is_answered;
  }
  std::size_t count_keys() {
    return store.get_data()
        .execute({.kind = StoreRequest::Kind::kList, .range_end = "~"})
        .entries.size();
  }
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
  fixture.run_for(700ms);
  EXPECT_NE(fixture.store.get_leader_index(), 0);
  EXPECT_FALSE(fixture.put("c", 0));
  EXPECT_TRUE(fixture.put("d"));
  EXPECT_EQ(fixture.count_keys(), 2U);
}

TEST(SimulatedStoreTest, ElectionFailsAWaitingReadAndLeavesAWriteHanging) {
  StoreFixture fixture;
  fixture.store.set_member_state(0, StoreMemberState::kKilled);
  std::vector<std::string> failed_keys;
  for (const StoreRequest& request : {StoreRequest{StoreRequest::Kind::kGet, "read"},
                                      StoreRequest{StoreRequest::Kind::kCompareAndSwap, "write"}}) {
    fixture.store.submit_attempt({request, 1, 5s}, fixture.queue.get_time(),
                                 [&, key = request.key](const StoreResponse& response) {
                                   EXPECT_FALSE(response.is_answered);
                                   failed_keys.push_back(key);
                                 });
  }
  fixture.run_for(400ms);
  EXPECT_TRUE(failed_keys.empty());
  fixture.run_for(1s);
  EXPECT_EQ(failed_keys, std::vector<std::string>{"read"});
}

TEST(SimulatedStoreTest, MinorityCommitsNothing) {
  StoreFixture fixture;
  fixture.store.set_member_state(1, StoreMemberState::kKilled);
  fixture.store.set_member_state(2, StoreMemberState::kKilled);
  fixture.run_for(5s);
  EXPECT_FALSE(fixture.put("a", 0));
  EXPECT_EQ(fixture.count_keys(), 0U);
  fixture.store.set_member_state(2, StoreMemberState::kRunning);
  EXPECT_TRUE(fixture.put("a", 0));
}

TEST(SimulatedStoreTest, SomeWritesCommitWhenThePausedLeaderResumes) {
  StoreFixture fixture;
  fixture.store.set_member_state(0, StoreMemberState::kPaused);
  for (int index = 0; index < 20; ++index) {
    EXPECT_FALSE(fixture.put(std::to_string(index), 0));
  }
  EXPECT_EQ(fixture.count_keys(), 0U);
  fixture.store.set_member_state(0, StoreMemberState::kRunning);
  fixture.run_for(1s);
  EXPECT_GT(fixture.count_keys(), 0U);
  EXPECT_LT(fixture.count_keys(), 20U);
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
