#include "snapshot/tick_difference.h"

#include <algorithm>

#include "world/bit_set.h"
#include "world/block_comparison.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/tick_difference.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// More residuals than this in one block are stored densely.
constexpr int kMaxSparseCount = 8;

using Block = std::array<std::int32_t, 64>;

template <class Narrow>
void append_dense(std::size_t word_index, const Block& residuals,
                  std::vector<std::uint64_t>& section) {
  std::array<Narrow, 64> narrow;
  for (std::size_t lane = 0; lane < 64; ++lane) {
    narrow[lane] = static_cast<Narrow>(residuals[lane]);
  }
  const auto packed = std::bit_cast<std::array<std::uint64_t, sizeof narrow / 8>>(narrow);
  section.push_back(std::bit_cast<std::uint64_t>(
      DenseHeader{static_cast<std::uint32_t>(word_index), sizeof(Narrow)}));
  section.insert(section.end(), packed.begin(), packed.end());
}

// Appends the residuals in the lanes `bits`: to `section` if they are few, else to the next one.
HWY_INLINE void append_residuals(std::size_t word_index, const Block& residuals, std::uint64_t bits,
                                 LogSection section, TickDraft& draft) {
  if (std::popcount(bits) <= kMaxSparseCount) {
    for (; bits != 0; bits &= bits - 1) {
      const auto lane = static_cast<std::size_t>(std::countr_zero(bits));
      draft[section].push_back(std::bit_cast<std::uint64_t>(SparseResidual{
          static_cast<std::uint32_t>(word_index + lane), static_cast<Word>(residuals[lane])}));
    }
    return;
  }
  Block selected;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
    const auto is_selected = to_lane_mask(UnsignedTag(), bits >> lane);
    store_words(hn::IfThenElseZero(is_selected, load_words(&residuals[lane])), &selected[lane]);
  }
  std::int32_t magnitude = 0;
  for (const std::int32_t residual : selected) {
    magnitude |= residual ^ (residual >> 31);
  }
  if (magnitude <= INT8_MAX) {
    append_dense<std::int8_t>(word_index, selected, draft[section + 1]);
  } else if (magnitude <= INT16_MAX) {
    append_dense<std::int16_t>(word_index, selected, draft[section + 1]);
  } else {
    append_dense<std::int32_t>(word_index, selected, draft[section + 1]);
  }
}

// The terms of a column's one-tick prediction. Those that do not apply to it are zero.
struct StepModel {
  const std::int32_t* velocities;
  Word velocity_factor;
  Word acceleration;
};

StepModel make_step_model(const TypePlan& type, const ColumnPlan& column, const World& world) {
  const Motion& motion = column.motion;
  const bool is_position = column.has_linear_role(ColumnRole::kPosition);
  return {world.get_words().data() +
              (is_position ? type.columns[motion.velocity_column] : column).first_word,
          is_position ? static_cast<Word>(motion.multiplier) : 0,
          column.has_linear_role(ColumnRole::kVelocity) ? motion.acceleration : 0};
}

HWY_INLINE UnsignedVector predict_step(const StepModel& model, std::size_t slot,
                                       std::uint64_t was_alive) {
  return load_words(model.velocities + slot) * broadcast(model.velocity_factor) +
         hn::IfThenElseZero(to_lane_mask(UnsignedTag(), was_alive), broadcast(model.acceleration));
}

// Records one column, and copies it to `previous`. `replaced` marks spawns and despawns.
void record_column(const TypePlan& type, const ColumnPlan& column, const World& world,
                   ConstMaskSpan replaced, World& previous, TickDraft& draft) {
  const UnsignedTag tag;
  const StepModel model = make_step_model(type, column, world);
  const int unused_bits = std::countl_zero(column.value_mask);
  const ConstMaskSpan was_alive = get_blocks(previous.get_alive_mask().get_words(), type.range);
  const std::int32_t* values = world.get_words().data() + column.first_word;
  std::int32_t* old_values = WorldAccess::get_words(previous).data() + column.first_word;
  for (std::size_t block = 0; block < was_alive.size(); ++block) {
    Block residuals;
    std::uint64_t nonzero = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const std::size_t slot = block * 64 + lane;
      const UnsignedVector value = load_words(values + slot);
      const UnsignedVector residual =
          extend_lane_signs(value - load_words(old_values + slot) -
                                predict_step(model, slot, was_alive[block] >> lane),
                            unused_bits);
      store_words(value, old_values + slot);
      store_words(residual, &residuals[lane]);
      nonzero |= to_bits(tag, residual != hn::Zero(tag)) << lane;
    }
    if (nonzero == 0) {
      continue;
    }
    const std::size_t mask_index = type.range.first_index / 64 + block;
    const std::uint64_t changed =
        column.visibility == Visibility::kServer ? 0 : nonzero & ~replaced[mask_index];
    draft[column.visibility == Visibility::kAll ? kPublicChanges : kPrivateChanges][mask_index] |=
        changed;
    draft[kOwnershipChanges][mask_index] |= column.controls_visibility ? changed : 0;
    const std::size_t word_index = column.first_word + block * 64;
    append_residuals(word_index, residuals, changed, kSparseResiduals, draft);
    append_residuals(word_index, residuals, nonzero & ~changed, kSparseRewindResiduals, draft);
  }
}

