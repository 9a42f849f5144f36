// The instructions of this target list the bits of a mask quickly.
#define HWY_WANT_AVX3_DL

#include "snapshot/encoder/chunk_writer.h"

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/chunk_writer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/encoder/subset_writer-inl.h"

HWY_BEFORE_NAMESPACE();
#if TICKWIRE_HAS_BMI2 && HWY_COMPILER_GCC_ACTUAL
#pragma GCC target("lzcnt,movbe")
#endif
namespace tickwire::HWY_NAMESPACE {
namespace {

HWY_NOINLINE void append_table(RangeWriter& writer, const SerializedTable& table) {
  writer.write_number(table.bit_count >> kTableSizeOrder);
  writer.write_bits(table.bit_count % (1U << kTableSizeOrder), kTableSizeOrder);
  for (Word first = 0; first < table.bit_count; first += 32) {
    Word bits = 0;
    std::memcpy(&bits, &table.bytes[first / 8], sizeof bits);
    writer.write_bits(bits, std::min<Word>(table.bit_count - first, 32));
  }
}

HWY_INLINE void write_generation(RangeWriter& writer, GenerationModel& model,
                                 std::uint16_t generation) {
  const auto difference = static_cast<std::int16_t>(generation - model.centre);
  const unsigned order = model.get_order();
  model.record_difference(difference);
  writer.write_short_number(static_cast<std::uint16_t>(encode_zigzag(difference)), order);
}

// The loops work on copies of the writer and of pointers. A store of the output may alias anything
// else, so members would be loaded again after each symbol.
class ChunkWriter {
 public:
  ChunkWriter(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
              MembershipLog& log, ChunkBuffers& buffers)
      : request_(request),
        plan_(request.plan),
        chunk_(chunk),
        context_(context),
        model_(context.model),
        log_(log),
        added_indices_(chunk.additions.select(request.lists.additions)),
        additions_(buffers.additions.reserve(plan_.layout->index_count)),
        writer_(reserve_section(plan_, buffers.bytes)) {}

  // Sets `additions_` and `added_types_`, and extends the log. The records arrive in the cache
  // while the rest of the chunk is written.
  HWY_NOINLINE void describe_additions() {
    static_assert(kEntry == 0 && kRecentEntry == 1 && kAbsoluteSpawn == 2 && kIsAnchored == 1);
    const SharedRecords& records = request_.records;
    const std::array intervals{records.get_set(RecordClass::kAbsolute).intervals,
                               records.get_set(RecordClass::kSpawn).intervals};
    const std::uint16_t* const anchors = records.get_anchor_indices();
    const std::uint8_t* const spawn_ages = request_.window.get_spawn_ages().data();
    const std::uint16_t* const generations = WorldAccess::get_generations(request_.world).data();
    const std::uint64_t* const direct_objects = request_.division.direct_objects.data();
    const std::uint64_t* const kept = chunk_.kept.data();
    const TypeId* const block_types = plan_.layout->block_types.data();
    const std::size_t age = chunk_.age;
    const std::size_t horizon = chunk_.horizon;
    const auto tick = static_cast<std::uint8_t>(request_.world.get_tick());
    MembershipLog::Addition* entry = log_.additions.reserve_values(added_indices_.size());
    ChunkAddition* addition = additions_;
    for (const std::size_t index : added_indices_) {
      const std::uint8_t type = block_types[index / 64].index;
      const std::size_t is_new = spawn_ages[index] < age ? 1 : 0;
      // An added object is not kept. A branch would be unpredictable, and the anchors of other
      // objects than new ones are not in the cache.
      const std::size_t selector = 0 - is_new;
      const std::size_t anchor = index ^ ((index ^ anchors[index & selector]) & selector);
      const std::size_t is_anchored = kept[anchor / 64] >> anchor % 64 & 1;
      const Interval* const record = intervals[is_anchored] + index;
      hwy::Prefetch(record);
      added_types_[is_anchored] |= std::uint64_t{1} << type;
      *addition++ = {
          record, generations[index], type,
          static_cast<AdditionKind>((spawn_ages[index] < horizon ? 1 : 0) + is_new + is_anchored)};
      *entry++ = {static_cast<std::uint16_t>(index), tick,
                  (is_new & ~direct_objects[index / 64]) != 0};
    }
    log_.additions.commit_values(entry);
  }

