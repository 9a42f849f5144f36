#include "snapshot/encoder/shared_records.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/shared_records.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"
#include "snapshot/kernels/vector_array-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void unite_masks(ConstMaskSpan source, std::uint64_t* target) {
  combine_masks(
      source.size(), target, [](MaskVector a, MaskVector b) HWY_ATTR { return a | b; }, target,
      source.data());
}

void unite_follow_ups(ConstMaskSpan kept, const std::uint64_t* updated, std::uint64_t* follow_ups,
                      std::uint64_t* others) {
  combine_masks(
      kept.size(), follow_ups,
      [](MaskVector a, MaskVector b, MaskVector c) HWY_ATTR { return a | (b & c); }, follow_ups,
      kept.data(), updated);
  combine_masks(
      kept.size(), others,
      [](MaskVector a, MaskVector b, MaskVector c) HWY_ATTR { return a | hn::AndNot(c, b); },
      others, kept.data(), updated);
}

Indices list_slots(ConstMaskSpan slots, std::uint16_t* output) { return list_bits(slots, output); }

// Removes the slots from `mask` whose residuals in the columns of `format` are all zero.
void remove_unchanged_slots(const RecordFormat& format, const std::int32_t* residuals,
                            MaskSpan mask) {
  const UnsignedTag tag;
  for (std::size_t block = 0; block < mask.size(); ++block) {
    if (mask[block] == 0) {
      continue;
    }
    auto changes = make_zero_vectors<64 / hn::MaxLanes(tag)>(tag);
    for (const ValueFormat& value : std::span(format.values).first(format.column_count)) {
      const std::int32_t* const words = residuals + value.column->first_word + block * 64;
      for (std::size_t index = 0; index < changes.size(); ++index) {
        changes[index] =
            changes[index] | (load_words(words + index * hn::Lanes(tag)) & broadcast(value.mask));
      }
    }
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < changes.size(); ++index) {
      bits |= to_bits(tag, changes[index] != hn::Zero(tag)) << index * hn::Lanes(tag);
    }
    mask[block] &= bits;
  }
}

// Lists the slots of the rows that have a residual in `output`, and removes the others from `mask`.
Indices select_changed(const RecordRows& rows, std::size_t value_count, Indices slots,
                       std::uint64_t* mask, std::uint16_t* output) {
  const std::size_t row_count = slots.size();
  const UnsignedTag tag;
  std::array<std::int32_t, kMaxBatchRowCount> changes;
  std::size_t unchanged_count = 0;
  for (std::size_t row = 0; row < row_count; row += hn::Lanes(tag)) {
    UnsignedVector bits = hn::Zero(tag);
    for (std::size_t value = 0; value < value_count; ++value) {
      bits = bits | load_words(rows.get_residuals(value) + row);
    }
    store_words(bits, &changes[row]);
    unchanged_count += hn::CountTrue(
        tag,
        hn::And(hn::FirstN(tag, std::min(row_count - row, hn::Lanes(tag))), bits == hn::Zero(tag)));
  }
  if (unchanged_count == 0) {
    return slots;
  }
  std::uint16_t* end = output;
  for (std::size_t row = 0; row < row_count; ++row) {
    mask[slots[row] / 64] ^= std::uint64_t{changes[row] == 0} << (slots[row] % 64);
    *end = slots[row];
    end += changes[row] != 0 ? 1 : 0;
  }
  return {output, end};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(unite_masks);
HWY_EXPORT(unite_follow_ups);
HWY_EXPORT(list_slots);
HWY_EXPORT(remove_unchanged_slots);
HWY_EXPORT(select_changed);

constexpr std::size_t kMinPieceCapacity = 8192;

}  // namespace

void SharedRecords::start_tick(const TickHistory& history, const RecordFormats& formats,
                               std::span<const Floor> floors, ChangeWindow& window,
                               AdaptiveTables& tables) {
  history_ = &history;
  formats_ = &formats;
  floors_ = floors;
  window_ = &window;
  tables_ = &tables;
  anchor_finder_.emplace(history);
  for (RecordSet& set : std::span(sets_).first(kSetsPerAge * (max_age_ + 1))) {
    set.is_used = false;
  }
  max_age_ = 0;
  pieces_.reserve(kMinPieceCapacity);
  pieces_.resize(1);  // Index 0 ends a record.
  grow_to(anchor_indices_, history.get_plan().layout->index_count);
  std::fill_n(searched_.begin(), history.get_plan().block_count, 0);
}

MaskSpan SharedRecords::use_set(RecordClass record_class, std::size_t age) {
  RecordSet& set = sets_[locate_set(record_class, age)];
  if (!std::exchange(set.is_used, true)) {
    const CodecPlan& plan = history_->get_plan();
    max_age_ = std::max(max_age_, age);
    const std::size_t stride = plan.block_count + kMaskPadding;
    const bool is_chained = record_class == RecordClass::kChained;
    set.mask_storage.assign(is_chained ? 2 * stride : stride, 0);
    set.objects = std::span(set.mask_storage).first(plan.block_count);
    set.landed =
        is_chained ? std::span(set.mask_storage).subspan(stride, plan.block_count) : MaskSpan();
    set.intervals = set.interval_storage.reserve(plan.layout->index_count);
  }
  return set.objects;
}

