// Sums the records of the newest ticks into the difference from a baseline.
#pragma once

#include "snapshot/history/tick_history.h"
#include "snapshot/kernels/scratch_memory.h"

namespace tickwire {

// The cost is proportional to what changed, and a greater age continues from the previous one.
class ChangeWindow {
 public:
  // Empties the window. `history` must stay valid and unchanged until the next call.
  void start_tick(const TickHistory& history);

  // Makes the window the one tick before the newest, of which only the residuals of `objects` are
  // valid.
  void load_previous_tick(const TickHistory& history, ConstMaskSpan objects);

  // Makes the baseline the tick `age` ticks before the newest. Requires `age >= get_age()`.
  void extend_to(std::size_t age);
  [[nodiscard]] std::size_t get_age() const { return age_; }

  // By word index, for the objects that exist throughout the window: the newest value minus its
  // prediction from the baseline. Only linear motions are predicted.
  [[nodiscard]] std::span<const std::int32_t> get_residuals() const { return residuals_; }
  // Bit N is clear if all residuals of `type.columns[N]` are zero.
  [[nodiscard]] std::uint64_t get_changed_columns(const TypePlan& type) const {
    return changes_[kChangedColumns][type.id.index];
  }
  // `section` is one of the three sets of objects of a TickRecord.
  [[nodiscard]] ConstMaskSpan get_changes(LogSection section) const {
    return std::span(changes_[section]).first(block_count_);
  }
  [[nodiscard]] const Viewer& get_baseline_viewer(PlayerIndex viewer) const {
    return viewers_[viewer];
  }

  // Finds the spawns, despawns and private changes of the newest `age` ticks.
  void scan_ticks(std::size_t age);
  // The indices at which an object spawned or despawned in the newest `age` scanned ticks.
  [[nodiscard]] ConstMaskSpan get_replaced(std::size_t age) const {
    return std::span(replaced_).subspan(age * block_count_, block_count_);
  }
  // By object index: the age of the newest scanned tick with a spawn or despawn at it, and
  // otherwise a number above every age.
  [[nodiscard]] std::span<const std::uint8_t> get_spawn_ages() const { return spawn_ages_; }
  // For an index whose spawn age is below `age`: its generation `age` scanned ticks ago.
  [[nodiscard]] std::uint16_t find_old_generation(std::size_t index, std::size_t age) const {
    return age == 1 ? old_generations_[index] : search_old_generation(index, age);
  }
  [[nodiscard]] ConstMaskSpan get_scanned_private_changes() const {
    return std::span(scanned_private_changes_).first(block_count_);
  }

 private:
  [[nodiscard]] std::uint16_t search_old_generation(std::size_t index, std::size_t age) const;
  void reset_residuals(const WorldLayout& layout);
  void add_record(const TickRecord& record);

  const TickHistory* history_ = nullptr;
  std::size_t block_count_ = 0;
  std::size_t age_ = 0;
  AlignedVector<std::int32_t> residuals_;
  // By word index / 64: 1 if those residuals may be nonzero.
  std::vector<std::uint8_t> dirty_flags_;
  std::array<MaskBuffer, kChangedColumns + 1> changes_;
  std::vector<Viewer> viewers_;
  std::size_t scanned_age_ = 0;
  std::vector<std::uint64_t> replaced_;  // One mask per age.
  std::vector<std::uint8_t> spawn_ages_;
  std::vector<std::uint16_t> old_generations_;     // Before the newest spawn or despawn.
  std::vector<std::uint8_t> previous_spawn_ages_;  // Of the one before it, if there is a newest.
  MaskBuffer scanned_private_changes_;
};

}  // namespace tickwire
