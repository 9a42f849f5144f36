// Sums the records of the newest ticks into the difference from a baseline.
#pragma once

#include "snapshot/tick_history.h"
#include "world/bit_set.h"

namespace tickwire {

// The cost is proportional to what changed, and a greater age continues from the previous one.
class ChangeWindow {
 public:
  explicit ChangeWindow(const TickHistory& history);

  // Empties the window. Call it when the history has recorded a tick.
  void reset();

  // Makes the baseline the tick `age` ticks before the newest.
  void set_age(std::size_t age);
  [[nodiscard]] std::size_t get_age() const { return age_; }

  // By word index, for the objects that exist throughout the window: the newest value minus its
  // prediction from the baseline. Only linear motions are predicted.
  [[nodiscard]] std::span<const std::int32_t> get_residuals() const { return residuals_; }
  // `section` is one of the masks of a TickRecord.
  [[nodiscard]] ConstMaskSpan get_changes(LogSection section) const { return changes_[section]; }
  // By object index, for objects with public changes: the age of the newest. 0 is the newest tick.
  [[nodiscard]] std::span<const std::int32_t> get_change_ages() const { return change_ages_; }
  [[nodiscard]] const Viewer& get_baseline_viewer(PlayerIndex viewer) const {
    return viewers_[viewer];
  }

  // Finds the spawns and despawns of the newest `age` ticks. `set_age` includes this.
  void scan_identities(std::size_t age);
  // The indices at which an object spawned or despawned in the newest `age` scanned ticks.
  [[nodiscard]] ConstMaskSpan get_replaced(std::size_t age) const {
    return std::span(replaced_).subspan(age * plan_.block_count, plan_.block_count);
  }
  // By object index, for live objects: the age of the tick that spawned them, if that is scanned,
  // and otherwise a number above every age.
  [[nodiscard]] std::span<const std::uint8_t> get_spawn_ages() const { return spawn_ages_; }

  // How the residuals of one column and block carry over to a position.
  struct Coupling {
    std::int32_t position_offset = 0;  // In words.
    Word multiplier = 0;               // 0 unless the column is a linear velocity.
  };

 private:
  void clear_residuals();
  void add_record(const TickRecord& record);

  const TickHistory& history_;
  const CodecPlan& plan_;
  std::vector<Coupling> couplings_;  // By word index / 64.
  std::size_t age_ = 0;
  AlignedVector<std::int32_t> residuals_;
  std::array<std::vector<std::uint64_t>, kOwnershipChanges + 1> changes_;
  AlignedVector<std::int32_t> change_ages_;
  std::vector<Viewer> viewers_;
  std::size_t scanned_age_ = 0;
  std::vector<std::uint64_t> replaced_;  // One mask per age.
  std::vector<std::uint8_t> spawn_ages_;
};

}  // namespace tickwire
