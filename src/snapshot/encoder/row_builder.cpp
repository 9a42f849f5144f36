// The instructions of this target list the bits of a mask quickly.
#define HWY_WANT_AVX3_DL

#include "snapshot/encoder/row_builder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/row_builder.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"
#include "snapshot/kernels/motion-inl.h"
#include "snapshot/kernels/vector_array-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

constexpr std::size_t kLaneCount = hn::MaxLanes(UnsignedTag());

// Splits each selected word into a residual, which is its change minus `offset`, and a prediction.
// Overwrites up to one vector after the rows.
HWY_INLINE void load_column(const RowSelection& selection, const std::int32_t* words,
                            const std::int32_t* changes, Word offset, Word mask,
                            std::int32_t* residuals, std::int32_t* predictions) {
  const int unused_bits = std::countl_zero(mask);
  std::size_t row = 0;
  for (const auto [slot, bits] : std::span(selection.groups).first(selection.group_count)) {
    const UnsignedVector differences =
        extend_lane_signs(load_words(changes + slot) - broadcast(offset), unused_bits);
    store_words(compress_lanes(differences, bits), residuals + row);
    store_words(compress_lanes((load_words(words + slot) - differences) & broadcast(mask), bits),
                predictions + row);
    row += static_cast<std::size_t>(std::popcount(Word{bits}));
  }
}

HWY_INLINE void fill_rows(std::int32_t* output, std::size_t row_count, Word value) {
  for (std::size_t row = 0; row < row_count; row += kLaneCount) {
    store_words(broadcast(value), output + row);
  }
}

// The window predicts no change for a motion that is not linear. This returns the part that it
// lacks in a velocity.
HWY_INLINE Word compute_velocity_change(const ColumnPlan& column, Word age) {
  return !column.motion.is_linear && column.role == ColumnRole::kVelocity
             ? column.motion.acceleration * age
             : 0;
}

HWY_INLINE bool lacks_travel(const ColumnPlan& column) {
  return !column.motion.is_linear && column.role == ColumnRole::kPosition;
}

// Moves the travel of a motion that is not linear from the residuals to the predictions.
void predict_travel(const RecordFormat& format, std::size_t index, Word age,
                    const RecordRows& rows) {
  const ValueFormat& value = format.values[index];
  const Motion motion = value.column->motion;
  const UnsignedVector velocity_mask = broadcast(format.values[value.velocity_index].mask);
  const std::int32_t* const velocities = rows.get_predictions(value.velocity_index);
  std::int32_t* const residuals = rows.get_residuals(index);
  std::int32_t* const predictions = rows.get_predictions(index);
  const Word mask = value.mask;
  const std::size_t row_count = rows.row_count;
  for (std::size_t row = 0; row < row_count; row += kLaneCount) {
    const UnsignedVector travels = compute_travels(
        motion,
        (load_words(velocities + row) - broadcast(motion.acceleration * age)) & velocity_mask,
        broadcast(age));
    store_words(extend_lane_signs(load_words(residuals + row) - travels, std::countl_zero(mask)),
                residuals + row);
    store_words((load_words(predictions + row) + travels) & broadcast(mask), predictions + row);
  }
}

// Returns the slots of a block that have a residual in a column of `format`. `words` and `changes`
// are offset by the block's first slot.
template <bool IsLinear>
HWY_INLINE std::uint64_t find_changed_slots(const RecordFormat& format, const std::int32_t* words,
                                            const std::int32_t* changes, Word age) {
  const UnsignedTag tag;
  auto residuals = make_zero_vectors<64 / kLaneCount>(tag);
  for (const ValueFormat& value : std::span(format.values).first(format.column_count)) {
    const ColumnPlan& column = *value.column;
    const auto add_residuals = [&](auto predict_change) HWY_ATTR {
      for (std::size_t index = 0; index < residuals.size(); ++index) {
        const std::size_t slot = index * kLaneCount;
        residuals[index] =
            residuals[index] |
            ((load_words(changes + column.first_word + slot) - predict_change(slot)) &
             broadcast(value.mask));
      }
    };
    if (!IsLinear && lacks_travel(column)) {
      const ColumnPlan& velocity = *format.values[value.velocity_index].column;
      add_residuals([&](std::size_t slot) HWY_ATTR {
        const UnsignedVector old_velocities = load_words(words + velocity.first_word + slot) -
                                              load_words(changes + velocity.first_word + slot);
        return compute_travels(column.motion, old_velocities & broadcast(velocity.value_mask),
                               broadcast(age));
      });
    } else {
      const Word change = IsLinear ? 0 : compute_velocity_change(column, age);
      add_residuals([&](std::size_t /*slot*/) HWY_ATTR { return broadcast(change); });
    }
  }
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < residuals.size(); ++index) {
    bits |= to_bits(tag, residuals[index] != hn::Zero(tag)) << index * kLaneCount;
  }
  return bits;
}

}  // namespace

