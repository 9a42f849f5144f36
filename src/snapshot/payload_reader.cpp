#include "snapshot/payload_reader.h"

#include <algorithm>

#include "snapshot/payload_format.h"
#include "snapshot/subset_reader.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

using MaskStorage = std::array<std::uint64_t, kMaxBlockCount>;
using Remainders = std::array<Word, kMaxValueCount>;

class SectionReader {
 public:
  SectionReader(BitReader& reader, const PayloadTarget& target)
      : reader_(reader),
        target_(target),
        plan_(target.plan),
        view_(target.view),
        words_(WorldAccess::get_words(target.view)),
        alive_(WorldAccess::get_alive_mask(target.view).get_words()) {}

  void read_sections() {
    target_.notes.has_baseline = target_.age != 0;
    std::ranges::fill(target_.notes.spawned.get_words(), 0);
    std::ranges::fill(target_.notes.departed.get_words(), 0);
    if (target_.age == 0) {
      read_absolutes();
    } else {
      read_removals();
      for (const TypePlan& type : plan_.types) {
        read_updates(type);
      }
      read_absolutes();
      read_spawns();
      read_departures();
    }
    if (plan_.has_private_columns) {
      read_private_columns();
    }
  }

 private:
  // The result is valid until the next call.
  ConstMaskSpan read_members(ConstMaskSpan set) {
    const std::size_t start = reader_.get_bit_count();
    const MaskSpan subset = std::span(subset_).first(set.size());
    read_subset(reader_, set, subset);
    if (target_.usage != nullptr) {
      target_.usage->index_bits += reader_.get_bit_count() - start;
    }
    return reader_.is_ok() ? subset : ConstMaskSpan();
  }

  ConstMaskSpan read_members_outside_view() {
    MaskStorage set;
    std::ranges::transform(alive_, set.begin(), std::bit_not());
    return read_members(std::span(set).first(alive_.size()));
  }

  // Reads a flag, an age or a generation that is not part of a record.
  Word read_note(const TypePlan& type, RecordKind kind, unsigned bit_count) {
    if (target_.usage != nullptr) {
      target_.usage->types[type.id.index].overhead_bits[static_cast<std::size_t>(kind)] +=
          bit_count;
    }
    return static_cast<Word>(reader_.read_bits(bit_count));
  }

  // Calls `on_value(index, bit_count)` after each value that the record spells out.
  template <class Observer>
  void read_values(const RecordTable& table, bool has_rare_symbols, Remainders& remainders,
                   Observer on_value) {
    const Usage least_usage = has_rare_symbols ? Usage::kRare : Usage::kFrequent;
    BitReader reader = reader_;
    for (std::size_t index = 0; index < table.codes.size(); ++index) {
      const std::size_t start = reader.get_bit_count();
      remainders[index] =
          table.codes[index].usage >= least_usage ? read_remainder(reader, table.codes[index]) : 0;
      on_value(index, reader.get_bit_count() - start);
    }
    reader_ = reader;
  }

  void read_record(const TypePlan& type, RecordKind kind, const RecordTable& table,
                   Remainders& remainders) {
    const bool has_rare_symbols = read_note(type, kind, table.has_rare_values() ? 1 : 0) != 0;
    if (target_.usage == nullptr) {
      read_values(table, has_rare_symbols, remainders, [](std::size_t, std::size_t) {});
      return;
    }
    BitUsage::TypeUsage& usage = target_.usage->types[type.id.index];
    const auto kind_index = static_cast<std::size_t>(kind);
    ++usage.record_counts[kind_index];
    read_values(table, has_rare_symbols, remainders, [&](std::size_t index, std::size_t bit_count) {
      (index < kFirstColumnValue
           ? usage.overhead_bits
           : usage.column_bits[type.public_columns[index - kFirstColumnValue]])[kind_index] +=
          bit_count;
    });
  }

  [[nodiscard]] const RecordTable& get_table(const TypePlan& type, std::size_t table) const {
    return target_.codebook[locate_table(type, table)];
  }

  void set_word(const ColumnPlan& column, std::size_t slot, Word value) {
    words_[column.first_word + slot] = static_cast<std::int32_t>(value & column.value_mask);
  }

  void note_departure(std::size_t index, std::uint16_t generation) {
    target_.notes.departed.set(index);
    target_.notes.departed_generations[index] = generation;
  }

  void note_spawn(const TypePlan& type, RecordKind kind, std::size_t index) {
    target_.notes.spawned.set(index);
    target_.notes.spawn_ages[index] =
        static_cast<std::uint8_t>(read_note(type, kind, get_spawn_age_bits(target_.age)));
  }

  void read_removals() {
    for_each_bit(read_members(alive_), [&](std::size_t index) {
      const TypePlan& type = plan_.get_type_at(index);
      const bool is_despawned = reader_.read_bool();
      const std::uint16_t generation = std::exchange(WorldAccess::get_generations(view_)[index], 0);
      note_departure(index, is_despawned ? 0 : generation);
      WorldAccess::get_alive_mask(view_).reset(index);
      for (const ColumnPlan& column : type.columns) {
        set_word(column, index - type.range.first_index, 0);
      }
    });
  }

