// The sections that concern objects are first collected as a list of pieces, and then concatenated.
// Neither step has a branch per object.
#define HWY_WANT_AVX3_DL

#include "snapshot/payload_writer.h"

#include <algorithm>

#include "snapshot/payload_format.h"
#include "snapshot/private_columns.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/payload_writer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/subset_writer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

using Indices = std::span<const std::uint16_t>;

// Stores `get_word(block)` for each block of a mask.
template <class GetWord>
HWY_INLINE ConstMaskSpan compute_mask(std::size_t block_count, MaskBuffer& buffer,
                                      GetWord get_word) {
  std::uint64_t* HWY_RESTRICT words = buffer.data();
  for (std::size_t block = 0; block < block_count; ++block) {
    words[block] = get_word(block);
  }
  return {words, block_count};
}

// Returns the number of pieces, and the union of the bits of all second pieces.
HWY_NOINLINE std::pair<std::size_t, Piece> copy_heads(const PackedRecords::Head* heads,
                                                      Indices indices, Piece* output) {
  const auto* pieces = reinterpret_cast<const Piece*>(heads);
  std::size_t second_count = 0;
  Piece second_pieces = 0;
#pragma GCC unroll 4
  for (const std::size_t index : indices) {
    const Piece second = pieces[2 * index + 1];
    second_pieces |= second;
    std::memcpy(output++ + second_count, pieces + 2 * index, sizeof *heads);
    second_count += static_cast<std::size_t>(second != 0);
  }
  return {indices.size() + second_count, second_pieces};
}

// `indices` count from the object `first_index`.
HWY_INLINE Piece* append_records(const PackedRecords& records, std::size_t first_index,
                                 Indices indices, Piece* output) {
  const auto [count, second_pieces] =
      copy_heads(records.get_heads() + first_index, indices, output);
  if (HWY_LIKELY(!is_continued(second_pieces))) {
    return output + count;
  }
  for (const std::size_t index : indices) {
    output = records.copy_record(first_index + index, output);
  }
  return output;
}

BitCursor write_header(const PayloadRequest& request, BitCursor cursor) {
  const ClientView& view = request.view;
  cursor.write_bits(view.checksum, kChecksumBits);
  request.codebook.write_changes(
      view.age == 0 ? std::nullopt : std::optional(request.world.get_tick() - view.age), cursor);
  const Viewer& viewer = request.world.get_viewer(view.viewer);
  const bool is_changed = viewer != request.get_baseline_viewer();
  cursor.write_bool(is_changed);
  if (is_changed) {
    cursor.write_bits(std::bit_cast<Word>(viewer.avatar), kAvatarBits);
    cursor.write_bits(viewer.group, kGroupBits);
  }
  return cursor;
}

Subset list_removals(const ClientView& view, PayloadScratch& scratch, SubsetLister& lister) {
  const ConstMaskSpan baseline = view.baseline;
  const ConstMaskSpan kept = view.kept;
  const auto get_word = [=](std::size_t block) { return baseline[block] ^ kept[block]; };
  return lister.list_subset(baseline, compute_mask(kept.size(), scratch.members, get_word), false);
}

HWY_NOINLINE Piece* append_removals(const PayloadRequest& request, const Subset& subset,
                                    PayloadScratch& scratch, Piece* output) {
  const Indices indices = subset.get_members();
  // An object has despawned if its index was freed after the baseline.
  const std::uint8_t* spawn_ages = request.window.get_spawn_ages().data();
  auto* ages = reinterpret_cast<std::uint8_t*>(scratch.other_indices.data());
#pragma GCC unroll 4
  for (std::size_t row = 0; row < indices.size(); ++row) {
    ages[row] = spawn_ages[indices[row]];
  }
  output = append_subset(subset, output);
  const hn::CappedTag<std::uint8_t, 32> tag;
  const auto max_age = hn::Set(tag, static_cast<std::uint8_t>(request.view.age - 1));
  for (std::size_t row = 0; row < indices.size(); row += hn::Lanes(tag)) {
    const auto vector = hn::LoadU(tag, ages + row);
    const auto count = static_cast<unsigned>(std::min(indices.size() - row, hn::Lanes(tag)));
    *output++ =
        make_piece(to_bits(tag, hn::Min(vector, max_age) == vector) & make_low_mask(count), count);
  }
  return output;
}

// By type. Those that have no update in any view are not set.
using TypeSubsets = std::array<Subset, kMaxTypeCount>;

void list_updates(const PayloadRequest& request, UpdateClass update_class, PayloadScratch& scratch,
                  SubsetLister& lister, TypeSubsets& subsets) {
  const std::uint64_t* kept = request.view.kept.data();
  const SharedRecords::UpdateSet& update_set = request.records.get_updated(update_class);
  const std::uint64_t* updated = update_set.objects.data();
  // The outliers come first, and then are no candidates for the ordinary updates.
  const std::uint64_t* outliers = request.records.get_updated(UpdateClass::kOutlier).objects.data();
  const std::size_t block_count = request.plan.block_count;
  const ConstMaskSpan set = compute_mask(block_count, scratch.set, [=](std::size_t block) {
    return kept[block] & (updated[block] | ~outliers[block]);
  });
  const ConstMaskSpan members = compute_mask(block_count, scratch.members, [=](std::size_t block) {
    return kept[block] & updated[block];
  });
  for (const TypePlan& type : request.plan.types) {
    if (update_set.types[type.id.index]) {
      subsets[type.id.index] =
          lister.list_subset(get_blocks(set, type.range), get_blocks(members, type.range),
                             update_set.dense_types[type.id.index]);
    }
  }
}

