// The client's state for one replica: one or two paths to it, and when a datagram is due.
#pragma once

#include <memory>

#include "client/replica_path.h"

namespace tickwire {

// Where the datagrams of each path go.
struct PathSinks {
  DatagramSink& first;
  DatagramSink* second = nullptr;  // Null while the client has one path.
};

class ReplicaChannel {
 public:
  // `keys` must outlive the channel.
  ReplicaChannel(const SessionKeys& keys, const ReplicaAddress& replica, TimePoint now)
      : last_send_time_(now), keys_(keys), first_path_(keys, replica, 0) {}

  // Passes `datagram` to the path that its header names, and answers a path challenge in it from
  // the next datagram on. See ReplicaPath::receive.
  Delivery receive(const Address& source, ByteSpan datagram, const ReceiveTime& time);
  // Sends a copy of `message` on each path.
  void send(const ClientMessage& message, PathSinks sinks, TimePoint now);

  // Records whether the replica is known to have validated the client's current address.
  void set_confirmed(bool is_confirmed);
  // Makes each path use the IP family that the same path of `example` uses.
  void follow_families_of(const ReplicaChannel& example);
  void request_send() { is_send_requested_ = true; }
  void record_reported_end() { has_reported_end_ = true; }
  // Releases the reassembly buffers.
  void discard_shards();

  void prefetch_schedule() const { prefetch_bytes(this, kCacheLineBytes); }
  // Requires that the object itself has been prefetched.
  void prefetch_buffers() const { first_path_.prefetch_buffers(); }

  // Its `address` is the one that the path uses, or the first path if `path_index` is unused.
  [[nodiscard]] const ReplicaAddress& get_replica(std::size_t path_index = 0) const {
    return (path_index != 0 && second_path_ ? *second_path_ : first_path_).get_replica();
  }
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // True if the replica has sent a disconnect reason.
  [[nodiscard]] bool has_reported_end() const { return has_reported_end_; }
  // Returns when a datagram is due if they are sent every `interval`.
  [[nodiscard]] TimePoint get_send_time(Duration interval) const {
    return is_send_requested_ ? last_send_time_ : last_send_time_ + interval;
  }
  // Returns when a shard of a path's newest snapshot last arrived.
  [[nodiscard]] TimePoint get_shard_time() const;
  // Returns the number of messages that were sent since the replica's last datagram arrived.
  [[nodiscard]] int get_unanswered_count() const;

 private:
  // The first members are read in every frame, also for a standby.
  TimePoint last_send_time_;
  bool is_send_requested_ = true;
  bool is_confirmed_ = false;
  bool has_reported_end_ = false;
  const SessionKeys& keys_;
  std::unique_ptr<ReplicaPath> second_path_;  // From its first use on.
  ReplicaPath first_path_;
};

}  // namespace tickwire
