// The one history of a match, from the logs that its replicas left on any number of nodes.
#pragma once

#include <span>
#include <vector>

#include "journal/journal_reader.h"

namespace tickwire {

// The ticks from `log->initial_checkpoint.tick` to `last_tick`.
struct JournalPiece {
  const ReplicaLog* log = nullptr;
  Tick last_tick = 0;
};

// Returns the log with the greatest (last term, last tick), or null if `logs` is empty. If it is
// among `logs`, any log with a saved tick is a prefix of that one up to that tick.
[[nodiscard]] const ReplicaLog* find_newest_log(std::span<const ReplicaLog* const> logs);

// The end of the history is always one log, never a merge of tails. A log starts at its initial
// checkpoint, so other logs supply the earlier ticks where they are known to belong to the same
// history.
class MatchJournal {
 public:
  // `logs` are of one match, include `newest`, and must outlive this object.
  MatchJournal(const ReplicaLog& newest, std::span<const ReplicaLog* const> logs);

  [[nodiscard]] const ReplicaLog& get_newest_log() const { return *pieces_.back().log; }
  [[nodiscard]] std::span<const ReplicaLog* const> get_logs() const { return logs_; }
  // In tick order. A piece starts at the last tick of the one before it, or after a gap.
  [[nodiscard]] std::span<const JournalPiece> get_pieces() const { return pieces_; }
  // Returns the last piece that has the state of `tick`, or null.
  [[nodiscard]] const JournalPiece* find_piece(Tick tick) const;
  [[nodiscard]] Tick get_first_tick() const { return pieces_.front().log->initial_checkpoint.tick; }
  [[nodiscard]] Tick get_last_tick() const { return pieces_.back().last_tick; }
  // The highest that any log recorded. Later events are unconfirmed: clients may have received
  // them, or they may never have left one machine.
  [[nodiscard]] Tick get_saved_tick() const { return saved_tick_; }

 private:
  std::vector<const ReplicaLog*> logs_;
  std::vector<JournalPiece> pieces_;
  Tick saved_tick_ = 0;
};

}  // namespace tickwire
