// The recent ticks of a match, from which snapshots are encoded.
#pragma once

#include <memory>

#include "snapshot/tick_log.h"
#include "tickwire/relevance.h"

namespace tickwire {

// Holds the newest world and the differences that led to it. Every replica keeps one, so that a
// promoted standby can encode against the baselines that the previous primary sent.
class TickHistory {
 public:
  TickHistory(std::shared_ptr<const WorldLayout> layout, std::shared_ptr<const RelevanceRule> rule);

  // Call it after every tick with the canonical world. A tick that does not follow the previous
  // one, as after loading a checkpoint, discards all earlier ticks.
  void record(const World& world);

  // True if the newest tick can be encoded against `tick`, which must be older than it.
  [[nodiscard]] bool has_baseline(Tick tick) const {
    return tick < newest_.get_tick() && newest_.get_tick() - tick <= log_.get_record_count();
  }

  // Turns `world`, a copy of a recorded tick, into the earlier `tick`. Requires
  // `has_baseline(tick)`.
  void rewind(World& world, Tick tick) const;

  // Counts the times that the history has started anew; 0 before the first tick.
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  [[nodiscard]] const World& get_newest_world() const { return newest_; }
  [[nodiscard]] const TickLog& get_log() const { return log_; }
  [[nodiscard]] const CodecPlan& get_plan() const { return plan_; }
  [[nodiscard]] const RelevanceRule& get_rule() const { return *rule_; }

 private:
  CodecPlan plan_;
  std::shared_ptr<const RelevanceRule> rule_;
  World newest_;
  TickLog log_;
  TickDraft draft_;
  std::uint64_t epoch_ = 0;
};

}  // namespace tickwire
