// The HTTP client in namespaces whose only DNS server, on loopback, never answers.
#include <poll.h>
#include <sys/mount.h>

#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"
#include "runtime/network/udp_socket.h"
#include "support/namespace_fixture.h"

namespace tickwire::test {
namespace {

class SilentDnsTest : public DirectoryTest {
 protected:
  void SetUp() override {
    if (is_in_test_namespaces()) {
      start_silent_dns();
    } else if (can_create_namespaces("-rmn") && std::filesystem::exists("/etc/resolv.conf")) {
      EXPECT_EQ(run_test_in_namespaces("-rmn", get_path("log")), 0) << *read_file(get_path("log"));
    } else {
      GTEST_SKIP() << "user, mount and network namespaces are not available";
    }
  }

  void mount_file(const std::string& name, std::string_view content) {
    ASSERT_EQ(mount(write_file(name, content).c_str(), ("/etc/" + name).c_str(), nullptr, MS_BIND,
                    nullptr),
              0);
  }

  // A lookup then takes 150 s, unless the host is "known.test".
  void start_silent_dns() {
    ASSERT_EQ((*ChildProcess::start({{"ip", "link", "set", "lo", "up"}, get_path("ip.log")}))
                  ->wait_for_exit(kTestTimeout),
              0);
    mount("tmpfs", "/run", "tmpfs", 0, nullptr);  // Hides the socket of a caching daemon.
    mount_file("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n");
    mount_file("nsswitch.conf", "hosts: files dns\n");
    mount_file("hosts", "127.0.0.1 known.test\n");
    dns_socket.emplace(*UdpSocket::open(make_loopback_address(53)));
  }

  [[nodiscard]] bool has_dns_query() const {
    pollfd entry{.fd = dns_socket->get_descriptor(), .events = POLLIN};
    return poll(&entry, 1, 0) == 1;
  }

  // Each server has a port of its own, so a request to it needs a new connection.
  static HttpReply call_new_server(HttpClient& client, const std::string& host) {
    const auto server = *HttpServer::bind({make_loopback_address(0)});
    EXPECT_TRUE(server->start([](const HttpRequest&, const HttpResponder& respond) { respond({}); })
                    .is_ok());
    return client.call({.url = "http://" + host + ":" + std::to_string(server->get_address().port),
                        .timeout = kTestTimeout});
  }

  std::optional<UdpSocket> dns_socket;
};

TEST_F(SilentDnsTest, BlocksNeitherOtherRequestsNorKnownHostsNorTheDestructor) {
  if (!is_in_test_namespaces()) {
    return;  // SetUp has run the test in another process.
  }
  HttpClient client;
  ASSERT_EQ(call_new_server(client, "known.test").status_code, 200);

  ASSERT_TRUE(tickwire::write_file("/etc/hosts", "").is_ok());
  ASSERT_TRUE(wait_until([&] {
    EXPECT_EQ(call_new_server(client, "known.test").status_code, 200);
    return has_dns_query();
  }));
  const HttpReply reply = client.call({.url = "http://unknown.test", .timeout = 100ms});

  EXPECT_THAT(reply.transport_status,
              is_error(StatusCode::kUnavailable, "DNS did not answer for the host name unknown"));
  EXPECT_EQ(call_new_server(client, "known.test").status_code, 200);
  EXPECT_EQ(call_new_server(client, "127.0.0.1").status_code, 200);
  client.submit({.url = "http://unknown.test", .timeout = 1h}, [](const HttpReply&) {});
}

TEST_F(SilentDnsTest, ClientFollowsAHostToItsNewAddress) {
  if (!is_in_test_namespaces()) {
    return;
  }
  HttpClient client;
  ASSERT_TRUE(tickwire::write_file("/etc/hosts", "127.0.0.2 known.test\n").is_ok());
  EXPECT_FALSE(call_new_server(client, "known.test").transport_status.is_ok());

  ASSERT_TRUE(tickwire::write_file("/etc/hosts", "127.0.0.1 known.test\n").is_ok());
  EXPECT_TRUE(wait_until([&] { return call_new_server(client, "known.test").status_code == 200; }));
}

}  // namespace
}  // namespace tickwire::test
