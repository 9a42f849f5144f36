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

HWY_NOINLINE void append_subset(RangeWriter& writer, const CodecPlan& plan, SubsetModel& model,
                                std::size_t tick_count, const std::uint64_t* set, Indices members) {
  SubsetWriter(plan, {set, plan.block_count}, members)
      .write_subset(writer, model, static_cast<std::uint32_t>(tick_count));
}

HWY_INLINE void write_record(RangeWriter& writer, const Piece* pieces, Interval record) {
  if (record.width == 0) [[unlikely]] {
    const Piece* piece = pieces + record.low;
    for (; piece->next != 0; piece = pieces + piece->next) {
      writer.write_interval(piece->interval);
    }
    record = piece->interval;
  }
  writer.write_interval(record);
}

HWY_NOINLINE void append_table(RangeWriter& writer, const SerializedTable& table) {
  writer.write_number(table.bit_count >> kTableSizeOrder);
  writer.write_bits(table.bit_count % (1U << kTableSizeOrder), kTableSizeOrder);
  for (Word first = 0; first < table.bit_count; first += 32) {
    Word bits = 0;
    std::memcpy(&bits, &table.bytes[first / 8], sizeof bits);
    writer.write_bits(bits, std::min<Word>(table.bit_count - first, 32));
  }
}

// Works on a copy of the writer, which stays in registers.
HWY_NOINLINE void append_records(RangeWriter& output, const SharedRecords& records,
                                 const RecordSet& set, Indices indices) {
  RangeWriter writer = output;
  const Piece* const pieces = records.get_pieces();
  const Interval* const intervals = set.intervals;
#pragma GCC unroll 2
  for (const std::size_t index : indices) {
    write_record(writer, pieces, intervals[index]);
  }
  output = writer;
}

HWY_INLINE void write_generation(RangeWriter& writer, GenerationModel& model,
                                 std::uint16_t generation) {
  const auto difference = static_cast<std::int16_t>(generation - model.centre);
  writer.write_flag(difference == 0, model.is_at_centre);
  if (difference != 0) {
    const auto symbol = static_cast<std::uint32_t>(encode_zigzag(difference) - 1);
    const unsigned order = model.get_order();
    writer.write_number(symbol >> order);
    writer.write_bits(symbol & static_cast<std::uint32_t>(make_low_mask(order)), order);
    model.record_difference(difference);
  }
}

