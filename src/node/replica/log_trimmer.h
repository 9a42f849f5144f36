// Lets the journal delete the old frames of a live replica. It appends a copy of the older events
// and then a checkpoint, which together supersede the replica's earlier records.
#pragma once

#include "node/replica/match_runner.h"

namespace tickwire {

class LogTrimmer {
 public:
  // Both references must outlive the trimmer.
  LogTrimmer(WorkerContext& context, MatchRunner& runner);

  // Runs the next step if the journal is low on space or damaged. Call it at least once per tick.
  void poll(Tick saved_tick);
  // True once the history is copied. The checkpoint then needs all frames to be simulated.
  [[nodiscard]] bool awaits_simulation() const { return attempt_ && attempt_->has_reached_tail; }

 private:
  struct Attempt {
    EventSequence history_end = 1;
    bool is_reading = false;
    bool has_reached_tail = false;    // The last batch ended where the tail started at that time.
    std::uint64_t record_number = 0;  // Of the last history record.
    TimePoint checkpoint_deadline = kNever;
  };

  void copy_history(EventSequence end);
  void append_checkpoint();

  WorkerContext& context_;
  MatchRunner& runner_;
  std::shared_ptr<Attempt> attempt_;  // A read holds a weak reference.
  TimePoint next_step_time_;
};

}  // namespace tickwire
