// The files in schema-1 are dumps of clusters with schema version 1. Each has four matches, whose
// ids name their states.
#include <sqlite3.h>

#include "local_cluster/local_postgres.h"
#include "runtime/sql/store_client.h"
#include "store/store_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

constexpr const char* kDumpDirectory = TICKWIRE_SOURCE_DIRECTORY "/tests/store/schema-1/";

class SchemaUpgradeTest : public StoreTest {
 protected:
  Result<StoreResponse> execute(const StoreRequest& request) override {
    return execute_store_request(options, request);
  }

  static auto has_id(const std::string& match_id) {
    return Field(&StoredMatch::match_id, match_id);
  }

  void expect_upgraded_data() {
    const auto list_matches = [&](const MatchFilter& filter) {
      return call(StoreListMatches{.filter = filter}).matches;
    };
    EXPECT_THAT(list_matches({.phase = MatchPhase::kRunning}), ElementsAre(has_id("running")));
    EXPECT_THAT(list_matches({MatchPhase::kEnded, true}), ElementsAre(has_id("acknowledged")));
    EXPECT_EQ(list_matches({.build = get_match("ended").record.build}).size(), 4);
    const StoredCompletions page = call(StoreReadCompletions());
    ASSERT_THAT(page.entries, ElementsAre(Field(&StoredCompletion::match, has_id("aborted")),
                                          Field(&StoredCompletion::match, has_id("ended"))));
    EXPECT_THAT(page.entries[1].result, testing::Optional(Field(&StoredResult::is_over, true)));

    call(StoreAcknowledge{"ended"});
    upload_copy(ended, make_final_copy(1, 3), "new");
    EXPECT_EQ(initialize_store(options).get_message(), "");
    EXPECT_THAT(call(StoreReadCompletions{page.next_cursor}).entries,
                ElementsAre(Field(&StoredCompletion::match, has_id("new"))));
  }

  StoreOptions options{.requires_synchronous_standby = false};
};

TEST_F(SchemaUpgradeTest, SqliteFileIsUpgradedWhenItIsOpened) {
  const std::string path = get_path() / "store.sqlite";
  sqlite3* database = nullptr;
  ASSERT_EQ(sqlite3_open(path.c_str(), &database), SQLITE_OK);
  const std::string dump = *read_file(std::string(kDumpDirectory) + "sqlite.sql");
  EXPECT_EQ(sqlite3_exec(database, dump.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
  sqlite3_close(database);
  options.url = "sqlite:" + path;
  expect_upgraded_data();
}

TEST_F(SchemaUpgradeTest, PostgresIsUpgradedOnlyByTheInitializationOfItsCluster) {
  const auto postgres = *LocalPostgres::start({.directory = get_path()});
  ASSERT_EQ(postgres->query_member(0, *read_file(std::string(kDumpDirectory) + "postgresql.sql"))
                .get_status()
                .get_message(),
            "");
  options.url = postgres->get_url();
  StoreOptions other_cluster = options;
  other_cluster.cluster_name = "other";
  EXPECT_THAT(initialize_store(other_cluster).get_message(), HasSubstr("belongs to cluster"));
  EXPECT_THAT(execute(StoreGetState()).get_status().get_message(), HasSubstr("store init"));
  ASSERT_EQ(initialize_store(options).get_message(), "");
  expect_upgraded_data();
}

}  // namespace
}  // namespace tickwire::test
