#include "runtime/network/udp_socket.h"

#include <set>

#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;

// Fills each datagram with its index.
void add_datagrams(SendBatch& batch, const Address& destination,
                   const std::vector<std::size_t>& sizes) {
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    std::ranges::fill(batch.add_datagram(destination, sizes[index]), static_cast<std::byte>(index));
  }
}

// Returns the sizes, and expects the contents that add_datagrams wrote.
std::vector<std::size_t> receive_sizes(const UdpSocket& socket, std::size_t count,
                                       std::size_t message_bytes = kMaxDatagramBytes + 1) {
  ReceiveBatch batch(16, message_bytes);
  std::vector<std::size_t> sizes;
  EXPECT_TRUE(wait_until([&] {
    for (const ReceivedDatagram& datagram : batch.receive(socket)) {
      EXPECT_EQ(std::ranges::count(datagram.bytes, static_cast<std::byte>(sizes.size())),
                std::ssize(datagram.bytes));
      sizes.push_back(datagram.bytes.size());
    }
    return sizes.size() >= count;
  }));
  return sizes;
}

class UdpSocketTest : public testing::Test {
 protected:
  UdpSocket sender = *UdpSocket::open(make_loopback_address(0));
  UdpSocket receiver = *UdpSocket::open(make_loopback_address(0));
  SendBatch batch;
};

TEST_F(UdpSocketTest, KeepsTheBoundariesOfDatagramsOfAnySizes) {
  const std::vector<std::size_t> sizes{1200, 1200, 700, 700, 1200, 1, 0, 0, 30, 31, 31, 30, 30};
  add_datagrams(batch, receiver.get_local_address(), sizes);
  batch.flush(sender);

  EXPECT_EQ(receive_sizes(receiver, sizes.size()), sizes);
  EXPECT_TRUE(batch.is_gso_enabled());
  EXPECT_EQ(batch.get_counters().datagram_count, sizes.size());
}

TEST_F(UdpSocketTest, WildcardSocketRepliesFromTheAddressThatWasSentTo) {
  for (const Address& wildcard : {Address::from_ipv4(0, 0), Address()}) {
    const Result<UdpSocket> server = UdpSocket::open(wildcard);
    if (!server.is_ok() && !wildcard.is_ipv4()) {
      GTEST_SKIP() << server.get_status().get_message();
    }
    const std::uint16_t port = server->get_local_address().port;
    const std::vector addresses{Address::from_ipv4(0x7f000002, port),
                                Address::from_ipv4(0x7f000003, port)};
    for (const Address& address : addresses) {
      add_datagrams(batch, address, {10});
    }
    batch.flush(sender);
    // Equal sizes to one destination, which GSO may join only if they have one source.
    SendBatch replies;
    ReceiveBatch received;
    std::size_t request_count = 0;
    ASSERT_TRUE(wait_until([&] {
      for (const ReceivedDatagram& request : received.receive(*server)) {
        replies.select_source(request.local_ip);
        add_datagrams(replies, request.source, {100, 100});
        ++request_count;
      }
      return request_count == addresses.size();
    }));
    replies.flush(*server);
    std::multiset<Address> sources;
    ASSERT_TRUE(wait_until([&] {
      for (const ReceivedDatagram& reply : received.receive(sender)) {
        sources.insert(reply.source);
      }
      return sources.size() == 4;
    }));
    EXPECT_THAT(sources, ElementsAre(addresses[0], addresses[0], addresses[1], addresses[1]));
  }
}

TEST_F(UdpSocketTest, GroMessagesAreSplitIntoTheirDatagrams) {
  receiver.enable_gro();
  const std::vector<std::size_t> sizes{1200, 1200, 700, 30, 0, 31, 31, 31};
  add_datagrams(batch, receiver.get_local_address(), sizes);
  batch.flush(sender);

  EXPECT_EQ(receive_sizes(receiver, sizes.size(), kMaxGroMessageBytes), sizes);
}

