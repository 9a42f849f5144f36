// What a server sends within a session. A message is the body of a kServerData datagram, or the
// start of a sharded payload whose rest is a snapshot; it then fits in the first shard.
#pragma once

#include <optional>

#include "snapshot/fragments.h"
#include "transport/packet_cipher.h"

namespace tickwire {

struct LinkStatus {
  std::uint16_t round_trip_ms = 0;
  std::uint8_t loss_rate = 0;  // In 1/256.
  bool is_too_slow = false;

  TICKWIRE_FIELDS(round_trip_ms, loss_rate, is_too_slow)
  bool operator==(const LinkStatus&) const = default;
};

inline constexpr int kMaxInputsPerDatagram = 8;

struct ServerMessage {
  Term term = 0;        // 0 from a standby, and in a path challenge. The next five are then absent.
  Tick tick = 0;        // Of the snapshot, and otherwise the newest released tick.
  Tick saved_tick = 0;  // A value above `tick` is sent as `tick`.
  // The low bits of the last input or command that `tick` includes.
  std::uint16_t applied_input = 0;
  // How much earlier than necessary the client's inputs arrive.
  std::int8_t input_lead_ms = 0;
  Tick baseline_age = 0;    // 0 without a snapshot or without a baseline.
  bool is_chained = false;  // The client had not acknowledged the baseline.
  // Above 1, it asks the client to send fewer datagrams. From 1 to kMaxInputsPerDatagram.
  std::uint8_t inputs_per_datagram = 1;
  // How long after the scheduled time of `tick` its snapshot was sent. 0 if that is negligible.
  std::uint16_t send_delay_ms = 0;

  std::optional<LinkStatus> link_status;
  std::optional<ReplicaList> replicas;
  std::optional<std::uint64_t> path_challenge;
  DisconnectReason disconnect_reason = DisconnectReason::kNone;
  ByteSpan event_block;  // Empty if there is none.
};

// The size limit of a message apart from its events, with and without a replica list.
inline constexpr std::size_t kMaxShortMessageBytes = 40;
inline constexpr std::size_t kMaxLongMessageBytes =
    kMaxShortMessageBytes + 1 + kMaxReplicaCount * kMaxReplicaAddressBytes;

constexpr std::size_t get_max_event_block_size(std::size_t datagram_size) {
  return datagram_size - kServerOverheadBytes - kMaxShortMessageBytes;
}

// Lets a client name the list that it has in two bytes. Independent of the order, and never 0.
[[nodiscard]] std::uint16_t hash_replica_list(const ReplicaList& replicas);

void write_server_message(const ServerMessage& message, Bytes& output);
// Fails `reader` if the message is malformed. The result points into the reader's input.
[[nodiscard]] ServerMessage read_server_message(ByteReader& reader);

// Precedes the shard in the body of a kFirstShard, kLaterShard or kReportedShard datagram.
struct ShardHeader {
  // This datagram's packet number minus that of shard 0, which identifies the payload.
  std::uint16_t packet_offset = 0;
  std::uint16_t index = 0;
  bool continues_burst = false;               // The next shard was sent right after this one.
  std::optional<std::uint32_t> payload_size;  // Nullopt if it is the size of the shard.
};

// The headers of a payload's first 16 shards have equal sizes if those shards leave in one burst.
// UDP GSO requires that: a datagram that is longer than the previous one costs another message.
void write_shard_header(const ShardHeader& header, Bytes& output);
// Fails `reader` if the header is malformed.
[[nodiscard]] ShardHeader read_shard_header(ByteReader& reader);

// The header of a payload of several blocks can have one more byte.
inline constexpr std::size_t kMaxShardHeaderBytes = 8;
// What a datagram adds to its shard, with IPv4 and UDP headers.
inline constexpr std::size_t kShardOverheadBytes = 28 + kServerOverheadBytes + kMaxShardHeaderBytes;

constexpr std::size_t get_max_shard_size(std::size_t datagram_size) {
  return datagram_size - kServerOverheadBytes - kMaxShardHeaderBytes;
}

// A payload of up to this size is one shard, whose header is one byte.
constexpr std::size_t get_max_unsplit_size(std::size_t datagram_size) {
  return datagram_size - kServerOverheadBytes - 1;
}

// Shards are equal, so the first of several has at least this size.
constexpr std::size_t get_min_first_shard_size(std::size_t datagram_size) {
  return get_max_shard_size(datagram_size) / 2;
}
static_assert(kMaxLongMessageBytes <= get_min_first_shard_size(kMinDatagramBytes));
static_assert(kMaxPayloadBytes <= kMaxDataShardCount * (get_max_shard_size(kMinDatagramBytes) - 1));

}  // namespace tickwire
