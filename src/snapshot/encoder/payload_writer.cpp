#include "snapshot/encoder/payload_writer.h"

#include "snapshot/format/window_code.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/payload_writer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
#if HWY_ARCH_X86 && HWY_COMPILER_GCC_ACTUAL && HWY_TARGET <= HWY_AVX2
#pragma GCC target("lzcnt")  // Highway requires it for these targets, but does not enable it.
#endif
namespace tickwire::HWY_NAMESPACE {
namespace {

// Returns the slots of the members, which it stores in `slots`. Like the next function, it works on
// a copy of the writer, which stays in registers.
HWY_NOINLINE Indices append_subset(RangeWriter& output, SubsetModel& model, ConstMaskSpan set,
                                   const std::uint64_t* members, IndexBuffer& slots) {
  const Indices listed = list_sparse_bits({members, set.size()}, slots.data());
  RangeWriter writer = output;
  write_subset(writer, model, set, members, listed);
  output = writer;
  return listed;
}

HWY_NOINLINE void append_records(RangeWriter& output, const SharedRecords& records,
                                 const RecordSet& set, const TypePlan& type, Indices slots) {
  RangeWriter writer = output;
  const Piece* const pieces = records.get_pieces();
  const std::uint32_t* const first_pieces = set.first_pieces.data();
  const std::size_t first_index = type.range.first_index;
  for (const std::size_t slot : slots) {
    write_record(writer, pieces, first_pieces[first_index + slot]);
  }
  output = writer;
}

class ChunkWriter {
 public:
  ChunkWriter(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
              std::byte* output)
      : request_(request), chunk_(chunk), context_(context), writer_(output) {}

  void write_header() {
    const CodecPlan& plan = request_.plan;
    writer_.write_flag(chunk_.restarts, kRestartProbability);
    if (chunk_.restarts) {
      context_.model.reset(plan.types.size(), plan.block_count);
      context_.table_versions.assign(request_.tables.get_versions().size(), 0);
      for (const TypePlan& type : plan.types) {
        const ColumnSet columns = request_.division.formats.get_direct_columns(type);
        writer_.write_number(static_cast<Word>(columns));
        if (type.public_columns.size() > 32) {
          writer_.write_number(static_cast<Word>(columns >> 32));
        }
      }
    }
    const auto age = static_cast<Word>(chunk_.age);
    writer_.write_flag(age != context_.model.age, context_.model.is_age_changed);
    if (age != std::exchange(context_.model.age, age)) {
      writer_.write_number(age);
    }
    writer_.write_flag(!request_.view.has_payload, context_.model.is_skipped);
  }

  // Writes the tables that the client lacks for this chunk, and for the direct section if it is
  // the last chunk of a payload.
  void write_tables(bool precedes_direct_section) {
    const CodecPlan& plan = request_.plan;
    const ClientView& view = request_.view;
    for (const std::size_t index : get_additions()) {
      const bool is_anchored = request_.records.is_anchored(chunk_, index);
      update_table(locate_table(plan.get_type_at(index),
                                is_anchored ? RecordClass::kSpawn : RecordClass::kAbsolute));
    }
    update_tables(RecordClass::kChained, chunk_.age, chunk_.kept);
    if (!chunk_.updated.empty()) {
      update_tables(RecordClass::kFollowUp, 1, chunk_.updated);
    }
    if (precedes_direct_section) {
      update_tables(RecordClass::kDirect, view.age, view.kept);
      for (const auto [index, age] :
           view.recent_additions.select(request_.lists.recent_additions)) {
        update_table(locate_table(plan.get_type_at(index), RecordClass::kDirect, age));
      }
    }
    writer_.write_flag(false, kTableProbability);
  }

  ByteSpan write_objects() {
    write_late_despawns();
    for (const TypePlan& type : request_.plan.types) {
      write_membership(type, context_.model.types[type.id.index]);
      write_updates(type, context_.model.types[type.id.index]);
    }
    for (const std::size_t index : get_additions()) {
      write_addition(index);
    }
    return writer_.finish();
  }

 private:
  [[nodiscard]] Indices get_additions() const {
    return chunk_.additions.select(request_.lists.additions);
  }

  [[nodiscard]] bool is_stale(std::size_t table_index) const {
    return context_.table_versions[table_index] != request_.tables.get_versions()[table_index];
  }