// Subtracts the one-tick prediction from the columns with `role`.
void undo_step(const TypePlan& type, ColumnRole role, World& world) {
  const ConstMaskSpan was_alive = get_blocks(world.get_alive_mask().get_words(), type.range);
  for (const ColumnPlan& column : type.columns) {
    if (!column.has_linear_role(role)) {
      continue;
    }
    const StepModel model = make_step_model(type, column, world);
    std::int32_t* values = WorldAccess::get_words(world).data() + column.first_word;
    for (std::size_t slot = 0; slot < type.range.stride; slot += hn::Lanes(UnsignedTag())) {
      const UnsignedVector step = predict_step(model, slot, was_alive[slot / 64] >> (slot % 64));
      store_words(load_words(values + slot) - step, values + slot);
    }
  }
}

void subtract_residuals(const TickRecord& record, LogSection sparse_section,
                        std::span<std::int32_t> words) {
  for (const std::uint64_t entry : record[sparse_section]) {
    const auto [word_index, value] = std::bit_cast<SparseResidual>(entry);
    words[word_index] = static_cast<std::int32_t>(static_cast<Word>(words[word_index]) - value);
  }
  for (std::span section = record[sparse_section + 1]; !section.empty();) {
    DenseResiduals residuals;
    std::int32_t* values = &words[pop_dense_residuals(section, residuals)];
    for (std::size_t lane = 0; lane < 64; ++lane) {
      values[lane] = static_cast<std::int32_t>(static_cast<Word>(values[lane]) - residuals[lane]);
    }
  }
}

}  // namespace

// Leaves the identities of `previous` unchanged.
void record_objects(const CodecPlan& plan, const World& world, World& previous, TickDraft& draft) {
  std::array<std::uint64_t, kMaxBlockCount> replaced;
  const std::span generations = WorldAccess::get_generations(world);
  const std::span old_generations = WorldAccess::get_generations(previous);
  const ConstMaskSpan was_alive = previous.get_alive_mask().get_words();
  for (std::size_t block = 0; block < plan.block_count; ++block) {
    replaced[block] = (world.get_alive_mask().get_words()[block] ^ was_alive[block]) |
                      find_differences(&generations[block * 64], &old_generations[block * 64]);
    for_each_bit(replaced[block], block * 64, [&](std::size_t index) {
      draft[kOldIdentities].push_back(std::bit_cast<std::uint64_t>(OldIdentity{
          static_cast<std::uint32_t>(index), old_generations[index], test_bit(was_alive, index)}));
    });
  }
  for (const TypePlan& type : plan.types) {
    for (const ColumnPlan& column : type.columns) {
      record_column(type, column, world, replaced, previous, draft);
    }
  }
}

// Requires that the alive mask is already that of the earlier tick.
void undo_objects(const CodecPlan& plan, const TickRecord& record, World& world) {
  for (const TypePlan& type : plan.types) {
    undo_step(type, ColumnRole::kPosition, world);
    undo_step(type, ColumnRole::kVelocity, world);
  }
  subtract_residuals(record, kSparseResiduals, WorldAccess::get_words(world));
  subtract_residuals(record, kSparseRewindResiduals, WorldAccess::get_words(world));
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(record_objects);
HWY_EXPORT(undo_objects);

void record_difference(const CodecPlan& plan, const World& world, World& previous,
                       TickDraft& draft) {
  for (std::size_t section = 0; section < kLogSectionCount; ++section) {
    draft[section].assign(section <= kOwnershipChanges ? plan.block_count : 0, 0);
  }
  HWY_DYNAMIC_DISPATCH(record_objects)(plan, world, previous, draft);
  WorldAccess::set_tick(previous, world.get_tick());
  WorldAccess::get_alive_mask(previous) = world.get_alive_mask();
  std::ranges::copy(WorldAccess::get_generations(world),
                    WorldAccess::get_generations(previous).begin());
  for (std::size_t index = 0; index < plan.layout->viewer_capacity; ++index) {
    const auto viewer = static_cast<PlayerIndex>(index);
    if (const Viewer old = previous.get_viewer(viewer); old != world.get_viewer(viewer)) {
      draft[kOldViewers].push_back(std::bit_cast<std::uint64_t>(
          OldViewer{viewer, old.group, std::bit_cast<std::uint32_t>(old.avatar)}));
      previous.set_viewer(viewer, world.get_viewer(viewer));
    }
  }
}

void undo_difference(const CodecPlan& plan, const TickRecord& record, World& world) {
  WorldAccess::set_tick(world, world.get_tick() - 1);
  ObjectMask& alive = WorldAccess::get_alive_mask(world);
  for (const std::uint64_t entry : record[kOldIdentities]) {
    const auto old = std::bit_cast<OldIdentity>(entry);
    WorldAccess::get_generations(world)[old.index] = old.generation;
    old.was_alive != 0 ? alive.set(old.index) : alive.reset(old.index);
  }
  restore_viewers(record, WorldAccess::get_viewers(world));
  HWY_DYNAMIC_DISPATCH(undo_objects)(plan, record, world);
}

void restore_viewers(const TickRecord& record, std::span<Viewer> viewers) {
  for (const std::uint64_t entry : record[kOldViewers]) {
    const auto old = std::bit_cast<OldViewer>(entry);
    viewers[old.index] = {std::bit_cast<ObjectId>(old.avatar), old.group};
  }
}

}  // namespace tickwire
#endif