std::size_t select_batch(ConstMaskSpan slots, std::size_t block, RowSelection& selection) {
  std::uint16_t* end = selection.slots.data();
  const std::uint16_t* const limit = end + kMaxBatchRowCount;
  std::size_t group_count = 0;
  for (; block < slots.size() && std::popcount(slots[block]) <= limit - end; ++block) {
    const std::uint64_t word = slots[block];
    if (word == 0) {
      continue;
    }
    end = append_word_bits(word, 64 * block, end);
    for (std::size_t lane = 0; lane < 64; lane += kLaneCount) {
      const auto bits = static_cast<std::uint16_t>(word >> lane & make_low_mask(kLaneCount));
      selection.groups[group_count] = {static_cast<std::uint16_t>(64 * block + lane), bits};
      group_count += bits != 0 ? 1 : 0;
    }
  }
  selection.row_count = static_cast<std::size_t>(end - selection.slots.data());
  selection.group_count = group_count;
  return block;
}

void load_updates(const RecordFormat& format, const RowSelection& selection,
                  const std::int32_t* words, const std::int32_t* changes, Word age,
                  const RecordRows& rows) {
  fill_rows(rows.get_ages(), rows.row_count, age);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ColumnPlan& column = *format.values[index].column;
    load_column(selection, words + column.first_word, changes + column.first_word,
                compute_velocity_change(column, age), column.value_mask, rows.get_residuals(index),
                rows.get_predictions(index));
    if (lacks_travel(column)) {
      predict_travel(format, index, age, rows);
    }
  }
}

void load_absolutes(const RecordFormat& format, const RowSelection& selection,
                    const std::int32_t* words, const RecordRows& rows) {
  fill_rows(rows.get_ages(), rows.row_count, 1);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    const std::int32_t* const column = words + value.column->first_word;
    load_column(selection, column, column, 0, value.mask, rows.get_residuals(index),
                rows.get_predictions(index));
  }
}

// The residuals of these sources have no meaning.
void load_previous_residuals(const RecordFormat& format, const RowSelection& selection,
                             const std::int32_t* residuals, const RecordRows& rows) {
  for (std::size_t index = 0; index < format.values.size(); ++index) {
    const std::size_t source = format.values.size() + index;
    if (!format.values[index].has_history()) {
      fill_rows(rows.get_predictions(source), rows.row_count, 0);
      continue;
    }
    const ColumnPlan& column = *format.values[index].column;
    const std::int32_t* const changes = residuals + column.first_word;
    load_column(selection, changes, changes, compute_velocity_change(column, 1), column.value_mask,
                rows.get_predictions(source), rows.get_residuals(source));
  }
}

