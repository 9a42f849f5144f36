// A node between an https backend and a PostgreSQL server whose certificate it verifies.
#include <regex>

#include "local_cluster/local_certificates.h"
#include "local_cluster/local_postgres.h"
#include "runtime/network/udp_socket.h"
#include "runtime/sql/store_client.h"
#include "support/cluster_fixture.h"
#include "support/namespace_fixture.h"

namespace tickwire::test {
namespace {

class TlsTest : public DirectoryTest {
 protected:
  void create_certificate(const std::string& name, const std::string& issuer) {
    ASSERT_TRUE(create_local_certificate(get_path(), name, issuer).is_ok());
  }

  [[nodiscard]] TlsClientOptions get_tls(const std::string& authority,
                                         const std::string& name) const {
    return get_local_tls_files(get_path(), authority, name);
  }

  void set_store_authority(const std::string& name) {
    write_file("store-ca.pem", *read_file(get_path(name + ".pem")));
  }

  void SetUp() override {
    create_certificate("ca", "");
    create_certificate("other-ca", "");
    for (const char* name : {"store", "client", "api"}) {
      create_certificate(name, "ca");
    }
    set_store_authority("ca");
    postgres =
        *LocalPostgres::start({.directory = get_path(), .tls = get_tls("store-ca", "store")});
    store = {.url = postgres->get_url(), .requires_synchronous_standby = false};
    ASSERT_TRUE(initialize_store(store).is_ok());
    ASSERT_TRUE(generate_key_directory(get_path("keys")).is_ok());
    const int port = *ports.reserve_ports(1);
    api_url = fmt::format("https://127.0.0.1:{}", port);
    write_file(
        "node.toml",
        fmt::format(
            "data_directory = 'data'\nkey_directory = 'keys'\njournal.min_free_mib = 1\n"
            "client.bind = '127.0.0.1:0'\npeer.bind = '127.0.0.1:0'\n"
            "[api]\nbind = '127.0.0.1:{}'\ncertificate_file = 'api.pem'\nkey_file = 'api.key'\n"
            "[store]\nurl = '{}'\nrequire_synchronous_standby = false\n",
            port, store.url));
  }

  void start_node(std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.begin(), {kTestServer, "node", "--config", get_path("node.toml")});
    node = *ChildProcess::start({arguments, get_path("node.log")});
    ASSERT_TRUE(wait_until([&] { return is_ready("ca"); })) << *read_file(get_path("node.log"));
  }

  [[nodiscard]] bool is_ready(const std::string& authority) const {
    return HttpClient({get_path(authority + ".pem")})
               .call({.url = api_url + "/readyz"})
               .status_code == 200;
  }

