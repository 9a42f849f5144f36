// Compiled per instruction set for the sake of the bit manipulation instructions.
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

HWY_INLINE void write_pieces(std::span<const std::uint64_t> pieces, BitCursor& cursor) {
  HWY_UNROLL(4)
  for (const std::uint64_t piece : pieces) {
    cursor.write_bits(piece >> PackedRecords::kContentShift, piece % PackedRecords::kContinuedBit);
  }
}

// Copies the first piece of each member's record to `output`. Returns true if those are all pieces.
template <class GetWords>
HWY_INLINE bool compress_records(const PackedRecords& records, const Subset<GetWords>& subset,
                                 std::uint64_t* output) {
  const UnsignedTag tag;
  const auto* halves = reinterpret_cast<const Word*>(records.get_reader().pieces);
  const std::size_t step = hn::Lanes(tag);
  UnsignedVector low_halves = broadcast(0);
  for (std::size_t block = subset.first_block; block < subset.end_block; ++block) {
    const std::uint64_t members = subset.get_words(block).members;
    for (std::size_t lane = 0; lane < 64; lane += step) {
      const std::uint64_t bits = members >> lane & make_low_mask(step);
      UnsignedVector low;
      UnsignedVector high;
      hn::LoadInterleaved2(tag, halves + 2 * (block * 64 + lane), low, high);
      low_halves = low_halves | hn::IfThenElseZero(to_lane_mask(tag, bits), low);
      hn::StoreInterleaved2(compress_lanes(low, bits), compress_lanes(high, bits), tag,
                            reinterpret_cast<Word*>(output));
      output += std::popcount(bits);
    }
  }
  return hn::AllFalse(tag, hn::TestBit(low_halves, broadcast(PackedRecords::kContinuedBit)));
}

// `collect(index, output)` appends the pieces of one object, and returns their end. It runs apart
// from the writing and without unpredictable branches, so that the cache misses of many overlap.
template <class Collect>
HWY_INLINE void write_collected(std::span<const std::uint32_t> indices, BitCursor& cursor,
                                Collect collect) {
  constexpr std::size_t kChunkSize = 128;
  std::array<std::uint64_t, kChunkSize + 1 + PackedRecords::kMaxPieceCount> pieces;
  for (auto index = indices.begin(); index != indices.end();) {
    std::uint64_t* end = pieces.data();
    do {
      end = collect(*index++, end);
    } while (index != indices.end() && end < &pieces[kChunkSize]);
    write_pieces({pieces.data(), end}, cursor);
  }
}

HWY_INLINE void write_records(const PackedRecords& records, std::span<const std::uint32_t> indices,
                              BitCursor& cursor) {
  write_collected(indices, cursor,
                  [reader = records.get_reader()](std::size_t index, std::uint64_t* output) {
                    return reader.copy_record(index, output);
                  });
}

// Each section takes the cursor by value and returns it, which keeps it in registers.

BitCursor write_header(const PayloadRequest& request, BitCursor cursor) {
  cursor.write_bits(request.checksum, kChecksumBits);
  request.records.get_codebook().write_changes(
      request.age == 0 ? std::nullopt : std::optional(request.world.get_tick() - request.age),
      cursor);
  const Viewer& viewer = request.world.get_viewer(request.viewer);
  const bool is_changed = viewer != request.get_baseline_viewer();
  cursor.write_bool(is_changed);
  if (is_changed) {
    cursor.write_bits(std::bit_cast<Word>(viewer.avatar), kAvatarBits);
    cursor.write_bits(viewer.group, kGroupBits);
  }
  return cursor;
}

