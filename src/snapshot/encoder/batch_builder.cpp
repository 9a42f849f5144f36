#include "snapshot/encoder/batch_builder.h"

#include <algorithm>

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/batch_builder.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"
#include "snapshot/kernels/motion-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Returns the number of slots.
std::size_t list_slots(ConstMaskSpan slots, std::uint16_t* output) {
  const std::span list = list_bits(slots, output);
  std::fill_n(output + list.size(), kRowAlignment, std::uint16_t{list.back()});
  return list.size();
}

// Returns the number of slots up to the last of `slots` if it has three quarters of them, or else
// 0.
std::size_t measure_dense_span(ConstMaskSpan slots) {
  while (slots.back() == 0) {
    slots = slots.first(slots.size() - 1);
  }
  const std::size_t span =
      64 * slots.size() - static_cast<std::size_t>(std::countl_zero(slots.back()));
  return 4 * count_bits(slots) >= 3 * span ? span : 0;
}

template <class Value>
HWY_INLINE void gather_rows(const RecordBatch& batch, const Value* column,
                            std::int32_t* HWY_RESTRICT rows) {
  const std::uint16_t* slots = batch.slots;
  const std::size_t row_count = batch.get_padded_row_count();
  for (std::size_t first = 0; first < row_count; first += kRowAlignment) {
    for (std::size_t row = first; row < first + kRowAlignment; ++row) {
      std::int32_t value = column[slots[row]];
      asm("" : "+r"(value));  // Prevents assembling vectors, which takes more instructions.
      rows[row] = value;
    }
  }
}

void gather_generations(const RecordBatch& batch, const std::uint16_t* generations,
                        std::int32_t* rows) {
  gather_rows(batch, generations, rows);
}

void select_rows(const RecordBatch& batch, ConstMaskSpan slots, const std::int32_t* column,
                 std::int32_t* rows) {
  constexpr std::size_t kMinRowsPerVector = 2;
  const std::size_t lane_count = hn::Lanes(UnsignedTag());
  if (batch.row_count * lane_count < kMinRowsPerVector * 64 * slots.size()) {
    gather_rows(batch, column, rows);
    return;
  }
  const UnsignedVector last =
      broadcast(static_cast<Word>(column[batch.slots[batch.row_count - 1]]));
  for (std::uint64_t bits : slots) {
    for (std::size_t lane = 0; lane < 64; lane += lane_count, bits >>= lane_count) {
      const std::uint64_t lane_bits = bits & make_low_mask(lane_count);
      store_words(compress_lanes(load_words(column + lane), lane_bits), rows);
      rows += std::popcount(lane_bits);
    }
    column += 64;
  }
  for (std::size_t lane = 0; lane < kRowAlignment; lane += lane_count) {
    store_words(last, rows + lane);
  }
}

// The window predicts no change for a motion that is not linear. This subtracts the real
// prediction.
void subtract_motion(Motion motion, Word velocity_mask, Word age, std::size_t slot_count,
                     const std::int32_t* velocities, const std::int32_t* velocity_changes,
                     const std::int32_t* position_changes,
                     std::int32_t* HWY_RESTRICT velocity_residuals,
                     std::int32_t* HWY_RESTRICT position_residuals) {
  const UnsignedVector predicted_change = broadcast(motion.acceleration * age);
  for (std::size_t slot = 0; slot < slot_count; slot += hn::Lanes(UnsignedTag())) {
    const UnsignedVector change = load_words(velocity_changes + slot);
    const UnsignedVector old_velocity =
        (load_words(velocities + slot) - change) & broadcast(velocity_mask);
    store_words(extend_lane_signs(change - predicted_change, std::countl_zero(velocity_mask)),
                velocity_residuals + slot);
    store_words(
        load_words(position_changes + slot) - compute_travels(motion, old_velocity, broadcast(age)),
        position_residuals + slot);
  }
}

// The vector form of get_velocity_weight, times the velocity's residual. `change_ages` is null if
// the timing is gradual.
void compute_position_regressors(const RecordBatch& batch, const std::int32_t* residuals,
                                 const std::int32_t* change_ages, Word weight_at_age_zero,
                                 std::int32_t* regressors) {
  const std::size_t row_count = batch.get_padded_row_count();
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector ages =
        change_ages != nullptr ? load_words(change_ages + row) : broadcast(0);
    store_words(load_words(residuals + row) * (ages + ages + broadcast(weight_at_age_zero)),
                regressors + row);
  }
}

