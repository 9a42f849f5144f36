// The state of a seeded replica with its clients and its journal. It runs one tick at
// a time, and knows nothing of the replication protocol or of when ticks are due.
#pragma once

#include <memory>
#include <set>

#include "match/match.h"
#include "node/replica/backend_queue.h"
#include "node/replica/frame_kind_policy.h"
#include "node/replica/replica_events.h"
#include "node/replica/replica_journal.h"
#include "node/sessions/match_sessions.h"

namespace tickwire {

// True if `match` has a generated id, and has had neither a join nor a command by `tick`, which is
// at least kUnusedMatchTimeout after its start. Its backend then has never learned that id.
[[nodiscard]] bool is_match_unused(const Match& match, Tick tick);

class MatchRunner {
 public:
  // Journals `checkpoint`, which is the state of `match`.
  MatchRunner(WorkerContext& context, ClientGateway& gateway, ReplicaId replica_id,
              std::unique_ptr<Match> match, ByteSpan checkpoint);

  // The primary's tick: gathers, simulates and encodes the next frame.
  Status produce_frame(Term term, bool is_catching_up);
  // Encodes the abort frame in place of the next tick. Works after an error of `produce_frame`.
  void produce_abort_frame(Term term, MatchAbort abort);
  // These three describe the produced frame, until any runner of the worker steps again.
  [[nodiscard]] const Frame& get_frame() const { return context_.scratch.frame; }
  [[nodiscard]] ByteSpan get_frame_bytes() const { return context_.scratch.bytes; }
  [[nodiscard]] ByteSpan get_hints() const { return context_.scratch.hints; }

  // Follows a frame that a primary produced. After an error the replica has diverged.
  Status apply_frame(ByteSpan frame_bytes);
  // These four forward to the functions of Match with the same names.
  Status recover_frame(ByteSpan frame_bytes);
  MatchSetup replace_game(MatchSetup setup) { return match_->replace_game(std::move(setup)); }
  DetachedGame detach_game() { return match_->detach_game(); }
  void attach_game(std::unique_ptr<Game> game, Status status) {
    match_->attach_game(std::move(game), std::move(status));
  }
  // True if applying a frame of the last frame's kind runs the game.
  [[nodiscard]] bool is_simulating() const;

  // Removes `player` in the next frame, before the game sees another of its inputs.
  void evict_player(PlayerIndex player) { evicted_players_.insert(player); }

  void set_execution_observer(std::function<void()> observer) {
    match_->set_execution_observer(std::move(observer));
  }

  // The last tick that was simulated without an error.
  [[nodiscard]] Tick get_tick() const { return tick_; }
  [[nodiscard]] const Match& get_match() const { return *match_; }
  [[nodiscard]] const MatchSessions& get_sessions() const { return sessions_; }
  MatchSessions& get_sessions() { return sessions_; }
  FrameKindPolicy& get_frame_kind_policy() { return frame_kind_policy_; }
  ReplicaEvents& get_events() { return events_; }
  ReplicaJournal& get_journal() { return journal_; }
  BackendQueue& get_backend_queue() { return backend_queue_; }

 private:
  [[nodiscard]] bool can_simulate_state_frame() const;
  Status run_timed_step(Frame& frame);
  void record_state_work(const Frame& frame);
  void finish_tick();

  WorkerContext& context_;
  std::unique_ptr<Match, BackgroundDeleter> match_;
  FrameKindPolicy frame_kind_policy_{*match_};
  MatchSessions sessions_;
  ReplicaEvents events_;
  ReplicaJournal journal_;
  BackendQueue backend_queue_{*match_};
  Tick tick_;
  std::set<PlayerIndex> evicted_players_;
};

}  // namespace tickwire
