// Status requests to one etcd member between its periodic probes.
#pragma once

#include <functional>
#include <vector>

#include "common/time.h"

namespace tickwire {

// Lets all attempts of a node share one status request. Not thread-safe.
class StatusRefresher {
 public:
  static constexpr Duration kMinInterval = 100ms;
  // From the start of a request. A slow status request must not hold up a failover.
  static constexpr Duration kWaitTimeout = 100ms;

  // Returns true if the caller must send a status request, and then call `finish_request`.
  [[nodiscard]] bool start_request_if_due(TimePoint now);
  void finish_request();
  // Runs `callback` when the pending request finishes, or at once if none is pending or it is older
  // than kWaitTimeout.
  void wait_for_request(std::function<void()> callback, TimePoint now);
  // Must be called kWaitTimeout after the start of each request.
  void run_due_callbacks(TimePoint now);

 private:
  TimePoint send_time_ = TimePoint::min();
  bool is_request_pending_ = false;
  std::vector<std::function<void()>> callbacks_;
};

}  // namespace tickwire
