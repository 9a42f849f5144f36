#include "snapshot/decoder/record_application.h"

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/decoder/record_application.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/motion-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// Replaces each symbol of `run` with `compute(value, row)`, where `value` is the remainder that the
// symbol stands for, plus `bias`.
template <class Function>
HWY_INLINE void transform_run(const SymbolBatch& batch, ValueRun& run, Word bias,
                              Function compute) {
  for (std::size_t row = 0; row < batch.indices.size(); row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector symbols = load_words(&run[row]);
    const UnsignedVector remainders =
        hn::ShiftRight<1>(symbols) ^ (broadcast(0) - (symbols & broadcast(1)));
    store_words(compute(remainders + broadcast(bias), row), &run[row]);
  }
}

// Decodes a value that has no regressor.
HWY_INLINE ValueRun& decode_plain_run(const SymbolBatch& batch, std::size_t value) {
  transform_run(batch, batch.runs[value],
                static_cast<Word>(batch.table.codes[value].predictor.bias),
                [](UnsignedVector values, std::size_t /*row*/) HWY_ATTR { return values; });
  return batch.runs[value];
}

// The vector form of Predictor::predict, without the bias.
HWY_INLINE UnsignedVector apply_slope(const Predictor predictor, UnsignedVector regressors) {
  return shift_right_signed(regressors * broadcast(static_cast<Word>(predictor.slope)) +
                                broadcast(predictor.get_rounding()),
                            broadcast(predictor.slope_shift));
}

// Calls `visit(word, row)` with the word of `column` for each object of the batch.
template <class Visitor>
HWY_INLINE void for_each_word(const SymbolBatch& batch, const ColumnPlan& column, World& view,
                              Visitor visit) {
  const auto first_word =
      static_cast<std::ptrdiff_t>(column.first_word - batch.type.range.first_index);
  std::int32_t* const words = WorldAccess::get_words(view).data();
  const std::uint16_t* const indices = batch.indices.data();
  const std::size_t row_count = batch.indices.size();
  HWY_UNROLL(4)
  for (std::size_t row = 0; row < row_count; ++row) {
    visit(words[first_word + indices[row]], row);
  }
}

HWY_INLINE void add_to_column(const SymbolBatch& batch, const ColumnPlan& column,
                              const ValueRun& residuals, World& view) {
  for_each_word(batch, column, view,
                [&, value_mask = column.value_mask](std::int32_t& word, std::size_t row) {
                  word = static_cast<std::int32_t>(
                      (static_cast<Word>(word) + static_cast<Word>(residuals[row])) & value_mask);
                });
}

HWY_INLINE void store_to_column(const SymbolBatch& batch, const ColumnPlan& column,
                                const ValueRun& values, World& view) {
  for_each_word(batch, column, view,
                [&, value_mask = column.value_mask](std::int32_t& word, std::size_t row) {
                  word = static_cast<std::int32_t>(static_cast<Word>(values[row]) & value_mask);
                });
}

HWY_INLINE bool store_generations(const SymbolBatch& batch, World& view) {
  const ValueRun& values = decode_plain_run(batch, kGenerationValue);
  const std::span generations = WorldAccess::get_generations(view);
  bool is_valid = batch.indices.back() - batch.type.range.first_index < batch.type.range.capacity;
  for (std::size_t row = 0; row < batch.indices.size(); ++row) {
    const auto generation = static_cast<std::uint16_t>(values[row]);
    generations[batch.indices[row]] = generation;
    is_valid &= generation != 0;
  }
  return is_valid;
}

// What a spawn record is relative to.
struct SpawnContext {
  ValueRun ages{};
  ValueRun keys{};
  std::array<ValueRun, 3> positions{};
};

HWY_INLINE bool read_anchors(const SymbolBatch& batch, const CodecPlan& plan,
                             std::span<const std::uint8_t> spawn_ages, const World& view,
                             SpawnContext& context) {
  const ValueRun& anchor_indices = decode_plain_run(batch, kContextValue);
  for (std::size_t row = 0; row < batch.indices.size(); ++row) {
    const auto anchor_index = static_cast<Word>(anchor_indices[row]);
    if (anchor_index >= spawn_ages.size() || !plan.get_type_at(anchor_index).has_axes) {
      return false;
    }
    const std::uint8_t age = spawn_ages[batch.indices[row]];
    const Anchor anchor = read_anchor(plan, view, anchor_index, age);
    context.ages[row] = age;
    context.keys[row] = static_cast<std::int32_t>(anchor.key);
    for (std::size_t axis = 0; axis < anchor.position.size(); ++axis) {
      context.positions[axis][row] = static_cast<std::int32_t>(anchor.position[axis]);
    }
  }
  return true;
}

}  // namespace

