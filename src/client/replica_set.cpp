#include "client/replica_set.h"

#include <algorithm>

#include "common/prefetch.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxPathCount = 2 * kMaxReplicaCount;
constexpr std::size_t kMaxRemovedPathCount = 32;

ReplicaId get_id(const std::unique_ptr<ReplicaPath>& path) { return path->get_replica().id; }

}  // namespace

ReplicaSet::ReplicaSet(const SessionKeys& keys, const ConnectReply& reply, TimePoint now)
    : keys_(keys), term_(reply.term) {
  extend_list(reply.replicas, now);
  primary_ = std::ranges::find(paths_, reply.sender, get_id)->get();
  follow_primary_family();
}

void ReplicaSet::follow_primary_family() {
  for (const std::unique_ptr<ReplicaPath>& path : paths_) {
    path->prefer_family_of(primary_->get_replica().address);
  }
}

Delivery ReplicaSet::receive(const Address& source, ByteSpan datagram, TimePoint now,
                             TimePoint corrected_time, ReplicaPath*& path) {
  // An address can appear twice while a replica is being replaced on the same worker.
  for (const std::unique_ptr<ReplicaPath>& candidate : paths_) {
    if (candidate->get_replica().has_address(source)) {
      const Address primary_address = primary_->get_replica().address;
      Delivery delivery = candidate->receive(source, datagram, now, corrected_time);
      if (primary_->get_replica().address != primary_address) {
        follow_primary_family();
      }
      if (delivery.fault != DatagramFault::kForged) {
        path = candidate.get();
        return delivery;
      }
    }
  }
  return {.fault = DatagramFault::kForged};
}

void ReplicaSet::follow_term(ReplicaPath& path, Term term) {
  if (term <= term_) {
    return;
  }
  term_ = term;
  if (primary_ != &path) {
    primary_->discard_shards();
    primary_->set_confirmed(false);
    primary_ = &path;
    primary_->request_send();
  }
}

void ReplicaSet::prefetch() const {
  prefetch_object(*primary_);
  for (const std::unique_ptr<ReplicaPath>& path : paths_) {
    path->prefetch_schedule();
  }
  primary_->prefetch_buffers();
}

ReplicaList ReplicaSet::list_addresses() const {
  ReplicaList addresses;
  for (const Paths* paths : {&paths_, &removed_paths_}) {
    std::transform(paths->rbegin(), paths->rend(), std::back_inserter(addresses),
                   [](const auto& path) { return path->get_replica(); });
  }
  return addresses;
}

void ReplicaSet::replace_list(const ReplicaList& replicas, TimePoint now) {
  for (std::unique_ptr<ReplicaPath>& path : paths_) {
    if (path.get() != primary_ &&
        std::ranges::count(replicas, get_id(path), &ReplicaAddress::id) == 0) {
      removed_paths_.push_back(std::move(path));
    }
  }
  std::erase(paths_, nullptr);
  extend_list(replicas, now);
  while (removed_paths_.size() > kMaxRemovedPathCount) {
    removed_paths_.erase(removed_paths_.begin());
  }
  list_hash_ = hash_replica_list(replicas);
}

void ReplicaSet::extend_list(const ReplicaList& replicas, TimePoint now) {
  for (const ReplicaAddress& replica : replicas) {
    if (paths_.size() >= kMaxPathCount || std::ranges::count(paths_, replica.id, get_id) > 0) {
      continue;
    }
    const auto removed = std::ranges::find(removed_paths_, replica.id, get_id);
    if (removed == removed_paths_.end()) {
      paths_.push_back(std::make_unique<ReplicaPath>(keys_, replica, now));
    } else {
      paths_.push_back(std::move(*removed));
      removed_paths_.erase(removed);
    }
    if (primary_ != nullptr) {
      paths_.back()->prefer_family_of(primary_->get_replica().address);
    }
    // The list now differs from the primary's, which will send its own again.
    list_hash_ = 0;
  }
}

}  // namespace tickwire
