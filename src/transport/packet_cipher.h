// Protects the datagrams between one session and one replica.
//
//   from the client:  type (1) | connection id (8) | packet number (3) | ciphertext | tag (16)
//   from the server:  type (1) | packet number (2) | ciphertext | tag (16)
#pragma once

#include "transport/datagram_fault.h"
#include "transport/datagram_sizes.h"
#include "transport/handshake.h"
#include "transport/packet_type.h"
#include "transport/replay_window.h"

namespace tickwire {

// Finds a session on a worker, whatever the client's address is.
using ConnectionId = std::uint64_t;
// Counts the datagrams of one session, replica and direction. It is the AEAD nonce.
using PacketNumber = std::uint64_t;

inline constexpr std::size_t kClientHeaderBytes = 12;
inline constexpr std::size_t kServerHeaderBytes = 3;
inline constexpr std::size_t kMaxClientBodyBytes =
    kMinDatagramBytes - kClientHeaderBytes - kAeadTagBytes;
// What a server's datagram adds to its body.
inline constexpr std::size_t kServerOverheadBytes = kServerHeaderBytes + kAeadTagBytes;

// Returns the number nearest to `expected` whose low `bit_count` bits are `truncated`.
[[nodiscard]] std::uint64_t expand_truncated(std::uint64_t truncated, unsigned bit_count,
                                             std::uint64_t expected);

[[nodiscard]] ConnectionId make_connection_id(const TokenId& token_id, ReplicaId replica);
// Returns nullopt if `datagram` is too short to be a client's.
[[nodiscard]] inline std::optional<ConnectionId> peek_connection_id(ByteSpan datagram) {
  if (datagram.size() < kClientHeaderBytes + kAeadTagBytes) {
    return std::nullopt;
  }
  return ByteReader(datagram.subspan(1)).read_fixed<ConnectionId>();
}

struct SessionKeys {
  Secret session_secret{};
  TokenId token_id{};
  SessionNonce nonce = 0;
};

struct OpenedPacket {
  DatagramFault fault = DatagramFault::kNone;
  PacketNumber number = 0;
  ByteSpan body;
};

// At most one PacketCipher may ever exist for a (`keys`, `replica`, `side`, `path_index`): a second
// would repeat its nonces.
//
// Each downlink has a key and packet numbers of its own. Both uplinks use the cipher of path 0, so
// that their packet numbers order all messages of the client.
class PacketCipher {
 public:
  enum class Side : std::uint8_t { kClient, kServer };

  PacketCipher(const SessionKeys& keys, ReplicaId replica, Side side, std::size_t path_index = 0);

  // Returns the size of the datagram that carries `body_size` bytes.
  [[nodiscard]] std::size_t get_datagram_size(std::size_t body_size) const {
    return get_header_size() + body_size + kAeadTagBytes;
  }
  // Returns the part of `datagram` for the caller to fill before `seal`.
  [[nodiscard]] std::span<std::byte> get_body(std::span<std::byte> datagram) const {
    return datagram.first(datagram.size() - kAeadTagBytes).subspan(get_header_size());
  }
  // Writes the header with the next packet number, and encrypts the body.
  void seal(PacketType type, std::span<std::byte> datagram);
  // Seals a copy of `body` into `sink`, and returns the size of the datagram.
  std::size_t send(PacketType type, ByteSpan body, const Address& destination, DatagramSink& sink);

  // Decrypts into `output`, under the rules of Aead::open. Changes no state: call `accept` once the
  // body has proved valid.
  [[nodiscard]] OpenedPacket open(ByteSpan datagram, std::span<std::byte> output);
  // Refuses `number` from now on. Returns true if it is the highest so far.
  bool accept(PacketNumber number);
  // Returns a mask in which bit i is set if packet `number - 1 - i` was accepted.
  [[nodiscard]] std::uint16_t get_received_mask(PacketNumber number) const;

  // Sets the path that the headers of the following datagrams name. The key stays the same.
  void select_path(std::size_t path_index);

  void prefetch_for_seal() const { send_cipher_.prefetch(kMaxDatagramBytes); }
  void prefetch_for_open(std::size_t size) const { receive_cipher_.prefetch(size); }

  [[nodiscard]] PacketNumber get_next_number() const { return next_number_; }

 private:
  [[nodiscard]] std::size_t get_header_size() const {
    return side_ == Side::kClient ? kClientHeaderBytes : kServerHeaderBytes;
  }

  Aead send_cipher_;
  Aead receive_cipher_;
  ConnectionId connection_id_;
  Side side_;
  std::byte path_flag_{};
  PacketNumber next_number_ = 1;
  ReplayWindow replay_window_{1};
};

}  // namespace tickwire
