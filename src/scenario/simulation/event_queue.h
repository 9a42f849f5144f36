// Virtual time: callbacks run in the order of their times, and ties in the order of scheduling.
#pragma once

#include <deque>
#include <functional>
#include <queue>
#include <vector>

#include "common/time.h"

namespace tickwire {

class EventQueue {
 public:
  using Callback = std::function<void()>;

  // Not zero, so that code which subtracts a timeout from the time gets a positive result.
  static constexpr TimePoint kStartTime{1h};

  [[nodiscard]] TimePoint get_time() const { return now_; }

  // Runs `callback` once, at `time`, or at the current time if that is later.
  void post(TimePoint time, Callback callback);

  // Runs callbacks until `is_done` holds, or else advances to `deadline` and returns false.
  bool run_until(TimePoint deadline, const std::function<bool()>& is_done);

 private:
  friend class Timer;

  struct Slot {
    Callback callback;
    TimePoint due_time = kNever;
    std::uint64_t order = 0;  // Of the heap entry that is valid; 0 if none is.
    bool is_timer = false;
  };
  struct Entry {
    TimePoint time;
    std::uint64_t order = 0;
    Slot* slot = nullptr;

    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  Slot& acquire_slot(Callback callback, bool is_timer);
  void release_slot(Slot& slot);
  void schedule_slot(Slot& slot, TimePoint time);

  TimePoint now_ = kStartTime;
  std::uint64_t last_order_ = 0;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
};

// A callback with at most one pending run. It must not be destroyed from within its callback.
class Timer {
 public:
  Timer(EventQueue& queue, EventQueue::Callback callback)
      : queue_(queue), slot_(queue.acquire_slot(std::move(callback), true)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { queue_.release_slot(slot_); }

  // Does nothing if a run is already pending at or before `time`.
  void schedule(TimePoint time) { queue_.schedule_slot(slot_, time); }

 private:
  EventQueue& queue_;
  EventQueue::Slot& slot_;
};

}  // namespace tickwire
