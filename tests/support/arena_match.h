// An arena match without a network: inputs go straight into frames.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "arena/bot.h"
#include "arena/game.h"
#include "match/match.h"

namespace arena {

class ArenaMatch {
 public:
  explicit ArenaMatch(tickwire::ParameterValues parameters = {}, std::size_t player_capacity = 64,
                      std::uint64_t seed = 1)
      : parameters_(*tickwire::MatchParameters::create(game_.parameters, parameters)),
        match_(*tickwire::Match::create(game_, {.match_id = "match",
                                                .build = game_.build,
                                                .seed = seed,
                                                .player_capacity = player_capacity,
                                                .parameters = std::move(parameters)})) {
    next_frame_.reset(1, 1);
  }

  // These add to the next frame.
  void add_player(PlayerIndex player) {
    next_frame_.seat_changes.push_back(
        {.player = player, .player_id = "player-" + std::to_string(player)});
    next_frame_.seat_changes.back().session.token_id[0] = static_cast<std::byte>(player);
  }
  void add_bots(PlayerIndex count) {
    for (PlayerIndex player = 0; player < count; ++player) {
      add_player(player);
      bots_.emplace_back(parameters_, match_->get_spec().seed * 1000 + player);
    }
  }
  void add_input(PlayerIndex player, const tickwire::Input& input, tickwire::Tick view_tick) {
    next_frame_.inputs.push_back({.player = player,
                                  .sequence = ++last_sequences_[player],
                                  .input = input,
                                  .view_time = {view_tick, view_tick}});
  }
  tickwire::Frame& get_next_frame() { return next_frame_; }

  // Returns the frame that it has produced.
  const tickwire::Frame& step() {
    for (std::size_t player = 0; player < bots_.size() && match_->get_tick() > 0; ++player) {
      add_input(player, bots_[player].plan_input(get_world(), player, match_->get_spec().tick_rate),
                match_->get_tick());
    }
    const tickwire::Status status = match_->produce_frame(next_frame_);
    tickwire::check(status.is_ok(), status.get_message());
    std::swap(last_frame_, next_frame_);
    next_frame_.reset(last_frame_.tick + 1, 1);
    return last_frame_;
  }
  void run_ticks(int tick_count) {
    for (int tick = 0; tick < tick_count; ++tick) {
      step();
    }
  }

  [[nodiscard]] const tickwire::GameDefinition& get_game() const { return game_; }
  [[nodiscard]] const tickwire::Match& get_match() const { return *match_; }
  [[nodiscard]] const World& get_world() const { return match_->get_world(); }
  [[nodiscard]] ObjectId get_avatar(PlayerIndex player) const {
    return get_world().get_viewer(player).avatar;
  }

 private:
  tickwire::GameDefinition game_ = make_game_definition();
  tickwire::MatchParameters parameters_;
  std::unique_ptr<tickwire::Match> match_;
  std::vector<ArenaBot> bots_;
  std::map<PlayerIndex, tickwire::InputSequence> last_sequences_;
  tickwire::Frame next_frame_;
  tickwire::Frame last_frame_;
};

}  // namespace arena
