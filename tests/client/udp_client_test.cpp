#include "tickwire/udp_client.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <net/if.h>
#include <sys/resource.h>

#include <filesystem>
#include <set>
#include <thread>

#include "runtime/network/udp_socket.h"
#include "support/player_network.h"

namespace tickwire {
namespace {

std::set<int> list_descriptors() {
  std::set<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    descriptors.insert(std::stoi(entry.path().filename()));
  }
  // That of the listing itself is closed by now.
  std::erase_if(descriptors, [](int descriptor) { return fcntl(descriptor, F_GETFD) < 0; });
  return descriptors;
}

// Serves one replica on a loopback socket, in real time.
class UdpClientTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    const Address bind_address{parse_address(GetParam())->ip, 0};
    Result<UdpSocket> opened = UdpSocket::open(bind_address);
    if (!opened.is_ok() && !bind_address.is_ipv4()) {
      GTEST_SKIP() << opened.get_status().get_message();
    }
    socket = std::move(*opened);
    cluster.get_primary().endpoint.worker.client_address = socket.get_local_address();
    initial_descriptors = list_descriptors();
    cluster.publish_replicas();
    token = test::PlayerNetwork(cluster).issue_token("player");
    cluster.observe_downlink = [this](const auto& /*replica*/, const test::RecordedDatagram& sent) {
      if (sent.destination != unreachable_address) {
        std::ranges::copy(sent.bytes,
                          replies.add_datagram(sent.destination, sent.bytes.size()).begin());
      }
    };
  }

  void TearDown() override { EXPECT_TRUE(IsSkipped() || wait_until_client_sockets_close()); }

  // The cluster's clock advances first, so that a pause of the test cannot shorten a round trip.
  void serve() {
    const std::span<const ReceivedDatagram> datagrams = received.receive(socket);
    cluster.run_for(test::SessionCluster::kStartTime + (read_monotonic_clock() - start_time) -
                    cluster.now);
    for (const ReceivedDatagram& datagram : datagrams) {
      client_address = datagram.source;
      cluster.get_primary().gateway.handle_datagram(datagram.source, datagram.bytes, cluster.now,
                                                    cluster.now);
    }
    replies.flush(socket);
  }

  // Returns false if `condition` does not hold within a minute.
  bool serve_until(const std::function<bool()>& condition) {
    for (; read_monotonic_clock() < start_time + 1min; serve()) {
      if (condition()) {
        return true;
      }
    }
    return false;
  }

  bool play_ten_inputs(UdpClient& udp_client) {
    const InputSequence target = udp_client.get_client().get_acknowledged_sequence() + 10;
    return serve_until([&] {
             Client& client = udp_client.get_client();
             udp_client.wait(2ms);
             if (const TimePoint now = udp_client.receive(); client.is_input_due(now)) {
               EXPECT_TRUE(client.submit_input({}, now).is_ok());
             }
             udp_client.send();
             return client.get_acknowledged_sequence() >= target ||
                    client.get_state() == ConnectionState::kDisconnected;
           }) &&
           udp_client.get_client().get_acknowledged_sequence() >= target;
  }

  // A thread keeps the sockets of a destroyed client open until it has sent the closing messages.
  [[nodiscard]] bool wait_until_client_sockets_close() const {
    const auto are_closed = [&] {
      return std::ranges::includes(initial_descriptors, list_descriptors());
    };
    while (!are_closed() && read_monotonic_clock() < start_time + 1min) {
      std::this_thread::sleep_for(5ms);
    }
    return are_closed();
  }

  // Returns the one descriptor that has been opened since `initial_descriptors` was set.
  [[nodiscard]] int find_client_descriptor() const {
    std::set<int> descriptors = list_descriptors();
    std::erase_if(descriptors,
                  [&](int descriptor) { return initial_descriptors.contains(descriptor); });
    check(descriptors.size() == 1, "a client must hold one descriptor");
    return *descriptors.begin();
  }

  std::set<int> initial_descriptors;
  test::SessionCluster cluster{test::make_test_spec(), 1};
  ClientOptions options{.schema = cluster.game.schema};
  TimePoint start_time = read_monotonic_clock();
  UdpSocket socket;
  ReceiveBatch received;
  SendBatch replies;
  std::string token;
  Address client_address;
  Address unreachable_address;
};

