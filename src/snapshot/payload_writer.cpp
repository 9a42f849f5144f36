// Compiled per instruction set for the sake of the bit manipulation instructions.
#include "snapshot/payload_writer.h"

#include <algorithm>

#include "snapshot/payload_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/payload_writer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/subset_writer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

HWY_INLINE void write_record(PackedRecords::Reader records, std::size_t index, BitCursor& cursor) {
  records.for_each_piece(
      index, [&](std::uint64_t bits, unsigned count) { cursor.write_bits(bits, count); });
}

class PayloadWriter {
 public:
  PayloadWriter(const PayloadRequest& request, PayloadScratch& scratch, BitCursor cursor)
      : request_(request),
        plan_(request.plan),
        window_(request.records.get_window()),
        visible_(request.masks.newest),
        replaced_(window_.get_replaced(request.age)),
        scratch_(scratch),
        cursor_(cursor) {}

  BitCursor write_sections() {
    write_header();
    if (request_.age == 0) {
      std::ranges::fill(scratch_.kept, 0);
      std::ranges::fill(scratch_.anchored, 0);
      write_absolutes();
    } else {
      write_removals();
      write_updates();
      select_anchored();
      write_absolutes();
      write_spawns();
      write_departures();
    }
    if (plan_.has_private_columns) {
      write_private_columns();
    }
    return cursor_;
  }

 private:
  // Sets each word of `mask` to `compute(block)`.
  template <class Function>
  HWY_INLINE void assign_mask(std::vector<std::uint64_t>& mask, Function compute) const {
    std::uint64_t* HWY_RESTRICT words = mask.data();
    const std::size_t block_count = plan_.block_count;
    for (std::size_t block = 0; block < block_count; ++block) {
      words[block] = compute(block);
    }
  }

  // Writes which members of `set` are in `subset`, and returns their indices.
  std::span<const std::uint32_t> write_members(ConstMaskSpan set, ConstMaskSpan subset) {
    return write_subset(set, subset, scratch_, cursor_);
  }

  void write_header() {
    cursor_.write_bits(request_.checksum, kChecksumBits);
    const Tick tick = request_.world.get_tick();
    request_.records.get_codebook().write_changes(
        request_.age == 0 ? std::nullopt : std::optional(tick - request_.age), cursor_);
    const Viewer& viewer = request_.world.get_viewer(request_.viewer);
    const bool is_changed = viewer != get_baseline_viewer();
    cursor_.write_bool(is_changed);
    if (is_changed) {
      cursor_.write_bits(std::bit_cast<Word>(viewer.avatar), kAvatarBits);
      cursor_.write_bits(viewer.group, kGroupBits);
    }
  }

  void write_removals() {
    const ConstMaskSpan baseline = request_.masks.baseline;
    assign_mask(scratch_.kept,
                [&](auto block) { return baseline[block] & visible_[block] & ~replaced_[block]; });
    assign_mask(scratch_.subset,
                [&](auto block) { return baseline[block] & ~scratch_.kept[block]; });
    const std::span indices = write_members(baseline, scratch_.subset);
    const ConstMaskSpan replaced = replaced_;
    BitCursor cursor = cursor_;
    for (const std::uint32_t index : indices) {
      cursor.write_bool(test_bit(replaced, index));
    }
    cursor_ = cursor;
  }

  void write_updates() {
    const ConstMaskSpan updated = request_.records.get_updated();
    assign_mask(scratch_.subset, [&](auto block) { return scratch_.kept[block] & updated[block]; });
    const PackedRecords::Reader records = request_.records.get_updates().get_reader();
    for (const TypePlan& type : plan_.types) {
      const std::span slots = write_members(get_blocks(ConstMaskSpan(scratch_.kept), type.range),
                                            get_blocks(ConstMaskSpan(scratch_.subset), type.range));
      const std::size_t first_index = type.range.first_index;
      BitCursor cursor = cursor_;
      for (const std::uint32_t slot : slots) {
        write_record(records, first_index + slot, cursor);
      }
      cursor_ = cursor;
    }
  }

