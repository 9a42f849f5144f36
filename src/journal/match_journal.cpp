#include "journal/match_journal.h"

#include <algorithm>

namespace tickwire {
namespace {

// Returns the last tick up to which `log` is known to precede `initial_checkpoint`, or 0.
Tick find_shared_tick(const ReplicaLog& log, const CheckpointHeader& initial_checkpoint) {
  if (log.initial_checkpoint.tick >= initial_checkpoint.tick ||
      log.initial_checkpoint.spec != initial_checkpoint.spec) {
    return 0;
  }
  const Tick tick = std::min(log.last_tick, initial_checkpoint.tick);
  const TickVersion version = log.get_version(tick);
  // One primary produces all frames of a term, in one sequence.
  if (version.term == initial_checkpoint.term &&
      (tick < initial_checkpoint.tick || version.state_hash == initial_checkpoint.state_hash)) {
    return tick;
  }
  const Tick saved_tick = std::min({log.last_tick, log.saved_tick, initial_checkpoint.tick - 1});
  return saved_tick > log.initial_checkpoint.tick ? saved_tick : 0;
}

}  // namespace

const ReplicaLog* find_newest_log(std::span<const ReplicaLog* const> logs) {
  const auto newest = std::ranges::max_element(logs, {}, [](const ReplicaLog* log) {
    return std::pair(log->get_position(), ~log->initial_checkpoint.tick);
  });
  return newest == logs.end() ? nullptr : *newest;
}

MatchJournal::MatchJournal(const ReplicaLog& newest, std::span<const ReplicaLog* const> logs)
    : logs_(logs.begin(), logs.end()) {
  for (JournalPiece piece{&newest, newest.last_tick}; piece.log != nullptr;) {
    pieces_.push_back(piece);
    const CheckpointHeader& initial_checkpoint = piece.log->initial_checkpoint;
    piece = {};
    for (const ReplicaLog* log : logs) {
      if (const Tick tick = find_shared_tick(*log, initial_checkpoint); tick > piece.last_tick) {
        piece = {log, tick};
      }
    }
  }
  std::ranges::reverse(pieces_);
  for (const ReplicaLog* log : logs) {
    saved_tick_ = std::max(saved_tick_, log->get_confirmed_tick());
  }
}

const JournalPiece* MatchJournal::find_piece(Tick tick) const {
  const auto next = std::ranges::upper_bound(pieces_, tick, {}, [](const JournalPiece& piece) {
    return piece.log->initial_checkpoint.tick;
  });
  return next == pieces_.begin() || (next - 1)->last_tick < tick ? nullptr : &*(next - 1);
}

}  // namespace tickwire
