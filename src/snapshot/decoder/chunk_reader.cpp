#include "snapshot/decoder/chunk_reader.h"

#include "snapshot/decoder/record_reader.h"
#include "snapshot/decoder/view_prediction.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

class ChunkReader {
 public:
  ChunkReader(ByteSpan chunk, const PayloadTarget& target, double usage_weight)
      : target_(target),
        plan_(target.plan),
        log_(target.log),
        usage_weight_(usage_weight),
        alive_(WorldAccess::get_alive_mask(target.view).get_words()),
        reader_(chunk),
        records_(reader_, log_.formats, log_.tables, target.view, target.usage, usage_weight) {}

  bool read_chunk(std::size_t byte_end) {
    if (!read_header()) {
      return false;
    }
    const bool is_skipped = reader_.read_flag(log_.model.is_skipped);
    const std::size_t table_start = reader_.get_byte_index();
    read_tables();
    const std::size_t table_size = reader_.get_byte_index() - table_start;
    read_late_despawns();
    load_previous_residuals();
    for (const TypePlan& type : plan_.types) {
      advance_objects(type, age_, target_.view);
    }
    const MaskSpan added = std::span(added_).first(plan_.block_count);
    std::ranges::fill(added, 0);
    read_members(log_.model.additions, get_all_indices(plan_),
                 [this](std::size_t index) { set_bit(added_, index); });
    if (age_ != 0) {
      read_updates(read_changes(added));
    }
    for_each_bit(added, [&](std::size_t index) { read_addition(index); });
    std::ranges::transform(alive_, added, alive_.begin(), std::bit_or());
    log_.boundaries.push_back({end_tick_, byte_end, log_.additions.size(), log_.added_values.size(),
                               table_size, is_skipped});
    return reader_.is_complete();
  }

  bool skip_chunk(std::size_t byte_end) {
    const bool is_valid = read_header();
    log_.boundaries.push_back({end_tick_, byte_end, log_.additions.size(), log_.added_values.size(),
                               /*table_size=*/0, reader_.read_flag(log_.model.is_skipped)});
    return is_valid;
  }

 private:
  bool read_header() {
    if (reader_.read_flag(kRestartProbability)) {
      log_.model.reset(plan_.types.size(), plan_.block_count);
      log_.residuals.clear();
      std::ranges::fill(log_.floors, std::nullopt);
      for (RecordTable& table : log_.tables) {
        table.clear();
      }
      for (const TypePlan& type : plan_.types) {
        ColumnSet columns = reader_.read_number();
        columns |= type.public_columns.size() > 32 ? ColumnSet{reader_.read_number()} << 32 : 0;
        if (!log_.formats.set_direct_columns(type, columns)) {
          return false;
        }
      }
    } else if (log_.boundaries.size() == 1) {
      return false;
    }
    const Word previous_age = log_.model.age;
    if (reader_.read_flag(log_.model.is_age_changed)) {
      log_.model.age = reader_.read_number(kMaxBaselineAge);
    }
    age_ = log_.model.age;
    has_follow_ups_ = age_ == 1 && previous_age == 1;
    const Tick remaining_ticks = target_.view.get_tick() - log_.boundaries.back().tick;
    end_tick_ = log_.boundaries.back().tick + age_;
    return age_ <= remaining_ticks && (age_ != 0 || !target_.notes.has_baseline);
  }

  void read_tables() {
    const double start = count_bits();
    const std::size_t table_count = log_.tables.size();
    for (std::size_t count = 0; reader_.is_ok() && reader_.read_flag(kTableProbability); ++count) {
      const std::size_t index =
          reader_.read_bits(static_cast<unsigned>(std::bit_width(table_count)));
      if (index > table_count || count > table_count) {
        reader_.fail();
        return;
      }
      if (index == table_count) {
        read_floors();
        continue;
      }
      read_table(
          reader_,
          log_.formats.get_format(plan_.types[index / kTablesPerType], get_table_class(index)),
          log_.tables[index]);
    }
    add_usage(&BitUsage::codebook_bits, start);
  }

