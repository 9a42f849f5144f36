// A hosted replica from its initial checkpoint until its match is over or goes on without it. As a
// standby it follows and journals the frames, and as the primary it produces them.
#pragma once

#include "node/replica/crash_handler.h"
#include "node/replica/frame_follower.h"
#include "node/replica/history_fetcher.h"
#include "node/replica/level_change.h"
#include "node/replica/log_trimmer.h"
#include "node/replica/match_task.h"
#include "node/replica/primary_pipeline.h"
#include "node/replica/standby_batch.h"

namespace tickwire {

class ActiveStage {
 public:
  // The references must outlive the stage.
  ActiveStage(const ReplicaContext& context, const ClientGateway& gateway, MatchRunner& runner,
              GameLoader& loader);

  // Acts on the replica's state, after every call into it.
  void poll();
  // Returns the next task, which is a timeout if `timer_deadline` comes first.
  MatchTask select_next_task(TimePoint timer_deadline);
  // Returns nothing unless `kind` is a task of this stage.
  std::optional<TaskWork> run_task(MatchTask::Kind kind);
  void record_simulation_end();
  void record_message(bool has_new_frame);
  // Returns true if the replica has changed.
  bool handle_durable_records(std::uint64_t durable_record_count);

  // Appends the abort frame, and proposes the abort once that is saved. A replica that cannot
  // append a frame proposes at once.
  void abort_match(MatchAbort abort);

  // These two serve the functions of ReplicaHost with the same names.
  void create_initial_checkpoint(ReplicaId learner_id);
  [[nodiscard]] Term get_last_frame_term() const;

  // Fetches the events before the initial checkpoint, from the replica on
  // `initial_checkpointer_machine` if possible.
  void start_history_fetch(std::string seeder_machine);
  void add_history_source(const WorkerEndpoint& worker);

  [[nodiscard]] bool has_unsimulated_frame() const { return follower_.has_applicable_frame(); }
  // True while the game is running a frame that another replica has produced.
  [[nodiscard]] bool is_simulating_frame() const {
    return game_.is_tick_started() && runner_.get_tick() < replica_.get_last_tick();
  }
  // True for a primary whose ticks have recently been replicated.
  [[nodiscard]] bool is_replicating() const {
    return pipeline_.is_replicating() && !follower_.has_failed();
  }
  FrameFollower& get_follower() { return follower_; }
  PrimaryPipeline& get_pipeline() { return pipeline_; }

 private:
  void journal_new_frames();
  void update_leadership();
  void poll_abort_frame();
  void propose_abort(const MatchAbort& abort);
  void poll_game();
  void report_stall();
  TaskWork finish_tick();
  void abort_on_error(const Status& status);

  const ReplicaContext& context_;
  Replica& replica_ = context_.replica;
  MatchRunner& runner_;
  MatchGame& game_ = runner_.get_game();
  PrimaryPipeline pipeline_;
  FrameFollower follower_;
  LogTrimmer trimmer_{context_.worker, runner_};
  CrashHandler crash_handler_{context_, runner_};
  LevelChange level_change_{context_, runner_};
  StandbyBatch batch_{context_.spec.tick_rate};
  std::optional<HistoryFetcher> history_fetcher_;           // Until the older events are durable.
  std::map<ReplicaId, BackgroundHandle> checkpoint_tasks_;  // Keyed by the learner's id.
  Revision known_revision_ = 0;
  TimePoint probe_check_time_ = TimePoint::min();
  TimePoint stall_notice_time_ = kNever;  // Of the next one, while this primary waits for its game.
  TimePoint simulation_time_;             // When the last tick or frame finished running.
  // While this primary waits for its abort frame to be saved: when it proposes the abort anyway.
  TimePoint abort_deadline_ = kNever;
};

}  // namespace tickwire
