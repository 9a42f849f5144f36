// The listings of holders that do not answer the probes of other holders.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class SilentHolderKnownIssueTest : public ResultTest {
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

TEST_F(SilentHolderKnownIssueTest, HolderOnTheOtherSideOfAPartitionStaysListed) {
  play_match();
  end_match();
  partition_primary_with_spare_node();
  const bool was_unlisted =
      cluster->run_until([&] { return !is_listed(match.standbys.at(0)); }, 1min);
  expect_known_failure([&] { EXPECT_FALSE(was_unlisted); });
}

}  // namespace
}  // namespace tickwire::test
