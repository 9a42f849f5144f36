// Selects the task that a worker runs next, in one pass over the next tasks of its replicas.
#pragma once

#include "node/replica/hosted_match.h"

namespace tickwire {

// A simulated tick is normally encoded before any match starts another. On a worker that is behind,
// overdue tasks run first, so that frames reach the standbys and their disks while the encodes,
// which take most of the time, wait. Of those that the minimum snapshot rate does not require, the
// newest runs first, so a backlog delays or drops a few snapshots instead of delaying all.
// `Owner` identifies the replica of a task.
template <class Owner>
class TaskSelector {
 public:
  // A task is overdue `max_lateness` after its priority time.
  TaskSelector(TimePoint now, Duration max_lateness) : now_(now), max_lateness_(max_lateness) {}

  void add_task(const MatchTask& task, Owner* owner) {
    if (task.due_time > now_) {
      return;
    }
    if (task.kind == MatchTask::Kind::kEncode && !task.is_expired(now_)) {
      if (encode_.owner == nullptr || is_encoded_before(task, encode_.task)) {
        encode_ = {task, owner};
      }
    } else if (other_.owner == nullptr || task.priority_time < other_.task.priority_time) {
      other_ = {task, owner};
    }
  }

  // Returns null if no task is due.
  [[nodiscard]] Owner* get_next_owner() const {
    // An optional encode that has waited also yields to a standby's frames, which a handover may
    // be waiting for.
    const bool has_encode_waited =
        encode_.task.due_time < now_ - max_lateness_ && other_.owner != nullptr &&
        (encode_.task.is_optional_encode() || other_.task.priority_time <= now_);
    const bool is_other_first =
        (has_encode_waited || other_.task.priority_time < now_ - max_lateness_) &&
        (encode_.task.priority_time > now_ || other_.task.priority_time == TimePoint::min());
    return encode_.owner == nullptr || is_other_first ? other_.owner : encode_.owner;
  }

 private:
  struct Candidate {
    MatchTask task;
    Owner* owner = nullptr;
  };

  static bool is_encoded_before(const MatchTask& left, const MatchTask& right) {
    if (left.urgency != right.urgency) {
      return left.urgency > right.urgency;
    }
    return left.urgency == MatchTask::Urgency::kRequired ? left.due_time < right.due_time
                                                         : left.due_time > right.due_time;
  }

  TimePoint now_;
  Duration max_lateness_;
  Candidate encode_;
  Candidate other_;
};

}  // namespace tickwire
