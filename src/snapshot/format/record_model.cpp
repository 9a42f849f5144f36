#include "snapshot/format/record_model.h"

namespace tickwire {
namespace {

constexpr unsigned kInputKindBits = 4;
constexpr unsigned kZeroFrequencyBits = 5;
constexpr unsigned kRadiusBits = 16;
constexpr unsigned kShiftBits = 4;
static_assert(kZeroFrequencies.size() == 1U << kZeroFrequencyBits);

// Fails `reader`, and returns 0, if the number exceeds `max_value`.
Word read_number(BitReader& reader, Word max_value = UINT32_MAX) {
  const std::uint64_t value = reader.read_golomb();
  if (value > max_value) {
    reader.fail();
    return 0;
  }
  return static_cast<Word>(value);
}

void write_signed(BitWriter& writer, std::int32_t value) {
  writer.write_golomb(static_cast<Word>(encode_zigzag(value)));
}

std::int32_t read_signed(BitReader& reader) {
  return static_cast<std::int32_t>(decode_zigzag(read_number(reader)));
}

// For a number with few significant bits.
void write_rounded(BitWriter& writer, std::int32_t value) {
  const auto shift = std::min<Word>(std::countr_zero(static_cast<Word>(value)), 15);
  write_signed(writer, value >> shift);
  if (value != 0) {
    writer.write_bits(shift, kShiftBits);
  }
}

std::int32_t read_rounded(BitReader& reader) {
  const std::int32_t value = read_signed(reader);
  return value == 0 ? 0 : value << reader.read_bits(kShiftBits);
}

void write_input(BitWriter& writer, ModelInput input) {
  writer.write_bits(static_cast<Word>(input.kind), kInputKindBits);
  if (input.kind != InputKind::kNone) {
    writer.write_golomb(input.source);
  }
}

ModelInput read_input(BitReader& reader, const RecordFormat& format, std::size_t value_index) {
  ModelInput input{static_cast<InputKind>(reader.read_bits(kInputKindBits))};
  if (input.kind != InputKind::kNone) {
    input.source = static_cast<std::uint8_t>(read_number(reader, kMaxSourceCount));
  }
  if (!is_input_available(input, format, value_index)) {
    reader.fail();
    return {};
  }
  return input;
}

void write_model(BitWriter& writer, const ValueModel& model) {
  write_input(writer, model.regressor);
  if (model.has_raw_sign()) {
    writer.write_bits(model.radius, kRadiusBits);
  }
  writer.write_golomb(model.threshold_count);
  if (model.threshold_count != 0) {
    write_input(writer, model.feature);
  }
  for (std::size_t index = 0; index < model.threshold_count; ++index) {
    writer.write_golomb(model.thresholds[index] - (index == 0 ? 0 : model.thresholds[index - 1]));
  }
  int previous_curve = Distribution().curve;
  for (std::size_t index = 0; index <= model.threshold_count; ++index) {
    const Leaf leaf = model.get_leaf(index);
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

ValueModel read_model(BitReader& reader, const RecordFormat& format, std::size_t value_index) {
  ValueModel model{.regressor = read_input(reader, format, value_index)};
  if (model.has_raw_sign()) {
    model.radius = static_cast<std::uint16_t>(reader.read_bits(kRadiusBits));
  }
  model.threshold_count = static_cast<std::uint16_t>(read_number(reader, kMaxLeafCount - 1));
  if (model.threshold_count != 0) {
    model.feature = read_input(reader, format, value_index);
  }
  for (std::size_t index = 0; index < model.threshold_count; ++index) {
    model.thresholds[index] = read_number(reader) + (index == 0 ? 0 : model.thresholds[index - 1]);
  }
  Word curve = Distribution().curve;
  for (std::size_t index = 0; index <= model.threshold_count; ++index) {
    Leaf leaf;
    leaf.slope = model.regressor.kind != InputKind::kNone ? read_rounded(reader) : 0;
    leaf.bias = read_rounded(reader);
    leaf.distribution.zero_frequency =
        kZeroFrequencies[static_cast<std::size_t>(reader.read_bits(kZeroFrequencyBits))];
    curve += static_cast<Word>(read_signed(reader));
    if (curve >= kCurveCount) {
      reader.fail();
      return {};
    }
    leaf.distribution.curve = static_cast<std::uint16_t>(curve);
    model.set_leaf(index, leaf);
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
      models[index].slopes[0] = 1 << kSlopeShift;
    }
    return models;
  }();
  const ValueFormat& value = format.values[value_index];
  return !format.is_addition && value.has_role(ColumnRole::kPosition)
             ? kPositionModels[value.velocity_index]
             : kPlainModel;
}

void write_table(BitWriter& writer, const RecordTable& table) {
  for (const ValueModel& model : table) {
    write_model(writer, model);
  }
}

void read_table(RangeReader& reader, const RecordFormat& format, RecordTable& table) {
  const auto max_bit_count = static_cast<Word>(8 * kMaxValueModelBytes * format.values.size());
  Word bit_count = reader.read_number(max_bit_count >> kTableSizeOrder) << kTableSizeOrder;
  bit_count |= reader.read_bits(kTableSizeOrder);
  std::array<Word, (kMaxValueCount * kMaxValueModelBytes + (1U << kTableSizeOrder)) / 4> words;
  for (Word first = 0; first < bit_count; first += 32) {
    words[first / 32] = reader.read_bits(std::min<Word>(bit_count - first, 32));
  }
  BitReader bits(std::as_bytes(std::span(words)).first((bit_count + 7) / 8));
  table.resize(format.values.size());
  for (std::size_t index = 0; index < table.size(); ++index) {
    table[index] = read_model(bits, format, index);
  }
  // An empty table has no bits.
  if (bit_count == 0) {
    table.clear();
  } else if (bits.get_bit_count() != bit_count) {
    reader.fail();
  }
}

}  // namespace tickwire
