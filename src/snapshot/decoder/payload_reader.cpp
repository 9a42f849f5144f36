#include "snapshot/decoder/payload_reader.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/prefetch.h"
#include "snapshot/decoder/record_application.h"
#include "snapshot/format/payload_format.h"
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
        alive_(std::span(scratch_.alive).first(plan_.block_count)) {}

  void read_sections() {
    target_.notes.has_baseline = target_.age != 0;
    std::ranges::fill(target_.notes.spawned.get_words(), 0);
    std::ranges::fill(target_.notes.departed.get_words(), 0);
    std::ranges::fill(alive_, ~std::uint64_t{0});
    added_ = read_members(alive_, 0, scratch_.additions);
    for_each_used_table(plan_, target_.codebook, target_.age,
                        [](const RecordTable& table) { prefetch_elements(table.codes); });
    if (target_.age == 0) {
      std::ranges::fill(alive_, 0);
      read_additions();
    } else {
      std::memcpy(alive_.data(), target_.baseline_mask.data(), alive_.size_bytes());
      read_removals();
      read_updates();
      read_additions();
    }
    apply_pending_batches();
    std::ranges::copy(alive_, WorldAccess::get_alive_mask(view_).get_words().begin());
    if (target_.age != 0) {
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

  // Reads the records of `indices`, which are ascending.
  void read_batches(std::span<const std::uint16_t> indices, RecordKind kind, std::size_t table) {
    for_each_type_run(indices, [&](const TypePlan& type, std::span<const std::uint16_t> run) {
      for (std::size_t first = 0; first < run.size(); first += kBatchRecordCount) {
        read_batch(
            {&type, &get_table(type, table), kind, std::min(run.size() - first, kBatchRecordCount)},
            &run[first]);
      }
    });
  }

  void read_batch(const BatchHeader& header, const std::uint16_t* indices) {
    const std::size_t value_count = header.table->codes.size();
    if (batch_count_ == scratch_.batches.size() ||
        run_count_ + value_count > scratch_.runs.size()) {
      apply_pending_batches();
    }
    PendingBatch& batch = scratch_.batches[batch_count_++];
    batch.header = header;
    std::memcpy(batch.indices.data(), indices, sizeof batch.indices);  // Lists have padding.
    const std::span runs = std::span(scratch_.runs).subspan(run_count_, value_count);
    run_count_ += value_count;
    if (target_.usage == nullptr) {
      read_records(reader_, *header.table, header.record_count, runs, target_.prefetches, nullptr);
      return;
    }
    const std::size_t start = reader_.get_bit_count();
    std::array<std::uint64_t, kMaxValueCount> bit_counts{};
    read_records(reader_, *header.table, header.record_count, runs, target_.prefetches,
                 bit_counts.data());
    target_.usage->add_records(header.type->id, header.kind, header.record_count,
                               reader_.get_bit_count() - start, header.type->public_columns,
                               std::span(bit_counts).subspan(kFirstColumnValue));
  }

  void apply_pending_batches() {
    if (!std::exchange(has_predicted_view_, true)) {
      target_.prefetches.issue_all();
      target_.predict_view();
      remove_objects();
    }
    ValueRun* runs = scratch_.runs.data();
    bool is_valid = true;
    for (const auto& [header, indices] : std::span(scratch_.batches).first(batch_count_)) {
      const SymbolBatch batch{*header.type,
                              *header.table,
                              std::span(indices).first(header.record_count),
                              {runs, header.table->codes.size()}};
      runs += batch.runs.size();
      if (header.kind == RecordKind::kUpdate) {
        apply_updates(batch, target_.age, view_);
      } else {
        is_valid &= header.kind == RecordKind::kSpawn
                        ? apply_spawns(batch, plan_, target_.notes.spawn_ages, view_)
                        : apply_absolutes(batch, view_);
      }
    }
    batch_count_ = run_count_ = 0;
    if (!is_valid) {
      reader_.fail();
    }
  }

  [[nodiscard]] const RecordTable& get_table(const TypePlan& type, std::size_t table) const {
    return target_.codebook[locate_table(type, table)];
  }

  void record_departure(std::size_t index, std::uint16_t generation) {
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

  void read_removals() {
    // The objects whose indices are added again have despawned.
    for (std::size_t block = 0; !added_.empty() && block < alive_.size(); ++block) {
      alive_[block] &= ~scratch_.additions.mask[block];
    }
    removed_ = read_members(alive_, 0, scratch_.removals);
    toggle_members(removed_, scratch_.removals, alive_);
    toggle_members(removed_, scratch_.removals, target_.notes.departed.get_words());
    despawn_flags_ = reader_;
    reader_.skip_bits(removed_.size());
  }

  void remove_objects() {
    std::uint16_t* const departed_generations = target_.notes.departed_generations.data();
    BitReader flags = despawn_flags_;
    for (const std::size_t index : removed_) {
      const auto left_mask = static_cast<std::uint16_t>(flags.read_bits(1) - 1);
      departed_generations[index] = std::exchange(generations_[index], 0) & left_mask;
    }
    for_each_type_run(removed_, [&](const TypePlan& type, std::span<const std::uint16_t> run) {
      clear_columns(type, type.public_columns, run);
      clear_columns(type, type.private_columns, run);
    });
    // The record of an addition overwrites the generation and the public columns.
    for_each_type_run(added_, [&](const TypePlan& type, std::span<const std::uint16_t> run) {
      clear_columns(type, type.private_columns, run);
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

  void clear_columns(const TypePlan& type, std::span<const std::uint8_t> columns,
                     std::span<const std::uint16_t> indices) const {
    const std::size_t first_index = type.range.first_index;
    for (const std::uint8_t column : columns) {
      std::int32_t* const words = words_.data() + type.columns[column].first_word;
      for (const std::size_t index : indices) {
        words[index - first_index] = 0;
      }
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
      const std::span indices = read_members(set, type.range.first_index, scratch_.updates);
      if (update_class == UpdateClass::kOutlier) {
        toggle_members(indices, scratch_.updates, set);
      }
      read_batches(indices, RecordKind::kUpdate, get_update_table(target_.age, update_class));
    }
  }

  void read_additions() {
    toggle_members(added_, scratch_.additions, alive_);
    if (target_.age == 0) {
      read_batches(added_, RecordKind::kAbsolute, kAbsoluteTable);
      return;
    }
    const std::size_t spawn_count = read_addition_flags();
    read_batches(std::span(scratch_.spawn_indices).first(spawn_count), RecordKind::kSpawn,
                 kSpawnTable);
    read_batches(std::span(scratch_.updates.indices).first(added_.size() - spawn_count),
                 RecordKind::kAbsolute, kAbsoluteTable);
  }

  // Lists the additions that have a spawn record in `scratch_.spawn_indices`, and returns their
  // number. The others reuse the list of `scratch_.updates`. The flags are unpredictable, so the
  // loop does not branch on them.
  std::size_t read_addition_flags() {
    const std::span indices = added_;
    std::uint16_t* const absolute_indices = scratch_.updates.indices.data();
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
      spawn_indices[spawn_count] = absolute_indices[entry - spawn_count] = index;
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
      record_departure(*index, static_cast<std::uint16_t>(reader_.read_golomb(kGenerationOrder)));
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
  MaskSpan alive_;  // Ahead of the view's own mask.
  std::span<const std::uint16_t> added_;
  std::span<const std::uint16_t> removed_;
  BitReader despawn_flags_{ByteSpan()};  // One for each of `removed_`.
  std::size_t batch_count_ = 0;          // The used part of `scratch_.batches`.
  std::size_t run_count_ = 0;
  bool has_predicted_view_ = false;
};

}  // namespace

void prefetch_table_headers(const CodecPlan& plan, const Codebook& codebook, Word age) {
  for_each_used_table(plan, codebook, age, prefetch_object<RecordTable>);
}

void read_object_sections(BitReader& reader, const PayloadTarget& target) {
  SectionReader(reader, target).read_sections();
}

}  // namespace tickwire
