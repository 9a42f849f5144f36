#include "transport/handshake.h"

#include <xxhash.h>

#include <algorithm>

#include "transport/packet_type.h"

namespace tickwire {
namespace {

constexpr std::size_t kHelloBytes = 48;
constexpr std::size_t kReplyHeaderBytes = 1 + sizeof(std::uint64_t);
// Keeps the AEAD nonces of replies apart from those of requests.
constexpr std::uint64_t kReplyNonceBit = std::uint64_t{1} << 63;

static_assert(1 + sizeof(SessionNonce) + sizeof(Cookie) <= kHelloBytes);

// Builds one datagram, starting with its type.
class PacketBuilder {
 public:
  explicit PacketBuilder(PacketType type) { writer_.write_fixed(static_cast<std::uint8_t>(type)); }

  ByteWriter& get_writer() { return writer_; }
  [[nodiscard]] std::size_t get_size() const { return bytes_.size(); }

  // Appends `zero_count` zeros, and returns the datagram in `sink`.
  std::span<std::byte> send(const Address& destination, DatagramSink& sink,
                            std::size_t zero_count = 0) {
    bytes_.resize(bytes_.size() + zero_count);
    const std::span<std::byte> datagram = sink.add_datagram(destination, bytes_.size());
    std::ranges::copy(bytes_, datagram.begin());
    return datagram;
  }

 private:
  Bytes bytes_;
  ByteWriter writer_{bytes_};
};

ByteReader make_body_reader(ByteSpan datagram) {
  ByteReader reader(datagram);
  reader.read_bytes(1);
  return reader;
}

bool is_valid(const Admission& admission) {
  return admission.tick_rate >= kMinTickRate && admission.tick_rate <= kMaxTickRate &&
         admission.player_capacity <= kMaxPlayerCount &&
         admission.viewer_capacity <= kMaxPlayerCount + kMaxSpectatorCount &&
         admission.player < admission.viewer_capacity &&
         admission.object_capacities.size() <= kMaxTypeCount && admission.first_input > 0 &&
         admission.first_input < kMaxWireCounter && admission.first_event > 0 &&
         admission.first_event < kMaxWireCounter;
}

}  // namespace

ReplicaList to_replica_list(std::span<const ReplicaEndpoint> endpoints) {
  ReplicaList replicas;
  for (const ReplicaEndpoint& endpoint :
       endpoints.first(std::min(endpoints.size(), kMaxReplicaCount))) {
    replicas.push_back(
        {endpoint.id, endpoint.worker.client_address, endpoint.worker.alternate_client_address});
  }
  return replicas;
}

std::uint64_t hash_build(std::string_view build) {
  return XXH3_64bits(build.data(), build.size()) | 1;
}

Secret derive_handshake_key(const Secret& session_secret, SessionNonce nonce) {
  return derive_secret(session_secret, "tickwire 1 handshake", std::as_bytes(std::span(&nonce, 1)));
}

void send_hello(const Hello& hello, const Address& destination, DatagramSink& sink) {
  PacketBuilder packet(PacketType::kHello);
  packet.get_writer().write_fixed(hello.version);
  packet.get_writer().write_fixed(hello.nonce);
  packet.send(destination, sink, kHelloBytes - packet.get_size());
}

void send_challenge(const Challenge& challenge, const Address& destination, DatagramSink& sink) {
  PacketBuilder packet(PacketType::kChallenge);
  packet.get_writer().write_fixed(challenge.nonce);
  packet.get_writer().write_bytes(challenge.cookie);
  packet.send(destination, sink);
}

void send_rejection(const Rejection& rejection, const Address& destination, DatagramSink& sink) {
  PacketBuilder packet(PacketType::kRejection);
  packet.get_writer().write_fixed(rejection.nonce);
  write_values(packet.get_writer(), rejection.reason);
  packet.send(destination, sink);
}

void send_connect_request(const ConnectRequest& request, Aead& handshake_cipher,
                          const Address& destination, DatagramSink& sink) {
  PacketBuilder packet(PacketType::kConnect);
  write_values(packet.get_writer(), request);
  if (request.is_cancellation) {
    write_values(packet.get_writer(), request.is_cancellation);
  }
  const std::size_t header_size = packet.get_size();
  handshake_cipher.seal(request.attempt, packet.send(destination, sink, kAeadTagBytes),
                        header_size);
}

void send_connect_reply(const ConnectReply& reply, Aead& handshake_cipher, EntropySource& entropy,
                        const Address& destination, DatagramSink& sink) {
  const std::uint64_t aead_nonce = entropy.draw_id() | kReplyNonceBit;
  PacketBuilder packet(PacketType::kConnectReply);
  packet.get_writer().write_fixed(aead_nonce);
  write_values(packet.get_writer(), reply);
  handshake_cipher.seal(aead_nonce, packet.send(destination, sink, kAeadTagBytes),
                        kReplyHeaderBytes);
}

std::optional<Hello> parse_hello(ByteSpan datagram) {
  ByteReader reader = make_body_reader(datagram);
  const Hello hello{reader.read_fixed<std::uint8_t>(), reader.read_fixed<SessionNonce>()};
  return datagram.size() >= kHelloBytes ? std::optional(hello) : std::nullopt;
}

std::optional<Challenge> parse_challenge(ByteSpan datagram) {
  ByteReader reader = make_body_reader(datagram);
  Challenge challenge{.nonce = reader.read_fixed<SessionNonce>()};
  read_values(reader, challenge.cookie);
  return reader.is_complete() ? std::optional(challenge) : std::nullopt;
}

std::optional<Rejection> parse_rejection(ByteSpan datagram) {
  ByteReader reader = make_body_reader(datagram);
  Rejection rejection{.nonce = reader.read_fixed<SessionNonce>()};
  read_values(reader, rejection.reason);
  // Every other reason can be authenticated, and so must be.
  const bool is_allowed = rejection.reason == DisconnectReason::kProtocolMismatch ||
                          rejection.reason == DisconnectReason::kInvalidToken;
  return reader.is_complete() && is_allowed ? std::optional(rejection) : std::nullopt;
}

std::optional<ConnectRequest> parse_connect_request(ByteSpan datagram) {
  ByteReader reader = make_body_reader(datagram);
  ConnectRequest request;
  read_values(reader, request);
  if (reader.get_remaining().size() > kAeadTagBytes) {
    read_values(reader, request.is_cancellation);
  }
  reader.read_bytes(kAeadTagBytes);
  return reader.is_complete() ? std::optional(request) : std::nullopt;
}

bool verify_connect_request(const ConnectRequest& request, ByteSpan datagram,
                            Aead& handshake_cipher) {
  std::array<std::byte, 1> plaintext{};
  return handshake_cipher
      .open(request.attempt, datagram, datagram.size() - kAeadTagBytes, plaintext)
      .has_value();
}

std::optional<ConnectReply> open_connect_reply(ByteSpan datagram, Aead& handshake_cipher) {
  const auto aead_nonce = make_body_reader(datagram).read_fixed<std::uint64_t>();
  std::array<std::byte, kMaxDatagramBytes> buffer{};
  const auto plaintext = handshake_cipher.open(aead_nonce, datagram, kReplyHeaderBytes, buffer);
  ConnectReply reply;
  if (!plaintext || !deserialize(*plaintext, reply) || reply.refusal > kLastDisconnectReason ||
      reply.replicas.size() > kMaxReplicaCount ||
      (reply.admission && !is_valid(*reply.admission))) {
    return std::nullopt;
  }
  return reply;
}

}  // namespace tickwire