HWY_NOINLINE Piece* append_updates(const PayloadRequest& request, UpdateClass update_class,
                                   const TypeSubsets& subsets, Piece* output) {
  const SharedRecords& records = request.records;
  for (const TypePlan& type : request.plan.types) {
    if (!records.get_updated(update_class).types[type.id.index]) {
      *output++ = make_piece(0, 1);
      continue;
    }
    const Subset& subset = subsets[type.id.index];
    output = append_records(records.get_updates(), type.range.first_index, subset.get_members(),
                            append_subset(subset, output));
  }
  return output;
}

// `kinds` holds twice the spawn age of each addition, plus 1 if it has a spawn record. The flags
// are 1 for a spawn record, else 0 and whether the object is new. A new object has its age next.
HWY_INLINE Piece* append_addition_flags(std::span<const std::int32_t> kinds, std::size_t age,
                                        Piece* output) {
  const UnsignedVector two = broadcast(2);
  const UnsignedVector age_bits = broadcast(get_spawn_age_bits(age));
  for (std::size_t row = 0; row < kinds.size(); row += hn::Lanes(UnsignedTag())) {
    const UnsignedVector vector = load_words(&kinds[row]);
    const UnsignedVector is_anchored = vector & broadcast(1);
    const UnsignedVector spawn_ages = hn::ShiftRight<1>(vector);
    const LaneMask is_new = is_greater(broadcast(static_cast<Word>(age)), spawn_ages);
    output = append_short_codes(
        hn::IfThenElseZero(is_new, (hn::ShiftLeft<2>(spawn_ages) + two) >> is_anchored),
        two - is_anchored + hn::IfThenElseZero(is_new, age_bits), kinds.size() - row, output);
  }
  return output;
}

Subset list_additions(const ClientView& view, PayloadScratch& scratch, SubsetLister& lister) {
  const ConstMaskSpan kept = view.kept;
  const ConstMaskSpan visible = view.visible;
  const ConstMaskSpan vacant =
      compute_mask(kept.size(), scratch.set, [=](std::size_t block) { return ~kept[block]; });
  const ConstMaskSpan added = compute_mask(kept.size(), scratch.members, [=](std::size_t block) {
    return visible[block] ^ kept[block];
  });
  return lister.list_subset(vacant, added, view.age == 0);
}

HWY_NOINLINE Piece* append_additions(const PayloadRequest& request, const Subset& subset,
                                     PayloadScratch& scratch, Piece* output) {
  const ConstMaskSpan kept = request.view.kept;
  const SharedRecords& records = request.records;
  const Indices indices = subset.get_members();
  const std::size_t age = request.view.age;
  if (age == 0) {
    return append_records(records.get_absolutes(), 0, indices, append_subset(subset, output));
  }
  const SharedRecords::Addition* additions = records.get_additions().data();
  std::uint16_t* spawn_indices = scratch.other_indices.data();
  std::uint16_t* absolute_indices = spawn_indices + indices.size();
  std::int32_t* kinds = scratch.addition_kinds.data();
  std::size_t spawn_count = 0;
  std::size_t absolute_count = 0;
#pragma GCC unroll 2
  for (std::size_t row = 0; row < indices.size(); ++row) {
    const std::size_t index = indices[row];
    const std::size_t anchor = additions[index].anchor;
    const std::size_t is_anchored = kept.data()[anchor / 64] >> (anchor % 64) & 1;
    kinds[row] = static_cast<std::int32_t>(additions[index].doubled_spawn_age + is_anchored);
    spawn_indices[spawn_count] = absolute_indices[absolute_count] =
        static_cast<std::uint16_t>(index);
    spawn_count += is_anchored;
    absolute_count += is_anchored ^ 1;
  }
  output = append_addition_flags({kinds, indices.size()}, age, append_subset(subset, output));
  output = append_records(records.get_spawns(), 0, {spawn_indices, spawn_count}, output);
  return append_records(records.get_absolutes(), 0, {absolute_indices, absolute_count}, output);
}

// Appends the removals, updates and additions.
Piece* append_objects(const PayloadRequest& request, PayloadScratch& scratch, Piece* output) {
  SubsetLister lister(scratch);
  const Subset additions = list_additions(request.view, scratch, lister);
  if (request.view.age != 0) {
    const Subset removals = list_removals(request.view, scratch, lister);
    const bool has_outliers = request.records.get_updated(UpdateClass::kOutlier).types.any();
    TypeSubsets outliers;
    TypeSubsets updates;
    if (has_outliers) {
      list_updates(request, UpdateClass::kOutlier, scratch, lister, outliers);
    }
    list_updates(request, UpdateClass::kOrdinary, scratch, lister, updates);
    output = append_removals(request, removals, scratch, output);
    *output++ = make_piece(has_outliers ? 1 : 0, 1);
    if (has_outliers) {
      output = append_updates(request, UpdateClass::kOutlier, outliers, output);
    }
    output = append_updates(request, UpdateClass::kOrdinary, updates, output);
  }
  return append_additions(request, additions, scratch, output);
}

