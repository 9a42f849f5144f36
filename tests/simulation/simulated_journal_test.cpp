#include "scenario/simulation/simulated_journal.h"

#include <gtest/gtest.h>

#include "journal/record.h"

namespace tickwire {
namespace {

class SimulatedJournalTest : public testing::Test {
 protected:
  void append(bool is_urgent) {
    Bytes record;
    encode_record({.replica_id = 1, .body = SavedTickRecord{}}, record);
    journal.append_record(1, record, queue.get_time());
    if (is_urgent) {
      journal.request_commit(queue.get_time());
    }
  }
  void run_for(Duration duration) {
    queue.run_until(queue.get_time() + duration, [] { return false; });
  }

  EventQueue queue;
  MemoryFileSystem disk;
  NodeConditions conditions;
  std::array<JournalProgress, 2> progress;
  SimulatedJournal journal{
      queue, disk, conditions, 2, 1, [this](std::size_t index, const JournalProgress& value) {
        progress.at(index) = value;
      }};
};

TEST_F(SimulatedJournalTest, OnlyAnUrgentRecordStartsACommitAtOnce) {
  append(false);
  run_for(50ms);
  EXPECT_EQ(progress[1].durable_record_count, 0U);
  append(true);
  run_for(1ms);
  EXPECT_EQ(progress[1].durable_record_count, 2U);
  EXPECT_EQ(progress[0].durable_record_count, 0U);
}

TEST_F(SimulatedJournalTest, RecordWaitsForTheSlowCommitBeforeIt) {
  conditions.fsync_delay = 400ms;
  append(true);
  run_for(10ms);
  append(true);
  run_for(400ms);
  EXPECT_EQ(progress[1].durable_record_count, 1U);
  run_for(400ms);
  EXPECT_EQ(progress[1].durable_record_count, 2U);
}

TEST_F(SimulatedJournalTest, FullDiskIsUnhealthyUntilARetrySucceeds) {
  conditions.is_disk_full = true;
  append(true);
  run_for(300ms);
  EXPECT_FALSE(progress[1].is_healthy);
  EXPECT_EQ(progress[1].durable_record_count, 0U);
  conditions.is_disk_full = false;
  run_for(300ms);
  EXPECT_TRUE(progress[1].is_healthy);
  EXPECT_EQ(progress[1].durable_record_count, 1U);
}

}  // namespace
}  // namespace tickwire
