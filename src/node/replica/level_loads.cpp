#include "node/replica/level_loads.h"

namespace tickwire {

std::optional<LevelOutcome> LevelLoads::find_outcome(const LevelId& level) const {
  const auto entry = outcomes_.find(level);
  return entry != outcomes_.end() ? std::optional(entry->second) : std::nullopt;
}

LoadLevelRequest LevelLoads::make_request(const LevelState& levels, Tick tick) {
  std::erase_if(outcomes_, [&](const auto& entry) { return !levels.contains(entry.first); });
  const bool waits = lacks_level(levels.current);
  polled_level_ = waits ? levels.current : levels.requested;
  poll_tick_ = waits ? poll_tick_ : tick;
  return {levels, waits};
}

Status LevelLoads::handle_response(ByteSpan body) {
  std::optional<LevelOutcome> outcome;
  if (!deserialize(body, outcome) || (outcome && outcome->size() > kMaxLevelOutcomeBytes)) {
    return make_invalid_response_error("outcome of a level load");
  }
  if (outcome) {
    outcomes_[polled_level_] = *std::move(outcome);
  }
  return {};
}

}  // namespace tickwire
