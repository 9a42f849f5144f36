// Advances a replica through the frames that another one produced, and keeps it ready to lead: it
// recovers from a divergence, and replaces a game instance that has run.
#pragma once

#include "node/replica/game_loader.h"
#include "node/replica/match_runner.h"
#include "node/replica/spare_game.h"
#include "replication/replica.h"

namespace tickwire {

class FrameFollower {
 public:
  // The references must outlive this object. `handle_change` runs after a game has been loaded.
  FrameFollower(WorkerContext& context, Replica& replica, MatchRunner& runner, GameLoader& loader,
                std::function<void()> handle_change)
      : context_(context),
        replica_(replica),
        runner_(runner),
        loader_(loader),
        handle_change_(std::move(handle_change)) {}

  // Call whenever the replica may have changed.
  void poll();
  // Reports the game's readiness to the replica.
  void report_readiness();
  // Installs the instance, or keeps it as a spare, if the match needs one. Requires that the
  // replica has its initial checkpoint.
  void handle_loaded_game(LoadedGame game);
  // For a replica that does not lead.
  void handle_crash(const Status& cause);
  // True if `apply_next_frame` would advance the match.
  [[nodiscard]] bool has_applicable_frame() const;
  void apply_next_frame();
  // Returns the journaled frames after the last applied tick. This replica's fsync of them may be
  // one of the two that made an event saved, so they must reach the archive.
  [[nodiscard]] std::vector<Bytes> copy_unapplied_frames() const;

  // Call when the match has failed as the primary.
  void set_failed() { has_failed_ = true; }
  // True if the match can never be stepped again.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  [[nodiscard]] FrameKind get_frame_kind(Tick tick) const;
  [[nodiscard]] bool is_input_frame_next() const;
  [[nodiscard]] bool needs_unused_game() const;
  [[nodiscard]] bool needs_reserve_game() const;
  [[nodiscard]] bool may_retry_load() const;
  void poll_spare_game();
  void install_game(std::unique_ptr<GameInstance> game);
  void notify_change() const;
  Status recover_state();
  void report_progress();
  void report_load_failure(const Status& error);
  void stop_following();

  WorkerContext& context_;
  Replica& replica_;
  MatchRunner& runner_;
  MatchGame& game_ = runner_.get_game();
  GameLoader& loader_;
  std::function<void()> handle_change_;
  // Set from a divergence until the recovery: the last tick that was searched for a full state.
  std::optional<Tick> search_tick_;
  bool has_lost_state_ = false;  // The cause of that search is a lost game, and no divergence.
  // Replaces a current instance once it has the match's levels. A primary with one standby keeps it
  // as the reserve for the time after its handover.
  std::unique_ptr<SpareGame> spare_game_;
  bool has_started_reserve_load_ = false;
  int crash_count_ = 0;  // Since the game last simulated a tick.
  bool has_load_failed_ = false;
  TimePoint load_retry_time_ = kNever;
  bool has_failed_ = false;
  std::vector<Bytes> frames_at_failure_;  // A copy, because the log drops these frames.
};

}  // namespace tickwire
