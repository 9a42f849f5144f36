// A result is readable while its holders cannot reach each other.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using SilentHolderTest = ResultTest;

TEST_F(SilentHolderTest, BothSidesOfAPartitionServeTheResult) {
  play_match();
  end_match();
  get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  cluster->get_node(find_uninvolved_node(match))
      .set_conditions({.is_partitioned_from_peers = true});
  for (int round = 0; round < 20; ++round) {
    cluster->run_for(3s);
    for (const ReplicaEndpoint& member : list_members(read_record())) {
      ASSERT_EQ(get_error(GetResultRequest{"m"}, get_node_index(member)).get_message(), "");
    }
  }
  EXPECT_THAT(find_holders(), testing::SizeIs(3));
}

}  // namespace
}  // namespace tickwire::test
