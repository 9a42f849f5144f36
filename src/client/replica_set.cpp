#include "client/replica_set.h"

#include <algorithm>

#include "common/prefetch.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxChannelCount = 2 * kMaxReplicaCount;
constexpr std::size_t kMaxRemovedChannelCount = 32;

ReplicaId get_id(const std::unique_ptr<ReplicaChannel>& channel) {
  return channel->get_replica().id;
}

}  // namespace

ReplicaSet::ReplicaSet(const SessionKeys& keys, const ConnectReply& reply, TimePoint now)
    : keys_(keys), term_(reply.term) {
  extend_list(reply.replicas, now);
  primary_ = std::ranges::find(channels_, reply.sender, get_id)->get();
  follow_primary_family();
}

void ReplicaSet::follow_primary_family() {
  for (const std::unique_ptr<ReplicaChannel>& channel : channels_) {
    channel->follow_families_of(*primary_);
  }
}

Delivery ReplicaSet::receive(const Address& source, ByteSpan datagram, const ReceiveTime& time,
                             ReplicaChannel*& channel) {
  // An address can appear twice while a replica is being replaced on the same worker.
  for (const std::unique_ptr<ReplicaChannel>& candidate : channels_) {
    if (candidate->get_replica().has_address(source)) {
      const Address primary_address = primary_->get_replica(get_path_index(datagram)).address;
      Delivery delivery = candidate->receive(source, datagram, time);
      if (primary_->get_replica(get_path_index(datagram)).address != primary_address) {
        follow_primary_family();
      }
      if (delivery.fault != DatagramFault::kForged) {
        channel = candidate.get();
        return delivery;
      }
    }
  }
  return {.fault = DatagramFault::kForged};
}

void ReplicaSet::follow_term(ReplicaChannel& channel, Term term) {
  if (term <= term_) {
    return;
  }
  term_ = term;
  if (primary_ != &channel) {
    primary_->discard_shards();
    primary_->set_confirmed(false);
    primary_ = &channel;
    primary_->request_send();
  }
}

void ReplicaSet::prefetch() const {
  prefetch_object(*primary_);
  for (const std::unique_ptr<ReplicaChannel>& channel : channels_) {
    channel->prefetch_schedule();
  }
  primary_->prefetch_buffers();
}

ReplicaList ReplicaSet::list_addresses() const {
  ReplicaList addresses;
  for (const Channels* channels : {&channels_, &removed_channels_}) {
    std::transform(channels->rbegin(), channels->rend(), std::back_inserter(addresses),
                   [](const auto& channel) { return channel->get_replica(); });
  }
  return addresses;
}

void ReplicaSet::replace_list(const ReplicaList& replicas, TimePoint now) {
  for (std::unique_ptr<ReplicaChannel>& channel : channels_) {
    if (channel.get() != primary_ &&
        std::ranges::count(replicas, get_id(channel), &ReplicaAddress::id) == 0) {
      removed_channels_.push_back(std::move(channel));
    }
  }
  std::erase(channels_, nullptr);
  extend_list(replicas, now);
  while (removed_channels_.size() > kMaxRemovedChannelCount) {
    removed_channels_.erase(removed_channels_.begin());
  }
  list_hash_ = hash_replica_list(replicas);
}

void ReplicaSet::extend_list(const ReplicaList& replicas, TimePoint now) {
  for (const ReplicaAddress& replica : replicas) {
    if (channels_.size() >= kMaxChannelCount ||
        std::ranges::count(channels_, replica.id, get_id) > 0) {
      continue;
    }
    const auto removed = std::ranges::find(removed_channels_, replica.id, get_id);
    if (removed == removed_channels_.end()) {
      channels_.push_back(std::make_unique<ReplicaChannel>(keys_, replica, now));
    } else {
      channels_.push_back(std::move(*removed));
      removed_channels_.erase(removed);
    }
    if (primary_ != nullptr) {
      channels_.back()->follow_families_of(*primary_);
    }
    // The list now differs from the primary's, which will send its own again.
    list_hash_ = 0;
  }
}

}  // namespace tickwire
