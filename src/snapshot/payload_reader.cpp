#include "snapshot/payload_reader.h"

#include <algorithm>

#include "snapshot/payload_format.h"
#include "snapshot/record_application.h"
#include "snapshot/record_reader.h"
#include "snapshot/subset_reader.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

class SectionReader {
 public:
  SectionReader(BitReader& reader, const PayloadTarget& target)
      : reader_(reader),
        target_(target),
        plan_(target.plan),
        view_(target.view),
        words_(WorldAccess::get_words(target.view)),
        generations_(WorldAccess::get_generations(target.view)),
        alive_(WorldAccess::get_alive_mask(target.view).get_words()) {}

  void read_sections() {
    target_.notes.has_baseline = target_.age != 0;
    std::ranges::fill(target_.notes.spawned.get_words(), 0);
    std::ranges::fill(target_.notes.departed.get_words(), 0);
    if (target_.age == 0) {
      read_additions();
    } else {
      read_removals();
      read_updates();
      read_additions();
      read_departures();
    }
    if (plan_.has_private_columns) {
      read_private_columns();
    }
  }

 private:
  // The result is valid until the next call.
  std::span<const std::uint32_t> read_members(ConstMaskSpan set) {
    const std::size_t start = reader_.get_bit_count();
    const std::span members = read_subset(reader_, set, target_.index_storage);
    if (target_.usage != nullptr) {
      target_.usage->index_bits += reader_.get_bit_count() - start;
    }
    return members;
  }

  // The bits from `start` on that no column takes count as the records' overhead.
  void read_records(const TypePlan& type, RecordKind kind, const RecordReader& records,
                    std::size_t start, std::size_t record_count, Word* remainders,
                    std::size_t stride) {
    if (target_.usage == nullptr) {
      records.read_records(reader_, record_count, remainders, stride, nullptr);
      return;
    }
    std::array<std::uint64_t, kMaxValueCount> bit_counts{};
    records.read_records(reader_, record_count, remainders, stride, bit_counts.data());
    target_.usage->add_records(type.id, kind, record_count, reader_.get_bit_count() - start,
                               type.public_columns,
                               std::span(bit_counts).subspan(kFirstColumnValue));
  }

  [[nodiscard]] const RecordTable& get_table(const TypePlan& type, std::size_t table) const {
    return target_.codebook[locate_table(type, table)];
  }

  void note_departure(std::size_t index, std::uint16_t generation) {
    target_.notes.departed.set(index);
    target_.notes.departed_generations[index] = generation;
  }

  void read_removals() {
    for (const std::uint32_t index : read_members(alive_)) {
      const TypePlan& type = plan_.get_type_at(index);
      const bool is_despawned = reader_.read_bool();
      note_departure(index, is_despawned ? 0 : generations_[index]);
      generations_[index] = 0;
      WorldAccess::get_alive_mask(view_).reset(index);
      for (const ColumnPlan& column : type.columns) {
        words_[column.first_word + index - type.range.first_index] = 0;
      }
    }
  }

  void read_updates() {
    std::array<std::uint64_t, kMaxBlockCount> candidates;
    std::ranges::copy(alive_, candidates.begin());
    if (reader_.read_bool()) {
      for (const TypePlan& type : plan_.types) {
        const MaskSpan set = get_blocks(MaskSpan(candidates), type.range);
        const std::span slots = read_members(set);
        read_update_records(type, UpdateClass::kOutlier, slots);
        for (const std::uint32_t slot : slots) {
          set[slot / 64] ^= std::uint64_t{1} << (slot % 64);
        }
      }
    }
    for (const TypePlan& type : plan_.types) {
      read_update_records(type, UpdateClass::kOrdinary,
                          read_members(get_blocks(MaskSpan(candidates), type.range)));
    }
  }

  void read_update_records(const TypePlan& type, UpdateClass update_class,
                           std::span<const std::uint32_t> slots) {
    if (slots.empty()) {
      return;
    }
    const RecordTable& table = get_table(type, get_update_table(target_.age, update_class));
    const RecordReader records(table);
    UpdateRows rows;
    while (!slots.empty()) {
      const std::size_t count = std::min(slots.size(), kUpdateRowCount);
      std::fill_n(rows.begin(), table.codes.size() * kUpdateRowCount, 0);
      read_records(type, RecordKind::kUpdate, records, reader_.get_bit_count(), count, rows.data(),
                   kUpdateRowCount);
      apply_updates(type, table, target_.age, slots.first(count), rows, view_);
      slots = slots.subspan(count);
    }
  }

