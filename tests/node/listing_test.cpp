#include <set>

#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class ListingTest : public ClusterTest {
 protected:
  // Stores 100 copies of a finished match's record.
  void SetUp() override {
    start_cluster();
    create_match("m");
    call<AppliedTick>(EndMatchRequest{"m"});
    cluster->run_for(2s);
    MemoryStore& store = cluster->get_store().get_data();
    const StoredMatch row = store.execute(StoreGetMatch{"m"})->match.value();
    for (int index = 100; index < 200; ++index) {
      ASSERT_TRUE(store.execute(StoreRegisterMatch{std::to_string(index), row.revision, row.record})
                      .is_ok());
    }
  }
};

TEST_F(ClusterTest, WorkerPagesMayEndWithinANode) {
  start_cluster({.cluster = {.node_count = 3, .threads_per_node = 4}});
  cluster->run_for(1s);
  std::vector<std::size_t> page_sizes;
  std::set<WorkerId> ids;
  for (WorkerPage page; page_sizes.empty() || !page.next_cursor.empty();) {
    page = call<WorkerPage>(ListWorkersRequest{page.next_cursor, 5});
    page_sizes.push_back(page.workers.size());
    for (const WorkerStatus& worker : page.workers) {
      ids.insert(worker.endpoint.id);
    }
  }
  EXPECT_THAT(page_sizes, testing::ElementsAre(5, 5, 2));
  EXPECT_EQ(ids.size(), 12U);
}

TEST_F(ListingTest, ConcurrentLongPagesAreAllAnswered) {
  for (const ControlResponse& response :
       call_concurrently(std::vector<ControlRequest>(40, ListMatchesRequest{"", 100}))) {
    ASSERT_TRUE(response.status.is_ok()) << response.status.get_message();
    EXPECT_EQ(std::get<MatchPage>(response.body).matches.size(), 100);
  }
}

}  // namespace
}  // namespace tickwire::test
