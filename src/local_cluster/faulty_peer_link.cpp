#include "local_cluster/faulty_peer_link.h"

namespace tickwire {

std::span<const ReceivedDatagram> FaultyPeerLink::filter_datagrams(
    std::span<const ReceivedDatagram> received, const NodeConditions& conditions, TimePoint now) {
  if (conditions.blocks_cluster_input) {
    received = {};
  }
  if (conditions.peer_delay <= Duration::zero() && conditions.peer_input_loss <= 0 &&
      delayed_.empty()) {
    return received;
  }
  delayed_.erase(delayed_.begin(), delayed_.begin() + std::ssize(released_));
  released_.clear();
  for (const ReceivedDatagram& datagram : received) {
    if (!random_.draw_bool(conditions.peer_input_loss)) {
      delayed_.push_back({datagram.receive_time + conditions.peer_delay, datagram.source,
                          Bytes(datagram.bytes.begin(), datagram.bytes.end())});
    }
  }
  for (auto next = delayed_.begin(); next != delayed_.end() && next->release_time <= now; ++next) {
    released_.push_back({next->source, next->bytes, next->release_time});
  }
  return released_;
}

TimePoint FaultyPeerLink::get_release_time() const {
  return delayed_.size() > released_.size() ? delayed_[released_.size()].release_time : kNever;
}

}  // namespace tickwire
