#include "runtime/network/worker_network.h"

#include "local_cluster/faulty_peer_link.h"
#include "runtime/network/udp_socket.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

class WorkerNetworkTest : public testing::Test {
 protected:
  WorkerNetworkTest() {
    UdpSocket client_socket = *UdpSocket::open(make_loopback_address(0));
    UdpSocket peer_socket = *UdpSocket::open(make_loopback_address(0));
    client_address = client_socket.get_local_address();
    peer_address = peer_socket.get_local_address();
    network.emplace(std::make_unique<SocketChannel>(std::move(client_socket)),
                    std::move(peer_socket), std::make_unique<FaultyPeerLink>(1));
  }

  void send_datagrams(const Address& destination, int count) {
    SendBatch batch;
    for (int index = 0; index < count; ++index) {
      batch.add_datagram(destination, 8);
    }
    batch.flush(remote);
  }

  // These read until `total` datagrams have left the socket, and return how many were delivered.
  std::size_t count_peer_input(std::uint64_t total, TimePoint now) {
    std::size_t count = 0;
    EXPECT_TRUE(wait_until([&] {
      count += network->receive_from_peers(now).size();
      return network->get_peer_traffic().received_datagram_count == total;
    }));
    return count;
  }
  std::size_t count_client_input(std::uint64_t total, TimePoint now) {
    std::size_t count = 0;
    EXPECT_TRUE(wait_until([&] {
      count += network->receive_from_clients(now).size();
      return network->get_client_traffic().received_datagram_count == total;
    }));
    return count;
  }

  UdpSocket remote = *UdpSocket::open(make_loopback_address(0));
  Address client_address;
  Address peer_address;
  std::optional<WorkerNetwork> network;
  WakeupEvent wakeup;
  TimePoint start_time = read_monotonic_clock();
};

TEST_F(WorkerNetworkTest, InputFaultsAffectOnlyTheirSocket) {
  std::uint64_t total = 0;
  for (const bool drops_clients : {false, true}) {
    network->set_faults(
        {.blocks_cluster_input = !drops_clients, .blocks_client_input = drops_clients});
    send_datagrams(peer_address, 3);
    send_datagrams(client_address, 3);
    total += 3;
    EXPECT_EQ(count_peer_input(total, start_time), drops_clients ? 3 : 0);
    EXPECT_EQ(count_client_input(total, start_time), drops_clients ? 0 : 3);
  }
}

TEST_F(WorkerNetworkTest, DroppedOutputDoesNotLeaveAfterTheFault) {
  network->set_faults({.blocks_cluster_output = true});
  network->get_peer_sink().add_datagram(remote.get_local_address(), 8);
  network->get_client_sink().add_datagram(remote.get_local_address(), 8);
  network->flush_output();
  network->set_faults({});
  network->flush_output();

  EXPECT_EQ(network->get_peer_traffic().sent.datagram_count, 0);
  EXPECT_EQ(network->get_client_traffic().sent.datagram_count, 1);
}

TEST_F(WorkerNetworkTest, DelayedDatagramsAreDeliveredOnceAfterTheDelay) {
  network->set_faults({.peer_delay = 1h});
  send_datagrams(peer_address, 5);

  EXPECT_EQ(count_peer_input(5, start_time + 59min), 0);
  EXPECT_EQ(network->receive_from_peers(start_time + 2h).size(), 5);
  EXPECT_EQ(network->receive_from_peers(start_time + 2h).size(), 0);
}

TEST_F(WorkerNetworkTest, InjectedLossHasTheGivenShare) {
  network->set_faults({.peer_input_loss = 0.25});
  std::size_t delivered_count = 0;
  for (int round = 1; round <= 20; ++round) {
    send_datagrams(peer_address, 50);
    delivered_count += count_peer_input(50 * round, start_time + 1h);
  }
  EXPECT_NEAR(delivered_count, 750, 50);
}

TEST_F(WorkerNetworkTest, ClientDatagramWakesAnIdleWorker) {
  send_datagrams(client_address, 1);
  const auto readiness = network->wait_for_input(start_time, start_time + kTestTimeout, wakeup);

  EXPECT_TRUE(readiness.has_client_input);
  EXPECT_FALSE(readiness.has_peer_input);
}

TEST_F(WorkerNetworkTest, DeferredClientDatagramIsReadAfterTheWait) {
  send_datagrams(client_address, 1);
  const TimePoint wait_time = read_monotonic_clock();
  const auto readiness = network->wait_for_input(wait_time, wait_time + 5 * kClientPollInterval,
                                                 wakeup, /*defers_client_input=*/true);

  EXPECT_TRUE(readiness.has_client_input);
  EXPECT_GE(read_monotonic_clock() - wait_time, 5 * kClientPollInterval);
}

TEST_F(WorkerNetworkTest, ClientDatagramWaitsForThePollIntervalWhileOthersArrive) {
  send_datagrams(client_address, 1);
  ASSERT_EQ(count_client_input(1, start_time), 1);
  send_datagrams(client_address, 1);
  const TimePoint wait_time = read_monotonic_clock();

  EXPECT_TRUE(
      network->wait_for_input(start_time, start_time + kTestTimeout, wakeup).has_client_input);
  EXPECT_GE(read_monotonic_clock() - wait_time, kClientPollInterval);
}

}  // namespace
}  // namespace tickwire::test
