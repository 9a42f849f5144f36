// Simulates a match again from its journal, and verifies the hash of every tick.
#pragma once

#include "journal/match_journal.h"
#include "match/match.h"

namespace tickwire {

class JournalReplay {
 public:
  // Both must outlive the replay. Call `seek` first, and again after an error.
  JournalReplay(const GameDefinition& game, const MatchJournal& journal)
      : game_(game), journal_(journal) {}

  // Simulates forward to `tick`, from the current tick or from the seed of a piece. Returns
  // kNotFound if the journal lacks the tick.
  Status seek(Tick tick);
  // Goes to the next tick that the journal has: by one frame, or to the seed after a gap. Requires
  // `!is_at_end()`.
  Status advance();

  [[nodiscard]] bool is_at_end() const { return match_->get_tick() == journal_.get_last_tick(); }
  [[nodiscard]] const Match& get_match() const { return *match_; }
  // The frame that produced the current tick, or null if the state came from a seed.
  [[nodiscard]] const Frame* get_frame() const { return has_frame_ ? &frame_ : nullptr; }

 private:
  Status load_seed(const ReplicaLog& log);

  const GameDefinition& game_;
  const MatchJournal& journal_;
  std::unique_ptr<Match> match_;
  Frame frame_;
  bool has_frame_ = false;
  Bytes buffer_;
};

}  // namespace tickwire
