#include "match/match_setup.h"

#include "match/game_exception.h"

namespace tickwire {

Result<MatchSetup> create_match_setup(const GameDefinition& game, const MatchSpec& spec) {
  Result<MatchSetup> setup = catch_game_exception([&] {
    return game.create_match({*MatchParameters::create(game.parameters, spec.parameters),
                              spec.player_capacity, spec.tick_rate, spec.match_id});
  });
  TICKWIRE_RETURN_IF_ERROR(setup);
  if (setup->game == nullptr || setup->relevance == nullptr) {
    return make_error(StatusCode::kInternal, "create_match returned a null game or relevance rule");
  }
  return setup;
}

GameDefinition bind_match_setup(GameDefinition game, MatchSetup setup) {
  game.create_match = [instance = std::make_shared<MatchSetup>(std::move(setup))](
                          const MatchInfo& /*info*/) -> Result<MatchSetup> {
    return std::move(*instance);
  };
  return game;
}

}  // namespace tickwire