  void update_table(std::size_t index) {
    if (is_stale(index)) [[unlikely]] {
      context_.table_versions[index] = request_.tables.get_versions()[index];
      writer_.write_flag(true, kTableProbability);
      writer_.write_bits(static_cast<Word>(index),
                         static_cast<unsigned>(std::bit_width(context_.table_versions.size())));
      write_table(writer_, request_.tables.get_table(index));
    }
  }

  void update_tables(RecordClass record_class, std::size_t age, ConstMaskSpan kept) {
    if (age == 0) {
      return;
    }
    const ConstMaskSpan updated = request_.records.get_set(record_class, age).objects;
    for (const TypePlan& type : request_.plan.types) {
      const std::size_t index = locate_table(type, record_class, age);
      if (is_stale(index) &&
          !std::ranges::equal(get_blocks(kept, type.range), get_blocks(updated, type.range),
                              [](auto left, auto right) { return (left & right) == 0; })) {
        update_table(index);
      }
    }
  }

  [[nodiscard]] bool is_in_stream() const { return &chunk_ == &request_.view.stream_chunk; }

  // A client that misses the view in which an object left must learn if it has despawned since.
  void write_late_despawns() {
    const auto tick = static_cast<std::uint16_t>(request_.world.get_tick());
    const auto index_bits =
        static_cast<unsigned>(std::bit_width(request_.plan.layout->index_count));
    if (is_in_stream()) {
      std::erase_if(request_.view.stream->departures, [&](Departure departure) HWY_ATTR {
        if (static_cast<std::uint16_t>(tick - departure.tick) >= chunk_.horizon ||
            test_bit(request_.view.visible, departure.index)) {
          return true;
        }
        if (request_.window.get_spawn_ages()[departure.index] >= chunk_.age) {
          return false;
        }
        writer_.write_flag(true, context_.model.has_late_despawn);
        writer_.write_bits(departure.index, index_bits);
        return true;
      });
    }
    writer_.write_flag(false, context_.model.has_late_despawn);
  }

  // An addition implies the despawn of the previous object at its index.
  void write_membership(const TypePlan& type, ChunkModel::TypeModel& model) {
    const ConstMaskSpan visible = get_blocks(ConstMaskSpan(request_.view.visible), type.range);
    const std::uint64_t* previous = chunk_.previous.data() + type.range.first_index / 64;
    const std::uint64_t* kept = chunk_.kept.data() + type.range.first_index / 64;
    MaskBuffer added;
    MaskBuffer removed;
    MaskBuffer remaining;
    std::uint64_t any_bits = 0;
    for (std::size_t block = 0; block < visible.size(); ++block) {
      any_bits |= added[block] = visible[block] ^ kept[block];
      any_bits |= removed[block] = previous[block] & ~visible[block];
      remaining[block] = removed[block] | kept[block];
    }
    writer_.write_flag(any_bits != 0, model.has_membership_changes);
    if (any_bits == 0) {
      return;
    }
    append_subset(writer_, model.additions, get_all_slots(type.range), added.data(), slots_);
    const Indices slots =
        append_subset(writer_, model.removals, std::span(remaining).first(visible.size()),
                      removed.data(), slots_);
    for (const std::size_t slot : slots) {
      const auto index = static_cast<std::uint16_t>(type.range.first_index + slot);
      const bool is_despawned = request_.window.get_spawn_ages()[index] < chunk_.age;
      writer_.write_flag(is_despawned, model.is_despawned);
      if (!is_despawned && is_in_stream()) {
        request_.view.stream->departures.push_back(
            {index, static_cast<std::uint16_t>(request_.world.get_tick())});
      }
    }
  }

  void write_updates(const TypePlan& type, ChunkModel::TypeModel& model) {
    if (chunk_.age == 0 ||
        request_.division.formats.get_format(type, RecordClass::kChained).values.empty()) {
      return;
    }
    const ConstMaskSpan kept = get_blocks(ConstMaskSpan(chunk_.kept), type.range);
    const MaskSpan updated = get_blocks(MaskSpan(context_.model.updated), type.range);
    const std::array sets{&request_.records.get_set(RecordClass::kFollowUp, 1),
                          &request_.records.get_set(RecordClass::kChained, chunk_.age)};
    std::array<MaskBuffer, 2> candidates;
    std::array<MaskBuffer, 2> members;
    const std::uint64_t follow_up_bits = chunk_.updated.empty() ? 0 : ~std::uint64_t{0};
    const std::uint64_t single_tick_bits = chunk_.age == 1 ? ~std::uint64_t{0} : 0;
    const std::uint64_t* records = sets[1]->objects.data() + type.range.first_index / 64;
    const std::uint64_t* follow_ups =
        chunk_.updated.empty() ? records : sets[0]->objects.data() + type.range.first_index / 64;
    std::uint64_t any_bits = 0;
    for (std::size_t block = 0; block < kept.size(); ++block) {
      candidates[0][block] = kept[block] & updated[block] & follow_up_bits;
      candidates[1][block] = kept[block] ^ candidates[0][block];
      any_bits |= members[0][block] = candidates[0][block] & follow_ups[block];
      any_bits |= members[1][block] = candidates[1][block] & records[block];
      updated[block] = (members[0][block] | members[1][block]) & single_tick_bits;
    }
    writer_.write_flag(any_bits != 0, model.has_updates);
    for (std::size_t kind = 0; any_bits != 0 && kind < sets.size(); ++kind) {
      const Indices slots = append_subset(writer_, kind == 0 ? model.follow_ups : model.updates,
                                          std::span(candidates[kind]).first(kept.size()),
                                          members[kind].data(), slots_);
      append_records(writer_, request_.records, *sets[kind], type, slots);
    }
  }