void compute_velocity_regressors(const RecordBatch& batch, const ValueSource& source, Word age,
                                 const std::int32_t* velocities, std::int32_t* regressors) {
  const UnsignedVector value_mask = broadcast(source.value_mask);
  const std::int32_t* residuals = source.values;
  const std::size_t row_count = batch.get_padded_row_count();
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector predicted = load_words(velocities + row) - load_words(residuals + row);
    store_words((predicted & value_mask) * broadcast(age), regressors + row);
  }
}

// Turns the rows of a motion into their values at the tick of each spawn.
void extrapolate_spawns(std::size_t row_count, Motion motion, const std::int32_t* ages,
                        std::int32_t* HWY_RESTRICT positions,
                        std::int32_t* HWY_RESTRICT velocities) {
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector age = load_words(ages + row);
    const UnsignedVector velocity =
        load_words(velocities + row) - broadcast(motion.acceleration) * age;
    store_words(velocity, velocities + row);
    store_words(load_words(positions + row) - compute_travels(motion, velocity, age),
                positions + row);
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

void find_nonzero_values(const std::int32_t* values, Word value_mask, MaskSpan nonzero) {
  add_nonzero_slots(values, value_mask, nonzero);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(list_slots);
HWY_EXPORT(measure_dense_span);
HWY_EXPORT(gather_generations);
HWY_EXPORT(select_rows);
HWY_EXPORT(subtract_motion);
HWY_EXPORT(compute_position_regressors);
HWY_EXPORT(compute_velocity_regressors);
HWY_EXPORT(extrapolate_spawns);
HWY_EXPORT(find_large_values);
HWY_EXPORT(find_nonzero_values);

std::size_t locate_value(const TypePlan& type, std::uint8_t column) {
  return kFirstColumnValue + type.columns[column].record_position;
}

}  // namespace

void BatchBuilder::start_tick(const TickHistory& history, const ChangeWindow& window) {
  plan_ = &history.get_plan();
  world_ = &history.get_newest_world();
  window_ = &window;
  for (const TypePlan& type : plan_->types) {
    // Besides the values: regressors, the generation, the context, and an anchor's key and axes.
    const std::size_t column_count = 3 * type.public_columns.size() + 8;
    grow_to(rows_, column_count * (type.range.stride + kRowAlignment));
    grow_to(slot_list_, type.range.stride + kListPadding);
    while (all_slots_.size() < type.range.stride) {
      all_slots_.push_back(static_cast<std::uint16_t>(all_slots_.size()));
    }
    grow_to(zeros_, type.range.stride);
    grow_to(nonlinear_residuals_,
            type.has_nonlinear_motion ? 2 * type.motions.size() * type.range.stride : 0);
  }
}

const RecordBatch& BatchBuilder::build_absolutes(const TypePlan& type, ConstMaskSpan slots) {
  start_batch(type, slots);
  add_world_columns(type);
  return batch_;
}

const RecordBatch& BatchBuilder::build_spawns(const TypePlan& type, ConstMaskSpan slots,
                                              const std::int32_t* anchor_indices) {
  start_batch(type, slots);
  add_world_columns(type);
  const auto get_column_rows = [&](std::uint8_t column) {
    return rows_.data() + (batch_.sources[locate_value(type, column)].values - rows_.data());
  };
  const std::int32_t* anchors = copy_rows(anchor_indices + type.range.first_index);
  batch_.sources[kContextValue].values = anchors;
  std::int32_t* ages = allocate_column();
  std::int32_t* keys = allocate_column();
  // An axis that the type lacks gets unused rows.
  std::array<std::int32_t*, 3> axes;
  axes.fill(allocate_column());
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    ValueSource& source = batch_.sources[locate_value(type, index)];
    if (column.axis) {
      axes[*column.axis] = get_column_rows(index);
    }
    if (column.role == ColumnRole::kPosition) {
      source.regressors = get_column_rows(column.motion.velocity_column);
      source.expected_slope = column.motion.get_scale();
    } else if (column.role == ColumnRole::kPlain && !column.axis) {
      source.regressors = keys;
      source.expected_slope = 1;
    }
  }
  const std::uint8_t* spawn_ages = &window_->get_spawn_ages()[type.range.first_index];
  const std::size_t row_count = batch_.get_padded_row_count();
  for (std::size_t row = 0; row < row_count; ++row) {
    const Word age = spawn_ages[batch_.slots[row]];
    const Anchor anchor = read_anchor(*plan_, *world_, static_cast<std::size_t>(anchors[row]), age);
    ages[row] = static_cast<std::int32_t>(age);
    keys[row] = static_cast<std::int32_t>(anchor.key);
    for (std::size_t axis = 0; axis < axes.size(); ++axis) {
      axes[axis][row] =
          static_cast<std::int32_t>(static_cast<Word>(axes[axis][row]) - anchor.position[axis]);
    }
  }
  for (const Motion& motion : type.motions) {
    HWY_DYNAMIC_DISPATCH(extrapolate_spawns)
    (row_count, motion, ages, get_column_rows(motion.position_column),
     get_column_rows(motion.velocity_column));
  }
  return batch_;
}

