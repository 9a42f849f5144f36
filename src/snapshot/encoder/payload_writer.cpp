// The sections that concern objects are first collected as a list of pieces, and then concatenated.
// Neither step has an unpredictable branch per object.
#define HWY_WANT_AVX3_DL

#include "snapshot/encoder/payload_writer.h"

#include <algorithm>

#include "snapshot/encoder/private_columns.h"
#include "snapshot/format/payload_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/payload_writer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/encoder/subset_writer-inl.h"
#include "snapshot/kernels/record_copy-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

using MaskTag = hn::CappedTag<std::uint64_t, kMaskPadding>;

// Stores `combine(masks...)`, which takes and returns vectors of words, in `buffer`.
template <class Combine, class... Masks>
HWY_INLINE ConstMaskSpan compute_mask(std::size_t block_count, MaskBuffer& buffer, Combine combine,
                                      const Masks*... masks) {
  const MaskTag tag;
  for (std::size_t block = 0; block < block_count; block += hn::Lanes(tag)) {
    hn::Store(combine(hn::LoadU(tag, masks + block)...), tag, &buffer[block]);
  }
  return {buffer.data(), block_count};
}

Piece* append_header(const PayloadRequest& request, WriterScratch& scratch, Piece* output) {
  const ClientView& view = request.view;
  *output++ = make_piece(view.checksum, kChecksumBits);
  if (request.previous_view != nullptr && request.previous_view->age == view.age) {
    output = std::copy(scratch.table_changes.begin(), scratch.table_changes.end(), output);
  } else {
    Piece* const first =
        std::exchange(output, request.codebook.append_changes(
                                  view.age == 0 ? 0 : request.world.get_tick() - view.age, output));
    scratch.table_changes.assign(first, output);
  }
  const Viewer& viewer = request.world.get_viewer(view.viewer);
  const bool is_changed = viewer != request.get_baseline_viewer();
  *output++ = make_piece(is_changed ? 1 : 0, 1);
  if (is_changed) {
    *output++ = make_piece(std::bit_cast<Word>(viewer.avatar), kAvatarBits);
    *output++ = make_piece(viewer.group, kGroupBits);
  }
  return output;
}

// An addition implies the despawn of the baseline's object at its index, so that is no candidate.
HWY_NOINLINE Piece* append_removals(const PayloadRequest& request, WriterScratch& scratch,
                                    Piece* output) {
  const ClientView& view = request.view;
  const std::size_t block_count = request.plan.block_count;
  const ConstMaskSpan removed = compute_mask(
      block_count, scratch.members,
      [](auto baseline, auto visible) HWY_ATTR { return hn::AndNot(visible, baseline); },
      view.baseline.data(), view.visible.data());
  const ConstMaskSpan candidates = compute_mask(
      block_count, scratch.set, [](auto kept, auto members) HWY_ATTR { return kept | members; },
      view.kept.data(), removed.data());
  const Indices indices =
      append_subset(candidates, removed, false, scratch.indices.data(), scratch.subset, output);
  // An object has despawned if its index was freed after the baseline.
  const std::uint8_t* spawn_ages = request.window.get_spawn_ages().data();
  auto* ages = reinterpret_cast<std::uint8_t*>(scratch.addition_kinds.data());
#pragma GCC unroll 4
  for (std::size_t row = 0; row < indices.size(); ++row) {
    ages[row] = spawn_ages[indices[row]];
  }
  const hn::CappedTag<std::uint8_t, 32> tag;
  const auto max_age = hn::Set(tag, static_cast<std::uint8_t>(view.age - 1));
  for (std::size_t row = 0; row < indices.size(); row += hn::Lanes(tag)) {
    const auto vector = hn::LoadU(tag, ages + row);
    const auto count = static_cast<unsigned>(std::min(indices.size() - row, hn::Lanes(tag)));
    *output++ =
        make_piece(to_bits(tag, hn::Min(vector, max_age) == vector) & make_low_mask(count), count);
  }
  return output;
}

HWY_NOINLINE Piece* append_updates(const PayloadRequest& request, UpdateClass update_class,
                                   WriterScratch& scratch, Piece* output) {
  const SharedRecords& records = request.records;
  const std::uint64_t* kept = request.view.kept.data();
  const SharedRecords::UpdateSet& updated = records.get_updated(update_class);
  const std::size_t block_count = request.plan.block_count;
  const ConstMaskSpan members = compute_mask(
      block_count, scratch.members, [](auto left, auto right) HWY_ATTR { return left & right; },
      kept, updated.objects.data());
  ConstMaskSpan set = request.view.kept;
  // The outliers come first, and then are no candidates for the ordinary updates.
  if (const auto& outliers = records.get_updated(UpdateClass::kOutlier);
      update_class == UpdateClass::kOrdinary && outliers.types.any()) {
    set = compute_mask(
        block_count, scratch.set,
        [](auto excluded, auto all) HWY_ATTR { return hn::AndNot(excluded, all); },
        outliers.objects.data(), kept);
  }
  for (const TypePlan& type : request.plan.types) {
    const std::size_t type_index = type.id.index;
    if (!updated.types[type_index]) {
      *output++ = make_piece(0, 1);
      continue;
    }
    const Indices indices = append_subset(
        get_blocks(set, type.range), get_blocks(members, type.range),
        updated.dense_types[type_index], scratch.indices.data(), scratch.subset, output);
    output = (updated.long_types[type_index] ? append_long_records : append_short_records)(
        records.get_updates(), type.range.first_index, indices, output);
  }
  return output;
}

