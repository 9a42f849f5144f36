// The set-up steps of docs/deployment.md with the files in deploy/, and mistakes in them.
#include <regex>

#include "local_cluster/local_etcd.h"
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

  CommandResult run_doctor(const std::string& endpoint, const TlsClientOptions& tls = {}) {
    std::ignore = generate_key_directory_if_missing(get_path("keys"));
    std::vector<std::string> command{kTestServer, "doctor",          "--etcd-endpoints",
                                     endpoint,    "--key-directory", get_path("keys")};
    if (!tls.ca_file.empty()) {
      command.insert(command.end(), {"--etcd-ca-file", tls.ca_file, "--etcd-certificate-file",
                                     tls.certificate_file, "--etcd-key-file", tls.key_file});
    }
    return run_command(std::move(command));
  }

  void enable_etcd_users(const std::string& endpoint, const TlsClientOptions& tls) {
    HttpClient client(tls);
    for (const auto& [path, body] :
         {std::pair("user/add", R"({"name":"root","password":"p"})"),
          std::pair("role/add", R"({"name":"root"})"),
          std::pair("user/grant", R"({"user":"root","role":"root"})"), std::pair("enable", "{}")}) {
      ASSERT_EQ(
          client.call({"POST", endpoint + "/v3/auth/" + path, body, {}, kTestTimeout}).status_code,
          200);
    }
  }

  // Runs the manual's commands, and starts etcd with the certificate that they make for it.
  void start_etcd_with_tls() {
    ASSERT_THAT(run_shell(get_manual_commands("mkdir -p tls", "```")), exits_with(0));
    etcd = *LocalEtcd::start({.directory = get_path(),
                              .tls = {get_path("tls/etcd-ca.pem"), get_path("tls/etcd.pem"),
                                      get_path("tls/etcd-key.pem")}});
  }

  PortReservation ports;
  int port = *ports.reserve_ports(2);
  std::unique_ptr<LocalEtcd> etcd;
};

TEST_F(DeploymentTest, ManualCreatesEveryFileOfTheExampleConfigurationAndReachesTheNode) {
  ASSERT_NO_FATAL_FAILURE(start_etcd_with_tls());
  ASSERT_TRUE(generate_key_directory(get_path("keys")).is_ok());
  const std::string config =
      std::regex_replace(read_source_file("deploy/node.toml"), std::regex("\nadvertise.*"), "");
  const auto node =
      *ChildProcess::start({{kTestServer, "node", "--config", write_file("node.toml", config),
                             "--threads=1", "--client-bind=127.0.0.1:0", "--peer-bind=127.0.0.1:0",
                             fmt::format("--api-bind=127.0.0.1:{}", port), "--data-directory",
                             get_path("data"), "--etcd-endpoints", etcd->get_endpoints()[0]},
                            get_path("node.log")});

  const std::string status_command = get_manual_commands("tickwire status --api-url", "```");
  EXPECT_TRUE(wait_until([&] {
    return run_shell(status_command).output.find("(1 ready") != std::string::npos;
  })) << *read_file(get_path("node.log"));
}

// Python 3.13 verifies this strictly by default.
TEST_F(DeploymentTest, ManualCreatesCertificatesThatPassStrictVerification) {
  ASSERT_THAT(run_shell(get_manual_commands("mkdir -p tls", "```")), exits_with(0));
  EXPECT_THAT(run_shell("openssl verify -x509_strict -CAfile tls/api-ca.pem tls/api.pem"),
              exits_with(0));
}

// A rollout's second node has another data directory, and a crashing game must not use up restarts.
TEST_F(DeploymentTest, UnitRestartsWithoutALimitAndMayWriteToAnyDataDirectory) {
  const std::string unit = read_source_file("deploy/tickwire.service");

  EXPECT_THAT(unit.substr(0, unit.find("[Service]")), HasSubstr("\nStartLimitIntervalSec=0\n"));
  EXPECT_THAT(unit, HasSubstr("\nRestartPreventExitStatus=2 3\n"));
  EXPECT_THAT(unit, HasSubstr("\nProtectSystem=full\n"));
  EXPECT_THAT(unit, HasSubstr("\nStateDirectory=%N\n"));
}

TEST_F(DeploymentTest, UnitDoesNotKillANodeThatTransfersResults) {
  EXPECT_THAT(read_source_file("deploy/tickwire.service"),
              HasSubstr("\nTimeoutStopSec=infinity\n"));
}

TEST_F(DeploymentTest, DoctorExplainsADisabledGateway) {
  const std::string endpoint = fmt::format("http://127.0.0.1:{}", port);
  const std::string config = fmt::format(
      "name: a\ndata-dir: {0}\nlisten-client-urls: {1}\nadvertise-client-urls: {1}\n"
      "listen-peer-urls: {2}\ninitial-advertise-peer-urls: {2}\ninitial-cluster: a={2}\n"
      "enable-grpc-gateway: false\n",
      get_path("etcd").string(), endpoint, fmt::format("http://127.0.0.1:{}", port + 1));
  const auto member = *ChildProcess::start(
      {{"etcd", "--config-file", write_file("etcd.yml", config)}, get_path("etcd.log")});
  HttpClient client;
  ASSERT_TRUE(
      wait_until([&] { return client.call({.url = endpoint + "/version"}).status_code == 200; }));

  EXPECT_THAT(run_doctor(endpoint), exits_with(1, "enable-grpc-gateway: true"));
}

TEST_F(DeploymentTest, DoctorExplainsEtcdUsers) {
  etcd = *LocalEtcd::start({get_path()});
  enable_etcd_users(etcd->get_endpoints()[0], {});

  EXPECT_THAT(run_doctor(etcd->get_endpoints()[0]), exits_with(1, "etcdctl auth disable"));
}

TEST_F(DeploymentTest, DoctorExplainsEtcdUsersBehindClientCertificates) {
  ASSERT_NO_FATAL_FAILURE(start_etcd_with_tls());
  const TlsClientOptions tls{get_path("tls/etcd-ca.pem"), get_path("tls/etcd-client.pem"),
                             get_path("tls/etcd-client-key.pem")};
  enable_etcd_users(etcd->get_endpoints()[0], tls);

  EXPECT_THAT(run_doctor(etcd->get_endpoints()[0], tls), exits_with(1, "etcdctl auth disable"));
}

}  // namespace
}  // namespace tickwire::test
