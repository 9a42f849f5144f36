// Bounds the memory of the responses that are complete, but not yet written to their sockets.
#pragma once

#include <atomic>
#include <memory>

#include "node/services/control.h"
#include "node/services/response_limits.h"

namespace tickwire {

// Thread-safe.
class ResponseBudget {
 public:
  // `response` counts until the result is destroyed. If it does not fit, it is replaced with
  // kResourceExhausted. Only large responses to reads count, so no effect is ever denied.
  [[nodiscard]] std::shared_ptr<void> reserve_bytes(ControlResponse& response) const;

 private:
  using Counter = std::atomic<std::size_t>;

  // Separate, so that the readers of the feed cannot block the reads of the events.
  std::shared_ptr<Counter> feed_bytes_ = std::make_shared<Counter>();
  std::shared_ptr<Counter> other_bytes_ = std::make_shared<Counter>();
};

}  // namespace tickwire
