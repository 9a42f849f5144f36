#include "local_cluster/local_postgres.h"
#include "runtime/process/diagnostics.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

class StoreDiagnosticsTest : public DirectoryTest {};

TEST_F(StoreDiagnosticsTest, ReplicationCheckCountsOnlyStandbysThatCanConfirmACommit) {
  const auto postgres = *LocalPostgres::start(
      {.directory = get_path(), .member_count = 3, .promotes_automatically = false});
  const auto execute_sql = [&](std::size_t member, const std::string& sql) {
    return *postgres->query_member(member, sql);
  };
  execute_sql(1, "ALTER SYSTEM SET cluster_name = 'first'");
  ASSERT_TRUE(postgres->restart_member(1).is_ok());
  ASSERT_TRUE(wait_until([&] {
    return execute_sql(0,
                       "SELECT count(DISTINCT application_name) = 2 AND count(*) = 2 FROM "
                       "pg_stat_replication") == "t";
  }));
  for (const auto& [names, expected] :
       std::map<std::string, Severity>{{"FIRST 1 (\"First\", absent)", Severity::kWarning},
                                       {"absent,FIRST_STANDBY", Severity::kError},
                                       {"ANY 1 (*)", Severity::kOk},
                                       {"ANY 2 (*)", Severity::kWarning},
                                       {"3 (*)", Severity::kError}}) {
    execute_sql(0, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    execute_sql(0, "SELECT pg_reload_conf()");
    ASSERT_TRUE(
        wait_until([&] { return execute_sql(0, "SHOW synchronous_standby_names") == names; }));
    const std::vector<Finding> findings = diagnose_store({.url = postgres->get_member_url(0)});
    const auto finding = std::ranges::find(findings, "store_replication", &Finding::check);
    ASSERT_NE(finding, findings.end());
    EXPECT_EQ(finding->severity, expected) << names << ": " << finding->message;
  }
}

}  // namespace
}  // namespace tickwire::test
