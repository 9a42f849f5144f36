// Wraps any game in one that stresses replication, and that verifies the state that a failover must
// preserve.
#pragma once

#include <mutex>

#include "scenario/scenario.h"
#include "tickwire/game.h"

namespace tickwire {

// The wrapper keeps a shadow state in its private state: each seat's next input sequence number,
// the tick, the World's hash and the random state. It reports a duplicate or missing input or tick,
// a restored state that differs from the shadow state, and the reuse of an instance.
class SelfCheckingGame {
 public:
  // `game` must outlive this object. With GameVariant::kUnchanged, nothing is wrapped.
  SelfCheckingGame(const GameDefinition& game, const SimulationSection& simulation);

  [[nodiscard]] const GameDefinition& get_node_definition() const { return node_definition_; }
  // Its instances simulate as a primary does.
  [[nodiscard]] const GameDefinition& get_replay_definition() const { return replay_definition_; }
  // Requires that no instance is running.
  [[nodiscard]] const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  class Instance;

  GameDefinition wrap_game(const GameDefinition& game, bool is_replay);

  SimulationSection simulation_;
  std::mutex mutex_;
  std::uint64_t instance_count_ = 0;
  std::vector<std::string> failures_;
  GameDefinition node_definition_;
  GameDefinition replay_definition_;
};

}  // namespace tickwire
