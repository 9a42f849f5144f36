#include "snapshot/format/record_format.h"

namespace tickwire {

ColumnSet get_spatial_columns(const TypePlan& type) {
  ColumnSet columns = 0;
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    columns |= ColumnSet{column.role != ColumnRole::kPlain || column.axis}
               << column.record_position;
  }
  return columns;
}

RecordFormat::RecordFormat(const TypePlan& type, RecordClass record_class, ColumnSet direct_columns)
    : is_addition(record_class < RecordClass::kFollowUp) {
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    if (!is_addition &&
        contains_column(direct_columns, column) != (record_class == RecordClass::kDirect)) {
      continue;
    }
    ValueFormat value{&column, column.value_mask};
    velocity_count += column.role == ColumnRole::kVelocity ? 1 : 0;
    if (column.role == ColumnRole::kPosition) {
      value.velocity_index = type.columns[column.motion.velocity_column].record_position;
    }
    values.push_back(value);
    is_linear = is_linear && column.motion.is_linear;
    type_columns |= std::uint64_t{1} << index;
  }
  column_count = values.size();
  has_step_count = !is_addition && record_class != RecordClass::kDirect && velocity_count != 0;
  is_owned = type.owner_column.has_value();
  values.resize(column_count + (has_step_count || record_class == RecordClass::kSpawn ? 1 : 0));
  source_count = values.size() * (record_class == RecordClass::kFollowUp ? 2 : 1);
}

RecordFormats::RecordFormats(const CodecPlan& plan) {
  for (const TypePlan& type : plan.types) {
    types_.push_back({.formats = {RecordFormat(type, RecordClass::kAbsolute, 0),
                                  RecordFormat(type, RecordClass::kSpawn, 0),
                                  RecordFormat(type, RecordClass::kFollowUp, 0),
                                  RecordFormat(type, RecordClass::kChained, 0), RecordFormat()}});
  }
}

bool RecordFormats::set_direct_columns(const TypePlan& type, ColumnSet columns) {
  TypeFormats& entry = types_[type.id.index];
  if (columns == entry.direct_columns) {
    return true;
  }
  const ColumnSet spatial = get_spatial_columns(type);
  if (static_cast<std::size_t>(std::bit_width(columns)) > type.public_columns.size() ||
      ((columns & spatial) != 0 && (columns & spatial) != spatial)) {
    return false;
  }
  entry.direct_columns = columns;
  for (const RecordClass record_class :
       {RecordClass::kFollowUp, RecordClass::kChained, RecordClass::kDirect}) {
    entry.formats[static_cast<std::size_t>(record_class)] = {type, record_class, columns};
  }
  return true;
}

bool RecordFormats::can_be_anchor(const TypePlan& type) const {
  const ColumnSet direct = get_direct_columns(type);
  return type.has_axes && (direct == 0 || (direct & get_spatial_columns(type)) == 0) &&
         !(type.owner_column && contains_column(direct, type.columns[*type.owner_column]));
}

Word Anchor::get_origin(const TypePlan& type, const ColumnPlan& column, const World& world,
                        std::size_t slot, Word spawn_age) const {
  const Motion& motion = column.motion;
  const Word velocity_change = motion.acceleration * spawn_age;
  if (column.role == ColumnRole::kVelocity) {
    return velocity_change;
  }
  if (type.owner_column && &column == &type.columns[*type.owner_column]) {
    return owner;
  }
  const Word start = column.axis ? position[*column.axis] : 0;
  if (column.role != ColumnRole::kPosition) {
    return start;
  }
  return start +
         motion.compute_travel(type.get_word(world, motion.velocity_column, slot) - velocity_change,
                               spawn_age);
}

Anchor read_anchor(const CodecPlan& plan, const World& world, std::size_t index, Word spawn_age) {
  const TypePlan& type = plan.get_type_at(index);
  const std::size_t slot = index - type.range.first_index;
  Anchor anchor{.owner = type.owner_column ? type.get_word(world, *type.owner_column, slot) : 0};
  for (std::size_t axis = 0; axis < type.axes.size(); ++axis) {
    anchor.position[axis] =
        type.axes[axis].extrapolate_back(world.get_words().data(), slot, spawn_age);
  }
  return anchor;
}

}  // namespace tickwire
