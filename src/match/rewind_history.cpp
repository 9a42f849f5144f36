#include "match/rewind_history.h"

#include <algorithm>
#include <stdexcept>

#include "world/field_difference.h"

namespace tickwire {
namespace {

constexpr int kFractionScale = 256;

const FieldInfo& require_field(const Schema& schema, Column column) {
  const FieldInfo* const field = find_field(schema.get_type(column.type), column);
  if (field == nullptr) {
    throw std::logic_error("TickContext::rewind: the field is not part of the match's schema");
  }
  return *field;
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
  records_.resize(tick_capacity_);
  std::ranges::generate(records_, [this] { return std::make_shared<Record>(record_size_); });
}

RewindHistory::Record& RewindHistory::get_writable_record(std::size_t index) {
  if (records_[index].use_count() > 1) {
    records_[index] = std::make_shared<Record>(record_size_);
  }
  // use_count does not synchronize with the thread that released the last copy. The release of this
  // temporary does.
  return *std::shared_ptr(records_[index]);
}

void RewindHistory::record(const World& world) {
  newest_tick_ = world.get_tick();
  const auto record = std::span(get_writable_record(newest_tick_ % tick_capacity_));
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
  if (from_tick == to_tick) {
    return {from_tick, to_tick, 0};
  }
  if (to_tick != time.to_tick) {
    return {from_tick, to_tick, time.fraction};
  }
  // If the interval has become shorter, the same time has a smaller fraction.
  const double remaining_fraction = (kFractionScale - time.fraction) *
                                    static_cast<double>(to_tick - time.from_tick) /
                                    static_cast<double>(to_tick - from_tick);
  return {from_tick, to_tick,
          static_cast<std::uint8_t>(std::max(0.0, kFractionScale - remaining_fraction))};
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
    return (*records_[tick % tick_capacity_])[type_offsets_[column.type.index] +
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
  const FieldInfo& info = require_field(*layout_->schema, field);
  const auto difference =
      static_cast<std::int64_t>(subtract_stored_values(info, samples->to, samples->from));
  return static_cast<std::int32_t>(
      (samples->from + difference * samples->fraction / kFractionScale) & get_value_mask(info));
}

std::optional<float> RewindHistory::rewind(ViewTime time, ObjectId id, FloatField field) const {
  const std::optional<Samples> samples = find_samples(time, id, field);
  if (!samples) {
    return std::nullopt;
  }
  const double difference =
      subtract_stored_values(require_field(*layout_->schema, field), samples->to, samples->from);
  if (difference == 0) {
    return field.dequantize(samples->to);
  }
  // Replays depend on the rounding of floats here. Halving is exact, and avoids an overflow.
  const float half_offset =
      static_cast<float>(difference / 2) * (static_cast<float>(samples->fraction) / kFractionScale);
  return static_cast<float>(field.dequantize(samples->from) + 2.0 * half_offset);
}

void RewindHistory::save(ByteWriter& writer) const {
  for (const std::shared_ptr<Record>& record : records_) {
    writer.write_bytes(std::as_bytes(std::span(*record)));
  }
}

void RewindHistory::load(ByteReader& reader, Tick newest_tick) {
  newest_tick_ = newest_tick;
  for (std::size_t index = 0; index < tick_capacity_; ++index) {
    const auto destination = std::as_writable_bytes(std::span(get_writable_record(index)));
    std::ranges::copy(reader.read_bytes(destination.size()), destination.begin());
  }
}

}  // namespace tickwire
