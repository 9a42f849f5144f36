#include "snapshot/decoder/delta_reader.h"

#include "snapshot/decoder/record_reader.h"
#include "snapshot/decoder/view_prediction.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Overwrites a column of the view with that of `source`, and with zeros in free slots.
void copy_column(const TypePlan& type, const ColumnPlan& column, const World& source, World& view) {
  const std::uint16_t* HWY_RESTRICT generations =
      WorldAccess::get_generations(view).data() + type.range.first_index;
  const std::int32_t* HWY_RESTRICT input = source.get_words().data() + column.first_word;
  std::int32_t* HWY_RESTRICT output = WorldAccess::get_words(view).data() + column.first_word;
  const std::size_t stride = type.range.stride;
  for (std::size_t slot = 0; slot < stride; ++slot) {
    output[slot] = input[slot] & (generations[slot] != 0 ? -1 : 0);
  }
}

// Predicts the direct and private columns of all objects from the baseline.
void predict_from_baseline(const PayloadTarget& target, const World& baseline) {
  const auto age = static_cast<Word>(target.view.get_tick() - baseline.get_tick());
  for (const TypePlan& type : target.plan.types) {
    const RecordFormat& format = target.log.formats.get_format(type, RecordClass::kDirect);
    for (const ValueFormat& value : format.values) {
      copy_column(type, *value.column, baseline, target.view);
    }
    if (format.velocity_count != 0) {
      advance_objects(type, age, target.view);
    }
    for (const std::uint8_t column : type.private_columns) {
      copy_column(type, type.columns[column], baseline, target.view);
    }
  }
}

// The same for one object, from the public `values` that it was added with, `age` ticks ago.
void predict_from_addition(const PayloadTarget& target, const TypePlan& type, std::size_t slot,
                           Word age, const std::int32_t* values) {
  const std::span words = WorldAccess::get_words(target.view);
  for (const ValueFormat& value :
       target.log.formats.get_format(type, RecordClass::kDirect).values) {
    const ColumnPlan& column = *value.column;
    auto word = static_cast<Word>(values[column.record_position]);
    if (column.role == ColumnRole::kVelocity) {
      word += column.motion.acceleration * age;
    } else if (column.role == ColumnRole::kPosition) {
      word += column.motion.compute_travel(static_cast<Word>(values[value.velocity_index]), age);
    }
    words[column.first_word + slot] = static_cast<std::int32_t>(word & value.mask);
  }
  for (const std::uint8_t column : type.private_columns) {
    words[type.columns[column].first_word + slot] = 0;
  }
}

// Removes the objects that chunks have added since `baseline` from `kept`, and predicts each from
// its last addition. Lists the recent additions, the newest first.
void predict_from_additions(const PayloadTarget& target, Tick baseline, MaskSpan kept) {
  const ChunkLog& log = target.log;
  const std::span boundaries = log.find_boundaries(baseline);
  const std::int32_t* values = log.added_values.data() + log.added_values.size();
  std::size_t entry = log.additions.size();
  target.scratch.recent_additions.clear();
  for (std::size_t position = boundaries.size() - 1; position > 0; --position) {
    const auto age = static_cast<std::uint16_t>(target.view.get_tick() - boundaries[position].tick);
    while (entry != boundaries[position - 1].addition_end) {
      const std::uint16_t index = log.additions[--entry];
      const TypePlan& type = target.plan.get_type_at(index);
      values -= type.public_columns.size();
      if (!test_bit(kept, index)) {
        continue;
      }
      kept[index / 64] ^= std::uint64_t{1} << (index % 64);
      predict_from_addition(target, type, index - type.range.first_index, age, values);
      if (age != 0 && log.formats.get_direct_columns(type) != 0) {
        target.scratch.recent_additions.push_back({index, age});
      }
    }
  }
}

void read_departures(BitReader& reader, const PayloadTarget& target) {
  while (const std::optional index = read_listed_index(reader, target.plan.layout->index_count)) {
    target.notes.departed.set(*index);
    target.notes.departed_generations[*index] =
        static_cast<std::uint16_t>(reader.read_golomb(kGenerationOrder));
  }
}

