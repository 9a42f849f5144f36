#include "snapshot/payload_reader.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"
#include "snapshot/payload_format.h"
#include "snapshot/record_application.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Returns how many of `indices`, which are ascending and not empty, are below `limit`.
std::size_t count_below(std::span<const std::uint16_t> indices, std::size_t limit) {
  std::size_t first = 0;
  for (std::size_t size = indices.size(); size > 1; size -= size / 2) {
    first += indices[first + size / 2] < limit ? size / 2 : 0;
  }
  return first + (indices[first] < limit ? 1 : 0);
}

template <class Visitor>
void for_each_used_table(const CodecPlan& plan, const Codebook& codebook, Word age, Visitor visit) {
  const std::size_t update_table = get_update_table(std::max(age, 1U), UpdateClass::kOrdinary);
  for (const TypePlan& type : plan.types) {
    for (const std::size_t table : {kAbsoluteTable, kSpawnTable, update_table}) {
      visit(codebook[locate_table(type, table)]);
    }
  }
}

class SectionReader {
 public:
  SectionReader(BitReader& reader, const PayloadTarget& target)
      : reader_(reader),
        target_(target),
        plan_(target.plan),
        scratch_(target.scratch),
        view_(target.view),
        words_(WorldAccess::get_words(target.view)),
        generations_(WorldAccess::get_generations(target.view)),
        alive_(WorldAccess::get_alive_mask(target.view).get_words()) {}

  void read_sections() {
    target_.notes.has_baseline = target_.age != 0;
    std::ranges::fill(target_.notes.spawned.get_words(), 0);
    std::ranges::fill(target_.notes.departed.get_words(), 0);
    std::array<std::uint64_t, kMaxBlockCount> all_indices;
    std::fill_n(all_indices.begin(), alive_.size(), ~std::uint64_t{0});
    const std::span additions =
        read_members(std::span(all_indices).first(alive_.size()), 0, scratch_.additions);
    if (target_.age == 0) {
      read_additions(additions);
    } else {
      remove_replaced(additions);
      read_removals();
      read_updates();
      read_additions(additions);
      read_departures();
    }
    if (plan_.has_private_columns) {
      read_private_columns();
    }
  }

 private:
  std::span<std::uint16_t> read_members(ConstMaskSpan set, std::size_t first_index,
                                        Subset& subset) {
    const std::size_t start = reader_.get_bit_count();
    const std::span members = read_subset(reader_, set, first_index, subset);
    if (target_.usage != nullptr) {
      target_.usage->index_bits += reader_.get_bit_count() - start;
    }
    return members;
  }

  // Reads the records of `indices`, which are ascending, and calls `apply(SymbolBatch)` for them.
  template <class Function>
  void read_batches(std::span<const std::uint16_t> indices, RecordKind kind, std::size_t table,
                    Function apply) {
    while (!indices.empty()) {
      const TypePlan& type = plan_.get_type_at(indices.front());
      const std::size_t count =
          count_below(indices.first(std::min(indices.size(), kBatchRecordCount)),
                      type.range.first_index + type.range.stride);
      const SymbolBatch batch{type, get_table(type, table), indices.first(count), scratch_.runs};
      if (target_.usage == nullptr) {
        read_records(reader_, batch.table, count, batch.runs, nullptr);
      } else {
        const std::size_t start = reader_.get_bit_count();
        std::array<std::uint64_t, kMaxValueCount> bit_counts{};
        read_records(reader_, batch.table, count, batch.runs, bit_counts.data());
        target_.usage->add_records(type.id, kind, count, reader_.get_bit_count() - start,
                                   type.public_columns,
                                   std::span(bit_counts).subspan(kFirstColumnValue));
      }
      apply(batch);
      indices = indices.subspan(count);
    }
  }

  [[nodiscard]] const RecordTable& get_table(const TypePlan& type, std::size_t table) const {
    return target_.codebook[locate_table(type, table)];
  }

  void note_departure(std::size_t index, std::uint16_t generation) {
    target_.notes.departed.set(index);
    target_.notes.departed_generations[index] = generation;
  }

  // Inverts the bits of `mask` that are in `subset`, whose list is `members`.
  static void toggle_members(std::span<const std::uint16_t> members, const Subset& subset,
                             MaskSpan mask) {
    for (std::size_t block = 0; !members.empty() && block < mask.size(); ++block) {
      mask[block] ^= subset.mask[block];
    }
  }

  // Removes the objects whose indices are added again. Their records overwrite the generations and
  // the public columns.
  void remove_replaced(std::span<const std::uint16_t> additions) {
    for (std::size_t block = 0; !additions.empty() && block < alive_.size(); ++block) {
      alive_[block] &= ~scratch_.additions.mask[block];
    }
    for_each_type_run(additions, [&](const TypePlan& type, std::span<const std::uint16_t> run) {
      for (const std::uint8_t column : type.private_columns) {
        clear_column(type, type.columns[column], run);
      }
    });
  }

  void read_removals() {
    const std::span indices = read_members(alive_, 0, scratch_.subset);
    toggle_members(indices, scratch_.subset, alive_);
    toggle_members(indices, scratch_.subset, target_.notes.departed.get_words());
    BitReader reader = reader_;
    std::uint16_t* const departed_generations = target_.notes.departed_generations.data();
    for (const std::size_t index : indices) {
      const auto left_mask = static_cast<std::uint16_t>(reader.read_bits(1) - 1);
      departed_generations[index] = std::exchange(generations_[index], 0) & left_mask;
    }
    reader_ = reader;
    for_each_type_run(indices, [&](const TypePlan& type, std::span<const std::uint16_t> run) {
      for (const ColumnPlan& column : type.columns) {
        if (column.visibility != Visibility::kServer) {
          clear_column(type, column, run);
        }
      }
    });
  }

