// The client's state for one replica: keys, reassembly, and what it reports about the downlink.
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

class ReplicaPath {
 public:
  ReplicaPath(const SessionKeys& keys, const ReplicaAddress& replica, TimePoint now);

  // `source` is one of the replica's addresses.
  // `corrected_time` is `now` at the rate of the server's clock, which would take drift for a
  // queue.
  Delivery receive(const Address& source, ByteSpan datagram, TimePoint now,
                   TimePoint corrected_time);
  // Adds the report and the path response to `message`, and sends it. While a request for a reply
  // is unanswered, it also goes to the replica's other address. The address that answers first is
  // kept. A primary's data is no answer, because it is also sent to a client that is not heard.
  void send(ClientMessage message, DatagramSink& sink, TimePoint now);

  // Makes the next datagram due at once. Each one answers `challenge`, until the replica sends
  // again after the first answer.
  void handle_challenge(std::uint64_t challenge);
  // Records whether the replica is known to have validated the client's current address.
  void set_confirmed(bool is_confirmed);
  void prefer_family_of(const Address& example) { replica_.prefer_family_of(example); }
  void request_send() { is_send_requested_ = true; }
  void record_reported_end() { has_reported_end_ = true; }
  // Releases the reassembly buffers.
  void discard_shards() { reassembler_ = Reassembler(); }

  void prefetch_schedule() const { prefetch_bytes(this, kCacheLineBytes); }
  // Requires that the object itself has been prefetched.
  void prefetch_buffers() const;

  [[nodiscard]] const ReplicaAddress& get_replica() const { return replica_; }
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // True if the replica has sent a disconnect reason.
  [[nodiscard]] bool has_reported_end() const { return has_reported_end_; }
  // Returns when a datagram is due if they are sent every `interval`.
  [[nodiscard]] TimePoint get_send_time(Duration interval) const {
    return is_send_requested_ ? last_send_time_ : last_send_time_ + interval;
  }
  // Returns when a shard of the newest snapshot last arrived.
  [[nodiscard]] TimePoint get_shard_time() const { return shard_meter_.get_shard_time(); }
  // Returns the number of datagrams that were sent since the replica's last one arrived.
  [[nodiscard]] int get_unanswered_count() const { return unanswered_count_; }

 private:
  Delivery receive_shard(PacketType type, const OpenedPacket& packet, TimePoint now);

  // The first members are read in every frame, also for a standby.
  TimePoint last_send_time_;
  bool is_send_requested_ = true;
  bool is_confirmed_ = false;
  bool has_reported_end_ = false;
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
  TimePoint report_time_;
  TimePoint receive_time_;  // Of the last datagram.
  ShardMeter shard_meter_;
};

}  // namespace tickwire
