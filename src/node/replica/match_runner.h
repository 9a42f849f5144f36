// The state of a seeded replica with its clients and its journal. It runs one tick at
// a time, and knows nothing of the replication protocol or of when ticks are due.
#pragma once

#include <memory>

#include "match/match.h"
#include "node/replica/backend_queue.h"
#include "node/replica/frame_kind_policy.h"
#include "node/replica/match_game.h"
#include "node/replica/replica_events.h"
#include "node/replica/replica_journal.h"
#include "replication/match_config.h"

namespace tickwire {

class BroadcastPublisher;

// True if `match` has a generated id, and has had neither a join nor a command by `tick`, which is
// at least kUnusedMatchTimeout after its start, and no seat is reserved.
[[nodiscard]] bool is_match_unused(const Match& match, Tick tick);

class MatchRunner {
 public:
  // Journals `checkpoint`, which is the state of `match`. See MatchGame for `handle_game_activity`.
  MatchRunner(WorkerContext& context, ClientGateway& gateway, ReplicaId replica_id,
              std::unique_ptr<Match> match, Bytes checkpoint,
              std::function<void()> handle_game_activity);

  // The primary's tick. The first gathers the next frame, or takes the one that a crash has
  // interrupted, and starts the game on it. It leaves out whatever has caused the recent `crashes`.
  // The second requires MatchGame::has_tick_outputs, and completes and encodes the frame.
  void start_frame(Term term, bool is_catching_up, std::span<const GameCrash> crashes);
  Status finish_frame(Term term);
  // For the next `start_frame`.
  void set_level_outcome(std::optional<LevelOutcome> outcome) {
    level_outcome_ = std::move(outcome);
  }
  // Drops the frame that has been started, if there is one.
  void cancel_frame();
  // That frame, or null.
  [[nodiscard]] const Frame* find_started_frame() const {
    return started_frame_ ? &*started_frame_ : nullptr;
  }
  // Takes the backend's requests out of that frame, after a crash at `crash_key` in it.
  void return_backend_requests(PlayerIndex crash_key);
  // Encodes the abort frame in place of the next tick. Works after an error of `finish_frame`.
  void produce_abort_frame(Term term, MatchAbort abort);
  // These three describe the produced frame, until any runner of the worker steps again.
  [[nodiscard]] const Frame& get_frame() const { return context_.scratch.frame; }
  [[nodiscard]] ByteSpan get_frame_bytes() const { return context_.scratch.bytes; }
  [[nodiscard]] ByteSpan get_hints() const { return context_.scratch.hints; }

  // True if `apply_frame` need not wait for the game, for a frame of `kind`.
  [[nodiscard]] bool can_apply_frame(FrameKind kind) const;
  // Follows a frame that a primary produced. If `get_tick` has not advanced, the game is still
  // running it: pass it again when `can_apply_frame`. After an error the replica has diverged.
  Status apply_frame(ByteSpan frame_bytes);
  // See Match::recover_frame.
  Status recover_frame(ByteSpan frame_bytes);
  void fail_match(Status error) { match_->set_error(std::move(error)); }
  // Lets the match's broadcast, if it has one, publish the ticks up to `saved_tick`.
  void publish_broadcast(Tick saved_tick, bool is_aborted);
  // True if applying a frame of the last frame's kind runs the game.
  [[nodiscard]] bool is_simulating() const;

  // The last tick that was simulated without an error.
  [[nodiscard]] Tick get_tick() const { return tick_; }
  [[nodiscard]] const Match& get_match() const { return *match_; }
  [[nodiscard]] const MatchSessions& get_sessions() const { return sessions_; }
  MatchSessions& get_sessions() { return sessions_; }
  [[nodiscard]] const MatchGame& get_game() const { return game_; }
  MatchGame& get_game() { return game_; }
  FrameKindPolicy& get_frame_kind_policy() { return frame_kind_policy_; }
  ReplicaEvents& get_events() { return events_; }
  ReplicaJournal& get_journal() { return journal_; }
  BackendQueue& get_backend_queue() { return backend_queue_; }

 private:
  [[nodiscard]] bool can_simulate_state_frame() const;
  [[nodiscard]] bool retains_saved_state() const;
  void fill_frame(Frame& frame, std::span<const GameCrash> crashes);
  void refuse_crashing_joins(Frame& frame, std::span<const GameCrash> crashes);
  void evict_crashing_player(Frame& frame, const GameCrash& crash) const;
  Status simulate_frame(const Frame& frame, ByteSpan frame_bytes);
  void record_state_work(const Frame& frame);
  void finish_tick();

  WorkerContext& context_;
  std::unique_ptr<Match, BackgroundDeleter> match_;
  FrameKindPolicy frame_kind_policy_{*match_};
  MatchSessions sessions_;
  MatchGame game_;
  ReplicaEvents events_;
  ReplicaJournal journal_;
  BackendQueue backend_queue_{*match_};
  std::shared_ptr<BroadcastPublisher> broadcast_;
  Tick tick_;
  // A started frame that has outlasted its task, after which the shared one is overwritten.
  std::optional<Frame> started_frame_;
  std::optional<LevelOutcome> level_outcome_;
  Duration start_duration_{};  // Of `start_frame`, from the game's request on.
};

}  // namespace tickwire
