#include "replication/final_saved_tick.h"

#include "replication/match_attributes.h"

namespace tickwire {

std::optional<Tick> read_final_saved_tick(const MatchConfig& config) {
  if (config.phase != MatchPhase::kAborted) {
    return config.is_final() ? std::optional(config.min_tick) : std::nullopt;
  }
  ByteReader reader(config.extension);
  std::vector<GameCrash> crashes;
  MatchAttributes attributes;
  Tick saved_tick = 0;
  read_values(reader, crashes, attributes, saved_tick);
  return reader.is_ok() ? std::optional(saved_tick) : std::nullopt;
}

void write_final_saved_tick(Tick saved_tick, MatchConfig& config) {
  Bytes extension;
  ByteWriter writer(extension);
  write_values(writer, read_game_crashes(config), read_match_attributes(config), saved_tick);
  config.extension = std::move(extension);
}

}  // namespace tickwire