bool BatchBuilder::find_updates(const TypePlan& type, MaskSpan slots) {
  const ConstMaskSpan candidates =
      get_blocks(type.has_nonlinear_motion ? world_->get_alive_mask().get_words()
                                           : window_->get_changes(kPublicChanges),
                 type.range);
  const ConstMaskSpan replaced = get_blocks(window_->get_replaced(window_->get_age()), type.range);
  std::uint64_t any_bits = 0;
  for (std::size_t block = 0; block < slots.size(); ++block) {
    any_bits |= slots[block] = candidates[block] & ~replaced[block];
  }
  if (any_bits == 0) {
    return false;
  }
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    residuals_[index] =
        window_->has_changed(column) ? &window_->get_residuals()[column.first_word] : nullptr;
  }
  if (type.has_nonlinear_motion) {
    predict_nonlinear_motions(type, slots);
    return !is_empty(slots);
  }
  return true;
}

// Also removes the objects that have no residual from `slots`.
void BatchBuilder::predict_nonlinear_motions(const TypePlan& type, MaskSpan slots) {
  const std::size_t stride = type.range.stride;
  std::int32_t* output = nonlinear_residuals_.data();
  for (const Motion& motion : type.motions) {
    if (motion.is_linear) {
      continue;
    }
    const ColumnPlan& velocity = type.columns[motion.velocity_column];
    const std::int32_t* changes = window_->get_residuals().data();
    HWY_DYNAMIC_DISPATCH(subtract_motion)
    (motion, velocity.value_mask, static_cast<Word>(window_->get_age()), stride,
     &world_->get_words()[velocity.first_word], changes + velocity.first_word,
     changes + type.columns[motion.position_column].first_word, output, output + stride);
    residuals_[motion.velocity_column] = output;
    residuals_[motion.position_column] = output + stride;
    output += 2 * stride;
  }
  MaskBuffer buffer;
  const MaskSpan nonzero = std::span(buffer).first(slots.size());
  std::ranges::fill(nonzero, 0);
  for (const std::uint8_t index : type.public_columns) {
    if (residuals_[index] != nullptr) {
      HWY_DYNAMIC_DISPATCH(find_nonzero_values)
      (residuals_[index], type.columns[index].value_mask, nonzero);
    }
  }
  std::ranges::transform(slots, nonzero, slots.begin(), std::bit_and());
}

void BatchBuilder::find_outliers(const TypePlan& type, ConstMaskSpan slots, Word limit,
                                 MaskSpan outliers) const {
  std::ranges::fill(outliers, 0);
  for (const Motion& motion : type.motions) {
    if (const std::int32_t* residuals = residuals_[motion.velocity_column]) {
      HWY_DYNAMIC_DISPATCH(find_large_values)(slots, residuals, limit, outliers);
    }
  }
}

