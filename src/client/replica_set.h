// The replicas that a client knows, and the primary among them.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/replica_channel.h"

namespace tickwire {

class ReplicaSet {
 public:
  // Requires that `reply.replicas` includes `reply.sender`, which becomes the primary.
  ReplicaSet(const SessionKeys& keys, const ConnectReply& reply, TimePoint now);
  ReplicaSet(const ReplicaSet&) = delete;
  ReplicaSet& operator=(const ReplicaSet&) = delete;

  // Opens `datagram` on the channel that has the address `source`. Sets `channel` unless there is a
  // fault. See ReplicaChannel::receive.
  Delivery receive(const Address& source, ByteSpan datagram, const ReceiveTime& time,
                   ReplicaChannel*& channel);

  // Makes `channel` the primary if `term` is higher than any before.
  void follow_term(ReplicaChannel& channel, Term term);
  // Takes the primary's list. The primary itself always stays.
  void replace_list(const ReplicaList& replicas, TimePoint now);
  // Takes a standby's list, which may be out of date, and so removes nothing.
  void extend_list(const ReplicaList& replicas, TimePoint now);

  void prefetch() const;

  // Includes those of the replicas that were removed, the most recent first.
  [[nodiscard]] ReplicaList list_addresses() const;
  [[nodiscard]] ReplicaChannel& get_primary() const { return *primary_; }
  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] std::span<const std::unique_ptr<ReplicaChannel>> get_channels() const {
    return channels_;
  }
  [[nodiscard]] std::uint16_t get_list_hash() const { return list_hash_; }

 private:
  using Channels = std::vector<std::unique_ptr<ReplicaChannel>>;

  // The IP family that reaches the primary probably reaches the other replicas.
  void follow_primary_family();

  SessionKeys keys_;
  Channels channels_;
  // A reordered list can bring a removed replica back, and its packet numbers must then continue.
  Channels removed_channels_;
  ReplicaChannel* primary_ = nullptr;
  Term term_;
  std::uint16_t list_hash_ = 0;
};

}  // namespace tickwire