  void read_floors() {
    for (const TypePlan& type : plan_.types) {
      Floor& floor = log_.floors[type.id.index];
      floor.reset();
      if (type.falling_motion && reader_.read_bits(1) != 0) {
        floor = static_cast<std::int32_t>(decode_zigzag(reader_.read_number()));
      }
    }
  }

  void read_late_despawns() {
    const std::size_t index_count = plan_.layout->index_count;
    while (reader_.is_ok() && reader_.read_flag(log_.model.has_late_despawn)) {
      const std::size_t index =
          reader_.read_bits(static_cast<unsigned>(std::bit_width(index_count)));
      if (index >= index_count) {
        reader_.fail();
        return;
      }
      target_.notes.departed.reset(index);
    }
  }

  // Leaves the kept objects in the view, and returns the exceptions.
  MaskSpan read_changes(ConstMaskSpan added) {
    const MaskSpan previous = std::span(previous_).first(alive_.size());
    const MaskSpan exceptions = std::span(exceptions_).first(alive_.size());
    for (std::size_t block = 0; block < alive_.size(); ++block) {
      previous[block] = alive_[block] &= ~added[block];
      exceptions[block] = 0;
    }
    read_members(log_.model.changes, previous, [this](std::size_t index) {
      const TypePlan& type = plan_.get_type_at(index);
      const unsigned change = reader_.read_symbol(log_.model.types[type.id.index].changes);
      if (change == kException) {
        set_bit(exceptions_, index);
      } else if (change <= kDespawn) {
        remove_object(type, index - type.range.first_index, change == kDespawn);
      } else {
        reader_.fail();
      }
    });
    return exceptions;
  }

  // Overwrites `exceptions`.
  void read_updates(MaskSpan exceptions) {
    ChunkModel& model = log_.model;
    const MaskSpan landed = std::span(landed_).first(alive_.size());
    select_landed_objects(plan_, log_.formats, log_.floors, target_.view, nullptr, landed);
    const MaskSpan updated = exceptions;
    for (std::size_t block = 0; block < alive_.size(); ++block) {
      const bool repeats =
          (model.repeating_types >> plan_.layout->block_types[block].index & 1) != 0;
      updated[block] ^= alive_[block] & (landed[block] | (repeats ? model.updated[block] : 0));
    }
    const ChunkScratch& scratch = target_.scratch;
    for_each_bit(updated, [&](std::size_t index) {
      if (has_follow_ups_ && test_bit(model.updated, index)) {
        read_update(index, RecordClass::kFollowUp,
                    &scratch.previous_residuals[scratch.residual_offsets[index]]);
      } else {
        read_update(index, RecordClass::kChained, nullptr);
      }
    });
    model.record_updates(plan_, alive_, updated);
    std::ranges::copy(updated, model.updated.begin());
  }

  void read_update(std::size_t index, RecordClass record_class, const std::int32_t* previous) {
    const TypePlan& type = plan_.get_type_at(index);
    const std::size_t value_count = log_.formats.get_format(type, record_class).values.size();
    if (value_count == 0) [[unlikely]] {
      reader_.fail();
      return;
    }
    records_.apply_update(type, record_class, age_, index - type.range.first_index, previous);
    if (age_ == 1) {
      for (std::size_t value = 0; value < value_count; ++value) {
        log_.residuals.push_back(records_.get_residual(value));
      }
    }
  }

  // Moves the residuals of the previous chunk out of the log, and indexes them.
  void load_previous_residuals() {
    std::vector<std::int32_t>& residuals = target_.scratch.previous_residuals;
    residuals = log_.residuals;
    log_.residuals.clear();
    if (!has_follow_ups_) {
      return;
    }
    std::uint32_t offset = 0;
    for (const TypePlan& type : plan_.types) {
      const std::size_t value_count =
          log_.formats.get_format(type, RecordClass::kChained).values.size();
      std::uint32_t* const offsets =
          target_.scratch.residual_offsets.data() + type.range.first_index;
      for_each_bit(
          get_blocks(ConstMaskSpan(log_.model.updated), type.range),
          [&](std::size_t slot) { offsets[slot] = std::exchange(offset, offset + value_count); });
    }
  }

