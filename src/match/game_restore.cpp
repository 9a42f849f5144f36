#include "match/game_restore.h"

#include <algorithm>

#include "common/error.h"
#include "match/game_exception.h"

namespace tickwire {

Status restore_game_instance(Game& game, const World& world, ByteSpan saved,
                             bool requires_equal_bytes) {
  return catch_game_exception([&]() -> Status {
    if (const Status status = game.restore(world, saved); !status.is_ok()) {
      return make_error(status.get_code(), "the game could not restore tick {}: {}",
                        world.get_tick(), status.get_message());
    }
    if (!requires_equal_bytes) {
      return {};
    }
    Bytes saved_again;
    game.save(saved_again);
    if (!std::ranges::equal(saved_again, saved)) {
      return make_error(
          StatusCode::kDataLoss,
          "after Game::load of tick {}, Game::save writes other bytes than were loaded",
          world.get_tick());
    }
    return {};
  });
}

}  // namespace tickwire
