#include "snapshot/encoder/payload_writer.h"

#include "snapshot/format/window_code.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/payload_writer.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// These two work on a copy of the writer, which stays in registers.
HWY_NOINLINE void append_subset(RangeWriter& output, SubsetModel& model, ConstMaskSpan set,
                                const std::uint64_t* members) {
  RangeWriter writer = output;
  write_subset(writer, model, set, members);
  output = writer;
}

HWY_NOINLINE void append_records(RangeWriter& output, const Piece* pieces,
                                 const std::uint32_t* first_pieces, ConstMaskSpan slots) {
  RangeWriter writer = output;
  for (const std::uint64_t word : slots) {
    for (std::uint64_t bits = word; bits != 0; bits &= bits - 1) {
      write_record(writer, pieces, first_pieces[std::countr_zero(bits)]);
    }
    first_pieces += 64;
  }
  output = writer;
}

// Writes which objects of `type` in `kept` have a record in `set`, and then those records.
void append_updates(RangeWriter& writer, SubsetModel& model, const TypePlan& type,
                    ConstMaskSpan kept, const RecordSet& set, const Piece* pieces) {
  const ConstMaskSpan candidates = get_blocks(kept, type.range);
  const std::uint64_t* updated = set.objects.data() + type.range.first_index / 64;
  MaskBuffer members;
  for (std::size_t block = 0; block < candidates.size(); ++block) {
    members[block] = candidates[block] & updated[block];
  }
  append_subset(writer, model, candidates, members.data());
  append_records(writer, pieces, set.first_pieces.data() + type.range.first_index,
                 std::span(members).first(candidates.size()));
}

class ChunkWriter {
 public:
  ChunkWriter(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
              std::byte* output)
      : request_(request), chunk_(chunk), context_(context), writer_(output) {}

  void write_header(bool restarts) {
    const CodecPlan& plan = request_.plan;
    writer_.write_flag(restarts, kRestartProbability);
    if (restarts) {
      context_.model.reset(plan.types.size());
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
    for (const TypePlan& type : request_.plan.types) {
      write_changes(type, context_.model.types[type.id.index]);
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

  // An addition implies the despawn of the previous object at its index.
  void write_changes(const TypePlan& type, ChunkModel::TypeModel& model) {
    const ConstMaskSpan visible = get_blocks(ConstMaskSpan(request_.view.visible), type.range);
    const std::uint64_t* previous = chunk_.previous.data() + type.range.first_index / 64;
    const std::uint64_t* kept = chunk_.kept.data() + type.range.first_index / 64;
    MaskBuffer added;
    MaskBuffer removed;
    MaskBuffer remaining;
    for (std::size_t block = 0; block < visible.size(); ++block) {
      added[block] = visible[block] ^ kept[block];
      removed[block] = previous[block] & ~visible[block];
      remaining[block] = removed[block] | kept[block];
    }
    append_subset(writer_, model.additions, get_all_slots(type.range), added.data());
    append_subset(writer_, model.removals, std::span(remaining).first(visible.size()),
                  removed.data());
    const std::uint8_t* spawn_ages =
        request_.window.get_spawn_ages().data() + type.range.first_index;
    for_each_bit(std::span(removed).first(visible.size()), [&](std::size_t slot) HWY_ATTR {
      writer_.write_flag(spawn_ages[slot] < chunk_.age, model.is_despawned);
    });
    if (chunk_.age != 0 &&
        !request_.division.formats.get_format(type, RecordClass::kChained).values.empty()) {
      append_updates(writer_, model.updates, type, chunk_.kept,
                     request_.records.get_set(RecordClass::kChained, chunk_.age),
                     request_.records.get_pieces());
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
    }
    const RecordSet& set =
        records.get_set(is_anchored ? RecordClass::kSpawn : RecordClass::kAbsolute);
    write_record(writer_, records.get_pieces(), set.first_pieces[index]);
  }

  const PayloadRequest& request_;
  const ChunkPlan& chunk_;
  ChunkContext& context_;
  RangeWriter writer_;
};

}  // namespace

ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     bool restarts, bool precedes_direct_section, std::byte* output) {
  ChunkWriter writer(request, chunk, context, output);
  writer.write_header(restarts);
  writer.write_tables(precedes_direct_section);
  return writer.write_objects();
}

ByteSpan write_direct_section(const PayloadRequest& request, std::byte* output) {
  const ClientView& view = request.view;
  const SharedRecords& records = request.records;
  RangeWriter writer(output);
  for (const TypePlan& type : request.plan.types) {
    if (view.age != 0 && request.division.formats.get_direct_columns(type) != 0) {
      SubsetModel model = kDirectSubsetModel;
      append_updates(writer, model, type, view.kept,
                     records.get_set(RecordClass::kDirect, view.age), records.get_pieces());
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
    const bool restarts = stream.get_boundaries().back().is_standalone ||
                          stream.format_version != request.division.version;
    stream.format_version = request.division.version;
    stream.append_chunk(request.world.get_tick(),
                        HWY_DYNAMIC_DISPATCH(write_chunk)(
                            request, view.stream_chunk, stream.context, restarts,
                            !view.is_standalone, reserve_section(request.plan, scratch.chunk)),
                        view.stream_chunk.additions.select(request.lists.additions));
  } else if (stream.get_boundaries().empty()) {
    stream.append_chunk(request.world.get_tick(), {}, {});
  }
  stream.visible.assign(view.visible.begin(), view.visible.end());
}

// Writes the chunks since the baseline, with all but the newest `request.depth` folded into those.
void write_window(const PayloadRequest& request, Bytes& output) {
  const ViewerStream& stream = *request.view.stream;
  const std::span boundaries = stream.find_boundaries(request.world.get_tick() - request.view.age);
  const ByteSpan window = stream.get_bytes_after(boundaries.front());
  const bool folds = request.depth != 0 && request.depth + 1 < boundaries.size() &&
                     !boundaries.front().is_standalone;
  const ByteSpan block =
      folds ? stream.get_bytes_after(boundaries[boundaries.size() - 1 - request.depth]) : window;
  const ByteSpan older = window.first(window.size() - block.size());
  ByteWriter writer(output);
  writer.write_varint(older.size() + 1);
  writer.write_sized_bytes(block);
  fold_older_bytes(older, request.world.get_tick(), std::span(output).last(block.size()));
}

}  // namespace

void write_payload(const PayloadRequest& request, WriterScratch& scratch, Bytes& output) {
  const ClientView& view = request.view;
  extend_stream(request, scratch);
  ByteWriter writer(output);
  writer.write_fixed(view.checksum);
  if (view.is_standalone) {
    view.stream->mark_standalone();
    writer.write_varint(0);
    writer.write_sized_bytes(HWY_DYNAMIC_DISPATCH(write_chunk)(
        request, view.standalone_chunk, scratch.standalone_context, true, true,
        reserve_section(request.plan, scratch.chunk)));
  } else {
    write_window(request, output);
  }
  writer.write_bytes(view.viewer_section.select(request.lists.viewer_sections));
  writer.write_bytes(HWY_DYNAMIC_DISPATCH(write_direct_section)(
      request, reserve_section(request.plan, scratch.direct_section)));
}

}  // namespace tickwire
#endif
