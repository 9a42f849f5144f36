#include "snapshot/encoder/row_builder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/row_builder.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// The slots of a batch as masks of whole vectors, if they are dense enough for that to be quicker.
class DenseSlots {
 public:
  explicit DenseSlots(Indices slots) : first_slot_(slots.front() / 64 * 64) {
    const std::size_t slot_count = slots.back() + 1U - first_slot_;
    if (slot_count > std::min(kMaxSlotsPerRow * slots.size(), 64 * words_.size()) ||
        kLaneCount < 8) {
      return;
    }
    slot_count_ = slot_count;
    std::array<std::uint8_t, 64 * kMaxWordCount> flags;
    const std::size_t word_count = (slot_count + 63) / 64;
    std::fill_n(flags.begin(), 64 * word_count, 0);
    for (const std::size_t slot : slots) {
      flags[slot - first_slot_] = 1;
    }
    const hn::CappedTag<std::uint8_t, 64> tag;
    for (std::size_t word = 0; word < word_count; ++word) {
      std::uint64_t bits = 0;
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
        bits |= to_bits(tag, hn::LoadU(tag, &flags[64 * word + lane]) != hn::Zero(tag)) << lane;
      }
      words_[word] = bits;
    }
  }

  [[nodiscard]] bool is_usable() const { return slot_count_ != 0; }

  // Overwrites up to one vector after the rows.
  HWY_INLINE void compress_columns(const std::int32_t* first_column,
                                   const std::int32_t* second_column, std::int32_t* first_rows,
                                   std::int32_t* second_rows) const {
    for (std::size_t offset = 0, row = 0; offset < slot_count_; offset += kLaneCount) {
      const std::uint64_t bits = words_[offset / 64] >> offset % 64 & make_low_mask(kLaneCount);
      const std::size_t slot = first_slot_ + offset;
      store_words(compress_lanes(load_words(first_column + slot), bits), first_rows + row);
      store_words(compress_lanes(load_words(second_column + slot), bits), second_rows + row);
      row += static_cast<std::size_t>(std::popcount(bits));
    }
  }

 private:
  static constexpr std::size_t kLaneCount = hn::MaxLanes(UnsignedTag());
  static constexpr std::size_t kMaxSlotsPerRow = kLaneCount / 3;
  static constexpr std::size_t kMaxWordCount = 24;

  std::size_t first_slot_;
  std::size_t slot_count_ = 0;
  std::array<std::uint64_t, kMaxWordCount> words_;
};

HWY_INLINE void gather_rows(const std::int32_t* column, Indices slots,
                            std::int32_t* HWY_RESTRICT rows) {
  HWY_UNROLL(4)
  for (std::size_t row = 0; row < slots.size(); ++row) {
    std::int32_t value = column[slots[row]];
    asm("" : "+r"(value));  // Prevents assembling vectors, which takes more instructions.
    rows[row] = value;
  }
}

}  // namespace

void load_updates(const RecordFormat& format, const std::int32_t* words,
                  const std::int32_t* changes, Word age, Indices slots, const RecordRows& rows) {
  const std::size_t row_count = slots.size();
  // Vector loads would wait for scalar stores that have just been made.
  const DenseSlots dense_slots(slots);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const std::size_t first_word = format.values[index].column->first_word;
    if (dense_slots.is_usable()) {
      dense_slots.compress_columns(words + first_word, changes + first_word,
                                   rows.get_predictions(index), rows.get_residuals(index));
    } else {
      gather_rows(words + first_word, slots, rows.get_predictions(index));
      gather_rows(changes + first_word, slots, rows.get_residuals(index));
    }
  }
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    const ColumnPlan& column = *value.column;
    const Motion motion = column.motion;
    const Word mask = value.mask;
    // The window predicts no change for a motion that is not linear.
    const Word velocity_change = motion.is_linear ? 0 : motion.acceleration * age;
    if (!motion.is_linear && column.role == ColumnRole::kPosition) {
      auto* HWY_RESTRICT residuals = reinterpret_cast<Word*>(rows.get_residuals(index));
      const auto* velocities = reinterpret_cast<Word*>(rows.get_predictions(value.velocity_index));
      const Word velocity_mask = format.values[value.velocity_index].mask;
      for (std::size_t row = 0; row < row_count; ++row) {
        residuals[row] -=
            motion.compute_travel((velocities[row] - velocity_change) & velocity_mask, age);
      }
    }
    const Word offset = column.role == ColumnRole::kVelocity ? velocity_change : 0;
    const int unused_bits = std::countl_zero(mask);
    for (std::size_t row = 0; row < row_count; row += hn::Lanes(UnsignedTag())) {
      std::int32_t* const residual = rows.get_residuals(index) + row;
      std::int32_t* const prediction = rows.get_predictions(index) + row;
      const UnsignedVector differences =
          extend_lane_signs(load_words(residual) - broadcast(offset), unused_bits);
      store_words(differences, residual);
      store_words((load_words(prediction) - differences) & broadcast(mask), prediction);
    }
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(load_updates);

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