bool filter_slots(const TypePlan& type, const RecordFormat& format, const World& world,
                  const ChangeWindow& window, MaskSpan slots) {
  const ConstMaskSpan candidates = get_blocks(
      format.is_linear ? window.get_changes(kPublicChanges) : world.get_alive_mask().get_words(),
      type.range);
  const ConstMaskSpan replaced = get_blocks(window.get_replaced(window.get_age()), type.range);
  const bool may_change =
      !format.is_linear || (window.get_changed_columns(type) & format.type_columns) != 0;
  const std::uint64_t possible_bits = may_change ? ~std::uint64_t{0} : 0;
  std::uint64_t all_bits = 0;
  for (std::size_t block = 0; block < slots.size(); ++block) {
    std::uint64_t bits = slots[block] & candidates[block] & ~replaced[block] & possible_bits;
    if (bits != 0) {
      const std::int32_t* const words = world.get_words().data() + 64 * block;
      const std::int32_t* const changes = window.get_residuals().data() + 64 * block;
      const auto age = static_cast<Word>(window.get_age());
      bits &= format.is_linear ? find_changed_slots<true>(format, words, changes, age)
                               : find_changed_slots<false>(format, words, changes, age);
    }
    slots[block] = bits;
    all_bits |= bits;
  }
  return all_bits != 0;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(select_batch);
HWY_EXPORT(load_updates);
HWY_EXPORT(load_absolutes);
HWY_EXPORT(load_previous_residuals);
HWY_EXPORT(filter_slots);

// Finds the counts by least squares. A count is 0 unless it explains most of the position
// residuals.
void estimate_step_counts(const RecordFormat& format, const RecordRows& rows) {
  constexpr float kMaxStepCount = kMaxBaselineAge + 1;
  std::array<std::array<float, kMaxBatchRowCount>, 3> sums;
  auto& [products, speeds, errors] = sums;
  for (auto& sum : sums) {
    std::fill_n(sum.begin(), rows.row_count, 0);
  }
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    if (!value.has_role(ColumnRole::kPosition)) {
      continue;
    }
    const auto scale = static_cast<float>(value.column->motion.get_scale());
    const float change_factor =
        format.is_owned ? scale * static_cast<float>(*rows.get_ages() + 1) / 2 : 0;
    const float velocity_factor = format.is_owned ? 1 : 0;
    const std::int32_t* residuals = rows.get_residuals(index);
    const std::int32_t* changes = rows.get_residuals(value.velocity_index);
    const std::int32_t* velocities = rows.get_predictions(value.velocity_index);
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      const auto change = static_cast<float>(changes[row]);
      const float step = scale * (velocity_factor * static_cast<float>(velocities[row]) + change);
      const float error = static_cast<float>(residuals[row]) - change_factor * change;
      products[row] += error * step;
      speeds[row] += step * step;
      errors[row] += error * error;
    }
  }
  std::fill_n(rows.get_predictions(format.column_count), rows.row_count, 0);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const float count = products[row] / (speeds[row] + 0.01F);
    const bool is_useful =
        count * products[row] > 0.75F * errors[row] && std::abs(count) < kMaxStepCount;
    rows.get_residuals(format.column_count)[row] =
        static_cast<std::int32_t>(is_useful ? count + std::copysign(0.5F, count) : 0);
  }
}

}  // namespace

std::size_t RowBuilder::select_slots(ConstMaskSpan slots, std::size_t first_block) {
  return HWY_DYNAMIC_DISPATCH(select_batch)(slots, first_block, selection_);
}

RecordRows RowBuilder::build_updates(const RecordFormat& format, const World& world,
                                     const ChangeWindow& window) {
  const RecordRows rows = get_rows();
  HWY_DYNAMIC_DISPATCH(load_updates)
  (format, selection_, world.get_words().data(), window.get_residuals().data(),
   static_cast<Word>(window.get_age()), rows);
  if (format.has_step_count) {
    estimate_step_counts(format, rows);
  }
  return rows;
}

void RowBuilder::add_previous_residuals(const RecordFormat& format, const ChangeWindow& previous) {
  HWY_DYNAMIC_DISPATCH(load_previous_residuals)
  (format, selection_, previous.get_residuals().data(), get_rows());
}

RecordRows RowBuilder::build_absolutes(const RecordFormat& format, const World& world) {
  HWY_DYNAMIC_DISPATCH(load_absolutes)(format, selection_, world.get_words().data(), get_rows());
  return get_rows();
}

RecordRows RowBuilder::build_spawns(const CodecPlan& plan, const TypePlan& type,
                                    const RecordFormat& format, const World& world,
                                    const ChangeWindow& window,
                                    const std::uint16_t* anchor_indices) {
  const RecordRows rows = build_absolutes(format, world);
  const Indices slots = get_slots();
  const std::size_t anchor_value = format.column_count;
  for (std::size_t row = 0; row < slots.size(); ++row) {
    const std::size_t object_index = type.range.first_index + slots[row];
    const Word age = window.get_spawn_ages()[object_index];
    const Anchor anchor = read_anchor(plan, world, anchor_indices[object_index], age);
    for (std::size_t index = 0; index < format.column_count; ++index) {
      const ColumnPlan& column = *format.values[index].column;
      std::int32_t& value = rows.get_residuals(index)[row];
      value = extend_sign(
          static_cast<Word>(value) - anchor.get_origin(type, column, world, slots[row], age),
          column.value_mask);
    }
    rows.get_predictions(anchor_value)[row] = 0;
    rows.get_residuals(anchor_value)[row] = extend_sign(anchor_indices[object_index], kAnchorMask);
  }
  return rows;
}

bool keep_updated_slots(const TypePlan& type, const RecordFormat& format, const World& world,
                        const ChangeWindow& window, MaskSpan slots) {
  return HWY_DYNAMIC_DISPATCH(filter_slots)(type, format, world, window, slots);
}

}  // namespace tickwire
#endif