  void write_header() {
    writer_.write_flag(chunk_.restarts, kRestartProbability);
    if (chunk_.restarts) [[unlikely]] {
      context_.reset(plan_);
      for (const TypePlan& type : plan_.types) {
        const ColumnSet columns = request_.division.formats.get_direct_columns(type);
        writer_.write_number(static_cast<Word>(columns));
        if (type.public_columns.size() > 32) {
          writer_.write_number(static_cast<Word>(columns >> 32));
        }
      }
    }
    const auto age = static_cast<Word>(chunk_.age);
    writer_.write_flag(age != model_.age, model_.is_age_changed);
    if (age != std::exchange(model_.age, age)) {
      writer_.write_number(age);
    }
    writer_.write_flag(!request_.view.has_payload, model_.is_skipped);
  }

  // Writes the tables that the client lacks for this chunk, and for the direct section if it is
  // the last chunk of a payload.
  void write_tables(bool precedes_direct_section) {
    const ClientView& view = request_.view;
    if (const std::uint32_t version = request_.floor_finder.get_version();
        chunk_.age != 0 && std::exchange(context_.floor_version, version) != version) [[unlikely]] {
      write_floors();
    }
    context_.find_stale_tables(request_.tables);
    for (const RecordClass record_class : {RecordClass::kAbsolute, RecordClass::kSpawn}) {
      const std::size_t offset = locate_type_table(record_class);
      for_each_bit(context_.stale_types[offset] & added_types_[offset], 0,
                   [&](std::size_t type) HWY_ATTR { write_table(type, offset); });
    }
    update_tables(RecordClass::kChained, chunk_.age, chunk_.kept);
    if (!chunk_.updated.empty()) {
      update_tables(RecordClass::kFollowUp, 1, chunk_.updated);
    }
    if (precedes_direct_section) {
      update_tables(RecordClass::kDirect, view.age, view.kept);
      for (const auto [index, age] :
           view.recent_additions.select(request_.lists.recent_additions)) {
        update_table(get_type_index(index), RecordClass::kDirect, age);
      }
    }
    writer_.write_flag(false, kTableProbability);
  }

  ByteSpan write_objects() {
    write_late_despawns();
    write_added_indices();
    if (chunk_.age != 0) {
      write_changes(select_changes());
      write_updates();
    }
    write_additions();
    return writer_.finish();
  }

 private:
  [[nodiscard]] std::size_t get_type_index(std::size_t object_index) const {
    return plan_.layout->block_types[object_index / 64].index;
  }

  void write_table_index(std::size_t index) {
    writer_.write_flag(true, kTableProbability);
    writer_.write_bits(static_cast<Word>(index),
                       static_cast<unsigned>(std::bit_width(context_.table_versions.size())));
  }

  // They take the index after the last table.
  HWY_NOINLINE void write_floors() {
    write_table_index(context_.table_versions.size());
    for (const TypePlan& type : plan_.types) {
      const Floor floor = request_.floor_finder.get_floors()[type.id.index];
      if (type.falling_motion) {
        writer_.write_bits(floor ? 1 : 0, 1);
      }
      if (floor) {
        writer_.write_number(static_cast<Word>(encode_zigzag(*floor)));
      }
    }
  }

  // `offset` is a result of locate_type_table.
  HWY_NOINLINE void write_table(std::size_t type, std::size_t offset) {
    const std::size_t index = type * kTablesPerType + offset;
    context_.stale_types[offset] ^= std::uint64_t{1} << type;
    context_.table_versions[index] = request_.tables.get_versions()[index];
    write_table_index(index);
    append_table(writer_, request_.tables.get_serialized_table(index));
  }

  void update_table(std::size_t type, RecordClass record_class, std::size_t age) {
    const std::size_t offset = locate_type_table(record_class, age);
    if ((context_.stale_types[offset] >> type & 1) != 0) [[unlikely]] {
      write_table(type, offset);
    }
  }

  void update_tables(RecordClass record_class, std::size_t age, ConstMaskSpan kept) {
    if (age == 0 || context_.stale_types[locate_type_table(record_class, age)] == 0) {
      return;
    }
    const ConstMaskSpan updated = request_.records.get_set(record_class, age).objects;
    for_each_bit(
        context_.stale_types[locate_type_table(record_class, age)], 0,
        [&](std::size_t type) HWY_ATTR {
          const TypeRange& range = plan_.types[type].range;
          if (!std::ranges::equal(get_blocks(kept, range), get_blocks(updated, range),
                                  [](auto left, auto right) { return (left & right) == 0; })) {
            update_table(type, record_class, age);
          }
        });
  }

