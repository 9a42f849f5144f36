// Which level a match plays and which it has requested, and the loads of one game instance.
#pragma once

#include <map>

#include "common/serialization.h"
#include "tickwire/game.h"

namespace tickwire {

// Why a level has failed to load, or empty if it has loaded.
using LevelOutcome = std::string;
inline constexpr std::size_t kMaxLevelOutcomeBytes = 1200;

// One call of TickContext::request_level.
struct LevelId {
  Tick tick = 0;
  std::string name;

  [[nodiscard]] bool is_null() const { return name.empty(); }
  TICKWIRE_FIELDS(tick, name)
  auto operator<=>(const LevelId&) const = default;
};

// Part of the replicated state.
struct LevelState {
  LevelId current;  // Null while the match has the level of `create_match`.
  LevelId requested;

  // Ends the request, if there is one, and returns it.
  LevelId finish_request(const LevelOutcome& outcome);
  [[nodiscard]] bool contains(const LevelId& id) const { return id == current || id == requested; }
  TICKWIRE_FIELDS(current, requested)
  bool operator==(const LevelState&) const = default;
};

using LoadedLevel = Result<std::unique_ptr<Level>>;
// Returns the result of a load, or nullopt if it has none yet and `waits` is false. It is not
// called again after a result, and may be destroyed before one.
using LevelLoad = std::function<std::optional<LoadedLevel>(bool waits)>;
// Starts the load of `name`. `load` calls MatchSetup::load_level, and throws nothing.
using LevelLoadStarter =
    std::function<LevelLoad(const std::string& name, std::function<LoadedLevel()> load)>;

// Holds an instance's levels from the start of their loads until its Game takes them.
class LevelCache {
 public:
  // Without a starter, a level loads within the first call that needs it.
  void set_starter(LevelLoadStarter starter) { starter_ = std::move(starter); }

  // Starts or continues the load of `id`. Returns nullopt while that runs, unless `waits`.
  std::optional<LevelOutcome> poll_level(const MatchSetup& setup, const LevelId& id, bool waits);
  // Waits for the load of `id`, and passes the level to the game.
  Status install_level(const MatchSetup& setup, const LevelId& id);
  // Drops every level that `levels` lacks.
  void retain_levels(const LevelState& levels);

 private:
  struct Entry {
    LevelLoad load;
    std::optional<LoadedLevel> result;
  };

  LevelLoadStarter starter_;
  std::map<LevelId, Entry> entries_;
};

}  // namespace tickwire
