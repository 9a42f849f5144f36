// Holds a valid token and completes the handshake, and then sends whatever the test asks for.
#pragma once

#include "client/connection_handshake.h"
#include "support/session_cluster.h"
#include "transport/client_message.h"
#include "transport/input_block.h"
#include "transport/packet_cipher.h"
#include "transport/server_message.h"

namespace tickwire::test {

// Talks to the primary without delay or loss.
class RawClient {
 public:
  RawClient(SessionCluster& cluster, const TokenClaims& claims) : cluster_(cluster) {
    ConnectToken token = cluster.issue_token(claims);
    keys = {.session_secret = token.session_secret, .nonce = cluster.entropy.draw_id()};
    const ConnectRequest request{.nonce = keys.nonce, .schema_hash = claims.schema_hash};
    ConnectionHandshake handshake(std::move(token), request, cluster.now, 1s);
    while (handshake.get_admitting_reply() == nullptr) {
      check(handshake.get_failure() == DisconnectReason::kNone, "the handshake failed");
      exchange_datagrams(handshake);
      cluster.run_for(cluster.step);
    }
    reply = *handshake.get_admitting_reply();
    keys.token_id = reply.token_id;
    cipher_.emplace(keys, reply.sender, PacketCipher::Side::kClient);
  }

  [[nodiscard]] Bytes seal_body(ByteSpan body) {
    RecordingSink sink;
    cipher_->send(PacketType::kClientData, body, address, sink);
    return sink.take_datagrams().front().bytes;
  }

  [[nodiscard]] Bytes seal_message(const ClientMessage& message) {
    Bytes body;
    write_client_message(message, body);
    return seal_body(body);
  }

  std::vector<RecordedDatagram> send_message(const ClientMessage& message) {
    return cluster_.inject_datagram(address, seal_message(message));
  }

  // Sends `count` copies of `entry`, from `first_sequence` on.
  void send_inputs(InputSequence first_sequence, std::size_t count, const InputEntry& entry = {}) {
    Bytes block;
    write_input_block(cluster_.game.schema->get_input_fields(), first_sequence,
                      std::vector(count, entry), block);
    send_message({.input_block = block});
  }

  // Requires the first shard of a snapshot.
  [[nodiscard]] std::optional<Tick> read_baseline(ByteSpan datagram) {
    Bytes plaintext(datagram.size());
    ByteReader reader(cipher_->open(datagram, plaintext).body);
    std::ignore = read_shard_header(reader);
    const ServerMessage message = read_server_message(reader);
    check(reader.is_ok(), "the datagram is no first shard of this session");
    return message.baseline_age == 0 ? std::nullopt
                                     : std::optional(message.tick - message.baseline_age);
  }

  [[nodiscard]] PlayerIndex get_player() const { return reply.admission->player; }

  Address address = Address::from_ipv4(0xc0a80063, 999);
  SessionKeys keys;
  ConnectReply reply;

 private:
  void exchange_datagrams(ConnectionHandshake& handshake) {
    const Address& server = cluster_.get_primary().get_address();
    RecordingSink sink;
    handshake.send_datagrams(sink, cluster_.now);
    for (const RecordedDatagram& request : sink.take_datagrams()) {
      if (request.destination == server) {
        for (const RecordedDatagram& answer : cluster_.inject_datagram(address, request.bytes)) {
          handshake.handle_datagram(server, answer.bytes, cluster_.now);
        }
      }
    }
  }

  SessionCluster& cluster_;
  std::optional<PacketCipher> cipher_;
};

}  // namespace tickwire::test
