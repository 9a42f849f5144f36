// Drives the primary of a match of the test game with random inputs.
#pragma once

#include <algorithm>
#include <string>

#include "match/match.h"
#include "support/test_game.h"

namespace tickwire::test {

inline SeatChange make_join(PlayerIndex player, const std::string& player_id) {
  return {.kind = SeatChange::Kind::kJoin, .player = player, .player_id = player_id};
}

class ScriptedMatch {
 public:
  explicit ScriptedMatch(const GameDefinition& game, const MatchSpec& spec = make_test_spec())
      : ScriptedMatch(*Match::create(game, spec)) {}
  explicit ScriptedMatch(std::unique_ptr<Match> match, Term term = 1)
      : match_(std::move(match)), random_(term), term_(term) {
    next_frame_.reset(match_->get_tick() + 1, term_);
  }

  [[nodiscard]] Match& get_match() const { return *match_; }
  // Add seat changes and commands to it before `run_tick`.
  Frame& get_next_frame() { return next_frame_; }
  [[nodiscard]] const Frame& get_last_frame() const { return last_frame_; }

  // Of the frames from the next one on.
  void set_frame_kind(FrameKind kind) { next_frame_.kind = frame_kind_ = kind; }

  // Seats the players "player-0" and so on in the next frame.
  void add_players(PlayerIndex count) {
    for (PlayerIndex player = 0; player < count; ++player) {
      next_frame_.seat_changes.push_back(make_join(player, "player-" + std::to_string(player)));
    }
  }

  // Produces the next frame, with one input of each connected player that has none in it yet.
  Status try_tick() {
    const SeatTable& seats = match_->get_seat_table();
    const Tick view_tick = match_->get_tick() - std::min<Tick>(match_->get_tick(), 4);
    const auto player_capacity = static_cast<PlayerIndex>(match_->get_spec().player_capacity);
    for (PlayerIndex player = 0; player < player_capacity; ++player) {
      if (seats.get_seat(player).state == SeatState::kConnected && !is_scripted(player)) {
        next_frame_.inputs.push_back({player, seats.get_seat(player).next_input_sequence,
                                      draw_test_input(random_),
                                      ViewTime{view_tick, view_tick + 1, 100}});
      }
    }
    Status status = match_->produce_frame(next_frame_);
    std::swap(last_frame_, next_frame_);
    next_frame_.reset(match_->get_tick() + 1, term_);
    next_frame_.kind = frame_kind_;
    return status;
  }

  const Frame& run_tick() {
    const Status status = try_tick();
    check(status.is_ok(), status.get_message());
    return last_frame_;
  }

  void run_ticks(Tick count) {
    for (Tick tick = 0; tick < count; ++tick) {
      run_tick();
    }
  }

 private:
  [[nodiscard]] bool is_scripted(PlayerIndex player) const {
    return std::ranges::count(next_frame_.inputs, player, &FrameInput::player) > 0 ||
           std::ranges::count(next_frame_.seat_changes, player, &SeatChange::player) > 0;
  }

  std::unique_ptr<Match> match_;
  Random random_;
  Term term_;
  FrameKind frame_kind_ = FrameKind::kInput;
  Frame next_frame_;
  Frame last_frame_;
};

}  // namespace tickwire::test
