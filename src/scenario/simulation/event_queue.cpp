#include "scenario/simulation/event_queue.h"

#include <algorithm>

namespace tickwire {

void EventQueue::post(TimePoint time, Callback callback) {
  schedule_slot(acquire_slot(std::move(callback), false), time);
}

bool EventQueue::run_until(TimePoint deadline, const std::function<bool()>& is_done) {
  while (!is_done()) {
    if (heap_.empty() || heap_.top().time > deadline) {
      now_ = std::max(now_, deadline);
      return false;
    }
    const Entry entry = heap_.top();
    heap_.pop();
    Slot& slot = *entry.slot;
    if (slot.order != entry.order) {
      continue;
    }
    now_ = entry.time;
    slot.due_time = kNever;
    slot.callback();
    if (!slot.is_timer) {
      release_slot(slot);
    }
  }
  return true;
}

EventQueue::Slot& EventQueue::acquire_slot(Callback callback, bool is_timer) {
  if (free_slots_.empty()) {
    free_slots_.push_back(&slots_.emplace_back());
  }
  Slot& slot = *free_slots_.back();
  free_slots_.pop_back();
  slot.callback = std::move(callback);
  slot.is_timer = is_timer;
  return slot;
}

void EventQueue::release_slot(Slot& slot) {
  slot = {};
  free_slots_.push_back(&slot);
}

void EventQueue::schedule_slot(Slot& slot, TimePoint time) {
  time = std::max(time, now_);
  if (time < slot.due_time) {
    slot.due_time = time;
    slot.order = ++last_order_;
    heap_.push({time, slot.order, &slot});
  }
}

}  // namespace tickwire
