#include "match/rewind_history.h"

#include <algorithm>

#include "world/fields.h"

namespace tickwire {
namespace {

constexpr int kFractionScale = 256;

int find_wrap_bits(const Schema& schema, Column column) {
  const FieldInfo* const field = find_field(schema.get_type(column.type), column);
  return field == nullptr ? 0 : field->options.wrap_bits;
}

}  // namespace

RewindHistory::RewindHistory(std::shared_ptr<const WorldLayout> layout, int tick_rate)
    : layout_(std::move(layout)),
      tick_capacity_(static_cast<std::size_t>(kRewindDuration * tick_rate / 1s) + 1) {
  for (const TypeInfo& type : layout_->schema->get_types()) {
    const std::size_t stride = layout_->ranges[type_offsets_.size()].stride;
    type_offsets_.push_back(record_size_);
    record_size_ += type.options.rewindable ? (type.column_count + 1) * stride : 0;
  }
  records_.resize(record_size_ * tick_capacity_);
}

void RewindHistory::record(const World& world) {
  newest_tick_ = world.get_tick();
  const auto record = std::span(records_).subspan(newest_tick_ % tick_capacity_ * record_size_);
  for (std::size_t index = 0; index < type_offsets_.size(); ++index) {
    const TypeId type{static_cast<std::uint8_t>(index)};
    const TypeInfo& info = world.get_schema().get_type(type);
    if (!info.options.rewindable) {
      continue;
    }
    const TypeRange& range = world.get_range(type);
    const auto words =
        world.get_words().subspan(range.first_word, info.column_count * range.stride);
    std::ranges::copy(words, record.subspan(type_offsets_[index]).begin());
    const auto generations = record.subspan(type_offsets_[index] + words.size(), range.stride);
    std::ranges::fill(generations, 0);
    world.for_each(type,
                   [&](ObjectId id) { generations[id.index - range.first_index] = id.generation; });
  }
}

ViewTime RewindHistory::clamp_time(ViewTime time) const {
  const Tick oldest_tick = newest_tick_ - std::min<Tick>(newest_tick_, tick_capacity_ - 1);
  const Tick to_tick = std::clamp(time.to_tick, oldest_tick, newest_tick_);
  const Tick from_tick = std::clamp(time.from_tick, oldest_tick, to_tick);
  return {from_tick, to_tick, from_tick == to_tick ? std::uint8_t{0} : time.fraction};
}

std::optional<RewindHistory::Samples> RewindHistory::find_samples(ViewTime time, ObjectId id,
                                                                  Column column) const {
  const TypeInfo& type = layout_->schema->get_type(column.type);
  if (!type.options.rewindable) {
    fail_missing_option(type, "TickContext::rewind", "rewindable");
  }
  const TypeRange& range = layout_->ranges[column.type.index];
  const std::size_t slot = id.index - range.first_index;
  if (id.is_null() || slot >= range.stride) {
    return std::nullopt;
  }
  time = clamp_time(time);
  const auto read_word = [&](Tick tick, std::size_t column_index) {
    return records_[tick % tick_capacity_ * record_size_ + type_offsets_[column.type.index] +
                    column_index * range.stride + slot];
  };
  if (read_word(time.to_tick, type.column_count) != id.generation) {
    return std::nullopt;
  }
  const bool is_continuous =
      read_word(time.from_tick, type.column_count) == id.generation &&
      (!type.teleport_field || read_word(time.from_tick, type.teleport_field->index) ==
                                   read_word(time.to_tick, type.teleport_field->index));
  return Samples{read_word(is_continuous ? time.from_tick : time.to_tick, column.index),
                 read_word(time.to_tick, column.index), time.fraction};
}

std::optional<std::int32_t> RewindHistory::rewind(ViewTime time, ObjectId id,
                                                  IntField field) const {
  const std::optional<Samples> samples = find_samples(time, id, field);
  if (!samples) {
    return std::nullopt;
  }
  std::int64_t difference = std::int64_t{samples->to} - samples->from;
  std::int64_t value_mask = -1;
  if (const int wrap_bits = find_wrap_bits(*layout_->schema, field); wrap_bits != 0) {
    // Takes the shorter way around.
    value_mask = (std::int64_t{1} << wrap_bits) - 1;
    const std::int64_t half_range = value_mask / 2 + 1;
    difference = ((difference + half_range) & value_mask) - half_range;
  }
  return static_cast<std::int32_t>(
      (samples->from + difference * samples->fraction / kFractionScale) & value_mask);
}

std::optional<float> RewindHistory::rewind(ViewTime time, ObjectId id, FloatField field) const {
  const std::optional<Samples> samples = find_samples(time, id, field);
  if (!samples) {
    return std::nullopt;
  }
  const float from = field.dequantize(samples->from);
  const float to = field.dequantize(samples->to);
  return from + (to - from) * (static_cast<float>(samples->fraction) / kFractionScale);
}

void RewindHistory::save(ByteWriter& writer) const {
  writer.write_bytes(std::as_bytes(std::span(records_)));
}

void RewindHistory::load(ByteReader& reader, Tick newest_tick) {
  newest_tick_ = newest_tick;
  const auto destination = std::as_writable_bytes(std::span(records_));
  std::ranges::copy(reader.read_bytes(destination.size()), destination.begin());
}

}  // namespace tickwire
