#include "local_cluster/local_postgres.h"

#include <gmock/gmock.h>

#include "support/namespace_fixture.h"

namespace tickwire::test {
namespace {

class LocalPostgresTest : public DirectoryTest {
 protected:
  // Only its owner can enter the test's directory.
  void expect_data_in_directory() {
    {
      const auto postgres = LocalPostgres::start({.directory = get_path(), .member_count = 2});
      ASSERT_TRUE(postgres.is_ok()) << postgres.get_status().get_message();
      EXPECT_TRUE((*postgres)->query_member(0, "CREATE TABLE replicated ()").is_ok());
    }
    EXPECT_TRUE(std::filesystem::exists(get_path("postgres/postgres-1/PG_VERSION")));
  }

  void expect_data_in_namespace(const std::string& flags) {
    if (is_in_test_namespaces()) {
      expect_data_in_directory();
    } else {
      EXPECT_EQ(run_test_in_namespaces(flags, get_path("log")), 0) << *read_file(get_path("log"));
    }
  }
};

TEST_F(LocalPostgresTest, KeepsItsDataInTheDirectory) { expect_data_in_directory(); }

TEST_F(LocalPostgresTest, RunsAsTheRootOfAUserNamespace) { expect_data_in_namespace("-r"); }

TEST_F(LocalPostgresTest, RunsAsAnotherUser) { expect_data_in_namespace("--map-user=nobody"); }

}  // namespace
}  // namespace tickwire::test
