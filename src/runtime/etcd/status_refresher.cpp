#include "runtime/etcd/status_refresher.h"

namespace tickwire {

bool StatusRefresher::start_request_if_due(TimePoint now) {
  if (is_request_pending_ || now < send_time_ + kMinInterval) {
    return false;
  }
  send_time_ = now;
  is_request_pending_ = true;
  return true;
}

void StatusRefresher::finish_request() { is_request_pending_ = false; }

}  // namespace tickwire
