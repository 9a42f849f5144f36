// Copies of releases before 0.4.0, which have no incarnation that identifies their match.
#include "migration/import_plan.h"

#include "runtime/system/text_encoding.h"
#include "store/store_fixture.h"
#include "test_support/memory_file_system.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr WallTime kCreationTime(1000h);

class ImportPlanTest : public DirectoryTest {
 protected:
  void add_copy(ReplicaId replica_id, LogPosition position,
                WallTime creation_time = kCreationTime) {
    copies.push_back({{.match_id = "m",
                       .build = make_record(MatchPhase::kRunning).build,
                       .replica_id = replica_id,
                       .position = position,
                       .saved_tick = position.tick,
                       .is_over = position.tick == 100,
                       .creation_time = creation_time},
                      &files,
                      "archive-m.twa"});
  }

  std::vector<PlannedMatch> create_plan() { return plan_import(dump, "m", copies, true, warnings); }

  MemoryFileSystem files;
  EtcdDump dump;
  std::vector<OldCopy> copies;
  std::vector<std::string> warnings;
};

TEST_F(ImportPlanTest, CopyOfAStaleMemberIdentifiesTheCopiesOfLaterMembers) {
  dump.records["m"].config = make_record(MatchPhase::kRunning, 0);
  add_copy(1, {1, 10});
  add_copy(8, {3, 100}, kCreationTime + 1s);
  const std::vector<PlannedMatch> plan = create_plan();
  ASSERT_THAT(plan, SizeIs(1));
  EXPECT_THAT(plan[0].copies, SizeIs(2));
  EXPECT_EQ(plan[0].report.record.phase, MatchPhase::kEnded);
}

TEST_F(ImportPlanTest, CopyOfAnEarlierMatchStaysSeparate) {
  dump.records["m"].config = make_record(MatchPhase::kRunning, 0);
  add_copy(1, {1, 10});
  add_copy(8, {3, 100}, kCreationTime - 48h);
  const std::vector<PlannedMatch> plan = create_plan();
  ASSERT_THAT(plan, SizeIs(2));
  EXPECT_EQ(plan[0].report.record.phase, MatchPhase::kAborted);
  EXPECT_NE(plan[0].report.record.incarnation, plan[1].report.record.incarnation);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("incarnation 0000000000000008")));
}

// The record is from a backup of etcd, and the only copy is of a later member.
class MovedMatchTest : public ImportPlanTest {
 protected:
  void SetUp() override {
    ImportPlanTest::SetUp();
    record.config = make_record(MatchPhase::kAborted, 0);
    record.config.term = 2;
    record.config.min_tick = 10;
    record.config.end_time = kCreationTime + 1h;
    add_copy(8, {2, 100});
  }

  bool is_copy_served() { return !create_plan().at(0).copies.empty(); }

  OldRecord& record = dump.records["m"];
};

TEST_F(MovedMatchTest, CopyThatContinuesTheRecordIsServed) {
  EXPECT_TRUE(is_copy_served());
  record.config.phase = MatchPhase::kRunning;
  EXPECT_EQ(create_plan().at(0).report.record.phase, MatchPhase::kEnded);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(MovedMatchTest, CopyThatTheOldClusterHasListedIsServed) {
  record.config.phase = MatchPhase::kEnded;
  record.config.end_time = kCreationTime + 13h;
  EXPECT_FALSE(is_copy_served());
  record.listed_positions = {{2, 100}};
  EXPECT_TRUE(is_copy_served());
}

TEST_F(MovedMatchTest, CopyOfALaterTermIsServedBesideAListedStaleCopy) {
  record.listed_positions = {{2, 20}};
  EXPECT_FALSE(is_copy_served());
  ++copies[0].summary.position.term;
  EXPECT_TRUE(is_copy_served());
}

TEST_F(MovedMatchTest, CopyThatEndsBeforeTheBackupIsNotServed) {
  record.config.min_tick = 101;
  EXPECT_FALSE(is_copy_served());
}

TEST_F(MovedMatchTest, CopyOfAnEarlierTermThanTheBackupIsNotServed) {
  ++record.config.term;
  EXPECT_FALSE(is_copy_served());
}

TEST_F(MovedMatchTest, CopyThatMayBeOfAnEarlierMatchIsNotServed) {
  dump.eviction_times["tombstones/m"] = kCreationTime + 1min;
  EXPECT_FALSE(is_copy_served());
  dump.eviction_times.clear();
  record.config.end_time = kCreationTime + 25h;
  EXPECT_FALSE(is_copy_served());
}

TEST_F(ImportPlanTest, RunningMatchWithASavedEndIsEndedAtThatTick) {
  dump.records["m"].config = make_record(MatchPhase::kRunning, 0);
  add_copy(1, {1, 100});
  const MatchConfig record = create_plan().at(0).report.record;
  EXPECT_EQ(record.phase, MatchPhase::kEnded);
  EXPECT_EQ(record.min_tick, 100);
}

TEST_F(ImportPlanTest, PublishedAbortStaysDespiteASavedEnd) {
  dump.records["m"].config = make_record(MatchPhase::kAborted, 0);
  add_copy(1, {1, 100});
  EXPECT_EQ(create_plan().at(0).report.record.phase, MatchPhase::kAborted);
}

TEST_F(ImportPlanTest, TombstoneExcludesEarlierCopiesAndThoseWithoutACreationTime) {
  Bytes tombstone;
  ByteWriter writer(tombstone);
  write_values(writer, std::uint8_t{1}, kCreationTime + 1h, std::vector<ReplicaId>{1});
  dump = *read_etcd_dump(
      write_file("dump", fmt::format(R"([{{"key": "{}", "value": "{}"}}])",
                                     encode_standard_base64("/tombstones/m"),
                                     encode_standard_base64(to_string_view(tombstone)))),
      "/");
  add_copy(1, {1, 100});
  add_copy(8, {1, 50}, WallTime());
  EXPECT_THAT(create_plan(), IsEmpty());
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("may have been acknowledged")));
  add_copy(9, {1, 100}, kCreationTime + 48h);
  EXPECT_THAT(create_plan().at(0).copies.at(0).summary.replica_id, 9);
}

TEST_F(ImportPlanTest, CopyWithoutARecordIsExcludedIfEtcdWasInUseAtItsCreation) {
  dump.periods_of_use = {{kCreationTime - 1h, kCreationTime + 1h}};
  add_copy(1, {1, 100});
  EXPECT_THAT(create_plan(), IsEmpty());
  dump.periods_of_use[0].end_time = kCreationTime - 1min;
  EXPECT_THAT(create_plan(), SizeIs(1));
}

TEST_F(ImportPlanTest, EventsBeyondTheAcknowledgedRangeAreReported) {
  dump.records["m"] = {make_record(MatchPhase::kAborted, 0), AcknowledgedRange{{1, 10}}};
  add_copy(1, {1, 20});
  EXPECT_THAT(create_plan().at(0).copies, IsEmpty());
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("more than the backend acknowledged")));
}

TEST_F(ImportPlanTest, InterruptedCreationTakesNoId) {
  add_copy(1, {0, 0});
  EXPECT_THAT(create_plan(), IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
