// Status requests to one etcd member between its periodic probes.
#pragma once

#include "common/time.h"

namespace tickwire {

// Lets all attempts of a node share one status request. Not thread-safe.
class StatusRefresher {
 public:
  static constexpr Duration kMinInterval = 100ms;

  // Returns true if the caller must send a status request, and then call `finish_request`.
  [[nodiscard]] bool start_request_if_due(TimePoint now);
  void finish_request();

 private:
  TimePoint send_time_ = TimePoint::min();
  bool is_request_pending_ = false;
};

}  // namespace tickwire
