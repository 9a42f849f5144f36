#include "node/directory/heartbeat_tracker.h"

#include <algorithm>

#include "node/services/node_list.h"

namespace tickwire {
namespace {

constexpr std::size_t kPeersPerAttempt = 5;

}  // namespace

HeartbeatTracker::HeartbeatTracker(ServiceContext& context) : context_(context) {
  context_.rpc.serve<ReadHeartbeatRequest>([this](const auto& /*request*/, const auto& respond) {
    const auto& [node, run_id, time] = context_.last_heartbeat;
    respond(ReadHeartbeatRequest::Response{node, run_id, time});
  });
}

void HeartbeatTracker::handle_failure() {
  if (context_.last_heartbeat.time != WallTime()) {
    return;
  }
  const NodeList::Nodes& nodes = context_.nodes->get_nodes();
  for (std::size_t count = std::min(nodes.size(), kPeersPerAttempt); count > 0; --count) {
    const NodeRecord& peer = *nodes[next_peer_index_++ % nodes.size()];
    if (peer.get_name() == context_.options.endpoint.node) {
      continue;
    }
    context_.rpc.call(peer.control_plane, ReadHeartbeatRequest{}, {kPeerCallTimeout},
                      [this](const Result<ReadHeartbeatRequest::Response>& response) {
                        if (response.is_ok() && !has_own_heartbeat_ &&
                            response->time > context_.last_heartbeat.time) {
                          context_.last_heartbeat = {response->node, response->run_id,
                                                     response->time};
                        }
                      });
  }
}

void HeartbeatTracker::handle_confirmation(ConfirmedHeartbeat heartbeat, WallTime checked_time) {
  has_own_heartbeat_ = true;
  // A peer's heartbeat that has arrived during the request is left for the next one to check.
  if (context_.last_heartbeat.time == checked_time) {
    context_.last_heartbeat = std::move(heartbeat);
  }
}

}  // namespace tickwire
