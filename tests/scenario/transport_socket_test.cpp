// Bots on real sockets. These tests assert no upper bound on a time.
#include "scenario/bots/transport_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "runtime/network/udp_socket.h"
#include "scenario/bots/bot_threads.h"
#include "support/player_network.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

bool wait_until_readable(int descriptor) {
  pollfd entry{descriptor, POLLIN, 0};
  return poll(&entry, 1, /*timeout=*/20'000) == 1;
}

class TransportSocketTest : public testing::Test {
 protected:
  // Returns the source of a datagram that `socket` sends to `server`.
  Address send_to_server(PlayerSocket& socket) {
    socket.send_datagram(server.get_local_address(), Bytes(1));
    check(wait_until_readable(server.get_descriptor()), "a datagram on loopback must arrive");
    return batch.receive(server).front().source;
  }

  UdpSocket server = *UdpSocket::open(make_loopback_address(0));
  ReceiveBatch batch;
};

TEST_F(TransportSocketTest, BotFallsBackToWebSocketIfUdpGetsNoAnswer) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto bind_listener = [&] {
    const SocketAddress address = SocketAddress::from_address(server.get_local_address(), AF_INET);
    return bind(listener.get(), &address.generic, address.get_size()) == 0;
  };
  for (int attempt = 0; attempt < 100 && !bind_listener(); ++attempt) {
    server = *UdpSocket::open(make_loopback_address(0));
  }
  ASSERT_EQ(listen(listener.get(), 1), 0);
  test::SessionCluster cluster(test::make_test_spec(), 1);
  cluster.get_primary().endpoint.worker.client_address = server.get_local_address();
  cluster.publish_replicas();
  const Scenario scenario;
  const Application application{cluster.game, test::create_test_bot};
  const WakeupEvent wakeup;
  const TimePoint now = read_monotonic_clock();
  BotThreads bots(scenario, application, {}, now, wakeup);

  bots.send_command({0, StartClient{.match_id = "match",
                                    .player_id = "player",
                                    .token = test::PlayerNetwork(cluster).issue_token("player"),
                                    .match_start_time = now}});

  EXPECT_TRUE(wait_until_readable(listener.get()));
  std::ignore = bots.finish();
}

TEST_F(TransportSocketTest, ReceiveTimeExcludesTheWaitInTheSocket) {
  const std::unique_ptr<PlayerSocket> socket = *open_transport_socket(server.get_local_address());
  Duration age{};
  // The kernel enables timestamps asynchronously, after the first datagram has been read.
  for (int attempt = 0; attempt < 100 && age < 15ms; ++attempt) {
    SendBatch replies;
    replies.add_datagram(send_to_server(*socket), 1).front() = {};
    replies.flush(server);
    std::this_thread::sleep_for(20ms);
    const TimePoint read_time = read_monotonic_clock();
    socket->receive_datagrams([&](const Address& /*source*/, ByteSpan /*datagram*/,
                                  TimePoint time) { age = read_time - time; });
  }
  EXPECT_GE(age, 15ms);
}

TEST_F(TransportSocketTest, ChangesItsPort) {
  const std::unique_ptr<PlayerSocket> socket = *open_transport_socket(server.get_local_address());
  const Address first_source = send_to_server(*socket);
  ASSERT_EQ(send_to_server(*socket), first_source);
  // The kernel can choose the same port again.
  Address source = first_source;
  for (int attempt = 0; attempt < 5 && source == first_source; ++attempt) {
    ASSERT_TRUE(socket->change_port());
    source = send_to_server(*socket);
  }
  EXPECT_NE(source, first_source);
}

}  // namespace
}  // namespace tickwire
