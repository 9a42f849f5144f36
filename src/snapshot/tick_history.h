// The recent ticks of a match, from which snapshots are encoded.
#pragma once

#include <memory>

#include "tickwire/relevance.h"

namespace tickwire {

// The greatest distance from a baseline to the tick that is encoded against it.
inline constexpr Tick kMaxBaselineAge = 128;

// Every replica keeps one, so that a promoted standby can encode against the baselines that the
// previous primary sent.
class TickHistory {
 public:
  TickHistory(std::shared_ptr<const WorldLayout> layout, std::shared_ptr<const RelevanceRule> rule);
  TickHistory(const TickHistory&) = delete;
  TickHistory& operator=(const TickHistory&) = delete;
  ~TickHistory();

  // Call it after every tick with the canonical world. A tick that does not follow the previous
  // one, as after loading a checkpoint, discards all earlier ticks.
  void record(const World& world);

  // True if the newest tick can be encoded against `tick`, which must be older than it.
  [[nodiscard]] bool has_baseline(Tick tick) const;

 private:
  friend class SnapshotEncoder;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
