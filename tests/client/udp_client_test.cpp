#include "tickwire/udp_client.h"

#include <gmock/gmock.h>

#include "runtime/network/udp_socket.h"
#include "support/player_network.h"

namespace tickwire {
namespace {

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
    cluster.publish_replicas();
    token = test::PlayerNetwork(cluster).issue_token("player");
    cluster.observe_downlink = [this](const auto& /*replica*/, const test::RecordedDatagram& sent) {
      std::ranges::copy(sent.bytes,
                        replies.add_datagram(sent.destination, sent.bytes.size()).begin());
    };
  }

  // The cluster's clock advances first, so that a pause of the test cannot shorten a round trip.
  void serve() {
    const std::span<const ReceivedDatagram> datagrams = received.receive(socket);
    cluster.run_for(test::SessionCluster::kStartTime + (read_monotonic_clock() - start_time) -
                    cluster.now);
    for (const ReceivedDatagram& datagram : datagrams) {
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
    return serve_until([&] {
      Client& client = udp_client.get_client();
      udp_client.wait(2ms);
      if (const TimePoint now = udp_client.receive(); client.is_input_due(now)) {
        EXPECT_TRUE(client.submit_input({}, now).is_ok());
      }
      udp_client.send();
      return client.get_acknowledged_sequence() >= 10;
    });
  }

  test::SessionCluster cluster{test::make_test_spec(), 1};
  ClientOptions options{.schema = cluster.game.schema};
  TimePoint start_time = read_monotonic_clock();
  UdpSocket socket;
  ReceiveBatch received;
  SendBatch replies;
  std::string token;
};

TEST_P(UdpClientTest, PlaysThroughAnAddedLinkAndGivesUpItsSeatWhenDestroyed) {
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

TEST_P(UdpClientTest, AnInvalidLinkIsRefused) {
  EXPECT_THAT(UdpClient::connect(options, token, LinkOptions{.loss_percent = 101})
                  .get_status()
                  .get_message(),
              testing::HasSubstr("loss_percent"));
}

INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, UdpClientTest, testing::Values("127.0.0.1:1", "[::1]:1"));

}  // namespace
}  // namespace tickwire
