// Holders whose copies of a finished match lack its older events.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class CopyMergeTest : public ResultTest {
 protected:
  // Leaves the first holder with the events up to `older_event_count`, and the two others with
  // those from `first_newer_event` on. The store has none of them.
  void split_copies(EventSequence older_event_count, EventSequence first_newer_event) {
    play_match({.cluster = {.node_count = 3}});
    end_match();
    stop_cluster();
    for (int index = 0; index < 3; ++index) {
      edit_copy(cluster->get_node(index), [&](MatchExport& copy) {
        if (index == 0) {
          copy.summary.position.tick = copy.events.get_event(older_event_count).tick;
          copy.summary.saved_tick = copy.summary.position.tick;
          copy.summary.is_over = false;
        } else {
          copy.summary.first_event = first_newer_event;
          copy.summary.history_term = copy.summary.position.term;
          copy.events = copy.events.slice(first_newer_event, copy.events.get_next_sequence());
        }
      });
    }
    get_store_data().clear();
    restart_stopped_nodes();
  }
};

TEST_F(CopyMergeTest, CordonedHoldersMergeOlderEvents) {
  split_copies(2000, 1000);
  for (int index = 0; index < 3; ++index) {
    cluster->get_node(index).start_cordon();
  }
  cluster->run_for(20s);
  EXPECT_FALSE(get_store_data().execute(StoreGetMatch{"m"})->result.may_lack_events);
  restart_stopped_nodes();  // A cordoned node without a match exits.
  expect_complete_archive();
}

TEST_F(CopyMergeTest, EventsOnBothSidesOfAGapAreServedAndTheGapIsReported) {
  split_copies(1000, 4000);
  cluster->run_for(30s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_TRUE(result.may_lack_events);
  EXPECT_EQ(result.missing_event_count, 3999U);
  EXPECT_EQ(read_page(1000, 0).events.at(0).event, live_events.at(999));
  EXPECT_EQ(read_page(4000, 0).events.at(0).event, live_events.at(3999));
  EXPECT_THAT(get_error(ReadEventsRequest{"m", 3999}), is_error(StatusCode::kUnavailable, "3999"));
  const std::ptrdiff_t upload_count = count_events(NodeEventKind::kResultUploaded);
  cluster->run_for(30s);
  EXPECT_EQ(count_events(NodeEventKind::kResultUploaded), upload_count);
}

}  // namespace
}  // namespace tickwire::test