  void write_addition(std::size_t index) {
    const SharedRecords& records = request_.records;
    ChunkModel::TypeModel& model = context_.model.types[request_.plan.get_type_at(index).id.index];
    const Word spawn_age = request_.window.get_spawn_ages()[index];
    const bool is_anchored = records.is_anchored(chunk_, index);
    if (chunk_.age != 0) {
      writer_.write_flag(spawn_age < chunk_.age, model.is_new);
    }
    if (spawn_age < chunk_.age) {
      writer_.write_bits(spawn_age, get_spawn_age_bits(chunk_.age));
      writer_.write_flag(is_anchored, model.is_anchored);
    } else if (chunk_.age != 0) {
      // It counts as spawned for a client whose previous view is older.
      writer_.write_flag(spawn_age < chunk_.horizon, model.is_recent);
      if (spawn_age < chunk_.horizon) {
        writer_.write_number(spawn_age - static_cast<Word>(chunk_.age));
      }
    }
    const std::uint16_t generation = request_.world.get_id(index).generation;
    bool is_successor = false;
    if (chunk_.age == 1 && spawn_age == 0 && test_bit(chunk_.previous, index)) {
      is_successor = generation == request_.window.get_old_generation(index) + 1;
      writer_.write_flag(is_successor, model.generations.is_successor);
    }
    if (!is_successor) {
      model.generations.write_generation(writer_, generation);
    }
    const RecordSet& set =
        records.get_set(is_anchored ? RecordClass::kSpawn : RecordClass::kAbsolute);
    write_record(writer_, records.get_pieces(), set.first_pieces[index]);
  }

  const PayloadRequest& request_;
  const ChunkPlan& chunk_;
  ChunkContext& context_;
  RangeWriter writer_;
  IndexBuffer slots_;
};

}  // namespace

ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     bool precedes_direct_section, std::byte* output) {
  ChunkWriter writer(request, chunk, context, output);
  writer.write_header();
  writer.write_tables(precedes_direct_section);
  return writer.write_objects();
}