// `kinds` holds twice the spawn age of each addition, plus 1 if it has a spawn record. The flags
// are 1 for a spawn record, else 0 and whether the object is new. A new object has its age next.
HWY_INLINE Piece* append_addition_flags(std::span<const std::uint16_t> kinds, std::size_t age,
                                        Piece* output) {
  const CodeTag tag;
  const CodeVector one = hn::Set(tag, 1);
  const CodeVector max_new_kind = hn::Set(tag, static_cast<std::uint16_t>(2 * age - 1));
  const CodeVector age_bits = hn::Set(tag, static_cast<std::uint16_t>(get_spawn_age_bits(age)));
  return append_short_codes(kinds.size(), output, [&](std::size_t row) HWY_ATTR {
    const CodeVector vector = hn::LoadU(tag, &kinds[row]);
    const auto is_anchored = hn::TestBit(vector, one);
    const auto is_new = hn::Min(vector, max_new_kind) == vector;
    return ShortCodes{
        hn::IfThenElse(is_anchored, vector,
                       hn::IfThenElseZero(is_new, hn::ShiftLeft<1>(vector + one))),
        hn::IfThenZeroElse(is_anchored, one) + one + hn::IfThenElseZero(is_new, age_bits)};
  });
}

// Returns 1 in the lanes of `indices` whose bit of `mask` is set. A bit outside `range`
// may count as 0.
HWY_INLINE UnsignedVector test_bits(ConstMaskSpan mask, IndexRange range, UnsignedVector indices) {
  const UnsignedTag tag;
  const auto lane_count = static_cast<Word>(hn::Lanes(tag));
  const UnsignedVector halves = hn::ShiftRight<5>(indices);
  const UnsignedVector lanes = halves & broadcast(lane_count - 1);
  UnsignedVector selected = hn::Zero(tag);
  for (Word first = range.first / 32 & (0 - lane_count); first <= range.last / 32;
       first += lane_count) {
    const UnsignedVector window =
        hn::LoadU(tag, reinterpret_cast<const Word*>(mask.data()) + first);
    selected =
        hn::IfThenElse(halves - lanes == broadcast(first),
                       hn::TableLookupLanes(window, hn::IndicesFromVec(tag, lanes)), selected);
  }
  return selected >> (indices & broadcast(31)) & broadcast(1);
}

HWY_NOINLINE Piece* append_additions(const PayloadRequest& request, Indices indices,
                                     WriterScratch& scratch, Piece* output) {
  const UnsignedTag tag;
  const hn::Rebind<std::uint16_t, UnsignedTag> narrow_tag;
  const auto store_narrowed = [&](UnsignedVector vector, std::uint16_t* destination) HWY_ATTR {
    hn::StoreU(hn::DemoteTo(narrow_tag, hn::BitCast(IntTag(), vector)), narrow_tag, destination);
  };
  const SharedRecords& records = request.records;
  const SharedRecords::Addition* all_additions = records.get_additions().data();
  SharedRecords::Addition* additions = scratch.selected_additions.data();
#pragma GCC unroll 4
  for (std::size_t row = 0; row < indices.size(); ++row) {
    additions[row] = all_additions[indices[row]];
  }
  std::uint16_t* spawn_indices = scratch.indices.data();
  std::uint16_t* absolute_indices = scratch.subset.other_indices.data();
  std::uint16_t* kinds = scratch.addition_kinds.data();
  const ConstMaskSpan kept = request.view.kept;
  const IndexRange anchor_range = records.get_anchor_range();
  std::size_t spawn_count = 0;
  for (std::size_t row = 0; row < indices.size(); row += hn::Lanes(tag)) {
    const UnsignedVector vector = hn::LoadU(tag, reinterpret_cast<const Word*>(additions + row));
    const UnsignedVector is_anchored =
        test_bits(kept, anchor_range, vector & broadcast(UINT16_MAX));
    store_narrowed(hn::ShiftRight<16>(vector) + is_anchored, kinds + row);
    const std::uint64_t bits = to_bits(tag, is_anchored == broadcast(1)) &
                               make_low_mask(std::min(indices.size() - row, hn::Lanes(tag)));
    const UnsignedVector objects = hn::PromoteTo(tag, hn::LoadU(narrow_tag, &indices[row]));
    store_narrowed(compress_lanes(objects, bits), spawn_indices + spawn_count);
    store_narrowed(compress_lanes(objects, bits ^ make_low_mask(hn::Lanes(tag))),
                   absolute_indices + row - spawn_count);
    spawn_count += static_cast<std::size_t>(std::popcount(bits));
  }
  output = append_addition_flags({kinds, indices.size()}, request.view.age, output);
  output = append_long_records(records.get_spawns(), 0, {spawn_indices, spawn_count}, output);
  return append_long_records(records.get_absolutes(), 0,
                             {absolute_indices, indices.size() - spawn_count}, output);
}