void SharedRecords::add_view(const ClientView& view, const ViewLists& lists) {
  if (view.stream_chunk.age != 0) {
    add_chunk(view.stream_chunk, lists);
  }
  if (view.is_standalone) {
    add_chunk(view.standalone_chunk, lists);
  }
  if (view.age != 0) {
    HWY_DYNAMIC_DISPATCH(unite_masks)(view.kept, use_set(RecordClass::kDirect, view.age).data());
  }
  for (const auto [index, age] : view.recent_additions.select(lists.recent_additions)) {
    set_bit(use_set(RecordClass::kDirect, age), index);
  }
}

void SharedRecords::add_chunk(const ChunkPlan& chunk, const ViewLists& lists) {
  if (!chunk.updated.empty()) {
    HWY_DYNAMIC_DISPATCH(unite_follow_ups)(chunk.kept, chunk.updated.data(),
                                           use_set(RecordClass::kFollowUp, 1).data(),
                                           use_set(RecordClass::kChained, 1).data());
  } else if (chunk.age != 0) {
    HWY_DYNAMIC_DISPATCH(unite_masks)(chunk.kept, use_set(RecordClass::kChained, chunk.age).data());
  }
  const std::array masks{use_set(RecordClass::kAbsolute), use_set(RecordClass::kSpawn)};
  for (const std::size_t index : chunk.additions.select(lists.additions)) {
    if (const Word age = window_->get_spawn_ages()[index];
        age < chunk.age && !test_bit(searched_, index)) {
      set_bit(searched_, index);
      const ObjectId anchor = anchor_finder_->find_anchor(index, age);
      const bool is_usable =
          !anchor.is_null() &&
          formats_->can_be_anchor(history_->get_plan().get_type_at(anchor.index));
      anchor_indices_[index] = is_usable ? anchor.index : kNoAnchor;
    }
    set_bit(masks[is_anchored(chunk, index) ? 1 : 0], index);
  }
}

void SharedRecords::encode_additions() {
  encode_set(RecordClass::kAbsolute, 0);
  encode_set(RecordClass::kSpawn, 0);
}

void SharedRecords::encode_updates(std::size_t age) {
  if (age == 1 && !is_empty(use_set(RecordClass::kFollowUp, 1))) {
    previous_tick_.load_previous_tick(*history_);
  }
  for (const RecordClass record_class :
       {RecordClass::kFollowUp, RecordClass::kChained, RecordClass::kDirect}) {
    if (get_set(record_class, age).is_used) {
      window_->extend_to(age);
      encode_set(record_class, age);
    }
  }
  if (const RecordSet& set = get_set(RecordClass::kChained, age); set.is_used) {
    select_landed_objects(history_->get_plan(), *formats_, floors_, history_->get_newest_world(),
                          window_->get_residuals().data(), set.landed);
  }
}

void SharedRecords::encode_set(RecordClass record_class, std::size_t age) {
  const MaskSpan objects = use_set(record_class, age);
  for (const TypePlan& type : history_->get_plan().types) {
    const MaskSpan mask = get_blocks(objects, type.range);
    if (age != 0) {
      const RecordFormat& format = formats_->get_format(type, record_class);
      if (format.values.empty()) {
        std::ranges::fill(mask, 0);
        continue;
      }
      MaskBuffer candidates;
      find_update_candidates(type, format, history_->get_newest_world(), *window_,
                             std::span(candidates).first(mask.size()));
      std::ranges::transform(mask, candidates, mask.begin(), std::bit_and());
      if (!type.has_nonlinear_motion) {
        HWY_DYNAMIC_DISPATCH(remove_unchanged_slots)(format, window_->get_residuals().data(), mask);
      }
    }
    if (is_empty(mask)) {
      continue;
    }
    const Indices slots = HWY_DYNAMIC_DISPATCH(list_slots)(mask, slots_.data());
    for (std::size_t first = 0; first < slots.size(); first += kMaxBatchRowCount) {
      encode_batch(type, record_class, age,
                   slots.subspan(first, std::min(slots.size() - first, kMaxBatchRowCount)));
    }
  }
}

void SharedRecords::encode_batch(const TypePlan& type, RecordClass record_class, std::size_t age,
                                 Indices slots) {
  const World& world = history_->get_newest_world();
  const RecordFormat& format = formats_->get_format(type, record_class);
  RecordSet& set = sets_[locate_set(record_class, age)];
  const std::size_t table_index = locate_table(type, record_class, age);
  prefetch_elements(tables_->get_table(table_index));
  RecordRows rows;
  std::array<std::uint16_t, kMaxBatchRowCount> changed_slots;
  if (record_class == RecordClass::kAbsolute) {
    rows = builder_.build_absolutes(format, world, slots);
  } else if (record_class == RecordClass::kSpawn) {
    rows = builder_.build_spawns(history_->get_plan(), type, format, world, *window_,
                                 anchor_indices_.data(), slots);
  } else {
    rows = builder_.build_updates(format, world, *window_, slots);
    // The window has the residuals of linear motions only.
    const Indices changed =
        type.has_nonlinear_motion
            ? HWY_DYNAMIC_DISPATCH(select_changed)(rows, format.values.size(), slots,
                                                   &set.objects[type.range.first_index / 64],
                                                   changed_slots.data())
            : slots;
    if (changed.empty()) {
      return;
    }
    if (changed.size() < slots.size()) {
      slots = changed;
      rows = builder_.build_updates(format, world, *window_, slots);
    }
    if (record_class == RecordClass::kFollowUp) {
      builder_.add_previous_residuals(format, previous_tick_, slots);
    }
  }
  pack_records(format, tables_->prepare_table(table_index, rows, slots.data()), rows, slots.data(),
               set.intervals + type.range.first_index, pieces_);
}

}  // namespace tickwire
#endif
