#include "snapshot/batch_builder.h"

#include <algorithm>

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/batch_builder.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// The window predicts no change for a motion that is not linear. This subtracts the real
// prediction.
void subtract_motion(Motion motion, Word velocity_mask, Word age, std::size_t slot_count,
                     const std::int32_t* velocities, const std::int32_t* velocity_changes,
                     const std::int32_t* position_changes,
                     std::int32_t* HWY_RESTRICT velocity_residuals,
                     std::int32_t* HWY_RESTRICT position_residuals) {
  for (std::size_t slot = 0; slot < slot_count; ++slot) {
    const auto velocity_change = static_cast<Word>(velocity_changes[slot]);
    const Word old_velocity =
        (static_cast<Word>(velocities[slot]) - velocity_change) & velocity_mask;
    velocity_residuals[slot] =
        extend_sign(velocity_change - motion.acceleration * age, velocity_mask);
    position_residuals[slot] = static_cast<std::int32_t>(static_cast<Word>(position_changes[slot]) -
                                                         motion.compute_travel(old_velocity, age));
  }
}

void compute_weights(ConstMaskSpan slots, ChangeTiming timing, Word age,
                     const std::int32_t* change_ages, std::int32_t* HWY_RESTRICT weights) {
  for (std::size_t block = 0; block < slots.size(); ++block) {
    if (slots[block] == 0) {
      continue;
    }
    for (std::size_t slot = block * 64; slot < block * 64 + 64; ++slot) {
      weights[slot] = static_cast<std::int32_t>(
          get_velocity_weight(timing, age, static_cast<Word>(change_ages[slot])));
    }
  }
}

void compute_regressors(ConstMaskSpan slots, const ValueSource& velocity, Word age,
                        const std::int32_t* velocities, const std::int32_t* weights,
                        std::int32_t* velocity_regressors, std::int32_t* position_regressors) {
  const UnsignedVector value_mask = broadcast(velocity.value_mask);
  const std::int32_t* residuals = velocity.values;
  for (std::size_t block = 0; block < slots.size(); ++block) {
    if (slots[block] == 0) {
      continue;
    }
    for (std::size_t slot = block * 64; slot < block * 64 + 64; slot += hn::Lanes(UnsignedTag())) {
      const UnsignedVector residual = load_words(residuals + slot);
      const UnsignedVector predicted = (load_words(velocities + slot) - residual) & value_mask;
      store_words(predicted * broadcast(age), velocity_regressors + slot);
      store_words(residual * load_words(weights + slot), position_regressors + slot);
    }
  }
}

// Adds those of `slots` whose value is outside [-limit, limit] to `large`.
void find_large_values(ConstMaskSpan slots, const std::int32_t* values, Word limit,
                       MaskSpan large) {
  const UnsignedTag tag;
  for (std::size_t block = 0; block < slots.size(); ++block) {
    std::uint64_t bits = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const UnsignedVector biased = load_words(values + block * 64 + lane) + broadcast(limit);
      bits |= to_bits(tag, hn::Min(biased, broadcast(2 * limit)) != biased) << lane;
    }
    large[block] |= bits & slots[block];
  }
}

