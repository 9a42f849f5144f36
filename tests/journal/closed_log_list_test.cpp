#include "journal/closed_log_list.h"

#include "journal/journal_fixture.h"

namespace tickwire::test {
namespace {

class ClosedLogListTest : public JournalTest {
 protected:
  bool is_closed(ReplicaId replica_id, Tick last_tick) {
    std::vector<ReplicaLog> logs{
        {.replica_id = replica_id, .last_tick = last_tick, .last_term = 1}};
    ClosedLogList(node.get_disk()).erase_closed_logs(logs);
    return logs.empty();
  }
};

TEST_F(ClosedLogListTest, EntryCoversOnlyItsReplicaUpToItsPosition) {
  ASSERT_TRUE(ClosedLogList(node.get_disk()).append_entry({1, {1, 10}}).is_ok());
  EXPECT_TRUE(is_closed(1, 9));
  EXPECT_TRUE(is_closed(1, 10));
  EXPECT_FALSE(is_closed(1, 11));
  EXPECT_FALSE(is_closed(2, 10));
}

TEST_F(ClosedLogListTest, EntryIsDeletedOnlyAfterItsSegments) {
  ClosedLogList list(node.get_disk());
  const auto fill_file = [&] {
    for (std::size_t index = 0; index < ClosedLogList::kMaxFileEntryCount; ++index) {
      ASSERT_TRUE(list.append_entry({9}).is_ok());
    }
  };
  ASSERT_TRUE(list.append_entry({9}).is_ok());
  node.restart();
  ASSERT_TRUE(list.append_entry({1, {1, 10}}).is_ok());
  node.restart();
  ASSERT_TRUE(node.get_disk().remove_file(make_segment_name(1)).is_ok());
  fill_file();
  fill_file();
  EXPECT_TRUE(is_closed(1, 10));

  node.restart();
  ASSERT_TRUE(node.get_disk().remove_file(make_segment_name(2)).is_ok());
  ASSERT_TRUE(node.get_disk().remove_file(make_segment_name(3)).is_ok());
  fill_file();
  EXPECT_FALSE(is_closed(1, 10));
}

}  // namespace
}  // namespace tickwire::test
