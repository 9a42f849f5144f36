// The listings of holders that do not answer the probes of other holders.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class SilentHolderTest : public ResultTest {
 protected:
  bool is_listed(const ReplicaEndpoint& member) {
    return std::ranges::count(read_record().archive_copies, member.worker, &ArchiveCopy::worker) >
           0;
  }

  // The second node lets the primary's side of the partition make enough copies of its own.
  void partition_primary_with_spare_node() {
    get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
    cluster->get_node(find_uninvolved_node(match))
        .set_conditions({.is_partitioned_from_peers = true});
  }
};

TEST_F(SilentHolderTest, BothSidesOfAPartitionStayListedAndServeTheResult) {
  play_match();
  end_match();
  partition_primary_with_spare_node();
  for (int round = 0; round < 20; ++round) {
    cluster->run_for(3s);
    for (const ReplicaEndpoint& member : get_members(read_record())) {
      ASSERT_TRUE(is_listed(member));
      ASSERT_EQ(get_error(GetResultRequest{"m"}, get_node_index(member)).get_message(), "");
    }
  }
  EXPECT_THAT(read_record().archive_copies, testing::SizeIs(4));
}

TEST_F(SilentHolderTest, HolderThatFailsAfterItsVetoIsUnlisted) {
  play_match();
  end_match();
  partition_primary_with_spare_node();
  cluster->run_for(3min);
  get_node(match.primary).kill();
  EXPECT_TRUE(cluster->run_until([&] { return !is_listed(match.primary); }, 30s));
}

TEST_F(SilentHolderTest, HolderThatHasMissedAVetoCanVetoInALaterPartition) {
  play_match();
  end_match();
  const ReplicaEndpoint& standby = match.standbys.at(0);
  get_node(standby).set_conditions({.is_partitioned = true});
  ASSERT_TRUE(cluster->run_until([&] { return !is_listed(standby); }, 30s));
  get_node(standby).set_conditions({});
  cluster->run_for(30s);
  partition_primary_with_spare_node();
  EXPECT_FALSE(cluster->run_until([&] { return !is_listed(standby); }, 1min));
}

}  // namespace
}  // namespace tickwire::test
