#include "journal/match_journal.h"

#include <algorithm>

namespace tickwire {
namespace {

// Returns the last tick up to which `log` is known to precede `seed`, or 0.
Tick find_shared_tick(const ReplicaLog& log, const CheckpointHeader& seed) {
  if (log.seed.tick >= seed.tick || log.seed.spec != seed.spec) {
    return 0;
  }
  const Tick tick = std::min(log.last_tick, seed.tick);
  const TickVersion version = log.get_version(tick);
  // One primary produces all frames of a term, in one sequence.
  if (version.term == seed.term && (tick < seed.tick || version.state_hash == seed.state_hash)) {
    return tick;
  }
  const Tick saved_tick = std::min({log.last_tick, log.saved_tick, seed.tick - 1});
  return saved_tick > log.seed.tick ? saved_tick : 0;
}

}  // namespace

const ReplicaLog* find_newest_log(std::span<const ReplicaLog* const> logs) {
  const auto newest = std::ranges::max_element(logs, {}, [](const ReplicaLog* log) {
    return std::pair(log->get_position(), ~log->seed.tick);
  });
  return newest == logs.end() ? nullptr : *newest;
}

MatchJournal::MatchJournal(const ReplicaLog& newest, std::span<const ReplicaLog* const> logs)
    : logs_(logs.begin(), logs.end()) {
  for (JournalPiece piece{&newest, newest.last_tick}; piece.log != nullptr;) {
    pieces_.push_back(piece);
    const CheckpointHeader& seed = piece.log->seed;
    piece = {};
    for (const ReplicaLog* log : logs) {
      if (const Tick tick = find_shared_tick(*log, seed); tick > piece.last_tick) {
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
  const auto next = std::ranges::upper_bound(
      pieces_, tick, {}, [](const JournalPiece& piece) { return piece.log->seed.tick; });
  return next == pieces_.begin() || (next - 1)->last_tick < tick ? nullptr : &*(next - 1);
}

}  // namespace tickwire
