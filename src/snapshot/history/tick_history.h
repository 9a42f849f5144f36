// The recent ticks of a match, from which snapshots are encoded.
#pragma once

#include <memory>

#include "snapshot/history/tick_log.h"
#include "tickwire/relevance.h"

namespace tickwire {

struct WorldArrays;

// Holds the differences that led to the newest world. Every replica keeps one, so that a promoted
// standby can encode against the baselines that the previous primary sent.
class TickHistory {
 public:
  TickHistory(std::shared_ptr<const WorldLayout> layout, std::shared_ptr<const RelevanceRule> rule);

  // Call these two around each step of a world that outlives the history, with no other history's
  // step on this thread in between. The history then holds no copy of the world, which would have
  // left the cache by the next tick. The world must be canonical, and change only in such steps.
  // `finish_step` alone, as after loading a checkpoint, discards all earlier ticks.
  void begin_step(const World& world);
  void finish_step(const World& world);
  // True from `begin_step` to `finish_step`, when there is no newest world to encode.
  [[nodiscard]] bool is_stepping() const { return is_stepping_; }

  // The alternative for any sequence of canonical worlds, which keeps a copy of the newest. A tick
  // that does not follow the previous one discards all earlier ticks.
  void record(const World& world);

  // True if the newest tick can be encoded against `tick`, which must be older than it.
  [[nodiscard]] bool has_baseline(Tick tick) const {
    return tick < newest_tick_ && newest_tick_ - tick <= log_.get_record_count() &&
           tick >= oldest_baseline_;
  }
  // Excludes the earlier ticks, for which the rule has no results.
  void set_oldest_baseline(Tick tick) { oldest_baseline_ = tick; }

  // Turns `world`, a copy of a recorded tick, into the earlier `tick`. Requires
  // `has_baseline(tick)`.
  void rewind(World& world, Tick tick) const;

  // Counts the times that the history has started anew; 0 before the first tick.
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  // Requires a recorded tick. The address stays the same within an epoch.
  [[nodiscard]] const World& get_newest_world() const { return *newest_; }
  [[nodiscard]] const TickLog& get_log() const { return log_; }
  [[nodiscard]] const CodecPlan& get_plan() const { return *plan_; }
  [[nodiscard]] const RelevanceRule& get_rule() const { return *rule_; }
  // `rule` must select the same objects. Requires that no encoder uses this history.
  void set_rule(std::shared_ptr<const RelevanceRule> rule) { rule_ = std::move(rule); }

 private:
  // `previous` is null if the tick before `world` is not available.
  void add_tick(const WorldArrays* previous, const World& world);

  std::shared_ptr<const CodecPlan> plan_;
  std::shared_ptr<const RelevanceRule> rule_;
  const World* newest_ = nullptr;
  Tick newest_tick_ = 0;
  Tick oldest_baseline_ = 0;
  std::uint64_t epoch_ = 0;
  bool is_stepping_ = false;
  std::unique_ptr<World> copy_;  // Only with `record`.
  TickLog log_;
};

}  // namespace tickwire
