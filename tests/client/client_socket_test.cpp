#include "client/client_socket.h"

#include <gtest/gtest.h>

#include "common/byte_stream.h"
#include "runtime/udp_socket.h"

namespace tickwire {
namespace {

// Returns each datagram that is waiting in `server` to its sender.
void echo_datagrams(const UdpSocket& server) {
  ReceiveBatch received;
  SendBatch replies;
  for (const ReceivedDatagram& datagram : received.receive(server)) {
    std::ranges::copy(datagram.bytes,
                      replies.add_datagram(datagram.source, datagram.bytes.size()).begin());
  }
  replies.flush(server);
}

class ClientSocketTest : public testing::TestWithParam<const char*> {};

TEST_P(ClientSocketTest, ReachesAServerAfterSendingToAClosedPort) {
  const Address bind_address{parse_address(GetParam())->ip, 0};
  const Result<UdpSocket> server = UdpSocket::open(bind_address);
  if (!server.is_ok() && !bind_address.is_ipv4()) {
    GTEST_SKIP() << server.get_status().get_message();
  }
  const Address closed_address = UdpSocket::open(bind_address)->get_local_address();
  ClientSocket socket;
  socket.send(closed_address, to_byte_span("lost"));
  EXPECT_FALSE(socket.receive());
  socket.wait_until(read_monotonic_clock() + 1ms);

  socket.send(server->get_local_address(), to_byte_span("echo"));
  std::optional<ClientSocket::Datagram> reply;
  for (int attempt = 0; !reply && attempt < 100; ++attempt) {
    echo_datagrams(*server);
    socket.wait_until(read_monotonic_clock() + 100ms);
    reply = socket.receive();
  }
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->source, server->get_local_address());
  EXPECT_EQ(to_string_view(reply->payload), "echo");
}

INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, ClientSocketTest, testing::Values("127.0.0.1:1", "[::1]:1"));

}  // namespace
}  // namespace tickwire
