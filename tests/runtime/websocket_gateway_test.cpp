// The gateway between the client's stream and a UDP socket that stands for a worker.
#include "runtime/network/websocket_gateway.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <list>

#include "client/udp/websocket_stream.h"
#include "common/byte_stream.h"
#include "local_cluster/local_certificates.h"
#include "local_cluster/port_reservation.h"
#include "runtime/network/udp_socket.h"
#include "support/runtime_fixture.h"
#include "transport/packet_type.h"

namespace tickwire::test {
namespace {

Bytes make_datagram(PacketType type, std::size_t size = 48) {
  Bytes datagram(size, static_cast<std::byte>(size));
  datagram.front() = static_cast<std::byte>(type);
  return datagram;
}

class WebSocketGatewayTest : public DirectoryTest {
 protected:
  void start_gateway(const WebSocketLimits& limits = {}, const TlsIdentity& tls = {}) {
    ASSERT_TRUE(worker.open().is_ok());
    gateway = *WebSocketGateway::start(std::array{address}, limits, tls);
  }

  WebSocketStream& open_stream() {
    WebSocketStream& stream = streams.emplace_back(address);
    EXPECT_TRUE(wait_until([&] {
      std::ignore = stream.receive();
      return stream.is_open() || stream.has_failed();
    }));
    return stream;
  }

  // Sends `datagram` through the gateway, and remembers its source for `send_from_worker`.
  void expect_uplink(WebSocketStream& stream, const Bytes& datagram) {
    stream.send(datagram);
    expect_at_worker(datagram);
  }

