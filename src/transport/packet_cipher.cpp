#include "transport/packet_cipher.h"

#include <algorithm>
#include <cstring>
#include <limits>

namespace tickwire {
namespace {

using Side = PacketCipher::Side;

// The packet number ends the header.
constexpr std::size_t kClientNumberBytes = 3;
constexpr std::size_t kServerNumberBytes = 2;

constexpr Side get_peer(Side side) { return side == Side::kClient ? Side::kServer : Side::kClient; }

Secret derive_traffic_key(const SessionKeys& keys, ReplicaId replica, Side sender,
                          std::size_t path_index) {
  const std::array<std::uint64_t, 3> context{keys.nonce, replica, path_index};
  return derive_secret(keys.session_secret,
                       sender == Side::kClient ? "tickwire 1 client" : "tickwire 1 server",
                       std::as_bytes(std::span(context).first(path_index == 0 ? 2 : 3)));
}

}  // namespace

std::uint64_t expand_truncated(std::uint64_t truncated, unsigned bit_count,
                               std::uint64_t expected) {
  const std::uint64_t range = std::uint64_t{1} << bit_count;
  const std::uint64_t lowest = expected > range / 2 ? expected - range / 2 : 0;
  return lowest + ((truncated - lowest) & (range - 1));
}

ConnectionId make_connection_id(const TokenId& token_id, ReplicaId replica) {
  return ByteReader(token_id).read_fixed<std::uint64_t>() ^ replica;
}

PacketCipher::PacketCipher(const SessionKeys& keys, ReplicaId replica, Side side,
                           std::size_t path_index)
    : send_cipher_(derive_traffic_key(keys, replica, side, path_index)),
      receive_cipher_(derive_traffic_key(keys, replica, get_peer(side), path_index)),
      connection_id_(make_connection_id(keys.token_id, replica)),
      side_(side) {
  select_path(path_index);
}

void PacketCipher::select_path(std::size_t path_index) {
  path_flag_ = path_index == 0 ? std::byte{} : kSecondPathFlag;
}

void PacketCipher::seal(PacketType type, std::span<std::byte> datagram) {
  datagram[0] = static_cast<std::byte>(type) | path_flag_;
  if (side_ == Side::kClient) {
    std::memcpy(&datagram[1], &connection_id_, sizeof connection_id_);
    std::memcpy(&datagram[kClientHeaderBytes - kClientNumberBytes], &next_number_,
                kClientNumberBytes);
  } else {
    std::memcpy(&datagram[kServerHeaderBytes - kServerNumberBytes], &next_number_,
                kServerNumberBytes);
  }
  send_cipher_.seal(next_number_++, datagram, get_header_size());
}

std::size_t PacketCipher::send(PacketType type, ByteSpan body, const Address& destination,
                               DatagramSink& sink) {
  const std::span<std::byte> datagram =
      sink.add_datagram(destination, get_datagram_size(body.size()));
  std::ranges::copy(body, get_body(datagram).begin());
  seal(type, datagram);
  return datagram.size();
}

OpenedPacket PacketCipher::open(ByteSpan datagram, std::span<std::byte> output) {
  const std::size_t header_size = side_ == Side::kServer ? kClientHeaderBytes : kServerHeaderBytes;
  const std::size_t number_size = side_ == Side::kServer ? kClientNumberBytes : kServerNumberBytes;
  if (datagram.size() < header_size + kAeadTagBytes || datagram.size() > kMaxDatagramBytes) {
    return {.fault = DatagramFault::kMalformed};
  }
  // The bytes after the packet number are ignored.
  std::uint32_t word = 0;
  std::memcpy(&word, &datagram[header_size - number_size], sizeof word);
  const PacketNumber number =
      expand_truncated(word, number_size * 8, replay_window_.get_highest_sequence() + 1);
  // Decrypting first costs a replay one AEAD call, and keeps forgeries out of the replay count.
  const std::optional<ByteSpan> body = receive_cipher_.open(number, datagram, header_size, output);
  if (!body) {
    return {.fault = DatagramFault::kForged};
  }
  if (!replay_window_.is_fresh(number)) {
    return {.fault = DatagramFault::kReplayed};
  }
  return {.number = number, .body = *body};
}

bool PacketCipher::accept(PacketNumber number) {
  replay_window_.record(number);
  return number == replay_window_.get_highest_sequence();
}

std::uint16_t PacketCipher::get_received_mask(PacketNumber number) const {
  unsigned mask = 0;
  for (unsigned bit = 0; bit < std::numeric_limits<std::uint16_t>::digits && bit + 1 < number;
       ++bit) {
    mask |= replay_window_.is_fresh(number - 1 - bit) ? 0 : 1U << bit;
  }
  return static_cast<std::uint16_t>(mask);
}

}  // namespace tickwire
