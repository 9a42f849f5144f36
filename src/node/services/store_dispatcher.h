// All of a worker's traffic to the configuration store: which request is sent when, and to which
// member. A fleet shares one store, and thousands of its workers need it at the same moment when a
// zone fails. journal/store-congestion.md has the measurements behind the rules.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node/services/scheduler.h"
#include "node/services/worker_io.h"
#include "replication/store/store_client.h"

namespace tickwire {

struct StoreOptions {
  std::size_t member_count = 1;
  // After this long without an answer, a failover's request is repeated at another member.
  Duration resend_delay = 200ms;
};

// Silence can mean a dead member, an election, or a queue. So a request is repeated at the next
// member, but its earlier attempts stay valid: the first answer to any of them completes it.
class StoreDispatcher final : public StoreClient {
 public:
  StoreDispatcher(WorkerIo& io, Scheduler& scheduler, const StoreOptions& options);

  void submit(StoreRequest request, Callback callback) override;
  // For a write whose outcome does not matter to the caller.
  void submit(StoreRequest request) {
    submit(std::move(request), [](const StoreResponse&, TimePoint) {});
  }
  bool poll_availability(Duration max_age) override;
  [[nodiscard]] bool accepts_writes() const override { return !has_alarm_; }
  [[nodiscard]] std::optional<KeyRevision> get_creation_guard() const override {
    return creation_guard_;
  }
  void set_creation_guard(KeyRevision guard) {
    creation_guard_ = std::move(guard);
    is_recovering_from_rollback_ = is_absence_uncertain_ = false;
  }
  // Until the next `set_creation_guard`, a missing record does not justify kNotFound.
  void mark_absence_uncertain() { is_absence_uncertain_ = true; }
  [[nodiscard]] bool is_absence_uncertain() const { return is_absence_uncertain_; }
  [[nodiscard]] Duration get_latency() const { return latency_.value_or(Duration()); }
  // Sets a guard that holds in no store.
  void suspend_creations() { creation_guard_.revision = kUnreachableRevision; }
  [[nodiscard]] bool are_creations_suspended() const {
    return creation_guard_.revision == kUnreachableRevision;
  }
  // `handler` is called when a response shows that the store was restored from a backup or
  // replaced, before that response's callback.
  void set_rollback_handler(std::function<void()> handler) {
    rollback_handler_ = std::move(handler);
  }
  // True from such a response until the next `set_creation_guard`.
  [[nodiscard]] bool is_recovering_from_rollback() const { return is_recovering_from_rollback_; }
  void handle_response(std::uint64_t attempt_id, const StoreResponse& response);

 private:
  static constexpr Revision kUnreachableRevision = std::numeric_limits<std::int64_t>::max();

  struct Call {
    StoreRequest request;
    Callback callback;  // Empty once the call has finished.
    bool is_started = false;
    TimePoint deadline;
    std::size_t resend_id = 0;  // Of the one repeat that is planned.
    std::size_t attempt_count = 0;
    std::size_t error_count = 0;
    std::size_t member_index = 0;  // Of the last attempt, which was sent at `send_time`.
    TimePoint send_time;
  };
  using CallPointer = std::shared_ptr<Call>;
  struct Attempt {
    CallPointer call;
    std::size_t member_index = 0;
    TimePoint send_time;
    Revision min_store_revision = 0;  // `store_revision_` at `send_time`.
  };
  struct Queue {
    std::deque<CallPointer> waiting_calls;
    std::size_t started_count = 0;
  };

  void start_waiting_calls(StorePriority priority);
  void start_call(const CallPointer& call);
  void send_attempt(const CallPointer& call, std::size_t member_index);
  void plan_repeat(const CallPointer& call);
  void repeat_after(const CallPointer& call, Duration delay);
  void resend_after(const CallPointer& call, Duration delay, std::size_t member_index);
  void handle_error(const Attempt& attempt);
  void resend_failover_writes(std::size_t member_index);
  void record_answer(const Attempt& attempt);
  void detect_rollback(const Attempt& attempt, const StoreResponse& response);
  void finish_call(const CallPointer& call, const StoreResponse& response);
  void fail_call_at(const CallPointer& call, TimePoint time);
  [[nodiscard]] bool can_resend(const Call& call, std::size_t resend_id) const;
  [[nodiscard]] std::size_t select_next_member(const Call& call, std::size_t failed_index) const;
  [[nodiscard]] Duration get_resend_delay(const Call& call) const;
  [[nodiscard]] std::size_t get_call_limit(StorePriority priority) const;
  [[nodiscard]] Duration get_queueing_delay(Duration latency) const;
  [[nodiscard]] Duration get_silence() const;
  Duration draw_duration(Duration min, Duration max);

  WorkerIo& io_;
  Scheduler& scheduler_;
  StoreOptions options_;
  KeyRevision creation_guard_{"availability", kUnreachableRevision};
  std::function<void()> rollback_handler_;
  Revision store_revision_ = 0;   // The highest in any response since the last rollback.
  std::uint64_t cluster_id_ = 0;  // Of the last response.
  bool is_recovering_from_rollback_ = false;
  bool is_absence_uncertain_ = false;
  std::array<Queue, kStorePriorityCount> queues_;
  std::map<std::uint64_t, Attempt> attempts_;
  std::uint64_t last_attempt_id_ = 0;
  std::size_t preferred_member_index_;
  // When a call was last resent for lack of an answer.
  TimePoint repeat_time_ = TimePoint::min();
  std::size_t repeat_member_index_ = 0;
  // The calls whose repeat waits for the next answer, each with its `resend_id`.
  std::vector<std::pair<CallPointer, std::size_t>> deferred_calls_;

  // Of the answered attempt that was sent last, at `sample_send_time_`.
  std::optional<Duration> latency_;
  TimePoint sample_send_time_ = TimePoint::min();
  // The latency before the first answer, at `sample_answer_time_`, of the latest round trip.
  Duration earlier_latency_{};
  TimePoint sample_answer_time_ = TimePoint::min();
  Duration min_latency_ = Duration::max();
  std::optional<TimePoint> silence_start_;  // The first send after the last answer.
  TimePoint answer_time_ = TimePoint::min();
  bool is_polling_availability_ = false;
  bool has_alarm_ = false;   // As of the last answer.
  TimePoint activity_time_;  // Of the last send or finished call.
};

}  // namespace tickwire