  void expect_at_worker(const Bytes& datagram) {
    pollfd entry{worker.descriptor.get(), POLLIN, 0};
    ASSERT_EQ(poll(&entry, 1, 60'000), 1);
    Bytes received(2000);
    socklen_t size = sizeof relay_address;
    received.resize(
        recvfrom(entry.fd, received.data(), received.size(), 0, &relay_address.generic, &size));
    EXPECT_EQ(received, datagram);
  }

  void send_from_worker(const Bytes& datagram) {
    sendto(worker.descriptor.get(), datagram.data(), datagram.size(), 0, &relay_address.generic,
           relay_address.get_size());
  }

  void expect_downlink(WebSocketStream& stream, const Bytes& datagram) {
    send_from_worker(datagram);
    EXPECT_TRUE(wait_until([&] {
      const std::optional<ByteSpan> payload = stream.receive();
      return payload && std::ranges::equal(*payload, datagram);
    }));
  }

  // The size of the datagram determines its connection id.
  WebSocketStream& open_admitted_stream(std::size_t datagram_size = 48) {
    WebSocketStream& stream = open_stream();
    expect_uplink(stream, make_datagram(PacketType::kClientData, datagram_size));
    expect_downlink(stream, make_datagram(PacketType::kServerData));
    return stream;
  }

  static bool wait_for_failure(WebSocketStream& stream) {
    return wait_until([&] {
      std::ignore = stream.receive();
      return stream.has_failed();
    });
  }

  struct WorkerSocket {
    Status open() const {
      const auto native = SocketAddress::from_address(address, AF_INET);
      return bind(descriptor.get(), &native.generic, native.get_size()) == 0
                 ? Status()
                 : make_system_error("bind");
    }
    Address address;
    FileDescriptor descriptor{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  };

  PortReservation ports;
  Address address = make_loopback_address(*ports.reserve_ports(1));
  WorkerSocket worker{address};
  SocketAddress relay_address;
  std::unique_ptr<WebSocketGateway> gateway;
  std::list<WebSocketStream> streams;
};

TEST_F(WebSocketGatewayTest, UpgradeRequestMayHave32KiB) {
  start_gateway();
  const auto request_upgrade = [&](std::size_t cookie_size) {
    const FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const auto native = SocketAddress::from_address(address, AF_INET);
    EXPECT_EQ(connect(client.get(), &native.generic, native.get_size()), 0);
    const std::string request =
        "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\nCookie: a=" +
        std::string(cookie_size, 'x') + "\r\n\r\n";
    send(client.get(), request.data(), request.size(), MSG_NOSIGNAL);
    std::string response(12, '\0');
    recv(client.get(), response.data(), response.size(), MSG_WAITALL);
    return response == "HTTP/1.1 101";
  };
  EXPECT_TRUE(request_upgrade(32'000));
  EXPECT_FALSE(request_upgrade(33'000));
  EXPECT_EQ(gateway->get_stats().refused_connection_count, 1);
}

TEST_F(WebSocketGatewayTest, RelaysDatagramsOfEverySizeBothWays) {
  start_gateway();
  WebSocketStream& stream = open_stream();
  for (const std::size_t size : std::array<std::size_t, 5>{1, 125, 126, 127, kMaxDatagramBytes}) {
    expect_uplink(stream, make_datagram(PacketType::kClientData, size));
    expect_downlink(stream, make_datagram(PacketType::kServerData, size));
  }
  EXPECT_NE(relay_address.to_address().ip, address.ip);
  stream.send(Bytes(kMaxDatagramBytes + 1));
  EXPECT_TRUE(wait_for_failure(stream));
}

TEST_F(WebSocketGatewayTest, PortWithACertificateAcceptsBothWssAndWs) {
  ASSERT_TRUE(create_local_certificate(get_path(), "ca", "").is_ok());
  ASSERT_TRUE(create_local_certificate(get_path(), "node", "ca").is_ok());
  start_gateway({}, *load_tls_identity(get_path("node.pem"), get_path("node.key"), "client"));
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  SSL_CTX_load_verify_file(context.get(), get_path("ca.pem").c_str());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> client(BIO_new_ssl_connect(context.get()),
                                                             BIO_free_all);
  BIO_set_conn_hostname(client.get(), to_string(address).c_str());
  ASSERT_EQ(BIO_do_handshake(client.get()), 1);
  const auto write_text = [&](const std::string& text) {
    ASSERT_EQ(BIO_write(client.get(), text.data(), static_cast<int>(text.size())), text.size());
  };
  const auto read_until = [&](const std::string& end) {
    std::string text;
    for (char byte = 0; !text.ends_with(end) && BIO_read(client.get(), &byte, 1) == 1;) {
      text += byte;
    }
    return text;
  };
  write_text(
      "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
      "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n");
  ASSERT_THAT(read_until("\r\n\r\n"), testing::StartsWith("HTTP/1.1 101"));
  const Bytes datagram = make_datagram(PacketType::kServerData, 100);
  const std::string payload(to_string_view(datagram));
  write_text("\x82\xe4" + std::string(4, '\0') + payload);  // A binary frame with a mask of 0.
  expect_at_worker(datagram);

  EXPECT_THAT(
      gateway->set_tls_identity({*read_file(get_path("node.pem")), *read_file(get_path("ca.key"))}),
      is_error(StatusCode::kInvalidArgument, "not a matching pair"));
  ASSERT_TRUE(gateway->set_tls_identity({}).is_ok());
  send_from_worker(datagram);
  EXPECT_EQ(read_until(payload), "\x82\x64" + payload);
  ASSERT_TRUE(
      gateway->set_tls_identity({*read_file(get_path("ca.pem")), *read_file(get_path("ca.key"))})
          .is_ok());
  open_admitted_stream();
}

TEST_F(WebSocketGatewayTest, MessagesWithoutATokenDoNotExtendAConnection) {
  start_gateway({.max_pending_message_count = SIZE_MAX, .timeout = 300ms});
  WebSocketStream& stream = open_stream();
  EXPECT_TRUE(wait_until([&] {
    stream.send(make_datagram(PacketType::kHello));
    std::ignore = stream.receive();
    return stream.has_failed();
  }));
  EXPECT_TRUE(wait_until([&] { return gateway->get_stats().connection_count == 0; }));
}

TEST_F(WebSocketGatewayTest, OnlyPendingConnectionsHaveALimitOfMessages) {
  start_gateway({.max_pending_message_count = 2, .timeout = 1h});
  WebSocketStream& admitted = open_admitted_stream();
  WebSocketStream& pending = open_stream();
  for (int count = 0; count < 2; ++count) {
    expect_uplink(pending, make_datagram(PacketType::kHello));
    expect_downlink(pending, make_datagram(PacketType::kChallenge));
  }
  pending.send(make_datagram(PacketType::kHello));
  EXPECT_TRUE(wait_for_failure(pending));
  for (int count = 0; count < 5; ++count) {
    expect_uplink(admitted, make_datagram(PacketType::kClientData));
  }
}

TEST_F(WebSocketGatewayTest, NewConnectionDisplacesTheOldestPendingOneAndNoPlayer) {
  start_gateway({.max_pending_count = 2, .timeout = 1h});
  WebSocketStream& admitted = open_admitted_stream();
  WebSocketStream& oldest = open_stream();
  WebSocketStream& newer = open_stream();
  EXPECT_TRUE(open_stream().is_open());
  EXPECT_TRUE(wait_for_failure(oldest));
  expect_uplink(newer, make_datagram(PacketType::kHello));
  expect_uplink(admitted, make_datagram(PacketType::kClientData));
  EXPECT_EQ(gateway->get_stats().refused_connection_count, 1);
}

TEST_F(WebSocketGatewayTest, LimitsPendingConnectionsOfANetwork) {
  start_gateway({.max_pending_count_per_network = 1, .timeout = 1h});
  open_admitted_stream();
  EXPECT_TRUE(open_stream().is_open());
  EXPECT_TRUE(open_stream().has_failed());
}

TEST_F(WebSocketGatewayTest, ReplyToAConnectLeavesTheConnectionPending) {
  start_gateway({.max_pending_count_per_network = 1, .timeout = 1h});
  WebSocketStream& refused = open_stream();
  expect_uplink(refused, make_datagram(PacketType::kConnect));
  expect_downlink(refused, make_datagram(PacketType::kConnectReply));
  EXPECT_TRUE(open_stream().has_failed());
}

TEST_F(WebSocketGatewayTest, SessionKeepsOnlyItsNewestConnectionsWhateverElseItClaims) {
  start_gateway({.timeout = 1h});
  WebSocketStream& other_player = open_admitted_stream(49);
  for (std::size_t index = 0; index < 20; ++index) {
    WebSocketStream& stream = open_stream();
    expect_uplink(stream, make_datagram(PacketType::kClientData, 100 + index));
    expect_uplink(stream, make_datagram(PacketType::kClientData));
    expect_downlink(stream, make_datagram(PacketType::kServerData));
  }
  EXPECT_TRUE(wait_until([&] { return gateway->get_stats().connection_count == 5; }));
  expect_uplink(other_player, make_datagram(PacketType::kClientData, 49));
  expect_uplink(streams.back(), make_datagram(PacketType::kClientData));
}

TEST_F(WebSocketGatewayTest, LimitsAllConnections) {
  start_gateway({.max_connection_count = 1, .timeout = 1h});
  open_admitted_stream();
  EXPECT_TRUE(open_stream().has_failed());
}

TEST_F(WebSocketGatewayTest, DropsDatagramsBehindABacklogAndResumesAfterIt) {
  start_gateway({.timeout = 1h});
  WebSocketStream& stream = open_admitted_stream();
  EXPECT_TRUE(wait_until([&] {
    for (int count = 0; count < 8; ++count) {
      send_from_worker(make_datagram(PacketType::kFirstShard, kMaxDatagramBytes));
    }
    return gateway->get_stats().dropped_datagram_count > 0;
  }));
  const Bytes fresh = make_datagram(PacketType::kServerData);
  EXPECT_TRUE(wait_until([&] {
    send_from_worker(fresh);
    while (const std::optional<ByteSpan> payload = stream.receive()) {
      if (std::ranges::equal(*payload, fresh)) {
        return true;
      }
    }
    return false;
  }));
}

TEST_F(WebSocketGatewayTest, BacklogDropsNoLaterShardOfASnapshotWhoseFirstHasPassed) {
  start_gateway({.timeout = 1h});
  WebSocketStream& stream = open_admitted_stream();
  expect_downlink(stream, make_datagram(PacketType::kFirstShard));
  const auto send_until_dropped = [&](const std::vector<Bytes>& datagrams, std::uint64_t count) {
    const std::uint64_t expected_count = gateway->get_stats().dropped_datagram_count + count;
    return wait_until([&] {
      for (const Bytes& datagram : datagrams) {
        send_from_worker(datagram);
      }
      return gateway->get_stats().dropped_datagram_count >= expected_count;
    });
  };
  const Bytes filler = make_datagram(PacketType::kServerData, kMaxDatagramBytes);
  const Bytes shard = make_datagram(PacketType::kLaterShard);
  ASSERT_TRUE(send_until_dropped(std::vector(8, filler), 1));
  // More than the relay's socket holds, so the gateway has read a shard during the backlog.
  ASSERT_TRUE(send_until_dropped({shard, filler, filler, filler}, 300));
  EXPECT_TRUE(wait_until([&] {
    while (const std::optional<ByteSpan> payload = stream.receive()) {
      if (std::ranges::equal(*payload, shard)) {
        return true;
      }
    }
    return false;
  }));
}

TEST_F(WebSocketGatewayTest, ErrorNamesAPortThatIsInUse) {
  start_gateway();
  EXPECT_THAT(WebSocketGateway::start(std::array{address}).get_status().get_message(),
              testing::HasSubstr(to_string(address) + ": Address already in use"));
}

}  // namespace
}  // namespace tickwire::test