// Also computes `scratch.kept`.
HWY_NOINLINE BitCursor write_removals(const PayloadRequest& request, PayloadScratch& scratch,
                                      BitCursor cursor) {
  const std::uint64_t* baseline = request.masks.baseline.data();
  const std::uint64_t* visible = request.masks.newest.data();
  const ConstMaskSpan replaced = request.records.get_window().get_replaced(request.age);
  std::uint64_t* kept = scratch.kept.data();
  const auto get_words = [=](std::size_t block) {
    kept[block] = baseline[block] & visible[block] & ~replaced[block];
    return SubsetWords{baseline[block], baseline[block] ^ kept[block]};
  };
  std::span indices =
      write_subset(0, replaced.size(), get_words, scratch, cursor).list_members(scratch);
  while (!indices.empty()) {
    const std::size_t count = std::min<std::size_t>(indices.size(), kMaxBitsPerCall);
    std::uint64_t despawn_flags = 0;
    for (std::size_t entry = count; entry-- > 0;) {
      despawn_flags = despawn_flags * 2 + (test_bit(replaced, indices[entry]) ? 1 : 0);
    }
    cursor.write_bits(despawn_flags, static_cast<unsigned>(count));
    indices = indices.subspan(count);
  }
  return cursor;
}

HWY_NOINLINE BitCursor write_updates(const PayloadRequest& request, UpdateClass update_class,
                                     PayloadScratch& scratch, BitCursor cursor) {
  const std::uint64_t* kept = scratch.kept.data();
  const PackedRecords& records = request.records.get_updates();
  const SharedRecords::UpdateSet& update_set = request.records.get_updated(update_class);
  const std::uint64_t* updated = update_set.objects.data();
  // The outliers come first, and then are no candidates for the ordinary updates.
  const std::uint64_t* outliers = request.records.get_updated(UpdateClass::kOutlier).objects.data();

  const auto get_words = [=](std::size_t block) {
    return SubsetWords{kept[block] & (updated[block] | ~outliers[block]),
                       kept[block] & updated[block]};
  };
  for (const TypePlan& type : request.plan.types) {
    if (!update_set.types[type.id.index]) {
      cursor.write_bool(false);
      continue;
    }
    const std::size_t first_block = type.range.first_index / 64;
    const auto subset =
        write_subset(first_block, first_block + type.range.stride / 64, get_words, scratch, cursor);
    if (subset.is_inverted && compress_records(records, subset, scratch.pieces.data())) {
      write_pieces(std::span(scratch.pieces).first(subset.member_count), cursor);
    } else {
      write_records(records, subset.list_members(scratch), cursor);
    }
  }
  return cursor;
}

HWY_INLINE void write_flagged_records(const PayloadRequest& request, ConstMaskSpan kept,
                                      std::span<const std::uint32_t> indices, BitCursor& cursor) {
  const PackedRecords::Reader absolutes = request.records.get_absolutes().get_reader();
  const std::array pieces{absolutes.pieces, request.records.get_spawns().get_reader().pieces};
  const std::uint8_t* spawn_ages = request.records.get_window().get_spawn_ages().data();
  const auto age = static_cast<unsigned>(request.age);
  const std::uint16_t* anchors = request.records.get_anchors().data();
  const unsigned age_bits = get_spawn_age_bits(request.age);
  write_collected(indices, cursor, [&](std::size_t index, std::uint64_t* output) {
    const unsigned spawn_age = spawn_ages[index];
    const unsigned is_new = spawn_age < age ? 1 : 0;
    const unsigned is_anchored = is_new & (test_bit(kept, anchors[index]) ? 1 : 0);
    // The flags are 1 for a spawn record, else 0 and whether the object is new.
    const unsigned flags_and_age = ((spawn_age * 4 + 2) & (0 - is_new)) >> is_anchored;
    *output = flags_and_age << PackedRecords::kContentShift |
              (2 - is_anchored + (age_bits & (0 - is_new)));
    return PackedRecords::Reader{pieces[is_anchored], absolutes.index_count}.copy_record(
        index, output + 1);
  });
}