  // A spawn record is usable if the viewer receives the anchor.
  void select_anchored() {
    const ConstMaskSpan available = request_.records.get_anchored();
    assign_mask(scratch_.anchored,
                [&](auto block) { return visible_[block] & replaced_[block] & available[block]; });
    const std::span anchor_indices = request_.records.get_anchor_indices();
    for (const std::uint32_t index : list_bits(scratch_.anchored, scratch_.indices.data())) {
      if (!test_bit(visible_, static_cast<std::size_t>(anchor_indices[index]))) {
        scratch_.anchored[index / 64] ^= std::uint64_t{1} << (index % 64);
      }
    }
  }

  void write_absolutes() {
    assign_mask(scratch_.set, [&](auto block) { return ~scratch_.kept[block]; });
    assign_mask(scratch_.subset, [&](auto block) {
      return visible_[block] & ~scratch_.kept[block] & ~scratch_.anchored[block];
    });
    const std::span indices = write_members(scratch_.set, scratch_.subset);
    const PackedRecords::Reader records = request_.records.get_absolutes().get_reader();
    const std::span spawn_ages = window_.get_spawn_ages();
    const ConstMaskSpan replaced = replaced_;
    const unsigned flag_bits = request_.age == 0 ? 0 : 1;
    const unsigned age_bits = request_.age == 0 ? 0 : get_spawn_age_bits(request_.age);
    BitCursor cursor = cursor_;
    for (const std::uint32_t index : indices) {
      const unsigned is_spawn = test_bit(replaced, index) ? 1 : 0;
      cursor.write_bits(is_spawn * (spawn_ages[index] * 2U + 1), flag_bits + is_spawn * age_bits);
      write_record(records, index, cursor);
    }
    cursor_ = cursor;
  }

  void write_spawns() {
    assign_mask(scratch_.set,
                [&](auto block) { return ~visible_[block] | scratch_.anchored[block]; });
    const std::span indices = write_members(scratch_.set, scratch_.anchored);
    const PackedRecords::Reader records = request_.records.get_spawns().get_reader();
    const std::span spawn_ages = window_.get_spawn_ages();
    const unsigned age_bits = get_spawn_age_bits(request_.age);
    BitCursor cursor = cursor_;
    for (const std::uint32_t index : indices) {
      cursor.write_bits(spawn_ages[index], age_bits);
      write_record(records, index, cursor);
    }
    cursor_ = cursor;
  }

  // Lists the live objects that were only in views between the baseline and this one. The client
  // may hold such a view, and takes an object that disappears without notice for despawned.
  void write_departures() {
    std::ranges::fill(scratch_.subset, 0);
    for (std::size_t age = 1; age < request_.age; ++age) {
      if (const auto seen =
              request_.mask_cache.find_mask(request_.viewer, request_.world.get_tick() - age)) {
        add_difference(*seen, window_.get_replaced(age), scratch_.subset);
      }
    }
    assign_mask(scratch_.set, [&](auto block) { return ~visible_[block]; });
    const ConstMaskSpan baseline = request_.masks.baseline;
    const std::uint64_t* seen = scratch_.subset.data();
    assign_mask(scratch_.anchored, [&](auto block) {
      return seen[block] & ~visible_[block] & ~(baseline[block] & ~replaced_[block]);
    });
    for (const std::uint32_t index : write_members(scratch_.set, scratch_.anchored)) {
      cursor_.write_golomb(request_.world.get_id(index).generation, kGenerationOrder);
    }
  }

  static void add_difference(ConstMaskSpan included, ConstMaskSpan excluded, MaskSpan sum) {
    for (std::size_t block = 0; block < sum.size(); ++block) {
      sum[block] |= included[block] & ~excluded[block];
    }
  }

  [[nodiscard]] Viewer get_baseline_viewer() const {
    return request_.age == 0 ? Viewer{} : window_.get_baseline_viewer(request_.viewer);
  }

  [[nodiscard]] Word get_baseline_word(const TypePlan& type, std::size_t column,
                                       std::size_t slot) const {
    const auto change =
        static_cast<Word>(window_.get_residuals()[type.columns[column].first_word + slot]);
    return type.get_word(request_.world, column, slot) - change;
  }

