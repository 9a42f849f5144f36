// Plays a match back from its journal: simulates input frames, applies state frames, and verifies
// the hash of every tick.
#pragma once

#include <map>

#include "journal/match_journal.h"
#include "match/match.h"

namespace tickwire {

class JournalReplay {
 public:
  // Both must outlive the replay. Call `seek` first.
  JournalReplay(const GameDefinition& game, const MatchJournal& journal)
      : game_(game), journal_(journal) {}

  // From now on, keeps about 64 checkpoints in memory, which make seeking backwards fast.
  void enable_checkpoints();
  // Simulates forward to `tick`, from the nearest of the current tick, a checkpoint and an initial
  // checkpoint. Returns kNotFound if the journal lacks the tick. Skips from a tick that the game
  // does not reproduce to the next full state, if there is one up to `tick`.
  Status seek(Tick tick);
  // Goes to the next tick that the journal has: by one frame, or to the initial checkpoint after a
  // gap. Requires
  // `!is_at_end()`.
  Status advance();

  // These require that one `seek` has succeeded. After an error they describe the last good tick.
  [[nodiscard]] bool is_at_end() const { return match_->get_tick() == journal_.get_last_tick(); }
  [[nodiscard]] const Match& get_match() const { return *match_; }
  // The frame that produced the current tick, or null if the state came from an initial checkpoint.
  [[nodiscard]] const Frame* get_frame() const { return has_frame_ ? &frame_ : nullptr; }
  // The size of that frame in the journal, which may have an earlier format.
  [[nodiscard]] std::size_t get_stored_frame_bytes() const { return buffer_.size(); }

 private:
  Status advance_toward(Tick target_tick);
  [[nodiscard]] bool skip_to_full_state(Tick target_tick);
  void restore_tick(Tick tick);
  Status restart_before(Tick tick);
  [[nodiscard]] Tick find_start_tick(Tick tick) const;
  Status load_initial_checkpoint(const ReplicaLog& log);
  Status load_checkpoint(ByteSpan checkpoint);

  const GameDefinition& game_;
  const MatchJournal& journal_;
  std::unique_ptr<Match> match_;
  Frame frame_;
  bool has_frame_ = false;
  Bytes buffer_;
  Tick checkpoint_interval_ = 0;
  std::map<Tick, Bytes> checkpoints_;
};

}  // namespace tickwire