void update_objects(const SymbolBatch& batch, Word age, World& view) {
  ValueRun& weights = batch.runs[kContextValue];
  const Word first_weight = get_velocity_weight(batch.table.timing, age, 0);
  const Word weight_step = get_velocity_weight(batch.table.timing, age, 1) - first_weight;
  transform_run(batch, weights, static_cast<Word>(batch.table.codes[kContextValue].predictor.bias),
                [&](UnsignedVector change_ages, std::size_t /*row*/) HWY_ATTR {
                  return change_ages * broadcast(weight_step) + broadcast(first_weight);
                });
  // By position column: the value that holds the residuals of its velocity, which comes before it.
  std::array<std::uint8_t, kMaxColumnsPerType> velocity_values;
  std::uint8_t value = kFirstColumnValue;
  for (const std::uint8_t index : batch.type.public_columns) {
    const ColumnPlan& column = batch.type.columns[index];
    const ValueCode& code = batch.table.codes[value];
    const Predictor predictor = code.predictor;
    ValueRun& run = batch.runs[value];
    if (column.role == ColumnRole::kVelocity) {
      velocity_values[column.motion.position_column] = value;
    }
    if (predictor.slope == 0 || column.role == ColumnRole::kPlain) {
      decode_plain_run(batch, value);
    } else if (column.role == ColumnRole::kVelocity) {
      ValueRun& predicted = batch.runs[kGenerationValue];  // No update has a generation.
      for_each_word(batch, column, view,
                    [&](std::int32_t word, std::size_t row) { predicted[row] = word; });
      transform_run(batch, run, static_cast<Word>(predictor.bias),
                    [&](UnsignedVector values, std::size_t row) HWY_ATTR {
                      return values +
                             apply_slope(predictor, load_words(&predicted[row]) * broadcast(age));
                    });
    } else {
      const ValueRun& residuals = batch.runs[velocity_values[index]];
      const int unused_bits =
          std::countl_zero(batch.type.columns[column.motion.velocity_column].value_mask);
      transform_run(batch, run, static_cast<Word>(predictor.bias),
                    [&](UnsignedVector values, std::size_t row) HWY_ATTR {
                      return values +
                             apply_slope(predictor, extend_lane_signs(load_words(&residuals[row]),
                                                                      unused_bits) *
                                                        load_words(&weights[row]));
                    });
    }
    if (code.usage != Usage::kConstant || predictor != Predictor{}) {
      add_to_column(batch, column, run, view);
    }
    ++value;
  }
}

bool set_objects(const SymbolBatch& batch, World& view) {
  std::size_t value = kFirstColumnValue;
  for (const std::uint8_t index : batch.type.public_columns) {
    store_to_column(batch, batch.type.columns[index], decode_plain_run(batch, value++), view);
  }
  return store_generations(batch, view);
}

bool spawn_objects(const SymbolBatch& batch, const CodecPlan& plan,
                   std::span<const std::uint8_t> spawn_ages, World& view) {
  SpawnContext context;
  if (!read_anchors(batch, plan, spawn_ages, view, context)) {
    return false;
  }
  std::array<std::uint8_t, kMaxColumnsPerType> velocity_values;
  std::uint8_t value = kFirstColumnValue;
  for (const std::uint8_t index : batch.type.public_columns) {
    const ColumnPlan& column = batch.type.columns[index];
    const Motion& motion = column.motion;
    const Predictor predictor = batch.table.codes[value].predictor;
    if (column.role == ColumnRole::kVelocity) {
      velocity_values[motion.position_column] = value;
    }
    ValueRun& run = batch.runs[value++];
    transform_run(batch, run, static_cast<Word>(predictor.bias),
                  [&](UnsignedVector values, std::size_t row) HWY_ATTR {
                    const UnsignedVector ages = load_words(&context.ages[row]);
                    if (column.axis) {
                      values = values + load_words(&context.positions[*column.axis][row]);
                    }
                    if (column.role == ColumnRole::kPosition) {
                      const UnsignedVector velocities =
                          load_words(&batch.runs[velocity_values[index]][row]) -
                          broadcast(motion.acceleration) * ages;
                      values = values + apply_slope(predictor, velocities) +
                               compute_travels(motion, velocities, ages);
                    } else if (column.role == ColumnRole::kVelocity) {
                      values = values + broadcast(motion.acceleration) * ages;
                    } else {
                      values = values + apply_slope(predictor, load_words(&context.keys[row]));
                    }
                    return values & broadcast(column.value_mask);
                  });
    store_to_column(batch, column, run, view);
  }
  return store_generations(batch, view);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(update_objects);
HWY_EXPORT(set_objects);
HWY_EXPORT(spawn_objects);

void apply_updates(const SymbolBatch& batch, Word age, World& view) {
  HWY_DYNAMIC_DISPATCH(update_objects)(batch, age, view);
}

bool apply_absolutes(const SymbolBatch& batch, World& view) {
  return HWY_DYNAMIC_DISPATCH(set_objects)(batch, view);
}

bool apply_spawns(const SymbolBatch& batch, const CodecPlan& plan,
                  std::span<const std::uint8_t> spawn_ages, World& view) {
  return HWY_DYNAMIC_DISPATCH(spawn_objects)(batch, plan, spawn_ages, view);
}

}  // namespace tickwire
#endif
