// Rule O7: for which voters without an entry a restarted node reports.
#include "node/voting/voter_id_range.h"

#include "journal/voter_entries.h"
#include "node/voting/voter_entry.h"
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class VoterIdRangeTest : public VotingTest {
 protected:
  // Expects that each voter's disk has no entry of it, and a range that has used its id.
  void expect_deleted_entries() {
    for (const VoterEndpoint& voter : voters) {
      const FileSystem& disk = get_node(voter).get_disk();
      const VoterEntries journal = VoterEntries::read_entries(disk, *list_segments(disk));
      EXPECT_FALSE(journal.get_entries().contains(voter.id));
      int range_count = 0;
      for (const auto& [key, entry] : journal.get_entries()) {
        const VoterIdRange range = decode_voter_id_range(entry).value();
        EXPECT_FALSE(range.is_unused(voter.id));
        range_count += VoterIdRange{.key = key}.is_unused(voter.id) ? 1 : 0;
      }
      EXPECT_EQ(range_count, 1);
    }
  }
};

TEST_F(VoterIdRangeTest, OnlyLaterIdsOfTheSameRangeAreUnused) {
  VoterIdRange range{.key = 7};
  const VoterId first_id = range.allocate_id();
  VoterIdRange stored = decode_voter_id_range(encode_voter_id_range(range)).value();
  const VoterId second_id = range.allocate_id();
  const VoterId third_id = range.allocate_id();
  EXPECT_FALSE(stored.is_unused(first_id));
  EXPECT_TRUE(stored.is_unused(second_id));
  EXPECT_FALSE(stored.is_unused(VoterIdRange{.key = 8}.allocate_id()));
  stored.mark_used(second_id);
  stored.mark_used(first_id);
  EXPECT_FALSE(stored.is_unused(second_id));
  EXPECT_TRUE(stored.is_unused(third_id));
  EXPECT_FALSE(decode_voter_id_range(encode_voter_entry({{"m", 0, {}}})));
  EXPECT_FALSE(decode_voter_entry(encode_voter_id_range(range)).is_ok());
}

TEST_F(VoterIdRangeTest, ReleasedVoterCountsAsUsed) {
  start_match(/*node_count=*/5);
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(30s);
  expect_deleted_entries();
}

TEST_F(VoterIdRangeTest, VoterThatIsReleasedAfterARestartCountsAsUsed) {
  start_match(/*node_count=*/5);
  restart_cluster_after_power_loss();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 2s));
  cluster->run_for(30s);
  expect_deleted_entries();
}

TEST_F(VoterIdRangeTest, VotersWithoutAnFsyncHaveReportsAfterRepeatedRestarts) {
  start_cluster({.cluster = {.node_count = 5, .threads_per_node = 2}});
  cluster->run_for(1s);
  set_all_conditions({.fsync_delay = 1h});
  call<MatchStatus>(CreateMatchRequest{make_test_spec("m")});
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_cluster_after_power_loss();
    set_all_conditions({.blocks_store = true});
    cluster->run_for(1s);
  }
  set_all_conditions({});
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted));
}

TEST_F(VoterIdRangeTest, RestartsLeaveABoundedNumberOfRanges) {
  start_cluster({.cluster = {.node_count = 3}});
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    restart_cluster_after_power_loss();
    cluster->run_for(1s);
  }
  const FileSystem& disk = cluster->get_node(0).get_disk();
  EXPECT_EQ(VoterEntries::read_entries(disk, *list_segments(disk)).get_entries().size(), 17U);
}

}  // namespace
}  // namespace tickwire::test
