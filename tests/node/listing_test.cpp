#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class ListingTest : public ClusterTest {
 protected:
  static constexpr Duration kBackgroundTaskCost = 150ms;

  // Stores 100 copies of a finished match's record.
  void SetUp() override {
    start_cluster({.costs = {.background_task = kBackgroundTaskCost}});
    create_match("m");
    call<AppliedTick>(EndMatchRequest{"m"});
    cluster->run_for(2s);
    MemoryStore& store = cluster->get_store().get_data();
    const std::string record = store.execute({.key = get_match_key("m")}).entries.at(0).value;
    for (int index = 100; index < 200; ++index) {
      store.execute(
          {StoreRequest::Kind::kCompareAndSwap, get_match_key(std::to_string(index)), record});
    }
  }

  Duration measure_listing(std::size_t limit) {
    const TimePoint start_time = cluster->get_time();
    const auto page = call<MatchPage>(ListMatchesRequest{"", limit});
    EXPECT_EQ(page.matches.size(), limit);
    EXPECT_TRUE(page.has_more);
    return cluster->get_time() - start_time;
  }
};

TEST_F(ListingTest, OnlyALongPageIsParsedByABackgroundTask) {
  EXPECT_LT(measure_listing(10), kBackgroundTaskCost);
  EXPECT_GE(measure_listing(100), kBackgroundTaskCost);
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