TEST_P(UdpClientTest, PlaysThroughAnAddedLinkAndReleasesItsSeatWhenDestroyed) {
  {
    UdpClient client = *UdpClient::connect(options, token, test::make_clean_link(80));
    ASSERT_TRUE(play_ten_inputs(client));
    EXPECT_GE(client.get_client().get_stats(client.receive()).connection.round_trip_time, 70ms);
  }
  const TimePoint destruction_time = cluster.now;
  const World& world = cluster.get_match().get_world();
  ASSERT_TRUE(
      serve_until([&] { return world.count_objects(test::get_test_schema().avatar) == 0; }));
  EXPECT_LT(cluster.now - destruction_time, kSeatGracePeriod);
}

TEST_P(UdpClientTest, ReleasesItsSeatIfTheFirstClosingDatagramsAreLost) {
  std::optional<UdpClient> client = *UdpClient::connect(options, token);
  ASSERT_TRUE(play_ten_inputs(*client));
  serve();
  client.reset();
  ASSERT_TRUE(wait_until_client_sockets_close());
  const std::span<const ReceivedDatagram> datagrams = received.receive(socket);
  ASSERT_GE(datagrams.size(), 5U);
  cluster.get_primary().gateway.handle_datagrams(datagrams.last(1), cluster.now);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 0U);
}

TEST_P(UdpClientTest, AddedLinkDoesNotDelayAKickThatArrivedDuringAPause) {
  UdpClient client = *UdpClient::connect(options, token, test::make_clean_link(80));
  ASSERT_TRUE(play_ten_inputs(client));
  cluster.backend_commands = {"kick 0"};
  const TimePoint pause_end_time = read_monotonic_clock() + 1100ms;
  ASSERT_TRUE(serve_until([&] { return read_monotonic_clock() > pause_end_time; }));
  const auto count_received_datagrams = [&](TimePoint now) {
    return client.get_client().get_stats(now).connection.received_datagram_count;
  };
  const std::uint64_t previous_count = count_received_datagrams(read_monotonic_clock());
  // The link itself holds those of 40 ms. After a longer pause, the client would time out.
  EXPECT_GT(count_received_datagrams(client.receive()), previous_count + 10);
}

// A pause of kSessionTimeout would otherwise end a session whose datagrams are in the socket.
TEST_P(UdpClientTest, RunsNoTimerAfterAPauseUntilItHasReceived) {
  UdpClient client = *UdpClient::connect(options, token);
  ASSERT_TRUE(play_ten_inputs(client));
  const TimePoint pause_end_time = read_monotonic_clock() + 1100ms;
  ASSERT_TRUE(serve_until([&] { return read_monotonic_clock() > pause_end_time; }));
  client.send();
  EXPECT_EQ(client.get_client().get_state(), ConnectionState::kConnected);
  EXPECT_TRUE(play_ten_inputs(client));
}

TEST_P(UdpClientTest, ChildProcessesInheritNothingAndNoDescriptorLeaks) {
  {
    UdpClient client = *UdpClient::connect(options, token);
    ASSERT_TRUE(play_ten_inputs(client));
    EXPECT_EQ(fcntl(find_client_descriptor(), F_GETFD), FD_CLOEXEC);
  }
  EXPECT_TRUE(wait_until_client_sockets_close());
}

// After a suspend, sends fail with EPIPE. The default action of SIGPIPE would end this process.
TEST_P(UdpClientTest, ReplacesASocketThatTheSystemHasInvalidated) {
  UdpClient client = *UdpClient::connect(options, token);
  ASSERT_TRUE(play_ten_inputs(client));
  const Address first_address = client_address;
  shutdown(find_client_descriptor(), SHUT_RDWR);
  ASSERT_TRUE(client.get_client().submit_input({}, read_monotonic_clock()).is_ok());
  client.send();
  EXPECT_TRUE(serve_until([&] { return client_address != first_address; }));
  EXPECT_TRUE(play_ten_inputs(client));
}

TEST_P(UdpClientTest, LeavesADescriptorAloneThatTheApplicationHasReused) {
  const FileDescriptor file(open("/dev/null", O_RDONLY | O_CLOEXEC));
  initial_descriptors.insert(file.get());
  FileDescriptor reused;
  {
    UdpClient client = *UdpClient::connect(options, token);
    ASSERT_TRUE(play_ten_inputs(client));
    reused = FileDescriptor(dup2(file.get(), find_client_descriptor()));
    EXPECT_TRUE(play_ten_inputs(client));
  }
  EXPECT_EQ(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(reused.get())),
            "/dev/null");
}

TEST_P(UdpClientTest, TakesANewPortWhenNothingReachesTheOldOne) {
  UdpClient client = *UdpClient::connect(options, token);
  ASSERT_TRUE(play_ten_inputs(client));
  unreachable_address = client_address;
  EXPECT_TRUE(play_ten_inputs(client));
}