ByteSpan write_direct_section(const PayloadRequest& request, std::byte* output) {
  const ClientView& view = request.view;
  const SharedRecords& records = request.records;
  RangeWriter writer(output);
  for (const TypePlan& type : request.plan.types) {
    if (view.age != 0 && request.division.formats.get_direct_columns(type) != 0) {
      const RecordSet& set = records.get_set(RecordClass::kDirect, view.age);
      const ConstMaskSpan kept = get_blocks(ConstMaskSpan(view.kept), type.range);
      MaskBuffer members;
      std::ranges::transform(kept, get_blocks(ConstMaskSpan(set.objects), type.range),
                             members.begin(), std::bit_and());
      SubsetModel model = kDirectSubsetModel;
      IndexBuffer slots;
      append_records(writer, records, set, type,
                     append_subset(writer, model, kept, members.data(), slots));
    }
  }
  FlagModel is_updated;
  for (const auto [index, age] : view.recent_additions.select(request.lists.recent_additions)) {
    const RecordSet& set = records.get_set(RecordClass::kDirect, age);
    writer.write_flag(test_bit(set.objects, index), is_updated);
    if (test_bit(set.objects, index)) {
      write_record(writer, records.get_pieces(), set.first_pieces[index]);
    }
  }
  return writer.finish();
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(write_chunk);
HWY_EXPORT(write_direct_section);

// Returns room for the worst case of a chunk, or of a direct section.
std::byte* reserve_section(const CodecPlan& plan, UninitializedBuffer<std::byte>& buffer) {
  constexpr std::size_t kMaxFixedBytes = 64;           // Of a section, and of each of its types.
  constexpr std::size_t kMaxObjectOverheadBytes = 24;  // Three gaps, flags and an age.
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

void extend_stream(const PayloadRequest& request, WriterScratch& scratch) {
  const ClientView& view = request.view;
  ViewerStream& stream = *view.stream;
  if (view.stream_chunk.age != 0) {
    stream.format_version = request.division.version;
    stream.append_chunk(
        request.world.get_tick(),
        HWY_DYNAMIC_DISPATCH(write_chunk)(request, view.stream_chunk, stream.context,
                                          view.has_payload && !view.is_standalone,
                                          reserve_section(request.plan, scratch.chunk)),
        view.stream_chunk.additions.select(request.lists.additions));
  } else if (stream.get_boundaries().empty()) {
    stream.append_chunk(request.world.get_tick(), {}, {});
  }
  stream.visible.assign(view.visible.begin(), view.visible.end());
}

std::size_t choose_block_size(const ViewerStream& stream,
                              std::span<const ViewerStream::Boundary> boundaries,
                              Redundancy redundancy, std::size_t other_size) {
  const auto count_bytes = [&](std::size_t chunk_count) {
    return stream
        .get_bytes_after(
            boundaries[boundaries.size() - 1 - std::min(chunk_count, boundaries.size() - 1)])
        .size();
  };
  const auto get_room = [&](std::size_t size) { return size - std::min(size, other_size); };
  const std::size_t size = count_bytes(redundancy.depth);
  if (redundancy.repair_size != 0) {
    return std::clamp(get_room(redundancy.repair_size), size, count_bytes(SIZE_MAX));
  }
  // A second datagram delays a view about as much as a depth that is lower by 1.5 does.
  const std::size_t room = get_room(redundancy.target_size);
  const bool is_trimmed = redundancy.depth < boundaries.size() && room < size &&
                          room >= count_bytes(2) && 2 * (size - room) * redundancy.depth < 3 * size;
  return is_trimmed ? room : size;
}

// Writes the chunks since the baseline, with the older ones folded into the newer ones. The rest of
// the payload has `other_size` bytes.
void write_window(const PayloadRequest& request, std::size_t other_size, Bytes& output) {
  const SnapshotRequest& options = request.options;
  const ViewerStream& stream = *request.view.stream;
  const std::span boundaries = stream.find_boundaries(*options.baseline);
  const ByteSpan window = stream.get_bytes_after(boundaries.front());
  // At any other baseline, the client may not know the position of the window in the stream.
  const bool may_fold = options.redundancy.depth != 0 && options.baseline == options.acknowledged &&
                        !boundaries.front().is_standalone;
  const ByteSpan block =
      may_fold ? window.last(choose_block_size(stream, boundaries, options.redundancy, other_size))
               : window;
  const ByteSpan older = window.first(window.size() - block.size());
  ByteWriter writer(output);
  writer.write_varint(older.size() + 1);
  writer.write_sized_bytes(block);
  fold_older_bytes(older, request.world.get_tick(), std::span(output).last(block.size()));
}

}  // namespace

void write_payload(const PayloadRequest& request, WriterScratch& scratch, Bytes& output) {
  const ClientView& view = request.view;
  if (view.has_payload || view.stream_chunk.age != 0) {
    extend_stream(request, scratch);
  }
  if (!view.has_payload) {
    return;
  }
  const ByteSpan viewer_section = view.viewer_section.select(request.lists.viewer_sections);
  const ByteSpan direct_section = HWY_DYNAMIC_DISPATCH(write_direct_section)(
      request, reserve_section(request.plan, scratch.direct_section));
  ByteWriter writer(output);
  writer.write_fixed(view.checksum);
  if (view.is_standalone) {
    view.stream->mark_standalone();
    writer.write_varint(0);
    writer.write_sized_bytes(HWY_DYNAMIC_DISPATCH(write_chunk)(
        request, view.standalone_chunk, scratch.standalone_context, true,
        reserve_section(request.plan, scratch.chunk)));
  } else {
    constexpr std::size_t kUsualHeaderBytes = kChecksumBits / 8 + 4;
    write_window(request, kUsualHeaderBytes + viewer_section.size() + direct_section.size(),
                 output);
  }
  writer.write_bytes(viewer_section);
  writer.write_bytes(direct_section);
}

}  // namespace tickwire
#endif
