// The datagrams that start a session:
//
//   client                      server
//   Hello         ------>
//                 <------       Challenge, or Rejection
//   Connect       ------>
//                 <------       ConnectReply, or Rejection
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/datagram_sink.h"
#include "common/endpoints.h"
#include "tickwire/connection_status.h"
#include "transport/admission.h"
#include "transport/aead.h"
#include "transport/connect_token.h"

namespace tickwire {

inline constexpr std::uint8_t kProtocolVersion = 7;
inline constexpr std::size_t kMaxReplicaCount = 6;

// Random, and chosen by the client for one connection. Replies echo it, and keys depend on it.
using SessionNonce = std::uint64_t;
// Opaque to the client: the server's proof that it has reached the client's address.
using Cookie = std::array<std::byte, 28>;

struct ReplicaAddress {
  ReplicaId id = 0;
  Address address;
  std::optional<Address> alternate_address;  // Of the other IP family.

  [[nodiscard]] bool has_address(const Address& other) const {
    return other == address || other == alternate_address;
  }
  // Sets `address` to the replica's address in the IP family of `example`, if it has one.
  void prefer_family_of(const Address& example) {
    if (alternate_address && address.is_ipv4() != example.is_ipv4()) {
      std::swap(address, *alternate_address);
    }
  }

  TICKWIRE_FIELDS(id, address, alternate_address)
  bool operator==(const ReplicaAddress&) const = default;
};
inline constexpr std::size_t kMaxReplicaAddressBytes = 49;  // Serialized.
using ReplicaList = std::vector<ReplicaAddress>;

// Padded, so that no reply to it is larger.
struct Hello {
  std::uint8_t version = kProtocolVersion;
  SessionNonce nonce = 0;
};

struct Challenge {
  SessionNonce nonce = 0;
  Cookie cookie{};
};

// A refusal by a server that shares no key with the client. Only the nonce authenticates it.
struct Rejection {
  SessionNonce nonce = 0;
  DisconnectReason reason = DisconnectReason::kNone;
};

// Sent in the clear, and followed by a tag that proves that the client holds the session secret.
struct ConnectRequest {
  SessionNonce nonce = 0;
  Cookie cookie{};
  std::uint32_t attempt = 0;  // The AEAD nonce: never the same in two requests of a connection.
  ByteSpan sealed_token;
  std::uint64_t schema_hash = 0;
  std::uint64_t build_hash = 0;  // 0 accepts any build.
  bool is_search = false;        // The client has a session, and asks only where its match is.
  // The client withdraws its earlier requests. Written after the other fields, and only if true.
  bool is_cancellation = false;

  TICKWIRE_FIELDS(nonce, cookie, attempt, sealed_token, schema_hash, build_hash, is_search)
};

// With neither a refusal nor an admission, it only tells the client where the replicas are.
struct ConnectReply {
  ReplicaList replicas;
  ReplicaId sender = 0;
  Term term = 0;  // 0 unless the sender is the primary.
  DisconnectReason refusal = DisconnectReason::kNone;
  std::optional<Admission> admission;
  TokenId token_id{};      // With an admission.
  bool is_search = false;  // Echoes the request.

  TICKWIRE_FIELDS(replicas, sender, term, refusal, admission, token_id, is_search)
};

// Takes at most kMaxReplicaCount.
[[nodiscard]] ReplicaList to_replica_list(std::span<const ReplicaEndpoint> endpoints);
// Never 0.
[[nodiscard]] std::uint64_t hash_build(std::string_view build);
// Returns the key of ConnectRequest and ConnectReply.
[[nodiscard]] Secret derive_handshake_key(const Secret& session_secret, SessionNonce nonce);

void send_hello(const Hello& hello, const Address& destination, DatagramSink& sink);
void send_challenge(const Challenge& challenge, const Address& destination, DatagramSink& sink);
void send_rejection(const Rejection& rejection, const Address& destination, DatagramSink& sink);
void send_connect_request(const ConnectRequest& request, Aead& handshake_cipher,
                          const Address& destination, DatagramSink& sink);
// Replicas share the handshake key and no counter, so the AEAD nonce comes from `entropy`.
void send_connect_reply(const ConnectReply& reply, Aead& handshake_cipher, EntropySource& entropy,
                        const Address& destination, DatagramSink& sink);

// These return nullopt for a malformed datagram. They do not check its type.
[[nodiscard]] std::optional<Hello> parse_hello(ByteSpan datagram);
[[nodiscard]] std::optional<Challenge> parse_challenge(ByteSpan datagram);
[[nodiscard]] std::optional<Rejection> parse_rejection(ByteSpan datagram);
// The result points into `datagram`, and is unauthenticated until `verify_connect_request`.
[[nodiscard]] std::optional<ConnectRequest> parse_connect_request(ByteSpan datagram);

[[nodiscard]] bool verify_connect_request(const ConnectRequest& request, ByteSpan datagram,
                                          Aead& handshake_cipher);
// Returns nullopt if `datagram` is forged, or a value in it exceeds its limit.
[[nodiscard]] std::optional<ConnectReply> open_connect_reply(ByteSpan datagram,
                                                             Aead& handshake_cipher);

}  // namespace tickwire