  PortReservation ports;
  std::string api_url;
  std::unique_ptr<LocalPostgres> postgres;
  StoreOptions store;
  std::unique_ptr<ChildProcess> node;
};

TEST_F(TlsTest, NodeVerifiesTheStoreByDefault) {
  store.url = std::regex_replace(store.url, std::regex("sslmode=[a-z-]+"), "connect_timeout=10");
  EXPECT_TRUE(execute_store_request(store, StoreGetState{}).is_ok());

  set_store_authority("other-ca");
  EXPECT_THAT(execute_store_request(store, StoreGetState{}).get_status(),
              is_error(StatusCode::kUnavailable, "certificate"));
}

TEST_F(TlsTest, NodeListsItsRecordInTheStoreOverHttpsAndRefusesPlainHttp) {
  start_node();

  EXPECT_THAT(run_command({kTestServer, "status", "--api-url", api_url, "--key-directory",
                           get_path("keys"), "--ca-file", get_path("ca.pem")}),
              exits_with(0, "workers: 1 (1 ready"));
  EXPECT_FALSE(is_ready("other-ca"));
  EXPECT_EQ(HttpClient().call({.url = "http" + api_url.substr(5) + "/readyz"}).status_code, 0);
  EXPECT_THAT(run_command({kTestServer, "doctor", "--config", get_path("node.toml")}),
              exits_with(0, "the server's identity is verified"));
}

TEST_F(TlsTest, DoctorRefusesTheKeyOfAnotherCertificate) {
  EXPECT_THAT(run_command({kTestServer, "doctor", "--config", get_path("node.toml"),
                           "--api-key-file", get_path("client.key")}),
              exits_with(1, "not a matching pair"));
}

TEST_F(TlsTest, DoctorRefusesAnExpiredCertificate) {
  // With 0 days, the certificate expires in the second in which it is signed.
  ASSERT_EQ(run_command({"openssl", "x509", "-in", get_path("api.pem"), "-signkey",
                         get_path("api.key"), "-days", "0", "-out", get_path("expired.pem")})
                .exit_status,
            0);
  EXPECT_THAT(run_command({kTestServer, "doctor", "--config", get_path("node.toml"),
                           "--api-certificate-file", get_path("expired.pem")}),
              exits_with(1, "api.certificate_file has expired"));
  EXPECT_THAT(run_command({kTestServer, "doctor", "--config", get_path("node.toml"),
                           "--client-certificate-file", get_path("expired.pem"),
                           "--client-key-file", get_path("api.key"),
                           fmt::format("--client-bind=127.0.0.1:{}", *ports.reserve_ports(1))}),
              exits_with(1, "client.certificate_file has expired"));
}

TEST_F(TlsTest, ConnectionErrorsNameTheSchemeAndTheCaFile) {
  start_node();
  const auto fetch_error = [](const std::string& url, const std::string& ca_file) {
    return HttpClient({ca_file}).call({.url = url}).transport_status.get_message();
  };

  EXPECT_THAT(fetch_error("http" + api_url.substr(5), ""), testing::HasSubstr("with https://"));
  EXPECT_THAT(fetch_error(api_url, ""), testing::HasSubstr("no CA file is set"));
  EXPECT_THAT(fetch_error(api_url, get_path("other-ca.pem")), testing::HasSubstr("other-ca.pem"));
}

TEST_F(TlsTest, ReloadTakesARenewedCertificateAndSurvivesABrokenOne) {
  start_node();
  write_file("api.pem", "not a certificate");
  node->send_signal(SIGHUP);
  ASSERT_TRUE(wait_until(
      [&] { return read_file(get_path("node.log"))->find("reload_failed") != std::string::npos; }));
  EXPECT_TRUE(is_ready("ca"));

  create_certificate("api", "other-ca");
  node->send_signal(SIGHUP);
  EXPECT_TRUE(wait_until([&] { return is_ready("other-ca"); }));
}

TEST_F(TlsTest, WebSocketPortHasACertificateOfItsOwnThatAReloadRenews) {
  create_certificate("players", "ca");
  const std::string address = fmt::format("127.0.0.1:{}", *ports.reserve_ports(1));
  std::vector<std::string> arguments{
      "--threads=1", "--client-bind=" + address,
      "--client-certificate-file=" + get_path("players.pem").string(),
      "--client-key-file=" + get_path("players.key").string()};
  start_node(arguments);
  // The gateway answers a request without an upgrade with 400.
  const auto is_verified = [&](const std::string& authority) {
    return HttpClient({get_path(authority + ".pem")})
               .call({.url = "https://" + address})
               .status_code == 400;
  };
  EXPECT_TRUE(is_verified("ca"));
  EXPECT_FALSE(is_verified("other-ca"));
  create_certificate("players", "other-ca");
  node->send_signal(SIGHUP);
  EXPECT_TRUE(wait_until([&] { return is_verified("other-ca"); }));

  arguments.back() = "--client-key-file=" + get_path("api.key").string();
  arguments.insert(arguments.begin(), {kTestServer, "doctor", "--config", get_path("node.toml")});
  EXPECT_THAT(run_command(arguments), exits_with(1, "client.key_file are not a matching pair"));
}

TEST_F(TlsTest, UnfinishedHandshakeUsesNoCpuTime) {
  start_node();
  const FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto address = SocketAddress::from_address(
      *parse_address(api_url.substr(std::string_view("https://").size())), AF_INET);
  ASSERT_EQ(connect(connection.get(), &address.generic, address.get_size()), 0);
  // The header of a handshake record whose 512 bytes never follow.
  ASSERT_EQ(send(connection.get(), "\x16\x03\x01\x02\x00", 5, MSG_NOSIGNAL), 5);

  // A thread that spins is always runnable, however loaded the machine is.
  const auto is_server_sleeping = [&] {
    return std::ranges::any_of(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/task", node->get_pid())),
        [](const std::filesystem::path& task) {
          const Result<std::string> stat = read_file(task / "stat");
          return stat.is_ok() && stat->find("(MHD-") != std::string::npos &&
                 stat->find(") S ") != std::string::npos;
        });
  };
  ASSERT_TRUE(is_ready("ca"));  // The server has now accepted the earlier connection.
  const TimePoint start_time = read_monotonic_clock();
  EXPECT_TRUE(wait_until(is_server_sleeping));
  EXPECT_LT(read_monotonic_clock() - start_time, 25s) << "only the idle timeout ended the spin";
}

TEST_F(TlsTest, FailedReloadChangesNothing) {
  start_node();
  const std::vector<std::string> status{kTestServer, "status",          "--api-url",
                                        api_url,     "--key-directory", get_path("old-keys"),
                                        "--ca-file", get_path("ca.pem")};
  std::filesystem::rename(get_path("keys"), get_path("old-keys"));
  ASSERT_TRUE(generate_key_directory(get_path("keys")).is_ok());
  std::filesystem::copy_file(get_path("client.key"), get_path("api.key"),
                             std::filesystem::copy_options::overwrite_existing);

  node->send_signal(SIGHUP);
  ASSERT_TRUE(wait_until(
      [&] { return read_file(get_path("node.log"))->find("reload_failed") != std::string::npos; }));
  EXPECT_THAT(run_command(status), exits_with(0));
}

TEST_F(TlsTest, CaFileReplacesTheCertificatesOfTheSystem) {
  if (!can_create_namespaces("-rm")) {
    GTEST_SKIP() << "user and mount namespaces are not available";
  }
  start_node();
  std::filesystem::create_directory(get_path("system"));
  std::filesystem::copy_file(get_path("ca.pem"), get_path("system/ca-certificates.crt"));
  ASSERT_THAT(run_command({"openssl", "rehash", get_path("system")}), exits_with(0));
  const auto run_with_system_ca = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"unshare", "-rm", "sh", "-c", R"(mount --bind "$0" /etc/ssl/certs && "$@")",
                      get_path("system"), kTestServer});
    return run_command(std::move(arguments));
  };
  std::vector<std::string> status{"status", "--api-url", api_url, "--key-directory",
                                  get_path("keys")};
  ASSERT_THAT(run_with_system_ca(status), exits_with(0));

  status.insert(status.end(), {"--ca-file", get_path("other-ca.pem")});
  EXPECT_THAT(run_with_system_ca(status), exits_with(1, "certificate"));
  set_store_authority("other-ca");
  EXPECT_THAT(run_with_system_ca({"doctor", "--config", get_path("node.toml")}),
              exits_with(1, "certificate"));
}

