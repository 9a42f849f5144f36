// Damage that makes the log of an acknowledged result look open to a standalone node.
#include "node/standalone_fixture.h"

namespace tickwire::test {
namespace {

using DamagedCloseRecordTest = StandaloneTest;

TEST_F(DamagedCloseRecordTest, AcknowledgedResultIsNotRecovered) {
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  create_match("running");
  cluster->run_for(1s);
  MemoryFileSystem& disk = get_only_node().get_disk();
  Bytes bytes;
  ASSERT_TRUE(read_segment_bytes(disk, 1, bytes).is_ok());
  const SegmentContent content = parse_segment(bytes, read_segment_header(disk, 1)->salt, 0);
  for (const SegmentRecord& record : content.records) {
    if (std::holds_alternative<ReplicaCloseRecord>(decode_record(record.payload)->body)) {
      disk.corrupt_byte(make_segment_name(1), record.payload_offset);
    }
  }
  ASSERT_FALSE(scan_journal(disk, {.match_id = "m"}).logs.at(0).close);
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"running"}).phase, MatchPhase::kAborted);
}

// Only the header of a later segment states that a recovered log is closed.
TEST_F(DamagedCloseRecordTest, CorruptSegmentHeaderDoesNotRepeatARecovery) {
  create_match("running");
  cluster->run_for(1s);
  restart_node();
  call<std::monostate>(AcknowledgeResultRequest{"running"});
  MemoryFileSystem& disk = get_only_node().get_disk();
  disk.corrupt_byte(make_segment_name(list_segments(disk)->back().index), 10);
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"running"}).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).phase, MatchPhase::kEnded);
}

TEST_F(DamagedCloseRecordTest, LaterMatchWithAPrunedIdIsRecovered) {
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  cluster->run_for(1s);
  ASSERT_EQ(get_store_data().execute(StorePrune{1s})->match_count, 1U);
  create_match("m");
  cluster->run_for(1s);
  restart_node();
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).phase, MatchPhase::kAborted);
}

}  // namespace
}  // namespace tickwire::test