  // A client that misses the view in which an object left must learn if it has despawned since.
  void write_late_despawns() {
    const std::uint8_t* const spawn_ages = request_.window.get_spawn_ages().data();
    const auto age = static_cast<std::uint8_t>(chunk_.age);
    for (MembershipLog::Departure& departure : log_.departures.get_values()) {
      if (spawn_ages[departure.index] < age) [[unlikely]] {
        write_late_despawn(departure);
      }
    }
    writer_.write_flag(false, model_.has_late_despawn);
  }

  HWY_NOINLINE void write_late_despawn(MembershipLog::Departure& departure) {
    if (std::exchange(departure.is_despawned, 1) == 0 &&
        !test_bit(chunk_.previous, departure.index) &&
        !test_bit(request_.view.visible, departure.index)) {
      writer_.write_flag(true, model_.has_late_despawn);
      writer_.write_bits(departure.index,
                         static_cast<unsigned>(std::bit_width(plan_.layout->index_count)));
    }
  }

  HWY_NOINLINE void write_added_indices() {
    SubsetWriter(plan_, kIndexRanks, added_indices_)
        .write_subset(
            writer_, model_.additions, std::max<Word>(static_cast<Word>(chunk_.age), 1),
            [](std::size_t index) { return index; }, [](RangeWriter&, std::size_t, std::size_t) {});
  }

  // Sets the masks, and returns the objects that have an ObjectChange. An
  // addition implies the despawn of the previous object at its index.
  Indices select_changes() {
    const RecordSet& chained = request_.records.get_set(RecordClass::kChained, chunk_.age);
    const std::uint64_t* const recorded = chained.objects.data();
    const std::uint64_t* const follow_ups =
        chunk_.updated.empty() ? recorded
                               : request_.records.get_set(RecordClass::kFollowUp, 1).objects.data();
    const std::uint64_t* const landed = chained.landed.data();
    const std::uint64_t* const previous = chunk_.previous.data();
    const std::uint64_t* const visible = request_.view.visible.data();
    const std::uint64_t* const kept = chunk_.kept.data();
    const std::uint64_t* const old_updated = model_.updated.data();
    const std::uint64_t* const replaced = request_.window.get_replaced(chunk_.age).data();
    const std::size_t block_count = plan_.block_count;
    MaskBuffer changes;
    const MaskTag tag;
    for (std::size_t block = 0; block < block_count; block += hn::Lanes(tag)) {
      const auto load = [&](const std::uint64_t* mask)
                            HWY_ATTR { return hn::LoadU(tag, mask + block); };
      const MaskVector kept_bits = load(kept);
      const MaskVector old_bits = load(old_updated);
      const MaskVector removed = hn::AndNot(load(visible), load(previous));
      const MaskVector updated =
          kept_bits & ((old_bits & load(follow_ups)) | hn::AndNot(old_bits, load(recorded)));
      hn::Store(removed | (updated ^ (kept_bits & load(landed))), tag, &changes[block]);
      hn::Store(removed | kept_bits, tag, &candidates_.bits[block]);
      hn::Store(hn::AndNot(load(replaced), removed), tag, &exited_[block]);
      hn::Store(load(replaced), tag, &replaced_[block]);
      hn::Store(updated, tag, &updated_[block]);
    }
    candidates_.compute_ranks(block_count);
    for_each_bit(model_.repeating_types, 0, [&](std::size_t type) HWY_ATTR {
      const std::size_t end = plan_.first_blocks[type + 1];
      HWY_UNROLL(1)
      for (std::size_t block = plan_.first_blocks[type]; block < end; ++block) {
        changes[block] ^= kept[block] & old_updated[block] & ~landed[block];
      }
    });
    return list_sparse_bits({changes.data(), block_count}, indices_.data());
  }

  HWY_NOINLINE void write_changes(Indices changes) {
    MembershipLog::Departure* departure = log_.departures.reserve_values(changes.size());
    SubsetWriter(plan_, candidates_.block_ranks, changes)
        .write_subset(
            writer_, model_.changes, static_cast<Word>(chunk_.age),
            [this](std::size_t index) HWY_ATTR { return candidates_.get_rank(index); },
            [this, &departure, models = model_.types.data()](RangeWriter& writer, std::size_t index,
                                                             std::size_t type) HWY_ATTR {
              const auto has_exited = static_cast<unsigned>(exited_[index / 64] >> index % 64 & 1);
              const auto is_despawned =
                  static_cast<unsigned>(replaced_[index / 64] >> index % 64 & 1);
              *departure = std::bit_cast<MembershipLog::Departure>(static_cast<Word>(index));
              departure += has_exited;
              writer.write_symbol(has_exited * kExit + is_despawned * kDespawn,
                                  models[type].changes);
            });
    log_.departures.commit_values(departure);
  }

