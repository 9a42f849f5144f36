// Chooses the heartbeat with which this node's lookups check the store for lost commits.
#pragma once

#include "node/services/service_context.h"

namespace tickwire {

// To a control plane. The response has the fields of its ServiceContext::last_heartbeat.
struct ReadHeartbeatRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadHeartbeat;
  struct Response {
    std::string node;
    std::uint64_t run_id = 0;
    WallTime time;
    TICKWIRE_FIELDS(node, run_id, time)
  };
};

// Sets ServiceContext::last_heartbeat. A node that starts during an outage of the store has no
// heartbeat from before it, so it uses a peer's until one of its own has checked that.
class HeartbeatTracker {
 public:
  explicit HeartbeatTracker(ServiceContext& context);

  void handle_failure();
  // `checked_time` is that of the request's `previous_heartbeat`.
  void handle_confirmation(ConfirmedHeartbeat heartbeat, WallTime checked_time);

 private:
  ServiceContext& context_;
  bool has_own_heartbeat_ = false;
  std::size_t next_peer_index_ = 0;
};

}  // namespace tickwire