  void read_updates(const TypePlan& type) {
    const RecordTable& table = get_table(type, get_update_table(target_.age));
    for_each_bit(read_members(get_blocks(alive_, type.range)), [&](std::size_t slot) {
      Remainders remainders;
      read_record(type, RecordKind::kUpdate, table, remainders);
      const Word change_age =
          remainders[kContextValue] + table.codes[kContextValue].predictor.predict(0);
      const Word weight = get_velocity_weight(table.timing, target_.age, change_age);
      std::array<Word, kMaxColumnsPerType> position_regressors;
      std::size_t value_index = kFirstColumnValue;
      for (const std::uint8_t index : type.public_columns) {
        const ColumnPlan& column = type.columns[index];
        const auto predicted = static_cast<Word>(words_[column.first_word + slot]);
        const Predictor& predictor = table.codes[value_index].predictor;
        Word residual = remainders[value_index++];
        if (column.role == ColumnRole::kVelocity) {
          residual += predictor.predict(predicted * target_.age);
          position_regressors[column.motion.position_column] =
              static_cast<Word>(extend_sign(residual, column.value_mask)) * weight;
        } else {
          residual += predictor.predict(
              column.role == ColumnRole::kPosition ? position_regressors[index] : 0);
        }
        set_word(column, slot, predicted + residual);
      }
    });
  }

  // Reads the record of a new object, and adds the object with all columns zero.
  void add_object(const TypePlan& type, RecordKind kind, const RecordTable& table,
                  std::size_t index, Remainders& remainders) {
    read_record(type, kind, table, remainders);
    const auto generation = static_cast<std::uint16_t>(
        remainders[kGenerationValue] + table.codes[kGenerationValue].predictor.predict(0));
    if (generation == 0 || index - type.range.first_index >= type.range.capacity) {
      reader_.fail();
    }
    WorldAccess::get_generations(view_)[index] = generation;
    set_bit(alive_, index);
  }

  void read_absolutes() {
    for_each_bit(read_members_outside_view(), [&](std::size_t index) {
      const TypePlan& type = plan_.get_type_at(index);
      const RecordTable& table = get_table(type, kAbsoluteTable);
      if (target_.age != 0 && read_note(type, RecordKind::kAbsolute, 1) != 0) {
        note_spawn(type, RecordKind::kAbsolute, index);
      }
      Remainders remainders;
      add_object(type, RecordKind::kAbsolute, table, index, remainders);
      std::size_t value_index = kFirstColumnValue;
      for (const std::uint8_t column : type.public_columns) {
        set_word(type.columns[column], index - type.range.first_index,
                 remainders[value_index] + table.codes[value_index].predictor.predict(0));
        ++value_index;
      }
    });
  }

  // The inverse of BatchBuilder::build_spawns.
  void apply_spawn(const TypePlan& type, std::size_t slot, Word age, const Anchor& anchor,
                   const Remainders& remainders) {
    const RecordTable& table = get_table(type, kSpawnTable);
    std::size_t value_index = kFirstColumnValue;
    for (const std::uint8_t index : type.public_columns) {
      const ColumnPlan& column = type.columns[index];
      const Predictor& predictor = table.codes[value_index].predictor;
      Word value = remainders[value_index++] + (column.axis ? anchor.position[*column.axis] : 0);
      if (column.role == ColumnRole::kPosition) {
        const Word velocity =
            extrapolate_back(view_, type, column.motion.velocity_column, slot, age);
        value += predictor.predict(velocity) + column.motion.compute_travel(velocity, age);
      } else if (column.role == ColumnRole::kVelocity) {
        value += predictor.predict(0) + column.motion.acceleration * age;
      } else {
        value += predictor.predict(anchor.key);
      }
      set_word(column, slot, value);
    }
  }

  void read_spawns() {
    for_each_bit(read_members_outside_view(), [&](std::size_t index) {
      const TypePlan& type = plan_.get_type_at(index);
      const RecordTable& table = get_table(type, kSpawnTable);
      note_spawn(type, RecordKind::kSpawn, index);
      Remainders remainders;
      add_object(type, RecordKind::kSpawn, table, index, remainders);
      const Word anchor_index =
          remainders[kContextValue] + table.codes[kContextValue].predictor.predict(0);
      if (anchor_index >= plan_.layout->index_count) {
        reader_.fail();
        return;
      }
      const Word age = target_.notes.spawn_ages[index];
      apply_spawn(type, index - type.range.first_index, age,
                  read_anchor(plan_, view_, anchor_index, age), remainders);
    });
  }

  void read_departures() {
    for_each_bit(read_members_outside_view(), [&](std::size_t index) {
      note_departure(index, static_cast<std::uint16_t>(reader_.read_golomb(kGenerationOrder)));
    });
  }

  void read_private_columns() {
    constexpr auto kKind = static_cast<std::size_t>(RecordKind::kPrivate);
    for_each_bit(read_members(alive_), [&](std::size_t index) {
      const TypePlan& type = plan_.get_type_at(index);
      const std::size_t slot = index - type.range.first_index;
      BitUsage::TypeUsage* usage =
          target_.usage != nullptr ? &target_.usage->types[type.id.index] : nullptr;
      for (const std::uint8_t column : type.private_columns) {
        const std::size_t start = reader_.get_bit_count();
        const std::int64_t change =
            reader_.read_bool() ? reader_.read_signed_golomb(kPrivateValueOrder) : 0;
        set_word(type.columns[column], slot,
                 type.get_word(view_, column, slot) + static_cast<Word>(change));
        if (usage != nullptr) {
          usage->column_bits[column][kKind] += reader_.get_bit_count() - start;
          usage->record_counts[kKind] += column == type.private_columns.front() ? 1 : 0;
        }
      }
    });
  }

  BitReader& reader_;
  const PayloadTarget& target_;
  const CodecPlan& plan_;
  World& view_;
  std::span<std::int32_t> words_;
  MaskSpan alive_;
  MaskStorage subset_;
};

}  // namespace

void read_object_sections(BitReader& reader, const PayloadTarget& target) {
  SectionReader(reader, target).read_sections();
}

}  // namespace tickwire
