// Answers the backend's requests on any node, and tells the node's workers where to refer clients.
#pragma once

#include "node/placement/replica_placer.h"
#include "node/requests/completion_reader.h"
#include "node/requests/creation_publisher.h"
#include "node/requests/event_reader.h"
#include "node/requests/match_lister.h"
#include "node/services/control.h"
#include "node/services/match_location.h"

namespace tickwire {

class MatchLocator;

// One per control plane.
class RequestRouter {
 public:
  // `context` and `locator` must outlive the router.
  RequestRouter(ServiceContext& context, MatchLocator& locator);

  // Calls `respond` exactly once, possibly before returning.
  void handle_request(ControlRequest request, Callback<ControlResponse> respond);
  [[nodiscard]] bool is_idle() const { return operation_count_ == 0 && waiting_count_ == 0; }
  // Answers the requests that wait for events or completions.
  void finish_waits();
  // From now on, a creation that waits for its game is answered with kUnavailable. It continues
  // on its primary, where a repeated request with the same match id joins it.
  void start_drain() { is_draining_ = true; }

 private:
  void start_operation(ControlRequest request, Callback<ControlResponse> respond);
  // Continues a creation with players, which has returned `response`.
  void reserve_seats(ReserveSeatsRequest roster, const Callback<ControlResponse>& respond,
                     ControlResponse response);
  void locate_match(const MatchLocationRequest& request);

  ServiceContext& context_;
  MatchLocator& locator_;
  ReplicaPlacer placer_;
  CreationPublisher publisher_{context_};
  MatchLister lister_{context_};
  CompletionReader completions_{context_};
  EventReader events_{context_, locator_};
  std::size_t operation_count_ = 0;
  std::size_t waiting_count_ = 0;  // These have a limit of their own.
  bool is_draining_ = false;
};

}  // namespace tickwire
