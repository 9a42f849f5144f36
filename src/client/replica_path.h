// One network path to one replica: its key, reassembly, and what the client reports about it.
#pragma once

#include <array>

#include "client/shard_meter.h"
#include "common/prefetch.h"
#include "transport/server_message.h"

namespace tickwire {

// The outcome of one datagram. The spans are valid until the path's next `receive`.
struct Delivery {
  DatagramFault fault = DatagramFault::kNone;
  std::optional<ServerMessage> message;
  std::optional<ByteSpan> snapshot;  // Set, with `message`, if the datagram completed one.
};

// When a datagram was read.
struct ReceiveTime {
  TimePoint local;
  // `local` at the rate of the server's clock, which would take drift for a queue.
  TimePoint corrected;
  bool is_late = false;  // The client has not run for a while, so the datagram may be much older.
};

class ReplicaPath {
 public:
  ReplicaPath(const SessionKeys& keys, const ReplicaAddress& replica, std::size_t path_index);

  // `source` is one of the replica's addresses.
  Delivery receive(const Address& source, ByteSpan datagram, const ReceiveTime& time);
  // Adds the report and the path response to `message`, and seals it with `uplink_cipher`. While it
  // `needs_answer`, it also goes to the replica's other address. The address that answers first is
  // kept. A primary's data is no answer, because it is also sent to a client that is not heard.
  void send(ClientMessage message, bool needs_answer, PacketCipher& uplink_cipher,
            DatagramSink& sink, TimePoint now);

  // Each datagram answers `challenge`, until the replica sends again after the first answer.
  void handle_challenge(std::uint64_t challenge);
  void prefer_family_of(const Address& example) { replica_.prefer_family_of(example); }
  // Releases the reassembly buffers.
  void discard_shards() { reassembler_ = Reassembler(); }

  // Requires that the object itself has been prefetched.
  void prefetch_buffers() const;

  [[nodiscard]] const ReplicaAddress& get_replica() const { return replica_; }
  [[nodiscard]] PacketCipher& get_cipher() { return cipher_; }
  // Returns when a shard of the newest snapshot last arrived.
  [[nodiscard]] TimePoint get_shard_time() const { return shard_meter_.get_shard_time(); }
  // Returns the number of datagrams that were sent since the replica's last one arrived.
  [[nodiscard]] int get_unanswered_count() const { return unanswered_count_; }

 private:
  Delivery receive_shard(PacketType type, const OpenedPacket& packet, TimePoint now);

  int unanswered_count_ = 0;
  ReplicaAddress replica_;             // Its `address` is the one in use.
  TimePoint alternate_time_ = kNever;  // After this time, the other address is tried too.

  PacketCipher cipher_;
  Reassembler reassembler_;
  std::array<std::byte, kMaxDatagramBytes> plaintext_{};
  Bytes body_;
  std::optional<std::uint64_t> path_response_;
  bool is_path_response_sent_ = false;

  std::uint8_t received_count_ = 0;  // Wraps.
  std::optional<LinkReport> report_;
  PacketNumber reported_number_ = 0;
  // The packets from the first to the newest received shard of the newest complete snapshot.
  PacketNumber complete_start_ = 0;
  PacketNumber complete_last_ = 0;
  TimePoint report_time_;
  TimePoint receive_time_;  // Of the last datagram.
  ShardMeter shard_meter_;
};

}  // namespace tickwire
