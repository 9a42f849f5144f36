// The first byte of every datagram between a client and a server. It is not encrypted.
#pragma once

#include <cstdint>

#include "tickwire/types.h"

namespace tickwire {

enum class PacketType : std::uint8_t {
  kInvalid,
  // From a client.
  kHello,
  kConnect,
  kClientData,
  // From a server.
  kChallenge,
  kConnectReply,
  kRejection,
  kServerData,
  kFirstShard,
  kLaterShard,
  kPathProbe,
  kReportedShard,  // A later shard that starts a burst of a long transfer.
};

// Set in the first byte of a session's datagram that belongs to the client's second path.
inline constexpr std::byte kSecondPathFlag{0x80};

inline std::size_t get_path_index(ByteSpan datagram) {
  return !datagram.empty() && datagram[0] >= kSecondPathFlag ? 1 : 0;
}

inline PacketType get_packet_type(ByteSpan datagram) {
  if (datagram.empty()) {
    return PacketType::kInvalid;
  }
  const auto type = static_cast<PacketType>(datagram[0] & ~kSecondPathFlag);
  const bool is_of_session = type == PacketType::kClientData || type >= PacketType::kServerData;
  return is_of_session || get_path_index(datagram) == 0 ? type : PacketType::kInvalid;
}

// True for exactly one datagram of each snapshot that a server sends.
inline bool is_snapshot_start(ByteSpan datagram) {
  return get_packet_type(datagram) == PacketType::kFirstShard;
}

}  // namespace tickwire
