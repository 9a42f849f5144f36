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
};

inline PacketType get_packet_type(ByteSpan datagram) {
  return datagram.empty() ? PacketType::kInvalid : static_cast<PacketType>(datagram[0]);
}

// True for exactly one datagram of each snapshot that a server sends.
inline bool is_snapshot_start(ByteSpan datagram) {
  return get_packet_type(datagram) == PacketType::kFirstShard;
}

}  // namespace tickwire