BitCursor write_departures(const PayloadRequest& request, BitCursor cursor) {
  for (const ObjectId id : request.view.departures) {
    write_listed_index(cursor, id.index, request.plan.layout->index_count);
    cursor.write_golomb(id.generation, kGenerationOrder);
  }
  end_index_list(cursor);
  return cursor;
}

// Returns the objects whose private columns may differ between the client's two views.
Indices list_private_candidates(const PayloadRequest& request, PayloadScratch& scratch) {
  const ClientView& view = request.view;
  const bool is_regrouped =
      request.world.get_viewer(view.viewer).group != request.get_baseline_viewer().group;
  const ConstMaskSpan kept = view.kept;
  const ConstMaskSpan entitled = view.entitled;
  const ConstMaskSpan changed = request.window.get_changes(kPrivateChanges);
  const ConstMaskSpan transferred =
      is_regrouped ? kept : request.window.get_changes(kOwnershipChanges);
  const auto get_word = [=](std::size_t block) {
    return (entitled[block] & (~kept[block] | changed[block])) | (kept[block] & transferred[block]);
  };
  return list_rare_bits(compute_mask(kept.size(), scratch.members, get_word),
                        scratch.indices.data());
}

// True if the two payloads differ only in their checksums up to the end of the additions, as is
// usual where every object is relevant.
bool have_equal_objects(const PayloadRequest& request, const ClientView& other) {
  const ClientView& view = request.view;
  const auto is_viewer_changed = [&](PlayerIndex viewer) {
    return request.world.get_viewer(viewer) != request.window.get_baseline_viewer(viewer);
  };
  return view.age == other.age && view.age != 0 &&
         std::ranges::equal(view.visible, other.visible) &&
         std::ranges::equal(view.baseline, other.baseline) && !is_viewer_changed(view.viewer) &&
         !is_viewer_changed(other.viewer);
}

}  // namespace

std::size_t assemble_payload(const PayloadRequest& request, bool holds_previous,
                             PayloadScratch& scratch, Piece* pieces, std::byte* output) {
  if (holds_previous && have_equal_objects(request, *request.previous_view)) {
    static_assert(kChecksumBits == 8 * sizeof request.view.checksum);
    std::memcpy(output, &request.view.checksum, sizeof request.view.checksum);
  } else {
    Piece* end = append_objects(request, scratch, pieces);
    scratch.objects_end =
        write_pieces({pieces, end}, output, write_header(request, BitCursor(output)));
  }
  BitCursor cursor = scratch.objects_end;
  if (request.view.age != 0) {
    cursor = write_departures(request, cursor);
  }
  if (request.plan.has_private_columns) {
    cursor = write_private_columns(request, list_private_candidates(request, scratch), cursor);
  }
  return (cursor.count_bits_from(output) + 7) / 8;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(assemble_payload);

ByteSpan write_payload(const PayloadRequest& request, PayloadScratch& scratch) {
  // The header, the flags of empty sections, and what vector stores write past the end.
  constexpr std::size_t kMaxFixedBytes = 256;
  // Per object, in pieces: the gaps of up to two subsets, their long runs of zeros, and flags.
  constexpr std::size_t kMaxIndexPieceCount = 5;
  constexpr std::size_t kMaxListedIndexBytes = 8;
  constexpr std::size_t kMaxPrivateValueBytes = 8;
  const CodecPlan& plan = request.plan;
  const std::size_t index_count = plan.layout->index_count;
  // An index can be both removed and added. The ranks of each subset follow one more entry.
  grow_to(scratch.indices, 2 * index_count + kListPadding);
  grow_to(scratch.ranks, 2 * index_count + 2 * kMaxTypeCount + 2 + kListPadding);
  grow_to(scratch.other_indices, 2 * index_count + kListPadding);
  grow_to(scratch.addition_kinds, index_count + kListPadding);
  const std::size_t piece_count =
      index_count * (kMaxIndexPieceCount + request.records.get_max_piece_count()) +
      2 * plan.types.size() + kListPadding;
  const std::size_t max_size =
      kMaxFixedBytes + request.codebook.get_max_size() + piece_count * sizeof(Piece) +
      (index_count + request.view.departures.size()) * kMaxListedIndexBytes +
      plan.private_word_count * kMaxPrivateValueBytes;
  const bool holds_previous =
      request.previous_view != nullptr && max_size <= scratch.bytes.get_size();
  std::byte* bytes = scratch.bytes.reserve(max_size);
  return {bytes, HWY_DYNAMIC_DISPATCH(assemble_payload)(
                     request, holds_previous, scratch, scratch.pieces.reserve(piece_count), bytes)};
}

}  // namespace tickwire
#endif
