// etcd as a node's client sees it: latency, elections, timeouts, and writes that commit late.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replication/store/memory_store.h"
#include "scenario/scenario.h"
#include "scenario/simulation/event_queue.h"
#include "tickwire/random.h"

namespace tickwire {

class SimulatedStore {
 public:
  using Callback = std::function<void(StoreResponse)>;

  SimulatedStore(EventQueue& queue, int member_count, const SimulationSection& conditions,
                 std::uint64_t seed);

  // Calls `callback` exactly once, later. The store does the work of an attempt that has timed out.
  void submit_attempt(StoreAttempt submitted, TimePoint send_time, Callback callback);

  void set_member_state(int member_index, StoreMemberState state);
  // During an alarm, reads are answered and compare-and-swaps fail.
  // For `report_delay`, only a failed write reports the alarm, as if status requests were slow.
  void set_alarm(bool has_alarm, Duration report_delay = {}) {
    has_alarm_ = has_alarm;
    alarm_report_time_ = queue_.get_time() + report_delay;
  }
  // Returns the member that leads, or led last.
  [[nodiscard]] int get_leader_index() const { return leader_index_; }
  // `observer` sees each attempt when it is submitted.
  void set_observer(std::function<void(const StoreRequest&)> observer) {
    observer_ = std::move(observer);
  }
  // The stored data, without any fault or latency.
  MemoryStore& get_data() { return data_; }
  [[nodiscard]] std::size_t get_attempt_count() const { return attempt_count_; }

 private:
  struct Attempt {
    StoreRequest request;
    Callback callback;  // Empty once it has been called.
  };
  using AttemptPointer = std::shared_ptr<Attempt>;
  struct Member {
    StoreMemberState state = StoreMemberState::kRunning;
    std::vector<AttemptPointer> held_attempts;  // Received while paused.
  };

  void receive_attempt(std::size_t member_index, const AttemptPointer& attempt);
  void execute_attempt(const AttemptPointer& attempt);
  void answer_attempt(const AttemptPointer& attempt, StoreResponse response, TimePoint time);
  [[nodiscard]] bool has_majority() const;
  void update_leadership();
  void finish_election();

  EventQueue& queue_;
  Random random_;
  Duration service_time_;  // Requests queue for this; the rest of their latency overlaps.
  double timeout_share_;
  Duration max_leg_time_;
  MemoryStore data_;
  std::vector<Member> members_;
  int leader_index_ = 0;
  bool is_available_ = true;
  bool has_leader_crashed_ = false;
  bool has_alarm_ = false;
  TimePoint alarm_report_time_;
  TimePoint election_end_time_ = kNever;
  Timer election_timer_;
  TimePoint busy_until_;
  // Received by running members while there was no leader.
  std::vector<AttemptPointer> waiting_reads_;
  std::function<void(const StoreRequest&)> observer_;
  std::size_t attempt_count_ = 0;
};

}  // namespace tickwire
