// Connects clients of any kind to a SessionCluster, each through its own link model.
#pragma once

#include "support/session_cluster.h"
#include "tickwire/client.h"

namespace tickwire::test {

class PlayerNetwork {
 public:
  explicit PlayerNetwork(SessionCluster& cluster) : cluster_(cluster) {
    cluster.observe_downlink = [this](const SessionReplica& replica, const RecordedDatagram& sent) {
      links_.at(sent.destination.port)
          .push_downlink(replica.get_address(), sent.bytes, cluster_.now);
    };
  }
  PlayerNetwork(const PlayerNetwork&) = delete;
  PlayerNetwork& operator=(const PlayerNetwork&) = delete;

  LinkModel& add_link(const LinkOptions& options = make_clean_link()) {
    return links_.emplace_back(options, links_.size() + 1, cluster_.now);
  }

  // Returns a token's text.
  std::string issue_token(std::string player_id, bool is_spectator = false) {
    TokenClaims claims = cluster_.make_claims(std::move(player_id));
    claims.is_spectator = is_spectator;
    return *issue_connect_token(*cluster_.keyring, claims, cluster_.issue_token(claims).addresses,
                                cluster_.entropy);
  }

  // Calls `run_frame` in each step of the cluster.
  void run_for(Duration duration, const std::function<void()>& run_frame) {
    cluster_.run_until(
        [&] {
          run_frame();
          deliver_uplinks();
          return false;
        },
        duration);
  }

 private:
  void deliver_uplinks() {
    for (std::uint16_t port = 0; LinkModel & link : links_) {
      const Address source = Address::from_ipv4(0xc0a80002, port++);
      while (const auto datagram = link.poll_uplink(cluster_.now)) {
        for (SessionReplica& replica : cluster_.replicas) {
          if (replica.is_running && replica.get_address() == datagram->address) {
            replica.gateway.handle_datagram(source, datagram->bytes, cluster_.now, cluster_.now);
          }
        }
      }
    }
  }

  SessionCluster& cluster_;
  std::deque<LinkModel> links_;  // The index is the client's port.
};

}  // namespace tickwire::test
