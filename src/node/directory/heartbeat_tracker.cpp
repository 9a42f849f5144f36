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
                        if (response.is_ok() && own_heartbeat_.time == WallTime() &&
                            response->time > context_.last_heartbeat.time) {
                          context_.last_heartbeat = {response->node, response->run_id,
                                                     response->time};
                        }
                      });
  }
}

void HeartbeatTracker::handle_confirmation(ConfirmedHeartbeat heartbeat, bool is_recovering) {
  const bool needs_check = uses_peer_heartbeat() && !is_recovering;
  own_heartbeat_ = std::move(heartbeat);
  if (!needs_check) {
    context_.last_heartbeat = own_heartbeat_;
    return;
  }
  context_.store.submit(StoreListMatches{.limit = 1, .heartbeat = context_.last_heartbeat},
                        [this](const Result<StoredMatches>& page) {
                          if (page.is_ok() && !page->is_recovering) {
                            context_.last_heartbeat = own_heartbeat_;
                          }
                        });
}

bool HeartbeatTracker::uses_peer_heartbeat() const {
  return context_.last_heartbeat.run_id != own_heartbeat_.run_id;
}

}  // namespace tickwire
