// The wire format of the datagrams between workers. docs/cryptography.md describes it.
#pragma once

#include <optional>

#include "transport/datagram_sizes.h"
#include "transport/peer/peer_link.h"

namespace tickwire {

inline constexpr std::uint8_t kPeerFormatVersion = 2;

enum class PeerDatagramKind : std::uint8_t {
  kMessages,  // Whole messages, each with a 16-bit size.
  kFragment,  // A PeerFragmentHeader and one shard of a large message.
  kGone,      // The id of a former owner of the source's address, and the source's host hash.
};

// Authenticated, and not encrypted.
struct PeerHeader {
  static constexpr std::size_t kSize = 48;

  PeerDatagramKind kind = PeerDatagramKind::kMessages;
  KeyId key_id = 0;
  Peer source;
  WorkerId destination_id = 0;
  std::uint64_t sequence = 0;  // The nonce.

  void write(ByteWriter& writer) const {
    writer.write_fixed(kPeerFormatVersion);
    writer.write_fixed(static_cast<std::uint8_t>(kind));
    writer.write_fixed(key_id);
    writer.write_fixed(source.id);
    write_values(writer, source.address.ip);
    writer.write_fixed(source.address.port);
    writer.write_fixed(destination_id);
    writer.write_fixed(sequence);
  }

  static std::optional<PeerHeader> read(ByteSpan datagram) {
    ByteReader reader(datagram);
    const auto version = reader.read_fixed<std::uint8_t>();
    PeerHeader header{.kind = static_cast<PeerDatagramKind>(reader.read_fixed<std::uint8_t>())};
    header.key_id = reader.read_fixed<KeyId>();
    header.source.id = reader.read_fixed<WorkerId>();
    read_values(reader, header.source.address.ip);
    header.source.address.port = reader.read_fixed<std::uint16_t>();
    header.destination_id = reader.read_fixed<WorkerId>();
    header.sequence = reader.read_fixed<std::uint64_t>();
    if (version != kPeerFormatVersion || header.kind > PeerDatagramKind::kGone ||
        reader.get_remaining().size() < kAeadTagBytes || datagram.size() > kBaseDatagramBytes) {
      return std::nullopt;
    }
    return header;
  }
};

// The shards of a message have consecutive sequence numbers, so the first identifies the message.
struct PeerFragmentHeader {
  static constexpr std::size_t kSize = 6;

  std::uint32_t message_size = 0;
  std::uint16_t index = 0;

  void write(ByteWriter& writer) const {
    writer.write_fixed(message_size);
    writer.write_fixed(index);
  }

  static PeerFragmentHeader read(ByteReader& reader) {
    return {reader.read_fixed<std::uint32_t>(), reader.read_fixed<std::uint16_t>()};
  }
};

inline constexpr std::size_t kMaxPeerBodyBytes =
    kBaseDatagramBytes - PeerHeader::kSize - kAeadTagBytes;
inline constexpr std::size_t kMaxPeerShardBytes = kMaxPeerBodyBytes - PeerFragmentHeader::kSize;
static_assert(kMaxUnfragmentedPeerMessageBytes + sizeof(std::uint16_t) <= kMaxPeerBodyBytes);

// Returns the cipher for the datagrams from one worker to another.
inline Aead make_peer_cipher(const Secret& cluster_key, WorkerId source_id,
                             WorkerId destination_id) {
  const std::array context{source_id, destination_id};
  return Aead(derive_secret(cluster_key, "tickwire peer", std::as_bytes(std::span(context))));
}

}  // namespace tickwire
