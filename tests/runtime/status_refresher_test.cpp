#include "runtime/etcd/status_refresher.h"

#include <gtest/gtest.h>

namespace tickwire::test {
namespace {

class StatusRefresherTest : public testing::Test {
 protected:
  StatusRefresherTest() { EXPECT_TRUE(refresher.start_request_if_due(start_time)); }

  void add_callback(Duration elapsed_time) {
    refresher.wait_for_request([this] { ++callback_count; }, start_time + elapsed_time);
  }

  TimePoint start_time = TimePoint() + 1h;
  StatusRefresher refresher;
  int callback_count = 0;
};

TEST_F(StatusRefresherTest, RequestsAreRateLimitedAndNeverOverlap) {
  refresher.finish_request();
  EXPECT_FALSE(refresher.start_request_if_due(start_time + 99ms));
  EXPECT_TRUE(refresher.start_request_if_due(start_time + 100ms));
  EXPECT_FALSE(refresher.start_request_if_due(start_time + 1s));
}

TEST_F(StatusRefresherTest, CallbacksWaitOnlyForAPendingRequest) {
  add_callback(1ms);
  add_callback(2ms);
  EXPECT_EQ(callback_count, 0);
  refresher.finish_request();
  EXPECT_EQ(callback_count, 2);
  add_callback(3ms);
  EXPECT_EQ(callback_count, 3);
}

TEST_F(StatusRefresherTest, UnansweredRequestDelaysCallbacksOnlyUntilTheTimeout) {
  add_callback(99ms);
  EXPECT_EQ(callback_count, 0);
  refresher.run_due_callbacks(start_time + 100ms);
  EXPECT_EQ(callback_count, 1);
  add_callback(101ms);
  EXPECT_EQ(callback_count, 2);
  refresher.finish_request();
  EXPECT_EQ(callback_count, 2);
}

}  // namespace
}  // namespace tickwire::test