  // Calls `visit(type, run)` for the part of `indices`, which are ascending, in each type.
  template <class Visitor>
  void for_each_type_run(std::span<const std::uint16_t> indices, Visitor visit) const {
    while (!indices.empty()) {
      const TypePlan& type = plan_.get_type_at(indices.front());
      const std::size_t count = count_below(indices, type.range.first_index + type.range.stride);
      visit(type, indices.first(count));
      indices = indices.subspan(count);
    }
  }

  void clear_column(const TypePlan& type, const ColumnPlan& column,
                    std::span<const std::uint16_t> indices) const {
    std::int32_t* const words = words_.data() + column.first_word;
    const std::size_t first_index = type.range.first_index;
    for (const std::size_t index : indices) {
      words[index - first_index] = 0;
    }
  }

  void read_updates() {
    std::array<std::uint64_t, kMaxBlockCount> candidates;
    std::ranges::copy(alive_, candidates.begin());
    if (reader_.read_bool()) {
      read_update_class(UpdateClass::kOutlier, candidates);
    }
    read_update_class(UpdateClass::kOrdinary, candidates);
  }

  void read_update_class(UpdateClass update_class, MaskSpan candidates) {
    for (const TypePlan& type : plan_.types) {
      const MaskSpan set = get_blocks(candidates, type.range);
      const std::span indices = read_members(set, type.range.first_index, scratch_.subset);
      if (update_class == UpdateClass::kOutlier) {
        toggle_members(indices, scratch_.subset, set);
      }
      read_batches(indices, RecordKind::kUpdate, get_update_table(target_.age, update_class),
                   [&](const SymbolBatch& batch) { apply_updates(batch, target_.age, view_); });
    }
  }

  void read_additions(std::span<std::uint16_t> indices) {
    toggle_members(indices, scratch_.additions, alive_);
    const std::size_t spawn_count = target_.age != 0 ? read_addition_flags(indices) : 0;
    bool is_valid = true;
    read_batches(std::span(scratch_.spawn_indices).first(spawn_count), RecordKind::kSpawn,
                 kSpawnTable, [&](const SymbolBatch& batch) {
                   is_valid &= apply_spawns(batch, plan_, target_.notes.spawn_ages, view_);
                 });
    read_batches(indices.first(indices.size() - spawn_count), RecordKind::kAbsolute, kAbsoluteTable,
                 [&](const SymbolBatch& batch) { is_valid &= apply_absolutes(batch, view_); });
    if (!is_valid) {
      reader_.fail();
    }
  }

  // Moves the objects that have a spawn record from `indices` to `scratch_.spawn_indices`, and
  // returns their number. The flags are unpredictable, so the loop does not branch on them.
  std::size_t read_addition_flags(std::span<std::uint16_t> indices) {
    const unsigned age_bits = get_spawn_age_bits(target_.age);
    const MaskSpan spawned = target_.notes.spawned.get_words();
    std::uint8_t* const spawn_ages = target_.notes.spawn_ages.data();
    std::uint16_t* const spawn_indices = scratch_.spawn_indices.data();
    BitUsage* const usage = target_.usage;
    BitReader reader = reader_;
    std::size_t spawn_count = 0;
    for (std::size_t entry = 0; entry < indices.size(); ++entry) {
      const std::uint16_t index = indices[entry];
      const std::uint64_t bits = reader.peek_bits();
      const std::uint64_t is_anchored = bits & 1;
      const std::uint64_t has_age = (bits | bits >> 1) & 1;
      const std::uint64_t length = 2 - is_anchored + (age_bits & (0 - has_age));
      reader.skip_bits(length);
      spawned[index / 64] |= has_age << (index % 64);
      spawn_ages[index] =
          static_cast<std::uint8_t>(bits >> (2 - is_anchored) & make_low_mask(age_bits));
      spawn_indices[spawn_count] = indices[entry - spawn_count] = index;
      spawn_count += is_anchored;
      if (usage != nullptr) [[unlikely]] {
        usage->add_records(plan_.get_type_at(index).id,
                           is_anchored != 0 ? RecordKind::kSpawn : RecordKind::kAbsolute, 0, length,
                           {}, {});
      }
    }
    reader_ = reader;
    return spawn_count;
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
  PayloadScratch& scratch_;
  World& view_;
  std::span<std::int32_t> words_;
  std::span<std::uint16_t> generations_;
  MaskSpan alive_;
};

}  // namespace

void prefetch_table_headers(const CodecPlan& plan, const Codebook& codebook, Word age) {
  for_each_used_table(plan, codebook, age, prefetch_object<RecordTable>);
}

void prefetch_table_codes(const CodecPlan& plan, const Codebook& codebook, Word age) {
  for_each_used_table(plan, codebook, age,
                      [](const RecordTable& table) { prefetch_elements(table.codes); });
}

void read_object_sections(BitReader& reader, const PayloadTarget& target) {
  SectionReader(reader, target).read_sections();
}

}  // namespace tickwire
