#pragma once

#include <deque>
#include <vector>

#include "runtime/system/fault_injector.h"
#include "tickwire/random.h"

namespace tickwire {

// Applies `blocks_cluster_input`, `peer_input_loss` and `peer_delay` of NodeConditions.
class FaultyPeerLink final : public PeerInputFilter {
 public:
  explicit FaultyPeerLink(std::uint64_t seed) : random_(seed) {}

  std::span<const ReceivedDatagram> filter_datagrams(std::span<const ReceivedDatagram> received,
                                                     const NodeConditions& conditions,
                                                     TimePoint now) override;
  [[nodiscard]] TimePoint get_release_time() const override;

 private:
  struct DelayedDatagram {
    TimePoint release_time;
    Address source;
    Bytes bytes;
  };

  Random random_;
  std::deque<DelayedDatagram> delayed_;
  std::vector<ReceivedDatagram> released_;  // Point into the first elements of `delayed_`.
};

}  // namespace tickwire
