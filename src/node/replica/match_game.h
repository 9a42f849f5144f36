// The game instance of a seeded replica, and how its state relates to that of the match.
#pragma once

#include "match/match.h"
#include "node/replica/game_instance.h"
#include "node/replica/remote_relevance.h"
#include "node/sessions/match_sessions.h"

namespace tickwire {

struct GameCrashReport {
  Status cause;
  PlayerIndex player = kNoPlayer;  // See GameInstance::get_crash_player.
};

// No function waits for the game longer than GameInstance::start_request does.
class MatchGame {
 public:
  // The references must outlive this object. `handle_activity` must call `poll`.
  MatchGame(WorkerContext& context, Match& match, MatchSessions& sessions,
            std::function<void()> handle_activity);

  // `is_started` is true for the instance that has produced tick 0. Any other must be unused.
  void set_instance(std::unique_ptr<GameInstance> instance, bool is_started = false);
  // Ends the instance unless it is unused. Call it when the match has advanced without the game.
  void discard_used_instance();

  // Takes any response except that of a tick. Returns a crash once, after which the game is
  // outdated. An error of the game fails the match.
  std::optional<GameCrashReport> poll();

  // True if the unused instance has just answered a heartbeat. Otherwise one is due now. A restore
  // has a long timeout, so it must not start in a process that is stopped.
  bool confirm_liveness();
  // Requires an unused instance and Match::has_saved_state.
  void start_restore(bool requires_equal_bytes);
  // Returns Match::has_saved_state. If that is false, the game is asked before its next tick.
  bool request_saved_state();
  // Call when the replica begins to lead. A custom relevance rule is evaluated for the recent
  // ticks, which clients hold as baselines, before the next tick.
  void request_baseline_masks();
  // Call when it no longer leads. An instance that has started a tick is ended.
  void cancel_requests();
  // True if the saved state, a mask, a level or a heartbeat waits for `start_request`.
  [[nodiscard]] bool has_due_request() const;
  void start_request();

  // Returns nullopt unless the load of `level` has ended in this instance.
  [[nodiscard]] std::optional<LevelOutcome> find_level_outcome(const LevelId& level) const;

  // Returns true if the instance has the requested level. Otherwise it is outdated until that load
  // has ended, for which a tick's timeout would be too short. Requires `is_ready`.
  bool require_requested_level();

  // Requires `is_ready`.
  void start_tick(RunTickRequest request);
  [[nodiscard]] bool is_tick_started() const { return call_ == Call::kTick; }
  [[nodiscard]] bool has_tick_outputs() const {
    return is_tick_started() && instance_->has_response();
  }
  // Requires `has_tick_outputs`. Passes the outputs to `step`, which advances the match. An error
  // fails the match.
  Status finish_tick(const std::function<Status(TickOutputs&)>& step);
  // See GameInstance::get_concurrent_time.
  [[nodiscard]] Duration get_concurrent_time() const {
    return instance_ ? instance_->get_concurrent_time() : 0s;
  }

  // True if no instance can continue from the match's tick, or one still needs its level or its
  // restore.
  [[nodiscard]] bool is_outdated() const { return !instance_ || is_restoring() || lacks_level(); }
  // True if only another replica, or a state frame, can give the match a game again.
  [[nodiscard]] bool is_lost() const { return !instance_ && !match_.has_saved_state(); }
  [[nodiscard]] bool is_unused() const { return instance_ && is_unused_; }
  [[nodiscard]] bool is_current() const { return !is_outdated() && !is_unused_; }
  [[nodiscard]] bool is_restoring() const { return call_ == Call::kRestore; }
  // True if the restore has taken longer than a tick may.
  [[nodiscard]] bool is_restore_overdue() const;
  [[nodiscard]] bool is_busy() const { return call_ != Call::kNone; }
  [[nodiscard]] bool is_ready() const { return is_current() && !is_busy() && !has_due_request(); }
  [[nodiscard]] bool has_custom_rule() const { return match_.get_relevance_rule() == relevance_; }
  // The part of the last tick that the custom relevance rule has taken.
  [[nodiscard]] Duration get_selection_time() const { return selection_time_; }

 private:
  enum class Call : std::uint8_t {
    kNone,
    kRestore,
    kSave,
    kCopied,  // Ends a kSave in the next `poll`.
    kSelect,
    kLevel,
    kHeartbeat,
    kTick,
    kCancelled
  };

  Status handle_response(Call call, ByteSpan body);
  void handle_saved_state(ByteSpan saved_state);
  void end_instance();
  void start_level_request();
  // The level that the restore or the next tick would pass to Game::set_level, or a null id.
  [[nodiscard]] const LevelId& get_required_level() const {
    return is_unused_ ? match_.get_levels().current : required_level_;
  }
  [[nodiscard]] bool lacks_level() const {
    return instance_ && instance_->level_loads.lacks_level(get_required_level());
  }
  [[nodiscard]] bool is_level_poll_due() const {
    return instance_->level_loads.is_poll_due(match_.get_levels(), match_.get_tick());
  }
  [[nodiscard]] bool needs_save_request() const {
    return needs_saved_state_ && !is_unused_ && !match_.has_saved_state();
  }

  WorkerContext& context_;
  Match& match_;
  MatchSessions& sessions_;
  std::function<void()> handle_activity_;
  std::unique_ptr<GameInstance> instance_;
  bool skips_selection_ = false;  // Of the last RunTickRequest.
  Duration selection_time_{};
  bool is_unused_ = false;
  Call call_ = Call::kNone;
  TimePoint heartbeat_time_ = kNever;  // When the next one is due, if the instance is unused.
  TimePoint heartbeat_response_time_ = TimePoint::min();
  bool needs_saved_state_ = false;
  BackgroundHandle copy_handle_;  // Of a large saved state. The call lasts until it is copied.
  std::shared_ptr<RemoteRelevance> relevance_ = std::make_shared<RemoteRelevance>();
  // The next world whose masks are requested. It is rewound until `oldest_baseline_`.
  std::optional<World> baseline_world_;
  Tick oldest_baseline_ = 0;
  LevelId required_level_;  // From `require_requested_level` until the tick.
  TimePoint restore_start_time_;
};

}  // namespace tickwire