const RecordBatch& BatchBuilder::build_updates(const TypePlan& type, ConstMaskSpan slots,
                                               ChangeTiming timing, const RecordTable* table,
                                               bool allows_unused_rows) {
  // The lanes of other slots are wasted, but that costs less than selecting rows from each column.
  const std::size_t slot_count =
      table != nullptr && allows_unused_rows ? HWY_DYNAMIC_DISPATCH(measure_dense_span)(slots) : 0;
  if (slot_count != 0) {
    start_contiguous_batch(type, slots, slot_count);
  } else {
    start_batch(type, slots);
  }
  for (const std::uint8_t index : type.public_columns) {
    const std::int32_t* residuals = residuals_[index];
    batch_.sources[locate_value(type, index)] = {
        .values = residuals != nullptr ? get_rows(residuals) : zeros_.data(),
        .value_mask = type.columns[index].value_mask,
        .is_zero = residuals == nullptr};
  }
  const std::int32_t* change_ages =
      timing == ChangeTiming::kGradual
          ? nullptr
          : get_rows(&window_->get_change_ages()[type.range.first_index]);
  batch_.sources[kContextValue].values = change_ages;
  const auto age = static_cast<Word>(window_->get_age());
  const auto needs_regressors = [&](std::uint8_t column) {
    return table == nullptr || table->codes[locate_value(type, column)].predictor.slope != 0;
  };
  for (const Motion& motion : type.motions) {
    ValueSource& velocity = batch_.sources[locate_value(type, motion.velocity_column)];
    if (needs_regressors(motion.velocity_column)) {
      const std::int32_t* velocities =
          get_rows(&world_->get_words()[type.columns[motion.velocity_column].first_word]);
      std::int32_t* regressors = allocate_column();
      HWY_DYNAMIC_DISPATCH(compute_velocity_regressors)(batch_, velocity, age, velocities,
                                                        regressors);
      velocity.regressors = regressors;
    }
    if (needs_regressors(motion.position_column)) {
      std::int32_t* regressors = allocate_column();
      HWY_DYNAMIC_DISPATCH(compute_position_regressors)
      (batch_, velocity.values, change_ages, get_velocity_weight(timing, age, 0), regressors);
      ValueSource& position = batch_.sources[locate_value(type, motion.position_column)];
      position.regressors = regressors;
      position.expected_slope = table == nullptr ? motion.get_scale() / 2 : 0;
    }
  }
  return batch_;
}

void BatchBuilder::start_batch(const TypePlan& type, ConstMaskSpan slots) {
  used_row_word_count_ = 0;
  slots_ = slots;
  batch_.first_index = type.range.first_index;
  batch_.slots = slot_list_.data();
  batch_.row_count = HWY_DYNAMIC_DISPATCH(list_slots)(slots, slot_list_.data());
  batch_.used_rows = nullptr;
  batch_.sources[kGenerationValue] = batch_.sources[kContextValue] = {};
}

void BatchBuilder::start_contiguous_batch(const TypePlan& type, ConstMaskSpan slots,
                                          std::size_t slot_count) {
  used_row_word_count_ = 0;
  batch_.first_index = type.range.first_index;
  batch_.slots = all_slots_.data();
  batch_.row_count = slot_count;
  batch_.used_rows = slots.data();
  batch_.sources[kGenerationValue] = {};
}

std::int32_t* BatchBuilder::allocate_column() {
  std::int32_t* column = rows_.data() + used_row_word_count_;
  used_row_word_count_ += batch_.get_padded_row_count() + kRowAlignment;
  return column;
}

std::int32_t* BatchBuilder::copy_rows(const std::int32_t* column) {
  std::int32_t* rows = allocate_column();
  HWY_DYNAMIC_DISPATCH(select_rows)(batch_, slots_, column, rows);
  return rows;
}

const std::int32_t* BatchBuilder::get_rows(const std::int32_t* column) {
  return batch_.used_rows != nullptr ? column : copy_rows(column);
}

void BatchBuilder::add_world_columns(const TypePlan& type) {
  std::int32_t* generations = allocate_column();
  HWY_DYNAMIC_DISPATCH(gather_generations)
  (batch_, &WorldAccess::get_generations(*world_)[type.range.first_index], generations);
  batch_.sources[kGenerationValue] = {.values = generations, .value_mask = kGenerationMask};
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    batch_.sources[locate_value(type, index)] = {
        .values = copy_rows(&world_->get_words()[column.first_word]),
        .value_mask = column.value_mask};
  }
}

}  // namespace tickwire
#endif
