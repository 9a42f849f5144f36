#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using LongGameErrorTest = ClusterTest;

// The game's messages for these ids exceed kMaxPeerMessageBytes.
TEST_F(LongGameErrorTest, IsTruncatedAndFailsOnlyTheCreation) {
  start_cluster({.node_count = 1});
  for (const char* const match_id : {"long-error", "long-exception"}) {
    MatchSpec spec = make_test_spec(match_id);
    spec.build.clear();
    const std::string message =
        api->call(get_url(0), CreateMatchRequest{spec}).status.get_message();
    EXPECT_THAT(message, testing::HasSubstr("xxx..."));
    EXPECT_LT(message.size(), 2 * kMaxLogMessageBytes);
  }
}

}  // namespace
}  // namespace tickwire::test
