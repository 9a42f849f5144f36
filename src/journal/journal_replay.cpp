#include "journal/journal_replay.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire {
namespace {

// Returns the first piece that reaches `tick`. It has the frame of `tick`, or starts after a gap.
const JournalPiece& find_reaching_piece(const MatchJournal& journal, Tick tick) {
  return *std::ranges::lower_bound(journal.get_pieces(), tick, {}, &JournalPiece::last_tick);
}

}  // namespace

Status JournalReplay::seek(Tick tick) {
  if (journal_.find_piece(tick) == nullptr) {
    std::string ranges;
    for (const JournalPiece& piece : journal_.get_pieces()) {
      ranges += fmt::format("{}{} to {}", ranges.empty() ? "" : ", ", piece.log->seed.tick,
                            piece.last_tick);
    }
    return make_error(StatusCode::kNotFound, "the journals lack tick {}; they have the ticks {}",
                      tick, ranges);
  }
  const ReplicaLog& log = *find_reaching_piece(journal_, tick).log;
  if (match_ == nullptr || match_->get_tick() > tick || match_->get_tick() < log.seed.tick) {
    TICKWIRE_RETURN_IF_ERROR(load_seed(log));
  }
  while (match_->get_tick() < tick) {
    TICKWIRE_RETURN_IF_ERROR(advance());
  }
  return {};
}

Status JournalReplay::advance() {
  check(match_ != nullptr && !is_at_end(), "the replay has no next tick");
  const Tick tick = match_->get_tick() + 1;
  const ReplicaLog& log = *find_reaching_piece(journal_, tick).log;
  if (log.seed.tick >= tick) {
    return load_seed(log);
  }
  Status status = log.read_frame(tick, frame_, buffer_);
  if (status.is_ok()) {
    status = match_->apply_frame(frame_);
  }
  has_frame_ = status.is_ok();
  if (!status.is_ok()) {
    match_.reset();
  }
  return status;
}

Status JournalReplay::load_seed(const ReplicaLog& log) {
  match_.reset();
  has_frame_ = false;
  TICKWIRE_RETURN_IF_ERROR(log.read_bytes(log.seed.tick, buffer_));
  auto match = Match::load(game_, buffer_);
  TICKWIRE_RETURN_IF_ERROR(match);
  match_ = std::move(*match);
  return {};
}

}  // namespace tickwire
