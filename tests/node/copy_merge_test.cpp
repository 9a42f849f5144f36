// Holders whose copies of a finished match lack its older events.
#include "journal/match_export.h"
#include "node/archive_fixture.h"
#include "support/archive_bytes.h"

namespace tickwire::test {
namespace {

class CopyMergeTest : public ArchiveTest {
 protected:
  // Leaves the first holder with the events up to `older_event_count`, and the two others with
  // those from `first_newer_event` on.
  void split_copies(EventSequence older_event_count, EventSequence first_newer_event) {
    play_match({.cluster = {.node_count = 3}});
    end_match();
    create_match("running");
    for (int index = 0; index < 3; ++index) {
      MemoryFileSystem& disk = cluster->get_node(index).get_disk();
      ArchiveStore store(disk, {});
      MatchExport copy = *export_archive(*store.open_copy("m"));
      if (index == 0) {
        copy.summary.position.tick = copy.events.get_event(older_event_count).tick;
        copy.summary.saved_tick = copy.summary.position.tick;
        copy.summary.is_over = false;
        copy.events =
            copy.events.slice(1, copy.events.count_events_through(copy.summary.position.tick) + 1);
      } else {
        copy.summary.first_event = first_newer_event;
        copy.summary.history_term = copy.summary.position.term;
        copy.events = copy.events.slice(first_newer_event, copy.events.get_next_sequence());
      }
      ASSERT_TRUE(disk.remove_file(make_archive_name("m")).is_ok());
      ASSERT_TRUE(write_copy(store, "m", encode_archive(copy.summary, copy.events)).is_ok());
    }
  }

  std::size_t count_side_files(int node_index) {
    return list_side_files(cluster->get_node(node_index).get_disk())->size();
  }
};

TEST_F(CopyMergeTest, CordonedHoldersMergeOlderEvents) {
  split_copies(2000, 1000);
  for (int index = 0; index < 3; ++index) {
    cluster->get_node(index).post_to_workers(
        [](Worker& worker, TimePoint now) { worker.start_cordon(now); });
  }
  cluster->run_for(20s);
  for (int index = 1; index < 3; ++index) {
    const ArchiveStore store(cluster->get_node(index).get_disk(), {});
    EXPECT_EQ(store.open_copy("m")->get_summary().first_event, 1U) << index;
  }
}

TEST_F(CopyMergeTest, EachOrphanedFileIsReportedAndNotRepeated) {
  split_copies(1000, 4000);
  cluster->run_for(30s);
  std::size_t file_count = 0;
  for (int index = 0; index < 3; ++index) {
    EXPECT_LE(count_side_files(index), 1U);
    file_count += count_side_files(index);
  }
  EXPECT_GT(file_count, 0U);
  EXPECT_EQ(std::ranges::count_if(
                events, [](const NodeEvent& event) { return event.detail.ends_with(".orphaned"); }),
            file_count);
}

}  // namespace
}  // namespace tickwire::test