TEST_F(UdpSocketTest, SplitsARunThatExceedsOneGsoMessage) {
  const std::vector<std::size_t> sizes(70, kMaxDatagramBytes);
  add_datagrams(batch, receiver.get_local_address(), sizes);
  batch.flush(sender);

  EXPECT_EQ(receive_sizes(receiver, sizes.size()), sizes);
  EXPECT_TRUE(batch.is_gso_enabled());
}

TEST_F(UdpSocketTest, LosesNothingWhenTheKernelRefusesGso) {
  const int enabled = 1;  // The kernel refuses GSO on a socket without checksums.
  ASSERT_EQ(setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &enabled, sizeof enabled),
            0);
  const std::vector<std::size_t> sizes{900, 900, 100, 500, 500};
  for (int round = 0; round < 2; ++round) {
    add_datagrams(batch, receiver.get_local_address(), sizes);
    batch.flush(sender);
    EXPECT_EQ(receive_sizes(receiver, sizes.size()), sizes);
    EXPECT_FALSE(batch.is_gso_enabled());
  }
  EXPECT_EQ(batch.get_counters().dropped_datagram_count, 0);
}

TEST_F(UdpSocketTest, BadDestinationAffectsNeitherOthersNorGso) {
  add_datagrams(batch, make_loopback_address(0), {100, 100});
  add_datagrams(batch, *parse_address("[::1]:0"), {100});
  add_datagrams(batch, receiver.get_local_address(), {200, 200});
  batch.flush(sender);

  EXPECT_THAT(receive_sizes(receiver, 2), ElementsAre(200, 200));
  EXPECT_EQ(batch.get_counters().dropped_datagram_count, 3);
  EXPECT_TRUE(batch.is_gso_enabled());
}

TEST_F(UdpSocketTest, ReportsTheSourceAndTheTimeOfArrivalInsteadOfReading) {
  // The kernel turns timestamps on asynchronously, so the first datagrams may have none.
  EXPECT_TRUE(wait_until([&] {
    const TimePoint send_time = read_monotonic_clock();
    add_datagrams(batch, receiver.get_local_address(), {10});
    batch.flush(sender);
    std::this_thread::sleep_for(20ms);
    const TimePoint read_time = read_monotonic_clock();
    ReceiveBatch input;
    const auto datagrams = input.receive(receiver);
    return datagrams.size() == 1 && datagrams[0].source == sender.get_local_address() &&
           datagrams[0].receive_time > send_time - 5ms &&
           datagrams[0].receive_time < read_time - 15ms;
  }));
}

TEST_F(UdpSocketTest, OversizedDatagramStaysOversized) {
  const Bytes payload(5000);
  const auto address = SocketAddress::from_address(receiver.get_local_address(), AF_INET);
  sendto(sender.get_descriptor(), payload.data(), payload.size(), 0, &address.generic,
         address.get_size());

  EXPECT_THAT(receive_sizes(receiver, 1), ElementsAre(kMaxDatagramBytes + 1));
}

TEST_F(UdpSocketTest, Ipv6SocketExchangesDatagrams) {
  const Result<UdpSocket> socket = UdpSocket::open(*parse_address("[::1]:0"));
  if (!socket.is_ok()) {
    GTEST_SKIP() << socket.get_status().get_message();
  }
  add_datagrams(batch, socket->get_local_address(), {1200, 1200, 5});
  batch.flush(*socket);

  EXPECT_THAT(receive_sizes(*socket, 3), ElementsAre(1200, 1200, 5));
}

TEST_F(UdpSocketTest, BindErrorNamesTheAddress) {
  EXPECT_THAT(UdpSocket::open(receiver.get_local_address()).get_status(),
              is_error(StatusCode::kInternal, to_string(receiver.get_local_address())));
}

}  // namespace
}  // namespace tickwire::test