// Appends the sections from the added indices to their records.
HWY_NOINLINE Piece* append_objects(const PayloadRequest& request, WriterScratch& scratch,
                                   Piece* output) {
  const ClientView& view = request.view;
  const ConstMaskSpan added = compute_mask(
      request.plan.block_count, scratch.members,
      [](auto visible, auto kept) HWY_ATTR { return visible ^ kept; }, view.visible.data(),
      view.kept.data());
  const Indices additions =
      append_index_subset(added, view.age == 0, scratch.additions, scratch.subset, output);
  if (view.age == 0) {
    return append_long_records(request.records.get_absolutes(), 0, additions, output);
  }
  output = append_removals(request, scratch, output);
  const bool has_outliers = request.records.get_updated(UpdateClass::kOutlier).types.any();
  *output++ = make_piece(has_outliers ? 1 : 0, 1);
  if (has_outliers) {
    output = append_updates(request, UpdateClass::kOutlier, scratch, output);
  }
  output = append_updates(request, UpdateClass::kOrdinary, scratch, output);
  return append_additions(request, additions, scratch, output);
}

void write_departures(const PayloadRequest& request, BitCursor& cursor) {
  for (const ObjectId id : request.view.departures) {
    write_listed_index(cursor, id.index, request.plan.layout->index_count);
    cursor.write_golomb(id.generation, kGenerationOrder);
  }
  end_index_list(cursor);
}

// Returns the objects whose private columns may differ between the client's two views.
Indices list_private_candidates(const PayloadRequest& request, WriterScratch& scratch) {
  const ClientView& view = request.view;
  const bool is_regrouped =
      request.world.get_viewer(view.viewer).group != request.get_baseline_viewer().group;
  const ConstMaskSpan candidates = compute_mask(
      request.plan.block_count, scratch.members,
      [](auto kept, auto private_visible, auto changed, auto transferred) HWY_ATTR {
        return hn::AndNot(hn::AndNot(changed, kept), private_visible) | (kept & transferred);
      },
      view.kept.data(), view.private_visible.data(),
      request.window.get_changes(kPrivateChanges).data(),
      is_regrouped ? view.kept.data() : request.window.get_changes(kOwnershipChanges).data());
  return list_rare_bits(candidates, scratch.indices.data());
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
                             WriterScratch& scratch, Piece* pieces, std::byte* output) {
  if (holds_previous && have_equal_objects(request, *request.previous_view)) {
    static_assert(kChecksumBits == 8 * sizeof request.view.checksum);
    std::memcpy(output, &request.view.checksum, sizeof request.view.checksum);
  } else {
    Piece* end = append_objects(request, scratch, append_header(request, scratch, pieces));
    scratch.object_bit_count = write_pieces({pieces, end}, output);
  }
  std::byte* const last_byte = output + scratch.object_bit_count / 8;
  const auto used_bit_count = static_cast<unsigned>(scratch.object_bit_count % 8);
  BitCursor cursor(last_byte);
  cursor.write_bits(std::to_integer<std::uint64_t>(*last_byte) & make_low_mask(used_bit_count),
                    used_bit_count);
  if (request.view.age != 0) {
    write_departures(request, cursor);
  }
  if (request.plan.has_private_columns) {
    write_private_columns(request, list_private_candidates(request, scratch), cursor);
  }
  return (cursor.count_bits_from(output) + 7) / 8;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(assemble_payload);

ByteSpan write_payload(const PayloadRequest& request, WriterScratch& scratch) {
  constexpr std::size_t kHeadroomBytes = 64;  // See write_pieces.
  // The header, the sizes of the subsets, and what vector stores write past the end.
  constexpr std::size_t kMaxFixedPieceCount = 4 * kMaxTypeCount + 2 * kListPadding;
  // Per object: the gaps of up to three subsets, their long runs of zeros, and flags.
  constexpr std::size_t kMaxIndexPieceCount = 5;
  constexpr std::size_t kMaxListedIndexBytes = 8;
  constexpr std::size_t kMaxPrivateValueBytes = 8;
  const CodecPlan& plan = request.plan;
  const std::size_t index_count = plan.layout->index_count;
  const std::size_t piece_count = kMaxFixedPieceCount + request.codebook.get_max_piece_count() +
                                  index_count * (kMaxIndexPieceCount + get_max_piece_count(plan));
  const std::size_t max_size =
      kHeadroomBytes + piece_count * sizeof(Piece) +
      (index_count + request.view.departures.size()) * kMaxListedIndexBytes +
      plan.private_word_count * kMaxPrivateValueBytes;
  const bool holds_previous =
      request.previous_view != nullptr && max_size <= scratch.bytes.get_size();
  std::byte* bytes = scratch.bytes.reserve(max_size) + kHeadroomBytes;
  return {bytes, HWY_DYNAMIC_DISPATCH(assemble_payload)(
                     request, holds_previous, scratch, scratch.pieces.reserve(piece_count), bytes)};
}

}  // namespace tickwire
#endif
