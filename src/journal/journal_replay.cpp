#include "journal/journal_replay.h"

#include <algorithm>

#include "common/error.h"
#include "journal/match_export.h"

namespace tickwire {
namespace {

// Returns the first piece that reaches `tick`. It has the frame of `tick`, or starts after a gap.
const JournalPiece& find_reaching_piece(const MatchJournal& journal, Tick tick) {
  return *std::ranges::lower_bound(journal.get_pieces(), tick, {}, &JournalPiece::last_tick);
}

}  // namespace

void JournalReplay::enable_checkpoints() {
  checkpoint_interval_ = std::max<Tick>(300, journal_.get_last_tick() / 64);
}

Status JournalReplay::seek(Tick tick) {
  if (journal_.find_piece(tick) == nullptr) {
    std::string ranges;
    for (const JournalPiece& piece : journal_.get_pieces()) {
      ranges += fmt::format("{}{} to {}", ranges.empty() ? "" : ", ",
                            piece.log->initial_checkpoint.tick, piece.last_tick);
    }
    return make_error(StatusCode::kNotFound, "the journals lack tick {}; they have the ticks {}",
                      tick, ranges);
  }
  if (match_ == nullptr || match_->get_tick() > tick ||
      match_->get_tick() < find_start_tick(tick)) {
    TICKWIRE_RETURN_IF_ERROR(restart_before(tick));
  }
  while (match_->get_tick() < tick) {
    TICKWIRE_RETURN_IF_ERROR(advance_toward(tick));
  }
  return {};
}

Status JournalReplay::advance() { return advance_toward(0); }

Status JournalReplay::advance_toward(Tick target_tick) {
  check(match_ != nullptr && !is_at_end(), "the replay has no next tick");
  const Tick tick = match_->get_tick() + 1;
  const ReplicaLog& log = *find_reaching_piece(journal_, tick).log;
  if (log.initial_checkpoint.tick >= tick) {
    return load_initial_checkpoint(log);
  }
  has_frame_ = false;
  TICKWIRE_RETURN_IF_ERROR(log.read_frame(tick, frame_, buffer_));
  if (frame_.kind == FrameKind::kInput && match_->is_game_outdated() &&
      match_->can_replace_game()) {
    Result<MatchSetup> setup = create_match_setup(game_, match_->get_spec());
    TICKWIRE_RETURN_IF_ERROR(setup);
    match_->replace_game(*std::move(setup));
  }
  if (Status status = match_->apply_frame(frame_);
      !status.is_ok() && !skip_to_full_state(target_tick)) {
    restore_tick(tick - 1);
    return status;
  }
  has_frame_ = true;
  if (checkpoint_interval_ != 0 && frame_.tick % checkpoint_interval_ == 0 &&
      !checkpoints_.contains(frame_.tick)) {
    if (Result<Bytes> checkpoint = match_->save_checkpoint(); checkpoint.is_ok()) {
      checkpoints_[frame_.tick] = *std::move(checkpoint);
    }
  }
  return {};
}

bool JournalReplay::skip_to_full_state(Tick target_tick) {
  for (Tick tick = match_->get_tick() + 1; tick <= target_tick; ++tick) {
    const ReplicaLog& log = *find_reaching_piece(journal_, tick).log;
    if (log.initial_checkpoint.tick >= tick || !log.read_frame(tick, frame_, buffer_).is_ok() ||
        !match_->recover_frame(frame_).is_ok()) {
      return false;
    }
    if (match_->get_tick() == tick) {
      return true;
    }
  }
  return false;
}

// A failed step leaves a state that no replica ever had. A game that is not deterministic may fail
// at an earlier tick this time; the recursion then restores the tick before that one.
void JournalReplay::restore_tick(Tick tick) {
  if (restart_before(tick).is_ok()) {
    std::ignore = seek(tick);
  }
}

Status JournalReplay::restart_before(Tick tick) {
  const Tick start_tick = find_start_tick(tick);
  const ReplicaLog& log = *find_reaching_piece(journal_, tick).log;
  return start_tick == log.initial_checkpoint.tick ? load_initial_checkpoint(log)
                                                   : load_checkpoint(checkpoints_[start_tick]);
}

// Starting before `tick` where possible makes its frame available.
Tick JournalReplay::find_start_tick(Tick tick) const {
  const auto later_checkpoint = checkpoints_.lower_bound(tick);
  return std::max(later_checkpoint == checkpoints_.begin() ? 0 : std::prev(later_checkpoint)->first,
                  find_reaching_piece(journal_, tick).log->initial_checkpoint.tick);
}

Status JournalReplay::load_initial_checkpoint(const ReplicaLog& log) {
  TICKWIRE_RETURN_IF_ERROR(log.read_bytes(log.initial_checkpoint.tick, buffer_));
  Result<EventLog> history = collect_history(log, journal_.get_logs());
  TICKWIRE_RETURN_IF_ERROR(history);
  TICKWIRE_RETURN_IF_ERROR(load_checkpoint(buffer_));
  match_->get_event_log().prepend(*std::move(history));
  return {};
}

Status JournalReplay::load_checkpoint(ByteSpan checkpoint) {
  auto match = Match::load(game_, checkpoint);
  TICKWIRE_RETURN_IF_ERROR(match);
  match_ = std::move(*match);
  has_frame_ = false;
  return {};
}

}  // namespace tickwire
