#include <gmock/gmock.h>

#include "node/directory/node_list_file.h"
#include "node/directory/node_record_pool.h"
#include "node/directory/node_table.h"
#include "node/node_records.h"
#include "test_support/memory_file_system.h"

namespace tickwire::test {
namespace {

constexpr TimePoint kStartTime{};

TEST(NodeRecordTest, DecodingIgnoresAppendedFields) {
  NodeRecord record = make_node_record(0, 2);
  record.workers[1].load = LoadLevel::kFull;
  record.workers[1].endpoint.alternate_client_address = Address::from_ipv4(0x7f000001, 7000);
  record.state = MembershipState::kCordoned;
  Bytes bytes = encode_node_record(record);
  EXPECT_EQ(*decode_node_record(bytes), record);
  bytes.push_back(std::byte{7});
  EXPECT_EQ(*decode_node_record(bytes), record);
}

TEST(NodeRecordTest, DecodingRejectsTruncationAnUnknownVersionAndNoWorkers) {
  NodeRecord record = make_node_record(0);
  record.versions = kImpliedProtocolVersions;  // The record then has no optional part.
  Bytes bytes = encode_node_record(record);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_node_record(ByteSpan(bytes).first(size)).is_ok()) << size;
  }
  bytes[0] = std::byte{2};
  EXPECT_THAT(decode_node_record(bytes).get_status().get_message(),
              testing::HasSubstr("version 2"));
  EXPECT_FALSE(decode_node_record(encode_node_record(make_node_record(0, 0))).is_ok());
}

TEST(NodeListTest, NodeWithAnotherProtocolVersionHostsNoMatchOfTheSameBuild) {
  std::vector records{make_node_record(0), make_node_record(1)};
  EXPECT_FALSE(make_node_list(records).has_incompatible_node("test"));
  EXPECT_TRUE(make_node_list(records).has_incompatible_node("other"));
  ++records[1].versions.replication;
  records[1] = *decode_node_record(encode_node_record(records[1]));
  EXPECT_FALSE(records[1].can_host_build("test"));
  EXPECT_TRUE(make_node_list(records).has_incompatible_node("test"));
  EXPECT_EQ(make_node_list(records).get_build_counts("test").machine_count, 1U);
  records[1].is_witness_only = true;
  EXPECT_FALSE(make_node_list(records).has_incompatible_node("test"));
}

TEST(NodeListTest, CountsOmitInactiveNodesAndBuildCountsOmitWitnesses) {
  std::vector records{make_node_record(3, 2), make_node_record(2), make_node_record(1),
                      make_node_record(0, 4), make_node_record(4)};
  records[1].state = MembershipState::kDraining;
  records[2].is_witness_only = true;
  records[2].build = "witness";
  records[4].build = "other";
  const NodeList list = make_node_list(records);
  EXPECT_THAT(list.get_voter_counts(), testing::FieldsAre(8U, 4U, 2U));
  EXPECT_THAT(list.get_build_counts("test"), testing::FieldsAre(6U, 2U, 1U));
  EXPECT_THAT(list.list_builds(), testing::ElementsAre("other", "test"));
  EXPECT_THAT(list.find_node("node-2"), testing::Pointee(records[1]));
  EXPECT_EQ(list.find_node("node-20"), nullptr);
}

TEST(NodeTableTest, OlderRecordOfTheSameRunOrOfAnEarlierRunIsIgnored) {
  const NodeRecord first = make_node_record(0);
  NodeRecord cordoned = first;
  cordoned.state = MembershipState::kCordoned;
  ++cordoned.sequence;
  NodeRecord restarted = first;
  ++restarted.control_plane.id;

  NodeTable table;
  table.merge_record(cordoned, kStartTime);
  table.merge_record(first, kStartTime + 1s);
  EXPECT_THAT(table.build_list()->find_node("node-0"), testing::Pointee(cordoned));
  table.merge_record(restarted, kStartTime + 3s);
  table.merge_record(cordoned, kStartTime + 2s);
  EXPECT_THAT(table.build_list()->find_node("node-0"), testing::Pointee(restarted));
  table.merge_record(restarted, kStartTime + 4s);
  EXPECT_FALSE(table.has_changed());
}

TEST(NodeTableTest, ExpiredNodeIsUnavailableUntilItsNextHeartbeat) {
  NodeTable table;
  table.merge_record(make_node_record(0), kStartTime);
  table.merge_record(make_node_record(0), kStartTime, /*is_expired=*/true);
  EXPECT_EQ(table.build_list()->get_nodes().at(0)->workers[0].load, LoadLevel::kUnavailable);
  table.merge_record(make_node_record(0), kStartTime + 1min);
  EXPECT_EQ(table.build_list()->get_nodes().at(0)->workers[0].load, LoadLevel::kLow);
}

TEST(NodeTableTest, TablesOfOnePoolShareOnlyEqualRecords) {
  NodeRecordPool pool;
  NodeTable first_table(&pool);
  NodeTable second_table(&pool);
  first_table.merge_record(make_node_record(0), kStartTime);
  second_table.merge_record(make_node_record(0), kStartTime);
  EXPECT_EQ(first_table.build_list()->get_nodes(), second_table.build_list()->get_nodes());
  second_table.merge_record(make_node_record(0), kStartTime, /*is_expired=*/true);
  EXPECT_EQ(first_table.build_list()->get_nodes().at(0)->workers[0].load, LoadLevel::kLow);
  EXPECT_EQ(second_table.build_list()->get_nodes().at(0)->workers[0].load, LoadLevel::kUnavailable);
}

TEST(NodeTableTest, CountsSurviveAChangeOfLoadAndFollowAChangeOfState) {
  NodeTable table;
  NodeRecord record = make_node_record(1);
  table.merge_record(record, kStartTime);
  table.merge_record(make_node_record(0), kStartTime);
  EXPECT_EQ(table.build_list()->get_voter_counts().machine_count, 2);
  table.merge_record(record, kStartTime, /*is_expired=*/true);
  EXPECT_EQ(table.build_list()->get_build_counts(record.build).machine_count, 2);
  record.state = MembershipState::kDraining;
  ++record.sequence;
  table.merge_record(record, kStartTime);
  EXPECT_EQ(table.build_list()->get_voter_counts().machine_count, 1);
}

TEST(NodeListFileTest, LargeListIsReadBackAndCorruptionIsDetected) {
  std::vector<NodeRecord> records;
  for (int index = 100; index < 400; ++index) {
    records.push_back(make_node_record(index, 8));
  }
  MemoryFileSystem files;
  EXPECT_EQ(read_node_list_file(files).get_status().get_code(), StatusCode::kNotFound);
  ArchiveStore archive(files, {});
  ASSERT_TRUE(write_node_list_file(archive, make_node_list(records)).is_ok());
  EXPECT_EQ(*read_node_list_file(files), records);

  files.corrupt_byte(kNodeListFileName, 70'000);
  EXPECT_EQ(read_node_list_file(files).get_status().get_code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace tickwire::test
