// The journal's quota while a running match needs the oldest segment, and damage that it misses.
#include "journal/journal_fixture.h"
#include "node/archive_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

std::uint64_t sum_segment_bytes(SimulatedNode& node) {
  const std::vector<SegmentFile> segments = *list_segments(node.get_disk());
  std::uint64_t total_bytes = 0;
  for (const SegmentFile& segment : segments) {
    total_bytes += segment.size;
  }
  return total_bytes;
}

constexpr std::uint64_t kQuotaBytes = 1 << 20;

class StorageQuotaTest : public ArchiveTest {
 protected:
  // Returns the largest size of a journal whose only match has saved about `event_bytes`.
  std::uint64_t measure_peak_bytes(std::uint64_t event_bytes) {
    start_cluster({.cluster = {.node_count = 3},
                   .journal = {.segment_bytes = kQuotaBytes / 8, .quota_bytes = kQuotaBytes}});
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    call<MatchStatus>(CreateMatchRequest{spec});
    SimulatedNode& node = cluster->get_node(0);
    while (sum_segment_bytes(node) < event_bytes && !HasFailure()) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(1000)});
    }
    std::uint64_t peak_bytes = 0;
    for (int step = 0; step < max_step_count; ++step) {
      cluster->run_for(5ms);
      peak_bytes = std::max(peak_bytes, sum_segment_bytes(node));
    }
    EXPECT_GT(list_segments(node.get_disk())->front().index, 1U);
    return peak_bytes;
  }

  int max_step_count = 40'000;
};

using StorageKnownIssueTest = StorageQuotaTest;

TEST_F(StorageQuotaTest, JournalKeepsItsQuotaIfTheEventsFitTheReserve) {
  max_step_count = 60'000;
  EXPECT_LE(measure_peak_bytes(kQuotaBytes / 8), kQuotaBytes);
}

// A trim writes all events again before the old segments can be deleted.
TEST_F(StorageKnownIssueTest, JournalKeepsAQuotaThatItsEventsFit) {
  const std::uint64_t peak_bytes = measure_peak_bytes(kQuotaBytes * 3 / 4);
  expect_known_failure([&] { EXPECT_LE(peak_bytes, kQuotaBytes + kQuotaBytes / 8); });
}

using JournalKnownIssueTest = JournalTest;

TEST_F(JournalKnownIssueTest, DamageToTheLastBatchAfterAPowerLossIsReported) {
  commit_ticks(3);
  const std::uint64_t last_batch_offset = node.get_writer().get_disk_bytes();
  commit_ticks(1);
  Random random(1);
  const std::unique_ptr<MemoryFileSystem> damaged_disk = node.get_disk().clone();
  damaged_disk->lose_power(random);
  ASSERT_EQ(scan_journal(*damaged_disk).logs.at(0).last_tick, 4U);

  const std::string name = make_segment_name(1);
  Bytes bytes;
  ASSERT_TRUE(damaged_disk->read_file(name, 0, last_batch_offset + 1, bytes).is_ok());
  ASSERT_TRUE(damaged_disk->remove_file(name).is_ok());
  ASSERT_TRUE((*damaged_disk->create_file(name))->append(bytes).is_ok());
  const JournalIndex index = scan_journal(*damaged_disk);
  ASSERT_EQ(index.logs.at(0).last_tick, 3U);
  expect_known_failure([&] { EXPECT_FALSE(index.corruptions.empty()); });
}

}  // namespace
}  // namespace tickwire::test
