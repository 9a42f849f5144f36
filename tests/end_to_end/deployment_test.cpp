// The set-up steps of docs/deployment.md with the files in deploy/, and mistakes in them.
#include <regex>

#include "local_cluster/local_postgres.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

std::string read_source_file(const std::string& name) {
  return *read_file(TICKWIRE_SOURCE_DIRECTORY "/" + name);
}

class DeploymentTest : public DirectoryTest {
 protected:
  // Returns the manual's text from `start` up to `end`, with local addresses and paths.
  std::string get_manual_commands(const std::string& start, const std::string& end) {
    const std::string manual = read_source_file("docs/deployment.md");
    const std::size_t offset = manual.find(start);
    std::string text = manual.substr(offset, manual.find(end, offset) - offset);
    text = std::regex_replace(text, std::regex(R"(192\.0\.2\.\d+)"), "127.0.0.1");
    text = std::regex_replace(text, std::regex(":7400"), fmt::format(":{}", port));
    text = std::regex_replace(text, std::regex("^tickwire"), kTestServer);
    return std::regex_replace(text, std::regex("/etc/tickwire"), ".");
  }

  CommandResult run_shell(const std::string& commands) {
    return run_command({"bash", "-e", "-c", "cd \"$0\"\n" + commands, get_path()});
  }

  PortReservation ports;
  int port = *ports.reserve_ports(1);
};

TEST_F(DeploymentTest, ManualCreatesEveryFileOfTheExampleConfigurationAndReachesTheNode) {
  ASSERT_THAT(run_shell(get_manual_commands("mkdir -p tls", "```")), exits_with(0));
  const auto postgres =
      *LocalPostgres::start({.directory = get_path(),
                             .member_count = 3,
                             .tls = {get_path("tls/store-ca.pem"), get_path("tls/store.pem"),
                                     get_path("tls/store-key.pem")}});
  const std::string full_url = postgres->get_url();
  std::smatch password;
  ASSERT_TRUE(std::regex_search(full_url, password, std::regex(":([^:/@]+)@")));
  write_file("store.password", password.str(1) + "\n");
  const std::string url = password.prefix().str() + "@" + password.suffix().str();
  ASSERT_TRUE(generate_key_directory(get_path("keys")).is_ok());
  const std::string config =
      std::regex_replace(read_source_file("deploy/node.toml"), std::regex("\nadvertise.*"), "");
  const std::string config_file = write_file("node.toml", config);
  ASSERT_THAT(
      run_command({kTestServer, "store", "init", "--config", config_file, "--store-url", url}),
      exits_with(0));
  const auto node = *ChildProcess::start(
      {{kTestServer, "node", "--config", config_file, "--threads=1", "--client-bind=127.0.0.1:0",
        "--peer-bind=127.0.0.1:0", fmt::format("--api-bind=127.0.0.1:{}", port), "--data-directory",
        get_path("data"), "--store-url", url, kLowSpaceLimit},
       get_path("node.log")});

  const std::string status_command = get_manual_commands("tickwire status --api-url", "```");
  EXPECT_TRUE(wait_until([&] {
    return run_shell(status_command).output.find("(1 ready") != std::string::npos;
  })) << *read_file(get_path("node.log"));
}

// A rollout's second node has another data directory, and a crashing game must not use up restarts.
TEST_F(DeploymentTest, UnitRestartsWithoutALimitAndMayWriteToAnyDataDirectory) {
  const std::string unit = read_source_file("deploy/tickwire.service");

  EXPECT_THAT(unit.substr(0, unit.find("[Service]")), HasSubstr("\nStartLimitIntervalSec=0\n"));
  EXPECT_THAT(unit, HasSubstr("\nRestartPreventExitStatus=2 3\n"));
  EXPECT_THAT(unit, HasSubstr("\nProtectSystem=full\n"));
  EXPECT_THAT(unit, HasSubstr("\nStateDirectory=%N\n"));
}

// libpq accepts ENOENT for its optional client certificate, but not EACCES.
TEST_F(DeploymentTest, UnitHidesHomeDirectoriesWithoutDenyingAccess) {
  EXPECT_THAT(read_source_file("deploy/tickwire.service"), HasSubstr("\nProtectHome=tmpfs\n"));
}

// .NET replaces the inherited SIG_IGN, and exits at SIGTERM.
TEST_F(DeploymentTest, UnitSignalsOnlyTheNode) {
  EXPECT_THAT(read_source_file("deploy/tickwire.service"), HasSubstr("\nKillMode=mixed\n"));
}

TEST_F(DeploymentTest, UnitDoesNotKillANodeThatUploadsResults) {
  EXPECT_THAT(read_source_file("deploy/tickwire.service"),
              HasSubstr("\nTimeoutStopSec=infinity\n"));
}

// Python 3.13 verifies this strictly by default.
TEST_F(DeploymentTest, ManualCreatesCertificatesThatPassStrictVerification) {
  ASSERT_THAT(run_shell(get_manual_commands("mkdir -p tls", "```")), exits_with(0));
  for (const char* name : {"api", "store"}) {
    EXPECT_THAT(run_shell(fmt::format(
                    "openssl verify -x509_strict -CAfile tls/{0}-ca.pem tls/{0}.pem", name)),
                exits_with(0));
  }
}

}  // namespace
}  // namespace tickwire::test
