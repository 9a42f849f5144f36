#include "snapshot/record_application.h"

#include "world/world_access.h"

namespace tickwire {
namespace {

using Run = std::span<Word, kUpdateRowCount>;

std::int32_t* get_values(World& view, const ColumnPlan& column) {
  return WorldAccess::get_words(view).data() + column.first_word;
}

// Replaces `remainders` with the regressors of the position.
void update_velocities(std::int32_t* values, Word value_mask, Predictor predictor, Word age,
                       std::span<const std::uint32_t> slots, Run weights, Run remainders) {
  for (std::size_t row = 0; row < slots.size(); ++row) {
    const auto predicted = static_cast<Word>(values[slots[row]]);
    const Word residual = remainders[row] + predictor.predict(predicted * age);
    values[slots[row]] = static_cast<std::int32_t>((predicted + residual) & value_mask);
    remainders[row] = static_cast<Word>(extend_sign(residual, value_mask)) * weights[row];
  }
}

void update_values(std::int32_t* values, Word value_mask, Predictor predictor,
                   std::span<const std::uint32_t> slots, Run regressors, Run remainders) {
  std::array<Word, kUpdateRowCount> residuals;
  for (std::size_t row = 0; row < slots.size(); ++row) {
    residuals[row] = remainders[row] + predictor.predict(regressors[row]);
  }
  for (std::size_t row = 0; row < slots.size(); ++row) {
    values[slots[row]] = static_cast<std::int32_t>(
        (static_cast<Word>(values[slots[row]]) + residuals[row]) & value_mask);
  }
}

}  // namespace

void apply_updates(const TypePlan& type, const RecordTable& table, Word age,
                   std::span<const std::uint32_t> slots, UpdateRows& rows, World& view) {
  const auto get_run = [&](std::size_t value) {
    return Run(&rows[value * kUpdateRowCount], kUpdateRowCount);
  };
  const Run weights = get_run(kContextValue);
  const Word change_age_bias = table.codes[kContextValue].predictor.predict(0);
  for (Word& weight : weights) {
    weight = get_velocity_weight(table.timing, age, weight + change_age_bias);
  }
  // No update has a generation, so that run is zero, like the regressor of a plain column.
  std::array<std::uint8_t, kMaxColumnsPerType> regressor_values;
  regressor_values.fill(kGenerationValue);
  std::uint8_t value_index = kFirstColumnValue;
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    const ValueCode& code = table.codes[value_index];
    if (column.role == ColumnRole::kVelocity) {
      update_velocities(get_values(view, column), column.value_mask, code.predictor, age, slots,
                        weights, get_run(value_index));
      regressor_values[column.motion.position_column] = value_index;
    } else if (code.usage != Usage::kConstant || code.predictor != Predictor{}) {
      update_values(get_values(view, column), column.value_mask, code.predictor, slots,
                    get_run(regressor_values[index]), get_run(value_index));
    }
    ++value_index;
  }
}

void apply_absolute(const TypePlan& type, const RecordTable& table, std::size_t slot,
                    const RecordValues& remainders, World& view) {
  std::size_t value_index = kFirstColumnValue;
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    const Word value =
        remainders[value_index] + static_cast<Word>(table.codes[value_index].predictor.bias);
    get_values(view, column)[slot] = static_cast<std::int32_t>(value & column.value_mask);
    ++value_index;
  }
}

void apply_spawn(const TypePlan& type, const RecordTable& table, std::size_t slot, Word spawn_age,
                 const Anchor& anchor, const RecordValues& remainders, World& view) {
  std::size_t value_index = kFirstColumnValue;
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    const Motion& motion = column.motion;
    const Predictor& predictor = table.codes[value_index].predictor;
    Word value = remainders[value_index++] + (column.axis ? anchor.position[*column.axis] : 0);
    if (column.role == ColumnRole::kPosition) {
      const Word velocity =
          type.get_word(view, motion.velocity_column, slot) - motion.acceleration * spawn_age;
      value += predictor.predict(velocity) + motion.compute_travel(velocity, spawn_age);
    } else if (column.role == ColumnRole::kVelocity) {
      value += static_cast<Word>(predictor.bias) + motion.acceleration * spawn_age;
    } else {
      value += predictor.predict(anchor.key);
    }
    get_values(view, column)[slot] = static_cast<std::int32_t>(value & column.value_mask);
  }
}

}  // namespace tickwire
