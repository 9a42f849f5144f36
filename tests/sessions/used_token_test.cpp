#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

// Returns the reason that a used token gets after `join_count` joins with a clock 4 h ahead.
DisconnectReason reuse_token_after_clock_step(int join_count) {
  SessionCluster cluster(make_spec(0, 0), 2);
  cluster.step = 16ms;
  const ConnectToken token = cluster.issue_token(cluster.make_claims("alice"));
  SessionClient& client = cluster.add_client(token);
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 1s));
  cluster.get_primary().io.wall_time += 4h;
  for (int index = 0; index < join_count; ++index) {
    SessionClient& other = cluster.add_client("bob", make_clean_link(0));
    EXPECT_TRUE(cluster.run_until([&] { return other.is_connected(); }, 1s));
    other.connection.close();
    cluster.run_for(50ms);
    cluster.clients.pop_back();
  }
  cluster.fail_over();  // The next primary's clock is correct.
  const DisconnectReason reason = wait_for_disconnect(cluster, cluster.add_client(token));
  EXPECT_TRUE(client.is_connected());
  return reason;
}

TEST(UsedTokenTest, ClockStepEvictsNoRecordFromASmallTable) {
  EXPECT_EQ(reuse_token_after_clock_step(70), DisconnectReason::kTokenAlreadyUsed);
}

TEST(UsedTokenTest, TokenWhoseRecordAClockStepHasEvictedIsRefused) {
  EXPECT_EQ(reuse_token_after_clock_step(1100), DisconnectReason::kTokenExpired);
}

}  // namespace
}  // namespace tickwire::test