TEST_P(UdpClientTest, FindsAReplicaThatItHasNeverHeardOf) {
  UdpClient client = *UdpClient::connect(options, token);
  ASSERT_TRUE(play_ten_inputs(client));
  cluster.get_primary().is_running = false;
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()))
      .endpoint.worker.client_address = socket.get_local_address();
  cluster.promote(cluster.replicas.size() - 1);
  cluster.get_primary().sessions.set_replicas(std::span(&cluster.get_primary().endpoint, 1));
  EXPECT_TRUE(play_ten_inputs(client));
}

TEST_P(UdpClientTest, LackOfDescriptorsIsAnError) {
  // UBSan needs descriptors for its first check of each polymorphic type, so those come first.
  ASSERT_TRUE(UdpClient::connect(options, token).is_ok());
  const std::string expected_message = std::system_category().message(EMFILE);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit zero_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &zero_limit);
  const Result<UdpClient> client = UdpClient::connect(options, token);
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_THAT(client.get_status().get_message(), testing::HasSubstr(expected_message));
}

TEST_P(UdpClientTest, SlowFramesSubmitSeveralInputsEach) {
  UdpClient udp_client = *UdpClient::connect(options, token);
  Client& client = udp_client.get_client();
  ASSERT_TRUE(play_ten_inputs(udp_client));
  const InputSequence first_sequence = client.get_acknowledged_sequence();
  for (int frame = 0; frame < 8; ++frame) {
    const TimePoint frame_time = read_monotonic_clock() + 125ms;
    ASSERT_TRUE(serve_until([&] { return read_monotonic_clock() >= frame_time; }));
    for (const TimePoint now = udp_client.receive(); client.is_input_due(now);) {
      ASSERT_TRUE(client.submit_input({}, now).is_ok());
    }
    udp_client.send();
  }
  EXPECT_TRUE(serve_until([&] {
    udp_client.receive();
    udp_client.send();
    return client.get_acknowledged_sequence() >= first_sequence + 30;
  }));
}

TEST_P(UdpClientTest, AnInvalidLinkIsRefused) {
  EXPECT_THAT(UdpClient::connect(options, token, LinkOptions{.loss_percent = 101})
                  .get_status()
                  .get_message(),
              testing::HasSubstr("loss_percent"));
}

// Loses what the destructor itself sends.
TEST_P(UdpClientTest, ReleasesItsSeatIfItIsDestroyedDuringAnOutage) {
  std::optional<UdpClient> client = *UdpClient::connect(options, token);
  ASSERT_TRUE(play_ten_inputs(*client));
  serve();
  client.reset();
  std::size_t lost_count = 0;
  while (const std::size_t count = received.receive(socket).size()) {
    lost_count += count;
  }
  ASSERT_GT(lost_count, 0U);
  ASSERT_TRUE(serve_until([&] { return list_descriptors() == initial_descriptors; }));
  serve();
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 0U);
}

TEST_P(UdpClientTest, PlaysThroughTheSecondInterfaceWhenNothingReachesTheFirst) {
  UdpClient client = *UdpClient::connect(options, token, test::make_clean_link(20));
  ASSERT_TRUE(play_ten_inputs(client));
  unreachable_address = client_address;
  const int first_descriptor = find_client_descriptor();
  ASSERT_TRUE(client.set_second_interface("lo").is_ok());
  EXPECT_TRUE(play_ten_inputs(client));
  EXPECT_NE(client_address, unreachable_address);
  initial_descriptors.insert(first_descriptor);
  // QEMU's user mode can read only integer options, so not the interface's name.
  unsigned interface_index = 0;
  socklen_t size = sizeof interface_index;
  ASSERT_EQ(
      getsockopt(find_client_descriptor(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface_index, &size),
      0);
  EXPECT_EQ(interface_index, if_nametoindex("lo"));
}

TEST_P(UdpClientTest, AnUnknownSecondInterfaceIsAnError) {
  UdpClient client = *UdpClient::connect(options, token);
  for (const char* const name : {"missing0", "name-of-more-than-15-bytes"}) {
    EXPECT_THAT(client.set_second_interface(name).get_message(), testing::HasSubstr(name));
  }
  EXPECT_TRUE(play_ten_inputs(client));
}

INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, UdpClientTest, testing::Values("127.0.0.1:1", "[::1]:1"));

}  // namespace
}  // namespace tickwire
