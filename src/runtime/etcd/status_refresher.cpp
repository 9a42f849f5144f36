#include "runtime/etcd/status_refresher.h"

#include <utility>

namespace tickwire {

bool StatusRefresher::start_request_if_due(TimePoint now) {
  if (is_request_pending_ || now < send_time_ + kMinInterval) {
    return false;
  }
  send_time_ = now;
  is_request_pending_ = true;
  return true;
}

void StatusRefresher::finish_request() {
  is_request_pending_ = false;
  run_due_callbacks(send_time_);
}

void StatusRefresher::wait_for_request(std::function<void()> callback, TimePoint now) {
  callbacks_.push_back(std::move(callback));
  run_due_callbacks(now);
}

void StatusRefresher::run_due_callbacks(TimePoint now) {
  if (is_request_pending_ && now < send_time_ + kWaitTimeout) {
    return;
  }
  for (const std::function<void()>& callback : std::exchange(callbacks_, {})) {
    callback();
  }
}

}  // namespace tickwire