HWY_NOINLINE BitCursor write_additions(const PayloadRequest& request, PayloadScratch& scratch,
                                       BitCursor cursor) {
  const std::uint64_t* kept = scratch.kept.data();
  const std::uint64_t* visible = request.masks.newest.data();
  const auto get_words = [=](std::size_t block) {
    return SubsetWords{~kept[block], visible[block] & ~kept[block]};
  };
  const std::span indices =
      write_subset(0, request.plan.block_count, get_words, scratch, cursor).list_members(scratch);
  if (request.age == 0) {
    write_records(request.records.get_absolutes(), indices, cursor);
  } else {
    write_flagged_records(request, scratch.kept, indices, cursor);
  }
  return cursor;
}

// Lists the live objects that were only in views between the baseline and this one. The client may
// hold such a view, and takes an object that disappears without notice for despawned.
BitCursor write_departures(const PayloadRequest& request, BitCursor cursor) {
  const ViewerMasks& masks = request.masks;
  const ConstMaskSpan replaced = request.records.get_window().get_replaced(request.age);
  for (const Departure& departure : masks.departures) {
    const std::size_t block = departure.id.index / 64;
    const std::uint64_t known = masks.newest[block] | (masks.baseline[block] & ~replaced[block]);
    if ((known >> departure.id.index % 64 & 1) == 0 && request.world.contains(departure.id)) {
      write_listed_index(cursor, departure.id.index, request.plan.layout->index_count);
      cursor.write_golomb(departure.id.generation, kGenerationOrder);
    }
  }
  end_index_list(cursor);
  return cursor;
}

}  // namespace

std::size_t assemble_payload(const PayloadRequest& request, PayloadScratch& scratch,
                             std::byte* output) {
  BitCursor cursor = write_header(request, BitCursor(output));
  if (request.age == 0) {
    std::ranges::fill(scratch.kept, 0);
    cursor = write_additions(request, scratch, cursor);
  } else {
    cursor = write_removals(request, scratch, cursor);
    const bool has_outliers = request.records.get_updated(UpdateClass::kOutlier).types.any();
    cursor.write_bool(has_outliers);
    if (has_outliers) {
      cursor = write_updates(request, UpdateClass::kOutlier, scratch, cursor);
    }
    cursor = write_updates(request, UpdateClass::kOrdinary, scratch, cursor);
    cursor = write_additions(request, scratch, cursor);
    cursor = write_departures(request, cursor);
  }
  if (request.plan.has_private_columns) {
    write_private_columns(request, scratch.kept, cursor);
  }
  return (cursor.count_bits_from(output) + 7) / 8;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(assemble_payload);

std::size_t get_max_payload_size(const PayloadRequest& request) {
  constexpr std::size_t kMaxHeaderBytes = 64;
  constexpr std::size_t kMaxSubsetHeaderBytes = 8;
  constexpr std::size_t kMaxDepartureBytes = 8;
  // Four subsets of under 3 bits per object, flags, a spawn age and a listed index.
  constexpr std::size_t kMaxIndexBytes = 8;
  constexpr std::size_t kMaxPrivateValueBytes = 8;
  const SharedRecords& records = request.records;
  const std::size_t piece_count = std::max({records.get_absolutes().get_max_piece_count(),
                                            records.get_spawns().get_max_piece_count(),
                                            records.get_updates().get_max_piece_count()});
  std::size_t size = kMaxHeaderBytes + records.get_codebook().get_max_size() +
                     request.masks.departures.size() * kMaxDepartureBytes;
  for (const TypePlan& type : request.plan.types) {
    size += 2 * kMaxSubsetHeaderBytes +
            type.range.stride * (kMaxIndexBytes + piece_count * kMaxBitsPerCall / 8 +
                                 type.private_columns.size() * kMaxPrivateValueBytes);
  }
  return size;
}

std::size_t write_payload(const PayloadRequest& request, PayloadScratch& scratch,
                          std::byte* output) {
  return HWY_DYNAMIC_DISPATCH(assemble_payload)(request, scratch, output);
}

}  // namespace tickwire
#endif
