#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

TEST_F(ClusterTest, BatchedFleetFailsOverAlikeOnAnyNumberOfThreads) {
  constexpr int kMatchCount = 128;
  std::vector<Bytes> histories;
  for (const std::size_t thread_count : {1, 3}) {
    events.clear();
    start_cluster(
        {.cluster = {.node_count = 64, .link_rtt_ms = 1}, .batch_thread_count = thread_count});
    std::vector<ControlRequest> requests;
    requests.reserve(kMatchCount);
    for (int index = 0; index < kMatchCount; ++index) {
      requests.emplace_back(CreateMatchRequest{make_test_spec(std::to_string(index))});
    }
    call_concurrently(requests);
    const std::size_t primary_count = cluster->get_node(0).get_worker_stats().primary_count;
    ASSERT_GT(primary_count, 0U);
    cluster->get_node(0).kill();
    cluster->run_for(400ms);
    EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), primary_count);
    histories.push_back(serialize(events));
  }
  EXPECT_EQ(histories[0], histories[1]);
}

}  // namespace
}  // namespace tickwire::test