void read_private_columns(BitReader& reader, const PayloadTarget& target) {
  World& view = target.view;
  while (const std::optional index = read_listed_index(reader, target.plan.layout->index_count)) {
    if (!view.get_alive_mask().test(*index)) {
      reader.fail();
      return;
    }
    const TypePlan& type = target.plan.get_type_at(*index);
    for (const std::uint8_t column_index : type.private_columns) {
      const ColumnPlan& column = type.columns[column_index];
      const std::size_t start = reader.get_bit_count();
      const std::int64_t change =
          reader.read_bool() ? reader.read_signed_golomb(kPrivateValueOrder) : 0;
      std::int32_t& value =
          WorldAccess::get_words(view)[column.first_word + *index - type.range.first_index];
      value = static_cast<std::int32_t>((value + change) & column.value_mask);
      if (target.usage != nullptr) {
        target.usage->add_bits(type, &column, RecordKind::kPrivate,
                               static_cast<double>(reader.get_bit_count() - start));
      }
    }
    if (target.usage != nullptr) {
      target.usage->add_record(type, RecordKind::kPrivate, 1);
    }
  }
}

// Removes the objects that have no record from `objects`.
void read_direct_subset(RangeReader& reader, const CodecPlan& plan, MaskSpan objects) {
  std::array<bool, kMaxTypeCount> is_inverted{};
  for (const TypePlan& type : plan.types) {
    is_inverted[type.id.index] =
        !is_empty(get_blocks(objects, type.range)) && reader.read_bits(1) != 0;
  }
  std::array<std::uint64_t, kMaxBlockCount> listed;
  std::fill_n(listed.begin(), objects.size(), 0);
  read_explicit_subset(reader, plan, objects, [&](std::size_t index) { set_bit(listed, index); });
  for (std::size_t block = 0; block < objects.size(); ++block) {
    objects[block] =
        listed[block] ^ (is_inverted[plan.layout->block_types[block].index] ? objects[block] : 0);
  }
}

// Overwrites `kept`.
void read_direct_section(RangeReader& reader, const PayloadTarget& target, Tick baseline,
                         MaskSpan kept) {
  const ChunkLog& log = target.log;
  RecordReader records(reader, log.formats, log.tables, target.view, target.usage, 1);
  bool has_direct_columns = false;
  for (const TypePlan& type : target.plan.types) {
    if (log.formats.get_direct_columns(type) == 0) {
      std::ranges::fill(get_blocks(kept, type.range), 0);
    } else {
      has_direct_columns = has_direct_columns || type.range.stride != 0;
    }
  }
  if (!has_direct_columns) {
    return;
  }
  const double start = target.usage != nullptr ? reader.count_bits() : 0;
  if (reader.read_flag(kDirectSubsetProbability)) {
    read_direct_subset(reader, target.plan, kept);
  }
  if (target.usage != nullptr) {
    target.usage->index_bits += reader.count_bits() - start;
  }
  const auto baseline_age = static_cast<Word>(target.view.get_tick() - baseline);
  for (const TypePlan& type : target.plan.types) {
    for_each_bit(get_blocks(kept, type.range), [&](std::size_t slot) {
      records.apply_update(type, RecordClass::kDirect, baseline_age, slot);
    });
  }
  const std::span recent_additions(target.scratch.recent_additions);
  const bool has_flags = !recent_additions.empty() && reader.read_flag(kDirectSubsetProbability);
  FlagModel is_updated;
  for (const auto [index, age] : recent_additions) {
    if (!has_flags || reader.read_flag(is_updated)) {
      const TypePlan& type = target.plan.get_type_at(index);
      records.apply_update(type, RecordClass::kDirect, age, index - type.range.first_index);
    }
  }
}

}  // namespace

bool apply_delta_sections(ByteSpan input, PlayerIndex viewer, const World* baseline,
                          const PayloadTarget& target) {
  std::array<std::uint64_t, kMaxBlockCount> kept;
  if (baseline != nullptr) {
    std::ranges::copy(target.view.get_alive_mask().get_words(), kept.begin());
    predict_from_baseline(target, *baseline);
    predict_from_additions(target, baseline->get_tick(), kept);
  }
  BitReader bits(input);
  if (bits.read_bool()) {
    const auto avatar = std::bit_cast<ObjectId>(static_cast<Word>(bits.read_bits(kAvatarBits)));
    target.view.set_viewer(viewer, {avatar, static_cast<GroupId>(bits.read_bits(kGroupBits))});
  }
  if (target.is_standalone && baseline != nullptr) {
    read_departures(bits, target);
  }
  read_private_columns(bits, target);
  if (!bits.is_ok()) {
    return false;
  }
  RangeReader reader(input.subspan((bits.get_bit_count() + 7) / 8));
  if (baseline != nullptr) {
    read_direct_section(reader, target, baseline->get_tick(),
                        std::span(kept).first(target.plan.block_count));
  }
  return reader.is_complete();
}

}  // namespace tickwire