// Clears the bits of the slots whose values are all zero.
void keep_nonzero_slots(std::span<const ValueSource> sources, MaskSpan slots) {
  const UnsignedTag tag;
  for (std::size_t block = 0; block < slots.size(); ++block) {
    std::uint64_t nonzero = 0;
    for (std::size_t lane = 0; lane < 64 && slots[block] != 0; lane += hn::Lanes(tag)) {
      UnsignedVector bits = hn::Zero(tag);
      for (const ValueSource& source : sources) {
        bits =
            bits | (load_words(source.values + block * 64 + lane) & broadcast(source.value_mask));
      }
      nonzero |= to_bits(tag, bits != hn::Zero(tag)) << lane;
    }
    slots[block] &= nonzero;
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(subtract_motion);
HWY_EXPORT(compute_weights);
HWY_EXPORT(compute_regressors);
HWY_EXPORT(find_large_values);
HWY_EXPORT(keep_nonzero_slots);

ValueSource& get_source(RecordBatch& batch, const TypePlan& type, std::uint8_t column) {
  const auto position =
      std::ranges::find(type.public_columns, column) - type.public_columns.begin();
  return batch.sources[kFirstColumnValue + static_cast<std::size_t>(position)];
}

// Points the values of the public columns into `words`, which has the layout of a world.
void add_columns(const TypePlan& type, std::span<const std::int32_t> words, RecordBatch& batch) {
  for (std::size_t index = 0; index < type.public_columns.size(); ++index) {
    const ColumnPlan& column = type.columns[type.public_columns[index]];
    batch.sources[kFirstColumnValue + index] = {.values = words.data() + column.first_word,
                                                .value_mask = column.value_mask};
  }
}

}  // namespace

BatchBuilder::BatchBuilder(const TickHistory& history, const ChangeWindow& window)
    : plan_(history.get_plan()), world_(history.get_newest_world()), window_(window) {
  std::size_t size = 0;
  for (const TypePlan& type : plan_.types) {
    const std::size_t column_count = std::max(type.public_columns.size(), 4 * type.motions.size());
    size = std::max(size, (column_count + 2) * type.range.stride);
  }
  scratch_.resize(size);
  spawns_.reserve(plan_.layout->index_count);
}

const RecordBatch& BatchBuilder::build_absolutes(const TypePlan& type) {
  start_batch(type, world_.get_alive_mask().get_words());
  add_generations(type);
  add_columns(type, world_.get_words(), batch_);
  return batch_;
}

const RecordBatch& BatchBuilder::build_updates(const TypePlan& type, ChangeTiming timing,
                                               MaskSpan updated) {
  start_batch(type, updated);
  const auto age = static_cast<Word>(window_.get_age());
  const bool is_linear = std::ranges::all_of(type.motions, &Motion::is_linear);
  const MaskSpan slots = get_blocks(updated, type.range);
  const ConstMaskSpan candidates = get_blocks(
      is_linear ? window_.get_changes(kPublicChanges) : world_.get_alive_mask().get_words(),
      type.range);
  std::ranges::transform(
      candidates, get_blocks(window_.get_replaced(age), type.range), slots.begin(),
      [](std::uint64_t bits, std::uint64_t replaced) { return bits & ~replaced; });
  if (is_empty(slots)) {
    return batch_;
  }
  add_columns(type, window_.get_residuals(), batch_);
  const std::int32_t* change_ages = window_.get_change_ages().data() + type.range.first_index;
  batch_.sources[kContextValue].values = timing == ChangeTiming::kGradual ? nullptr : change_ages;
  std::int32_t* weights = allocate_column(type);
  HWY_DYNAMIC_DISPATCH(compute_weights)(slots, timing, age, change_ages, weights);
  for (const Motion& motion : type.motions) {
    add_motion_updates(type, motion, weights);
  }
  if (!is_linear) {
    HWY_DYNAMIC_DISPATCH(keep_nonzero_slots)
    (std::span(batch_.sources).subspan(kFirstColumnValue, type.public_columns.size()), slots);
  }
  return batch_;
}

void BatchBuilder::find_outliers(const TypePlan& type, Word limit, MaskSpan outliers) {
  const MaskSpan slots = get_blocks(outliers, type.range);
  std::ranges::fill(slots, 0);
  for (const Motion& motion : type.motions) {
    HWY_DYNAMIC_DISPATCH(find_large_values)(
        batch_.slots, get_source(batch_, type, motion.velocity_column).values, limit, slots);
  }
}

const RecordBatch& BatchBuilder::build_spawns(const TypePlan& type, ConstMaskSpan spawned,
                                              std::span<const std::int32_t> anchor_indices) {
  start_batch(type, spawned);
  add_generations(type);
  add_columns(type, world_.get_words(), batch_);
  batch_.sources[kContextValue].values = anchor_indices.data() + type.range.first_index;
  spawns_.clear();
  std::int32_t* keys = allocate_column(type);
  for_each_bit(batch_.slots, [&](std::size_t slot) {
    const std::size_t index = type.range.first_index + slot;
    const Word age = window_.get_spawn_ages()[index];
    const Anchor anchor =
        read_anchor(plan_, world_, static_cast<std::size_t>(anchor_indices[index]), age);
    keys[slot] = static_cast<std::int32_t>(anchor.key);
    spawns_.push_back({static_cast<std::uint32_t>(slot), age, anchor.position});
  });
  for (const std::uint8_t column : type.public_columns) {
    add_spawn_column(type, column, keys);
  }
  return batch_;
}

// Requires that the velocities are added first.
void BatchBuilder::add_spawn_column(const TypePlan& type, std::uint8_t index,
                                    const std::int32_t* keys) {
  const ColumnPlan column = type.columns[index];
  ValueSource& source = get_source(batch_, type, index);
  if (column.role == ColumnRole::kPosition) {
    source.regressors = get_source(batch_, type, column.motion.velocity_column).values;
    source.expected_slope = column.motion.get_scale();
  } else if (column.role == ColumnRole::kPlain && !column.axis) {
    source.regressors = keys;
    source.expected_slope = 1;
    return;
  } else if (column.role == ColumnRole::kVelocity && column.motion.acceleration == 0) {
    return;
  }
  const std::int32_t* words = world_.get_words().data();
  std::int32_t* values = allocate_column(type);
  for (const auto& [slot, age, origin] : spawns_) {
    const Word value =
        column.role == ColumnRole::kVelocity
            ? static_cast<Word>(source.values[slot]) - column.motion.acceleration * age
            : column.trajectory.extrapolate_back(words, slot, age);
    values[slot] = static_cast<std::int32_t>(value - (column.axis ? origin[*column.axis] : 0));
  }
  source.values = values;
}

void BatchBuilder::start_batch(const TypePlan& type, ConstMaskSpan objects) {
  used_scratch_ = 0;
  batch_.range = type.range;
  batch_.slots = get_blocks(objects, type.range);
  batch_.sources[kGenerationValue] = batch_.sources[kContextValue] = {};
}

void BatchBuilder::add_generations(const TypePlan& type) {
  std::int32_t* generations = allocate_column(type);
  std::ranges::copy(
      WorldAccess::get_generations(world_).subspan(type.range.first_index, type.range.stride),
      generations);
  batch_.sources[kGenerationValue] = {.values = generations, .value_mask = kGenerationMask};
}

std::int32_t* BatchBuilder::allocate_column(const TypePlan& type) {
  return scratch_.data() + std::exchange(used_scratch_, used_scratch_ + type.range.stride);
}

void BatchBuilder::add_motion_updates(const TypePlan& type, const Motion& motion,
                                      const std::int32_t* weights) {
  const auto age = static_cast<Word>(window_.get_age());
  const std::int32_t* velocities = world_.get_column({type.id, motion.velocity_column}).data();
  ValueSource& velocity = get_source(batch_, type, motion.velocity_column);
  ValueSource& position = get_source(batch_, type, motion.position_column);
  if (!motion.is_linear) {
    std::int32_t* velocity_residuals = allocate_column(type);
    std::int32_t* position_residuals = allocate_column(type);
    HWY_DYNAMIC_DISPATCH(subtract_motion)
    (motion, velocity.value_mask, age, type.range.stride, velocities, velocity.values,
     position.values, velocity_residuals, position_residuals);
    velocity.values = velocity_residuals;
    position.values = position_residuals;
  }
  std::int32_t* velocity_regressors = allocate_column(type);
  std::int32_t* position_regressors = allocate_column(type);
  HWY_DYNAMIC_DISPATCH(compute_regressors)
  (batch_.slots, velocity, age, velocities, weights, velocity_regressors, position_regressors);
  velocity.regressors = velocity_regressors;
  position.regressors = position_regressors;
  position.expected_slope = motion.get_scale() / 2;
}

}  // namespace tickwire
#endif