  void read_members(SubsetModel& model, ConstMaskSpan set, const MemberVisitor& visit) {
    const double start = count_bits();
    read_subset(reader_, plan_, model, std::max<Word>(age_, 1), set, visit);
    add_usage(&BitUsage::index_bits, start);
  }

  void remove_object(const TypePlan& type, std::size_t slot, bool is_despawned) {
    const std::size_t index = type.range.first_index + slot;
    alive_[index / 64] ^= std::uint64_t{1} << (index % 64);
    const std::uint16_t generation =
        std::exchange(WorldAccess::get_generations(target_.view)[index], 0);
    if (!is_despawned) {
      target_.notes.departed.set(index);
      target_.notes.departed_generations[index] = generation;
    }
    for (const std::uint8_t column : type.public_columns) {
      WorldAccess::get_words(target_.view)[type.columns[column].first_word + slot] = 0;
    }
  }

  void read_addition(std::size_t index) {
    const TypePlan& type = plan_.get_type_at(index);
    const std::size_t slot = index - type.range.first_index;
    ChunkModel::TypeModel& model = log_.model.types[type.id.index];
    LifetimeChanges& notes = target_.notes;
    notes.departed.reset(index);
    std::uint16_t& generation = WorldAccess::get_generations(target_.view)[index];
    const bool replaces = generation != 0;
    const unsigned kind =
        age_ != 0 ? reader_.read_symbol(model.additions[replaces ? 1 : 0]) : unsigned{kEntry};
    const bool is_new = replaces || kind >= kAbsoluteSpawn;
    const bool is_anchored = is_new && (kind & kIsAnchored) != 0;
    const bool is_recent = !is_new && kind == kRecentEntry;
    Word spawn_age = is_new && age_ > 1 ? reader_.read_bits(get_spawn_age_bits(age_)) : 0;
    spawn_age += is_recent ? age_ + reader_.read_number(kMaxBaselineAge) : 0;
    if (is_new || is_recent) {
      notes.spawned.set(index);
      notes.spawn_ages[index] = static_cast<std::uint8_t>(
          std::min<Tick>(target_.view.get_tick() - end_tick_ + spawn_age, UINT8_MAX));
    }
    if (replaces && (kind & kHasGeneration) == 0) {
      ++generation;
    } else if (age_ == 0 && reader_.read_flag(log_.model.is_at_centre)) {
      generation = model.generations.centre;
    } else {
      generation = model.generations.read_generation(reader_);
    }
    if (generation == 0 || slot >= type.range.capacity) {
      reader_.fail();
    }
    if (is_anchored) {
      records_.apply_spawn(plan_, type, slot, spawn_age, alive_);
    } else {
      records_.apply_absolute(type, slot);
    }
    if (age_ != 0) {
      for (const std::uint8_t column : type.public_columns) {
        log_.added_values.push_back(
            static_cast<std::int32_t>(type.get_word(target_.view, column, slot)));
      }
      log_.additions.push_back(static_cast<std::uint16_t>(index));
    }
  }

  [[nodiscard]] double count_bits() const {
    return target_.usage != nullptr ? reader_.count_bits() : 0;
  }

  void add_usage(double BitUsage::* counter, double start) const {
    if (target_.usage != nullptr) {
      target_.usage->*counter += (count_bits() - start) * usage_weight_;
    }
  }

  const PayloadTarget& target_;
  const CodecPlan& plan_;
  ChunkLog& log_;
  double usage_weight_;
  MaskSpan alive_;
  RangeReader reader_;
  RecordReader records_;
  Word age_ = 0;
  bool has_follow_ups_ = false;
  Tick end_tick_ = 0;
  std::array<std::uint64_t, kMaxBlockCount> added_;
  std::array<std::uint64_t, kMaxBlockCount> previous_;
  std::array<std::uint64_t, kMaxBlockCount> exceptions_;
  std::array<std::uint64_t, kMaxBlockCount> landed_;
};

}  // namespace

bool apply_chunk(ByteSpan chunk, std::size_t byte_end, const PayloadTarget& target,
                 double usage_weight) {
  ChunkReader reader(chunk, target, usage_weight);
  return target.is_view_frozen ? reader.skip_chunk(byte_end) : reader.read_chunk(byte_end);
}

}  // namespace tickwire
