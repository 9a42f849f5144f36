#include "codec/world_source.h"
#include "common/error.h"
#include "support/arena_match.h"

namespace tickwire {

Result<WorldSource> start_arena(const ParameterValues& parameters, std::size_t client_count,
                                std::size_t tick_count) {
  constexpr int kWarmUpTicks = 300;
  const GameDefinition game = arena::make_game_definition();
  TICKWIRE_RETURN_IF_ERROR(Match::create(game, {.match_id = "match",
                                                .build = game.build,
                                                .player_capacity = client_count,
                                                .parameters = parameters}));
  const auto match = std::make_shared<arena::ArenaMatch>(parameters, client_count);
  match->add_bots(client_count);
  match->run_ticks(kWarmUpTicks);
  return WorldSource{match->get_match().get_relevance_rule(), [match, tick_count]() mutable {
                       if (tick_count-- == 0) {
                         return static_cast<const World*>(nullptr);
                       }
                       match->step();
                       return &match->get_world();
                     }};
}

}  // namespace tickwire
