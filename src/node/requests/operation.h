// One backend request in progress: its deadline, its retries and its only response.
#pragma once

#include <memory>

#include "node/services/control.h"
#include "node/services/service_context.h"

namespace tickwire {

inline constexpr Duration kRequestTimeout = 4500ms;

class Operation : public std::enable_shared_from_this<Operation> {
 public:
  Operation(ServiceContext& context, Callback<ControlResponse> respond);

  // At the deadline, the operation completes with kUnavailable and the last recorded cause.
  void schedule_timeout();
  void set_deadline(TimePoint deadline) { deadline_ = deadline; }
  void set_timeout_cause(std::string cause) { timeout_cause_ = std::move(cause); }
  // With this, it completes with `response` instead.
  void set_timeout_response(ControlResponse response) { timeout_response_ = std::move(response); }
  // Calls `start_attempt` after a delay, unless the operation is complete by then.
  void schedule_retry(std::string cause, std::function<void()> start_attempt);
  // An attempt may have been applied, or may still be. No later error then claims the opposite.
  void record_possible_effect() { may_take_effect_ = true; }
  // For a creation, which finds no match only if the store has just lost its row.
  void forbid_not_found() { is_not_found_forbidden_ = true; }
  // For a read of events whose page is filtered or shortened before a backend gets it.
  void mark_internal_read() { is_internal_read_ = true; }
  // Of the match that the request has reached.
  void set_build(std::string build) { build_ = std::move(build); }
  // Does nothing the second time.
  void send_response(ControlResponse response);
  // Schedules `start_attempt` if `response` is kUnavailable, which a backend would also retry.
  void respond_or_retry(std::function<void()> start_attempt, ControlResponse response);

  [[nodiscard]] bool is_complete() const { return !respond_; }
  [[nodiscard]] const std::string& get_build() const { return build_; }
  [[nodiscard]] bool is_internal_read() const { return is_internal_read_; }
  [[nodiscard]] bool may_take_effect() const { return may_take_effect_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Counts from the last extension of the deadline.
  [[nodiscard]] Duration get_elapsed_time() const {
    return context_.get_now() - (deadline_ - kRequestTimeout);
  }

 private:
  ServiceContext& context_;
  Callback<ControlResponse> respond_;
  TimePoint start_time_;
  TimePoint deadline_;
  std::string timeout_cause_ = "neither the store nor a node of the match has answered";
  std::string build_;
  std::optional<ControlResponse> timeout_response_;
  bool is_not_found_forbidden_ = false;
  bool may_take_effect_ = false;
  bool is_internal_read_ = false;
};

using OperationPointer = std::shared_ptr<Operation>;

}  // namespace tickwire
