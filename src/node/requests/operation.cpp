#include "node/requests/operation.h"

#include "node/services/retry_policy.h"

namespace tickwire {

Operation::Operation(ServiceContext& context, Callback<ControlResponse> respond)
    : context_(context),
      respond_(std::move(respond)),
      start_time_(context.get_now()),
      deadline_(start_time_ + kRequestTimeout) {}

void Operation::schedule_timeout() {
  // The callback of the pending attempt owns the operation.
  context_.scheduler.run_at(deadline_, [weak_self = weak_from_this()] {
    const OperationPointer self = weak_self.lock();
    if (self && self->context_.get_now() < self->deadline_) {
      self->schedule_timeout();
    } else if (self) {
      self->send_response(self->timeout_response_.value_or(
          ControlResponse{Status(StatusCode::kUnavailable, self->timeout_cause_)}));
    }
  });
}

void Operation::schedule_retry(std::string cause, std::function<void()> start_attempt) {
  timeout_cause_ = std::move(cause);
  context_.scheduler.run_after(
      kInteractiveRetryPolicy.draw_delay(get_elapsed_time(), context_.io.get_entropy()),
      [self = shared_from_this(), start_attempt = std::move(start_attempt)] {
        if (!self->is_complete()) {
          start_attempt();
        }
      });
}

void Operation::send_response(ControlResponse response) {
  // These two codes promise that nothing has changed.
  if (const StatusCode code = response.status.get_code();
      may_take_effect_ &&
      (code == StatusCode::kResourceExhausted || code == StatusCode::kInvalidArgument)) {
    response.status =
        make_error(StatusCode::kUnavailable,
                   "an earlier attempt may still take effect; the last one was refused: {}",
                   response.status.get_message());
  }
  if (is_not_found_forbidden_ && response.status.get_code() == StatusCode::kNotFound) {
    response.status = make_error(StatusCode::kUnavailable, "the store has lost the match's row: {}",
                                 response.status.get_message());
  }
  if (respond_) {
    std::exchange(respond_, nullptr)(std::move(response));
  }
}

void Operation::respond_or_retry(std::function<void()> start_attempt, ControlResponse response) {
  if (response.status.get_code() == StatusCode::kUnavailable) {
    schedule_retry(response.status.get_message(), std::move(start_attempt));
  } else {
    send_response(std::move(response));
  }
}

}  // namespace tickwire
