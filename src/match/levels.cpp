#include "match/levels.h"

#include "common/error.h"
#include "match/game_exception.h"

namespace tickwire {

LevelId LevelState::finish_request(const LevelOutcome& outcome) {
  if (!requested.is_null() && outcome.empty()) {
    current = requested;
  }
  return std::exchange(requested, {});
}

std::optional<LevelOutcome> LevelCache::poll_level(const MatchSetup& setup, const LevelId& id,
                                                   bool waits) {
  Entry& entry = entries_[id];
  if (!entry.load && !entry.result) {
    const auto load = [load_level = setup.load_level, name = id.name]() -> LoadedLevel {
      if (!load_level) {
        return Status(StatusCode::kFailedPrecondition, "MatchSetup::load_level is empty");
      }
      return catch_game_exception([&] { return load_level(name); });
    };
    entry.load = starter_ ? starter_(id.name, load) : LevelLoad([load](bool) { return load(); });
  }
  if (!entry.result) {
    entry.result = entry.load(waits);
  }
  if (!entry.result) {
    return std::nullopt;
  }
  if (entry.result->is_ok()) {
    return LevelOutcome();
  }
  return fmt::format("the level failed to load: {}", entry.result->get_status().get_message())
      .substr(0, kMaxLevelOutcomeBytes);
}

Status LevelCache::install_level(const MatchSetup& setup, const LevelId& id) {
  const LevelOutcome outcome = poll_level(setup, id, /*waits=*/true).value_or("no result");
  auto entry = entries_.extract(id);
  std::optional<LoadedLevel>& result = entry.mapped().result;
  if (!result || !outcome.empty()) {
    return {StatusCode::kInternal, outcome};
  }
  setup.game->set_level(*std::move(*result));
  return {};
}

void LevelCache::retain_levels(const LevelState& levels) {
  std::erase_if(entries_, [&](const auto& entry) { return !levels.contains(entry.first); });
}

}  // namespace tickwire
