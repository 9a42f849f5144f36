// Selects the task that a worker runs next, in one pass over the next tasks of its replicas.
#pragma once

#include "node/replica/hosted_match.h"

namespace tickwire {

// A simulated tick is normally encoded before any match starts another. On a worker that is behind,
// overdue tasks run first, so that frames reach the standbys and their disks while the encodes,
// which take most of the time, wait. `Owner` identifies the replica of a task.
template <class Owner>
class TaskSelector {
 public:
  // A task is overdue `max_lateness` after its priority time.
  TaskSelector(TimePoint now, Duration max_lateness) : now_(now), max_lateness_(max_lateness) {}

  void add_task(const MatchTask& task, Owner* owner) {
    if (task.due_time > now_) {
      return;
    }
    if (task.kind == MatchTask::Kind::kEncode) {
      if (task.due_time < encode_.task.due_time) {
        encode_ = {task, owner};
      }
    } else if (other_.owner == nullptr || task.priority_time < other_.task.priority_time) {
      other_ = {task, owner};
    }
  }

  // Returns null if no task is due.
  [[nodiscard]] Owner* get_next_owner() const {
    const bool is_other_first =
        other_.task.priority_time < now_ - max_lateness_ &&
        (encode_.task.priority_time > now_ || other_.task.priority_time == TimePoint::min());
    return encode_.owner == nullptr || is_other_first ? other_.owner : encode_.owner;
  }
  // Returns the scheduled time of the oldest tick that waits for its encode, or kNever.
  [[nodiscard]] TimePoint get_oldest_encode_time() const { return encode_.task.due_time; }

 private:
  struct Candidate {
    MatchTask task;
    Owner* owner = nullptr;
  };

  TimePoint now_;
  Duration max_lateness_;
  Candidate encode_;
  Candidate other_;
};

}  // namespace tickwire