class ChunkWriter {
 public:
  ChunkWriter(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
              std::byte* output)
      : request_(request),
        plan_(request.plan),
        chunk_(chunk),
        context_(context),
        model_(context.model),
        additions_(chunk.additions.select(request.lists.additions)),
        writer_(output) {}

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
    const std::uint64_t stale_types =
        context_.stale_types[locate_type_table(RecordClass::kAbsolute)] |
        context_.stale_types[locate_type_table(RecordClass::kSpawn)];
    for (const std::size_t index : stale_types != 0 ? additions_ : Indices()) {
      if (const std::size_t type = get_type_index(index); (stale_types >> type & 1) != 0) {
        update_table(type, request_.records.is_anchored(chunk_, index) ? RecordClass::kSpawn
                                                                       : RecordClass::kAbsolute);
      }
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
    append_subset(writer_, plan_, model_.subsets[ChunkModel::kAdditions],
                  std::max<std::size_t>(chunk_.age, 1), get_all_indices(plan_).data(), additions_);
    if (chunk_.age != 0) {
      write_removals();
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

  void update_table(std::size_t type, RecordClass record_class, std::size_t age = 1) {
    const std::size_t offset = locate_type_table(record_class, age);
    if ((context_.stale_types[offset] >> type & 1) != 0) [[unlikely]] {
      const std::size_t index = type * kTablesPerType + offset;
      context_.stale_types[offset] ^= std::uint64_t{1} << type;
      context_.table_versions[index] = request_.tables.get_versions()[index];
      write_table_index(index);
      append_table(writer_, request_.tables.get_serialized_table(index));
    }
  }

  void update_tables(RecordClass record_class, std::size_t age, ConstMaskSpan kept) {
    if (age == 0) {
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

  [[nodiscard]] bool is_in_stream() const { return &chunk_ == &request_.view.stream_chunk; }

  // A client that misses the view in which an object left must learn if it has despawned since.
  void write_late_despawns() {
    if (is_in_stream()) {
      const auto tick = static_cast<std::uint16_t>(request_.world.get_tick());
      const ConstMaskSpan visible = request_.view.visible;
      const std::uint8_t* const spawn_ages = request_.window.get_spawn_ages().data();
      const std::size_t horizon = chunk_.horizon;
      const std::size_t age = chunk_.age;
      std::vector<Departure>& departures = request_.view.stream->departures;
      auto end = departures.begin();
      for (const Departure departure : departures) {
        const int is_absent = int{static_cast<std::uint16_t>(tick - departure.tick) < horizon} &
                              int{!test_bit(visible, departure.index)};
        if (spawn_ages[departure.index] < age && is_absent != 0) [[unlikely]] {
          writer_.write_flag(true, model_.has_late_despawn);
          writer_.write_bits(departure.index,
                             static_cast<unsigned>(std::bit_width(plan_.layout->index_count)));
          continue;
        }
        *end = departure;
        end += is_absent;
      }
      departures.erase(end, departures.end());
    }
    writer_.write_flag(false, model_.has_late_despawn);
  }

  Indices write_members(ChunkModel::SubsetKind kind, const MaskBuffer& mask) {
    const Indices members = list_sparse_bits({mask.data(), plan_.block_count}, indices_.data());
    append_subset(writer_, plan_, model_.subsets[kind], chunk_.age, set_.data(), members);
    return members;
  }

  // An addition implies the despawn of the previous object at its index.
  void write_removals() {
    subtract_masks(plan_.block_count, chunk_.previous.data(), request_.view.visible.data(),
                   members_.data());
    combine_masks(
        plan_.block_count, set_.data(), [](MaskVector a, MaskVector b) HWY_ATTR { return a | b; },
        members_.data(), chunk_.kept.data());
    const Indices removals = write_members(ChunkModel::kRemovals, members_);
    const std::uint8_t* const spawn_ages = request_.window.get_spawn_ages().data();
    std::uint16_t* departed_end = indices_.data();
    RangeWriter writer = writer_;
    for (const std::uint16_t index : removals) {
      const bool is_despawned = spawn_ages[index] < chunk_.age;
      writer.write_flag(is_despawned, model_.types[get_type_index(index)].is_despawned);
      *departed_end = index;
      departed_end += is_despawned ? 0 : 1;
    }
    writer_ = writer;
    if (is_in_stream()) {
      for (const std::uint16_t index : Indices(indices_.data(), departed_end)) {
        request_.view.stream->departures.push_back(
            {index, static_cast<std::uint16_t>(request_.world.get_tick())});
      }
    }
  }

  // Writes the records of the objects of `set_`, and leaves those that have one in `members_`.
  void write_records(ChunkModel::SubsetKind kind, RecordClass record_class) {
    const RecordSet& records = request_.records.get_set(record_class, chunk_.age);
    intersect_masks(plan_.block_count, set_.data(), records.objects.data(), members_.data());
    if (records.landed.empty() || context_.floor_version == 0) {
      append_records(writer_, request_.records, records, write_members(kind, members_));
      return;
    }
    MaskBuffer exceptions;
    combine_masks(
        plan_.block_count, exceptions.data(),
        [](MaskVector set, MaskVector updated, MaskVector landed)
            HWY_ATTR { return set & (updated ^ landed); },
        set_.data(), records.objects.data(), records.landed.data());
    write_members(kind, exceptions);
    append_records(writer_, request_.records, records,
                   list_sparse_bits({members_.data(), plan_.block_count}, indices_.data()));
  }

  void write_updates() {
    const std::size_t block_count = plan_.block_count;
    std::uint64_t* const updated = model_.updated.data();
    if (chunk_.updated.empty()) {
      std::ranges::copy(chunk_.kept, set_.begin());
      std::ranges::fill(model_.updated, 0);
    } else {
      intersect_masks(block_count, chunk_.kept.data(), updated, set_.data());
      write_records(ChunkModel::kFollowUps, RecordClass::kFollowUp);
      subtract_masks(block_count, chunk_.kept.data(), updated, set_.data());
      combine_masks(
          block_count, updated, [](MaskVector bits) HWY_ATTR { return bits; }, members_.data());
    }
    write_records(ChunkModel::select_update_kind(chunk_.age), RecordClass::kChained);
    if (chunk_.age == 1) {
      combine_masks(
          block_count, updated, [](MaskVector a, MaskVector b) HWY_ATTR { return a | b; }, updated,
          members_.data());
    }
  }

  void write_additions() {
    const SharedRecords& records = request_.records;
    const std::array intervals{records.get_set(RecordClass::kAbsolute).intervals,
                               records.get_set(RecordClass::kSpawn).intervals};
    const std::uint8_t* const spawn_ages = request_.window.get_spawn_ages().data();
    const std::uint16_t* const generations = WorldAccess::get_generations(request_.world).data();
    const std::size_t age = chunk_.age;
    RangeWriter writer = writer_;
    for (const std::size_t index : additions_) {
      ChunkModel::TypeModel& model = model_.types[get_type_index(index)];
      const Word spawn_age = spawn_ages[index];
      bool is_anchored = false;
      bool is_successor = false;
      if (age != 0) {
        writer.write_flag(spawn_age < age, model.is_new);
      }
      if (spawn_age < age) {
        if (age > 1) {
          writer.write_bits(spawn_age, get_spawn_age_bits(age));
        }
        is_anchored = records.is_anchored(chunk_, index);
        writer.write_flag(is_anchored, model.is_anchored);
        if (test_bit(chunk_.previous, index)) {
          is_successor = generations[index] == request_.window.find_old_generation(index, age) + 1;
          writer.write_flag(is_successor, model.generations.is_successor);
        }
      } else if (age != 0) {
        // It counts as spawned for a client whose previous view is older.
        writer.write_flag(spawn_age < chunk_.horizon, model.is_recent);
        if (spawn_age < chunk_.horizon) {
          writer.write_number(spawn_age - static_cast<Word>(age));
        }
      }
      if (!is_successor) {
        write_generation(writer, model.generations, generations[index]);
      }
      write_record(writer, records.get_pieces(), intervals[is_anchored ? 1 : 0][index]);
    }
    writer_ = writer;
  }

  const PayloadRequest& request_;
  const CodecPlan& plan_;
  const ChunkPlan& chunk_;
  ChunkContext& context_;
  ChunkModel& model_;
  const Indices additions_;
  RangeWriter writer_;
  MaskBuffer set_;
  MaskBuffer members_;
  IndexBuffer indices_;
};

// Lists, for each type, the objects of `set` with a record or those without, whichever are fewer.
HWY_NOINLINE void write_direct_subset(RangeWriter& writer, const PayloadRequest& request,
                                      ConstMaskSpan members, std::uint16_t* indices) {
  const CodecPlan& plan = request.plan;
  MaskBuffer set;
  MaskBuffer listed;
  std::ranges::transform(request.view.kept, request.division.direct_objects, set.begin(),
                         std::bit_and());
  std::ranges::copy(members, listed.begin());
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan type_set = get_blocks(ConstMaskSpan(set), type.range);
    const MaskSpan type_listed = get_blocks(MaskSpan(listed), type.range);
    if (const std::size_t object_count = count_bits(type_set); object_count != 0) {
      const bool is_inverted = 2 * count_bits(type_listed) > object_count;
      writer.write_bits(is_inverted ? 1 : 0, 1);
      if (is_inverted) {
        std::ranges::transform(type_listed, type_set, type_listed.begin(), std::bit_xor());
      }
    }
  }
  SubsetWriter(plan, {set.data(), plan.block_count},
               list_sparse_bits({listed.data(), plan.block_count}, indices))
      .write_explicit_subset(writer);
}

class DirectWriter {
 public:
  // Writes all that precedes the records.
  DirectWriter(const PayloadRequest& request, std::byte* output)
      : request_(request), writer_(output) {
    const ClientView& view = request.view;
    if (view.age == 0 || request.division.direct_blocks.empty()) {
      return;
    }
    records_ = &request.records.get_set(RecordClass::kDirect, view.age);
    MaskBuffer members;
    intersect_masks(request.plan.block_count, view.kept.data(), records_->objects.data(),
                    members.data());
    std::uint64_t unchanged_bits = 0;
    for (const std::size_t block : request.division.direct_blocks) {
      unchanged_bits |= view.kept[block] ^ members[block];
    }
    writer_.write_flag(unchanged_bits != 0, kDirectSubsetProbability);
    if (unchanged_bits != 0) {
      write_direct_subset(writer_, request, {members.data(), request.plan.block_count},
                          buffer_.data());
    }
    std::uint16_t* end = buffer_.data();
    for (const std::size_t block : request.division.direct_blocks) {
      end = append_word_bits(members[block], block * 64, end);
    }
    indices_ = {buffer_.data(), end};
  }

  // Writes records of both sections in turn, until one has none left.
  HWY_NOINLINE void interleave_records(DirectWriter& other) {
    const std::size_t count = std::min(indices_.size(), other.indices_.size());
    if (count == 0) {
      return;
    }
    const Piece* const pieces = request_.records.get_pieces();
    RangeWriter first_writer = writer_;
    RangeWriter second_writer = other.writer_;
    const Interval* const first_intervals = records_->intervals;
    const Interval* const second_intervals = other.records_->intervals;
    const std::uint16_t* const first_indices = indices_.data();
    const std::uint16_t* const second_indices = other.indices_.data();
    for (std::size_t position = 0; position < count; ++position) {
      write_record(first_writer, pieces, first_intervals[first_indices[position]]);
      write_record(second_writer, pieces, second_intervals[second_indices[position]]);
    }
    writer_ = first_writer;
    other.writer_ = second_writer;
    indices_ = indices_.subspan(count);
    other.indices_ = other.indices_.subspan(count);
  }

  ByteSpan finish() {
    const SharedRecords& records = request_.records;
    if (!indices_.empty()) {
      append_records(writer_, records, *records_, indices_);
    }
    RangeWriter writer = writer_;
    FlagModel is_updated;
    const Piece* const pieces = records.get_pieces();
    for (const auto [index, age] :
         request_.view.recent_additions.select(request_.lists.recent_additions)) {
      const RecordSet& set = records.get_set(RecordClass::kDirect, age);
      const bool has_record = test_bit(set.objects, index);
      writer.write_flag(has_record, is_updated);
      if (has_record) {
        write_record(writer, pieces, set.intervals[index]);
      }
    }
    return writer.finish();
  }

 private:
  const PayloadRequest& request_;
  RangeWriter writer_;
  const RecordSet* records_ = nullptr;
  Indices indices_;  // The objects whose records are still to be written.
  IndexBuffer buffer_;
};

}  // namespace

ByteSpan encode_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                      bool precedes_direct_section, std::byte* output) {
  ChunkWriter writer(request, chunk, context, output);
  writer.write_header();
  writer.write_tables(precedes_direct_section);
  return writer.write_objects();
}

DirectSections encode_direct_sections(std::span<const PayloadRequest> requests,
                                      std::array<std::byte*, kMaxGroupSize> outputs) {
  DirectWriter first(requests.front(), outputs[0]);
  if (requests.size() == 1) {
    return {first.finish()};
  }
  DirectWriter second(requests.back(), outputs[1]);
  first.interleave_records(second);
  return {first.finish(), second.finish()};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(encode_chunk);
HWY_EXPORT(encode_direct_sections);

// Returns room for the worst case of a chunk, or of a direct section.
std::byte* reserve_section(const CodecPlan& plan, UninitializedBuffer<std::byte>& buffer) {
  constexpr std::size_t kMaxFixedBytes = 64;           // Of a section, and of each of its types.
  constexpr std::size_t kMaxObjectOverheadBytes = 32;  // Three gaps, flags, age and generation.
  constexpr std::size_t kMaxValueBytes = 7;
  const std::size_t value_count = plan.max_public_column_count + 2;
  const std::size_t size =
      kMaxFixedBytes +
      plan.types.size() * (kMaxFixedBytes + kTablesPerType * value_count * kMaxValueModelBytes) +
      plan.layout->index_count * (kMaxObjectOverheadBytes + value_count * kMaxValueBytes);
  std::byte* const bytes = buffer.reserve(size);
  *bytes = {};
  return bytes + 1;
}

}  // namespace

ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     bool precedes_direct_section, UninitializedBuffer<std::byte>& buffer) {
  return HWY_DYNAMIC_DISPATCH(encode_chunk)(request, chunk, context, precedes_direct_section,
                                            reserve_section(request.plan, buffer));
}

DirectSections write_direct_sections(
    std::span<const PayloadRequest> requests,
    std::array<UninitializedBuffer<std::byte>, kMaxGroupSize>& buffers) {
  const CodecPlan& plan = requests.front().plan;
  return HWY_DYNAMIC_DISPATCH(encode_direct_sections)(
      requests, {reserve_section(plan, buffers[0]), reserve_section(plan, buffers[1])});
}

}  // namespace tickwire
#endif