TEST_F(TlsTest, NodeNamesATlsErrorAndUsesACorrectedCaFileWithoutARestart) {
  set_store_authority("other-ca");
  node = *ChildProcess::start(
      {{kTestServer, "node", "--config", get_path("node.toml")}, get_path("node.log")});
  HttpClient client({get_path("ca.pem")});
  EXPECT_TRUE(wait_until([&] {
    return client.call({.url = api_url + "/readyz"}).body.find("certificate") != std::string::npos;
  }));

  set_store_authority("ca");
  EXPECT_TRUE(wait_until([&] { return is_ready("ca"); }));
}

using TlsClusterTest = ClusterTest;

// Without the CA file, no handshake with the store can succeed.
TEST_F(TlsClusterTest, SimultaneousTakeoversNeedNoHandshake) {
  constexpr int kMatchCount = 30;
  start_cluster({.node_count = 3, .uses_store_tls = true});
  for (int index = 0; index < kMatchCount; ++index) {
    create_match(0, std::to_string(index));
  }
  std::filesystem::remove(cluster->get_directory() / "tls/store-ca.pem");
  cluster->signal_node(0, SIGKILL);

  for (int index = 0; index < kMatchCount; ++index) {
    EXPECT_TRUE(wait_until([&] {
      const auto match = call_api<MatchStatus>(1, GetMatchRequest{std::to_string(index)});
      return match.progress && get_node_index(match.summary.primary) != 0;
    }));
  }
}

}  // namespace
}  // namespace tickwire::test