  void read_additions() {
    std::array<std::uint64_t, kMaxBlockCount> vacant;
    std::ranges::transform(alive_, vacant.begin(), std::bit_not());
    const std::span indices = read_members(std::span(vacant).first(alive_.size()));
    std::array<std::uint64_t, kMaxBlockCount> anchored{};
    for (const std::uint32_t index : target_.age != 0 ? indices : indices.first(0)) {
      const std::size_t start = reader_.get_bit_count();
      const bool is_anchored = read_addition_flags(index);
      anchored[index / 64] |= std::uint64_t{is_anchored} << (index % 64);
      if (target_.usage != nullptr) {
        target_.usage->add_records(plan_.get_type_at(index).id,
                                   is_anchored ? RecordKind::kSpawn : RecordKind::kAbsolute, 0,
                                   reader_.get_bit_count() - start, {}, {});
      }
    }
    for (const bool is_anchored : {true, false}) {
      for (auto index = indices.begin(); index != indices.end();) {
        const TypePlan& type = plan_.get_type_at(*index);
        const RecordReader records(get_table(type, is_anchored ? kSpawnTable : kAbsoluteTable));
        for (; index != indices.end() && *index < type.range.first_index + type.range.stride;
             ++index) {
          if (test_bit(anchored, *index) == is_anchored) {
            read_addition(type, *index, is_anchored, records);
          }
        }
      }
    }
  }

  // Returns true if the object has a spawn record.
  bool read_addition_flags(std::size_t index) {
    const bool is_anchored = reader_.read_bool();
    if (is_anchored || reader_.read_bool()) {
      target_.notes.spawned.set(index);
      target_.notes.spawn_ages[index] =
          static_cast<std::uint8_t>(reader_.read_bits(get_spawn_age_bits(target_.age)));
    }
    return is_anchored;
  }

  void read_addition(const TypePlan& type, std::size_t index, bool is_anchored,
                     const RecordReader& records) {
    const std::size_t start = reader_.get_bit_count();
    const RecordTable& table = get_table(type, is_anchored ? kSpawnTable : kAbsoluteTable);
    RecordValues remainders{};
    read_records(type, is_anchored ? RecordKind::kSpawn : RecordKind::kAbsolute, records, start, 1,
                 remainders.data(), 1);
    const auto get_value = [&](std::size_t value) {
      return remainders[value] + table.codes[value].predictor.predict(0);
    };
    const std::size_t slot = index - type.range.first_index;
    const Word anchor_index = get_value(kContextValue);
    generations_[index] = static_cast<std::uint16_t>(get_value(kGenerationValue));
    set_bit(alive_, index);
    if (generations_[index] == 0 || slot >= type.range.capacity ||
        (is_anchored && !can_be_anchor(anchor_index))) {
      reader_.fail();
    } else if (is_anchored) {
      const Word age = target_.notes.spawn_ages[index];
      apply_spawn(type, table, slot, age, read_anchor(plan_, view_, anchor_index, age), remainders,
                  view_);
    } else {
      apply_absolute(type, table, slot, remainders, view_);
    }
  }

  [[nodiscard]] bool can_be_anchor(std::size_t index) const {
    return index < generations_.size() && plan_.get_type_at(index).has_axes;
  }

  void read_departures() {
    while (const std::optional index = read_listed_index(reader_, generations_.size())) {
      note_departure(*index, static_cast<std::uint16_t>(reader_.read_golomb(kGenerationOrder)));
    }
  }

  void read_private_columns() {
    std::size_t start = reader_.get_bit_count();
    while (const std::optional index = read_listed_index(reader_, generations_.size())) {
      if (!test_bit(alive_, *index)) {
        reader_.fail();
        return;
      }
      const TypePlan& type = plan_.get_type_at(*index);
      std::array<std::uint64_t, kMaxColumnsPerType> bit_counts;
      for (std::size_t entry = 0; entry < type.private_columns.size(); ++entry) {
        bit_counts[entry] = read_private_value(type.columns[type.private_columns[entry]],
                                               *index - type.range.first_index);
      }
      if (target_.usage != nullptr) {
        target_.usage->add_records(type.id, RecordKind::kPrivate, 1,
                                   reader_.get_bit_count() - start, type.private_columns,
                                   bit_counts);
      }
      start = reader_.get_bit_count();
    }
  }

  // Returns the number of bits read.
  std::size_t read_private_value(const ColumnPlan& column, std::size_t slot) {
    const std::size_t start = reader_.get_bit_count();
    const std::int64_t change =
        reader_.read_bool() ? reader_.read_signed_golomb(kPrivateValueOrder) : 0;
    std::int32_t& value = words_[column.first_word + slot];
    value = static_cast<std::int32_t>((value + change) & column.value_mask);
    return reader_.get_bit_count() - start;
  }

  BitReader& reader_;
  const PayloadTarget& target_;
  const CodecPlan& plan_;
  World& view_;
  std::span<std::int32_t> words_;
  std::span<std::uint16_t> generations_;
  MaskSpan alive_;
};

}  // namespace

void read_object_sections(BitReader& reader, const PayloadTarget& target) {
  SectionReader(reader, target).read_sections();
}

}  // namespace tickwire
