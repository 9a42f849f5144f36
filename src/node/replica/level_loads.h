// What a worker knows of the level loads of one game instance, and the requests that advance them.
#pragma once

#include <map>
#include <optional>

#include "match/game_protocol.h"

namespace tickwire {

class LevelLoads {
 public:
  // Returns nullopt unless the load of `level` has ended.
  [[nodiscard]] std::optional<LevelOutcome> find_outcome(const LevelId& level) const;
  // True unless `level` is null or has been loaded.
  [[nodiscard]] bool lacks_level(const LevelId& level) const {
    return !level.is_null() && find_outcome(level) != LevelOutcome();
  }
  // A requested level is polled once per `tick` until its load has ended.
  [[nodiscard]] bool is_poll_due(const LevelState& levels, Tick tick) const {
    return !levels.requested.is_null() && poll_tick_ != tick &&
           !outcomes_.contains(levels.requested);
  }

  // Returns a request that waits for `levels.current` if that is missing, and otherwise one that
  // polls `levels.requested`.
  LoadLevelRequest make_request(const LevelState& levels, Tick tick);
  Status handle_response(ByteSpan body);

 private:
  std::map<LevelId, LevelOutcome> outcomes_;
  LevelId polled_level_;
  std::optional<Tick> poll_tick_;
};

}  // namespace tickwire