RecordRows RowBuilder::start_rows(std::size_t row_count, std::size_t age) {
  const RecordRows rows{words_.data(), kStride, row_count};
  std::fill_n(rows.get_ages(), row_count, static_cast<std::int32_t>(age));
  return rows;
}

RecordRows RowBuilder::build_updates(const RecordFormat& format, const World& world,
                                     const ChangeWindow& window, Indices slots) {
  const RecordRows rows = start_rows(slots.size(), window.get_age());
  HWY_DYNAMIC_DISPATCH(load_updates)
  (format, world.get_words().data(), window.get_residuals().data(),
   static_cast<Word>(window.get_age()), slots, rows);
  if (format.has_step_count) {
    estimate_step_counts(format, rows);
  }
  return rows;
}

void RowBuilder::add_previous_residuals(const RecordFormat& format, const ChangeWindow& previous,
                                        Indices slots) {
  const RecordRows rows{words_.data(), kStride, slots.size()};
  for (std::size_t index = 0; index < format.values.size(); ++index) {
    std::int32_t* const output = rows.get_predictions(format.values.size() + index);
    if (!format.values[index].has_history()) {
      std::fill_n(output, slots.size(), 0);
      continue;
    }
    const ColumnPlan& column = *format.values[index].column;
    const Word offset = column.motion.is_linear ? 0 : column.motion.acceleration;
    std::ranges::transform(slots, output, [&](std::size_t slot) {
      const auto change = static_cast<Word>(previous.get_residuals()[column.first_word + slot]);
      return extend_sign(change - offset, column.value_mask);
    });
  }
}

RecordRows RowBuilder::build_absolutes(const RecordFormat& format, const World& world,
                                       Indices slots) {
  const RecordRows rows = start_rows(slots.size(), 1);
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    std::fill_n(rows.get_predictions(index), slots.size(), 0);
    std::ranges::transform(slots, rows.get_residuals(index), [&](std::size_t slot) {
      return extend_sign(static_cast<Word>(world.get_words()[value.column->first_word + slot]),
                         value.mask);
    });
  }
  return rows;
}

RecordRows RowBuilder::build_spawns(const CodecPlan& plan, const TypePlan& type,
                                    const RecordFormat& format, const World& world,
                                    const ChangeWindow& window, const std::uint16_t* anchor_indices,
                                    Indices slots) {
  const RecordRows rows = build_absolutes(format, world, slots);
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

void find_update_candidates(const TypePlan& type, const RecordFormat& format, const World& world,
                            const ChangeWindow& window, MaskSpan slots) {
  bool has_changed = false;
  bool is_nonlinear = false;
  for (const ValueFormat& value : std::span(format.values).first(format.column_count)) {
    has_changed = has_changed || window.has_changed(*value.column);
    is_nonlinear = is_nonlinear || !value.column->motion.is_linear;
  }
  if (!has_changed && !is_nonlinear) {
    std::ranges::fill(slots, 0);
    return;
  }
  const ConstMaskSpan candidates =
      is_nonlinear ? world.get_alive_mask().get_words() : window.get_changes(kPublicChanges);
  std::ranges::transform(get_blocks(candidates, type.range),
                         get_blocks(window.get_replaced(window.get_age()), type.range),
                         slots.begin(), [](auto bits, auto replaced) { return bits & ~replaced; });
}

}  // namespace tickwire
#endif
