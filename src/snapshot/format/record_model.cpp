#include "snapshot/format/record_model.h"

namespace tickwire {
namespace {

constexpr unsigned kInputKindBits = 4;
constexpr unsigned kZeroFrequencyBits = 5;
constexpr unsigned kRadiusBits = 16;
constexpr unsigned kShiftBits = 4;
static_assert(kZeroFrequencies.size() == 1U << kZeroFrequencyBits);

void write_signed(RangeWriter& writer, std::int32_t value) {
  writer.write_number(static_cast<Word>(encode_zigzag(value)));
}

std::int32_t read_signed(RangeReader& reader) {
  return static_cast<std::int32_t>(decode_zigzag(reader.read_number()));
}

// For a number with few significant bits.
void write_rounded(RangeWriter& writer, std::int32_t value) {
  const auto shift = std::min<Word>(std::countr_zero(static_cast<Word>(value)), 15);
  write_signed(writer, value >> shift);
  if (value != 0) {
    writer.write_bits(shift, kShiftBits);
  }
}

std::int32_t read_rounded(RangeReader& reader) {
  const std::int32_t value = read_signed(reader);
  return value == 0 ? 0 : value << reader.read_bits(kShiftBits);
}

void write_input(RangeWriter& writer, ModelInput input) {
  writer.write_bits(static_cast<Word>(input.kind), kInputKindBits);
  if (input.kind != InputKind::kNone) {
    writer.write_number(input.source);
  }
}

ModelInput read_input(RangeReader& reader, const RecordFormat& format, std::size_t value_index) {
  ModelInput input{static_cast<InputKind>(reader.read_bits(kInputKindBits))};
  if (input.kind != InputKind::kNone) {
    input.source = static_cast<std::uint8_t>(reader.read_number(kMaxSourceCount));
  }
  if (!is_input_available(input, format, value_index)) {
    reader.fail();
    return {};
  }
  return input;
}

void write_model(RangeWriter& writer, const ValueModel& model) {
  write_input(writer, model.regressor);
  if (model.has_raw_sign()) {
    writer.write_bits(model.radius, kRadiusBits);
  }
  writer.write_number(model.threshold_count);
  if (model.threshold_count != 0) {
    write_input(writer, model.feature);
  }
  for (std::size_t index = 0; index < model.threshold_count; ++index) {
    writer.write_number(model.thresholds[index] - (index == 0 ? 0 : model.thresholds[index - 1]));
  }
  int previous_curve = Distribution().curve;
  for (const Leaf& leaf : std::span(model.leaves).first(model.threshold_count + 1U)) {
    if (model.regressor.kind != InputKind::kNone) {
      write_rounded(writer, leaf.slope);
    }
    write_rounded(writer, leaf.bias);
    const auto frequency = std::ranges::find(kZeroFrequencies, leaf.distribution.zero_frequency);
    writer.write_bits(static_cast<Word>(frequency - kZeroFrequencies.begin()), kZeroFrequencyBits);
    const int curve = leaf.distribution.curve;
    write_signed(writer, curve - std::exchange(previous_curve, curve));
  }
}

ValueModel read_model(RangeReader& reader, const RecordFormat& format, std::size_t value_index) {
  ValueModel model{.regressor = read_input(reader, format, value_index)};
  if (model.has_raw_sign()) {
    model.radius = static_cast<std::uint16_t>(reader.read_bits(kRadiusBits));
  }
  model.threshold_count = static_cast<std::uint16_t>(reader.read_number(kMaxLeafCount - 1));
  if (model.threshold_count != 0) {
    model.feature = read_input(reader, format, value_index);
  }
  for (std::size_t index = 0; index < model.threshold_count; ++index) {
    model.thresholds[index] = reader.read_number() + (index == 0 ? 0 : model.thresholds[index - 1]);
  }
  Word curve = Distribution().curve;
  for (Leaf& leaf : std::span(model.leaves).first(model.threshold_count + 1U)) {
    leaf.slope = model.regressor.kind != InputKind::kNone ? read_rounded(reader) : 0;
    leaf.bias = read_rounded(reader);
    leaf.distribution.zero_frequency = kZeroFrequencies[reader.read_bits(kZeroFrequencyBits)];
    curve += static_cast<Word>(read_signed(reader));
    if (curve >= kCurveCount) {
      reader.fail();
      return {};
    }
    leaf.distribution.curve = static_cast<std::uint16_t>(curve);
  }
  return model;
}

}  // namespace

bool is_input_available(ModelInput input, const RecordFormat& format, std::size_t value_index) {
  const ValueFormat& value = format.values[value_index];
  const bool is_own_velocity =
      value.has_role(ColumnRole::kPosition) && input.source == value.velocity_index;
  switch (input.kind) {
    case InputKind::kNone:
      return true;
    case InputKind::kPrediction:
    case InputKind::kDrift:
      return input.source < format.source_count;
    case InputKind::kSpeed:
      return input.source == 0 && format.velocity_count >= 2;
    case InputKind::kResidual:
    case InputKind::kContent:
    case InputKind::kComplement:
      return format.is_coded_before(input.source, value_index);
    case InputKind::kTravel:
      return is_own_velocity;
  }
  return false;
}

const ValueModel& get_default_model(const RecordFormat& format, std::size_t value_index) {
  static constexpr ValueModel kPlainModel{};
  // By the index of the velocity, whose residual explains most of the position's.
  static constexpr auto kPositionModels = [] {
    std::array<ValueModel, kMaxValueCount> models{};
    for (std::size_t index = 0; index < models.size(); ++index) {
      models[index].regressor = {InputKind::kTravel, static_cast<std::uint8_t>(index)};
      models[index].leaves[0].slope = 1 << kSlopeShift;
    }
    return models;
  }();
  const ValueFormat& value = format.values[value_index];
  return !format.is_addition && value.has_role(ColumnRole::kPosition)
             ? kPositionModels[value.velocity_index]
             : kPlainModel;
}

void write_table(RangeWriter& writer, const RecordTable& table) {
  for (const ValueModel& model : table) {
    write_model(writer, model);
  }
}

void read_table(RangeReader& reader, const RecordFormat& format, RecordTable& table) {
  table.resize(format.values.size());
  for (std::size_t index = 0; index < table.size(); ++index) {
    table[index] = read_model(reader, format, index);
  }
}

}  // namespace tickwire
