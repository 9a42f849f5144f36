// Real nodes whose rows an operator deletes from the store.
#include "local_cluster/local_postgres.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

// The parameter is true if every row is deleted, and false if only the row of "m" is.
class DeletedRowsTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  std::string query_store(const std::string& sql) {
    return *cluster->get_postgres().query_member(0, sql);
  }
};

TEST_P(DeletedRowsTest, MatchKeepsItsIdAndFailsOverAndCreationsResume) {
  start_cluster({.node_count = 5, .threads_per_node = 2});
  const MatchSummary match = create_match(0, "m");
  const TestPlayer player(issue_token(0, "m", "player"));
  ASSERT_TRUE(player.wait_for_progress());

  ASSERT_EQ(query_store(GetParam() ? "WITH n AS (DELETE FROM tickwire_nodes) DELETE FROM "
                                     "tickwire_matches RETURNING match_id"
                                   : "DELETE FROM tickwire_matches RETURNING match_id"),
            "m");
  for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
    EXPECT_EQ(create_match(index, "m").primary.id, match.primary.id);
  }
  create_match(0, "other");

  ASSERT_TRUE(wait_until([&] {
    return query_store("SELECT count(*) FROM tickwire_matches WHERE match_id = 'm'") == "1";
  }));
  cluster->signal_node(get_node_index(match.primary), SIGKILL);
  EXPECT_TRUE(player.wait_for_progress());
}

INSTANTIATE_TEST_SUITE_P(Rows, DeletedRowsTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "All" : "Match"; });

}  // namespace
}  // namespace tickwire::test