  // Returns how a private column differs between the viewer's two views, in which it may be hidden.
  [[nodiscard]] std::int32_t get_private_change(const TypePlan& type, std::size_t column,
                                                std::size_t index) const {
    const World& world = request_.world;
    const std::size_t slot = index - type.range.first_index;
    const bool is_owner_only = type.columns[column].visibility == Visibility::kOwner;
    const std::size_t key_column = is_owner_only ? *type.owner_column : *type.group_column;
    const Word key = is_owner_only ? request_.viewer + 1U : world.get_viewer(request_.viewer).group;
    const Word old_key = is_owner_only ? key : get_baseline_viewer().group;
    const bool is_visible = key != 0 && type.get_word(world, key_column, slot) == key;
    const bool was_visible = old_key != 0 && test_bit(scratch_.kept, index) &&
                             get_baseline_word(type, key_column, slot) == old_key;
    return extend_sign((is_visible ? type.get_word(world, column, slot) : 0) -
                           (was_visible ? get_baseline_word(type, column, slot) : 0),
                       type.columns[column].value_mask);
  }

  void write_private_columns() {
    const bool is_regrouped =
        request_.world.get_viewer(request_.viewer).group != get_baseline_viewer().group;
    const ConstMaskSpan changed = window_.get_changes(kPrivateChanges);
    const ConstMaskSpan transferred =
        is_regrouped ? visible_ : window_.get_changes(kOwnershipChanges);
    assign_mask(scratch_.set, [&](auto block) {
      const std::uint64_t kept = scratch_.kept[block];
      return (request_.entitled[block] & (~kept | changed[block])) | (kept & transferred[block]);
    });
    std::ranges::fill(scratch_.subset, 0);
    for_each_bit(scratch_.set, [&](std::size_t index) {
      const TypePlan& type = plan_.get_type_at(index);
      if (std::ranges::any_of(type.private_columns, [&](auto column) {
            return get_private_change(type, column, index) != 0;
          })) {
        set_bit(scratch_.subset, index);
      }
    });
    for (const std::uint32_t index : write_members(visible_, scratch_.subset)) {
      const TypePlan& type = plan_.get_type_at(index);
      for (const std::uint8_t column : type.private_columns) {
        const std::int32_t change = get_private_change(type, column, index);
        cursor_.write_bool(change != 0);
        if (change != 0) {
          cursor_.write_golomb(encode_zigzag(change), kPrivateValueOrder);
        }
      }
    }
  }

  const PayloadRequest& request_;
  const CodecPlan& plan_;
  const ChangeWindow& window_;
  ConstMaskSpan visible_;
  ConstMaskSpan replaced_;
  PayloadScratch& scratch_;
  BitCursor cursor_;
};

}  // namespace

std::size_t assemble_payload(const PayloadRequest& request, PayloadScratch& scratch,
                             std::byte* output) {
  const BitCursor end = PayloadWriter(request, scratch, BitCursor(output)).write_sections();
  return (end.count_bits_from(output) + 7) / 8;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(assemble_payload);

PayloadScratch::PayloadScratch(const CodecPlan& plan)
    : kept(plan.block_count),
      set(plan.block_count),
      subset(plan.block_count),
      anchored(plan.block_count),
      indices(plan.layout->index_count + 64),
      rank_bases(plan.block_count),
      listed(plan.block_count) {}

std::size_t get_max_payload_size(const PayloadRequest& request) {
  constexpr std::size_t kMaxHeaderBytes = 64;
  constexpr std::size_t kMaxSubsetHeaderBytes = 8;
  // Six subsets of under 3 bits per object, flags, a spawn age or a generation.
  constexpr std::size_t kMaxIndexBytes = 8;
  constexpr std::size_t kMaxPrivateValueBytes = 8;
  const SharedRecords& records = request.records;
  const std::size_t piece_count = std::max({records.get_absolutes().get_max_piece_count(),
                                            records.get_spawns().get_max_piece_count(),
                                            records.get_updates().get_max_piece_count()});
  std::size_t size = kMaxHeaderBytes + records.get_codebook().get_max_size();
  for (const TypePlan& type : request.plan.types) {
    size += kMaxSubsetHeaderBytes +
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
