// The three steps of a primary's tick: simulate and replicate, encode, and release to the clients.
#pragma once

#include "node/replica/event_hold.h"
#include "node/replica/frame_timer.h"
#include "node/replica/match_runner.h"
#include "node/replica/match_task.h"
#include "replication/replica.h"

namespace tickwire {

class PrimaryPipeline {
 public:
  // The references must outlive this object.
  PrimaryPipeline(WorkerContext& context, const ClientGateway& gateway, Replica& replica,
                  MatchRunner& runner)
      : context_(context), gateway_(gateway), replica_(replica), runner_(runner) {}

  // Call whenever an active replica may have changed. Returns true if it has begun to lead a term.
  bool update_leadership();
  // Drops the pending steps.
  void cancel() { is_tick_running_ = is_encode_pending_ = is_release_pending_ = false; }

  // Requires MatchGame::is_ready. See MatchRunner::start_frame for `crashes`.
  void start_tick(std::span<const GameCrash> crashes);
  // Requires MatchGame::has_tick_outputs and Replica::can_append_frame. After an error of this or
  // of `encode_snapshots`, the match cannot go on.
  Status finish_tick();
  // Requires Replica::can_append_frame.
  void append_abort_frame(MatchAbort abort);
  // Call when the frame of `finish_tick` has been sent.
  void record_tick_end();
  // Returns the number of snapshots.
  Result<std::size_t> encode_snapshots();
  // Drops the pending encode and returns true, if it is not required and the next tick is due.
  bool drop_expired_encode();
  // Works in either role.
  void release_output();

  // True for a primary that has simulated its whole log.
  [[nodiscard]] bool is_leading() const { return term_ != 0; }
  // True while it leads and its ticks are being replicated.
  [[nodiscard]] bool is_replicating() const;
  [[nodiscard]] bool is_encode_pending() const { return is_encode_pending_; }
  [[nodiscard]] MatchTask::Urgency get_encode_urgency() const;
  // Returns when `release_output` is due, or kNever.
  TimePoint poll_release_time();
  // Returns the scheduled time of the tick after the last simulated one.
  [[nodiscard]] TimePoint get_next_tick_time() const;

 private:
  void append_produced_frame();
  void record_tick_delay(TickStage stage, Tick tick);
  [[nodiscard]] EventSequence count_events_through(Tick tick) const;

  WorkerContext& context_;
  const ClientGateway& gateway_;
  Replica& replica_;
  MatchRunner& runner_;
  Term term_ = 0;  // In which the sessions act as primary, or 0.
  Tick replicated_tick_ = 0;
  Tick released_tick_ = 0;
  EventSequence released_event_count_ = 0;
  FrameTimer frame_timer_;
  EventHold event_hold_;
  TimePoint last_replication_time_;
  TimePoint tick_start_time_;
  Duration tick_start_delay_{};
  TimePoint last_encode_time_;      // When the last tick with snapshots started.
  TimePoint required_encode_time_;  // From then, the minimum rate needs another such tick.
  bool is_encode_required_ = false;
  bool has_dropped_encode_ = false;  // Since the last one that ran.
  bool is_tick_running_ = false;     // From `finish_tick` until `record_tick_end`.
  bool is_encode_pending_ = false;
  bool is_release_pending_ = false;
};

}  // namespace tickwire