  HWY_NOINLINE void write_updates() {
    const SharedRecords& records = request_.records;
    const Interval* const chained = records.get_set(RecordClass::kChained, chunk_.age).intervals;
    const std::array intervals{chained, chunk_.updated.empty()
                                            ? chained
                                            : records.get_set(RecordClass::kFollowUp, 1).intervals};
    const Piece* const pieces = records.get_pieces();
    const ConstMaskSpan updated(updated_.data(), plan_.block_count);
    const MaskSpan old_updated = model_.updated;
    const Indices indices = list_sparse_bits(updated, indices_.data());
    RangeWriter writer = writer_;
    for (const std::size_t index : indices) {
      writer.write_record(intervals[old_updated[index / 64] >> index % 64 & 1][index], pieces);
    }
    writer_ = writer;
    model_.record_updates(plan_, chunk_.kept, updated);
    combine_masks(
        updated.size(), old_updated.data(), [](MaskVector bits) HWY_ATTR { return bits; },
        updated.data());
  }

  // `age` is that of the chunk. The loop is much shorter if it is a constant.
  HWY_INLINE void write_additions(const Word age) {
    const Piece* const pieces = request_.records.get_pieces();
    const std::uint64_t* const previous = chunk_.previous.data();
    const ChangeWindow& window = request_.window;
    ChunkModel::TypeModel* const models = model_.types.data();
    const ChunkAddition* addition = additions_;
    RangeWriter writer = writer_;
    for (const std::size_t index : added_indices_) {
      const auto [record, generation, type, kind] = *addition++;
      ChunkModel::TypeModel& model = models[type];
      bool has_generation = true;
      if (age == 0) {
        has_generation = generation != model.generations.centre;
        writer.write_flag(!has_generation, model_.is_at_centre);
      } else if ((previous[index / 64] >> index % 64 & 1) != 0) {
        has_generation = generation != window.find_old_generation(index, age) + 1;
        writer.write_symbol((kind & kIsAnchored) + (has_generation ? kHasGeneration : 0),
                            model.additions[1]);
      } else {
        writer.write_symbol(kind, model.additions[0]);
        if (kind == kRecentEntry) [[unlikely]] {
          writer.write_number(window.get_spawn_ages()[index] - age);
        }
      }
      if (age > 1 && kind >= kAbsoluteSpawn) {
        writer.write_bits(window.get_spawn_ages()[index], get_spawn_age_bits(age));
      }
      if (has_generation) {
        write_generation(writer, model.generations, generation);
      }
      writer.write_record(*record, pieces);
    }
    writer_ = writer;
  }

  HWY_NOINLINE void write_additions() {
    chunk_.age == 1 ? write_additions(1) : write_additions(static_cast<Word>(chunk_.age));
  }

  const PayloadRequest& request_;
  const CodecPlan& plan_;
  const ChunkPlan& chunk_;
  ChunkContext& context_;
  ChunkModel& model_;
  MembershipLog& log_;
  const Indices added_indices_;
  ChunkAddition* const additions_;
  // By RecordClass: a bit for each type that has an addition with such a record.
  std::array<std::uint64_t, 2> added_types_{};
  RangeWriter writer_;
  RankedMask candidates_;  // The objects of the previous view that are not replaced by an addition.
  MaskBuffer exited_;
  MaskBuffer replaced_;
  MaskBuffer updated_;
  IndexBuffer indices_;
};

}  // namespace

ByteSpan encode_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                      MembershipLog& log, bool precedes_direct_section, ChunkBuffers& buffers) {
  ChunkWriter writer(request, chunk, context, log, buffers);
  writer.describe_additions();
  writer.write_header();
  writer.write_tables(precedes_direct_section);
  return writer.write_objects();
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(encode_chunk);

ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     MembershipLog& log, bool precedes_direct_section, ChunkBuffers& buffers) {
  return HWY_DYNAMIC_DISPATCH(encode_chunk)(request, chunk, context, log, precedes_direct_section,
                                            buffers);
}

}  // namespace tickwire
#endif
