#include "snapshot/encoder/shared_records.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/shared_records.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void unite_masks(ConstMaskSpan source, std::uint64_t* HWY_RESTRICT target) {
  for (std::size_t block = 0; block < source.size(); ++block) {
    target[block] |= source[block];
  }
}

void unite_follow_ups(ConstMaskSpan kept, const std::uint64_t* updated,
                      std::uint64_t* HWY_RESTRICT follow_ups, std::uint64_t* HWY_RESTRICT others) {
  for (std::size_t block = 0; block < kept.size(); ++block) {
    follow_ups[block] |= kept[block] & updated[block];
    others[block] |= kept[block] & ~updated[block];
  }
}

Indices list_slots(ConstMaskSpan slots, std::uint16_t* output) { return list_bits(slots, output); }

// Lists the slots of the rows that have a residual in `output`, and removes the others from `mask`.
Indices select_changed(const RecordRows& rows, std::size_t value_count, Indices slots,
                       std::uint64_t* mask, std::uint16_t* output) {
  const std::size_t row_count = slots.size();
  std::array<std::int32_t, kMaxBatchRowCount> changes;
  std::copy_n(rows.get_residuals(0), row_count, changes.begin());
  for (std::size_t value = 1; value < value_count; ++value) {
    const std::int32_t* HWY_RESTRICT residuals = rows.get_residuals(value);
    for (std::size_t row = 0; row < row_count; ++row) {
      changes[row] |= residuals[row];
    }
  }
  std::size_t unchanged_count = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    unchanged_count += changes[row] == 0 ? 1 : 0;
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
HWY_EXPORT(select_changed);

constexpr std::size_t kMinPieceCapacity = 8192;

}  // namespace

void SharedRecords::start_tick(const TickHistory& history, const RecordFormats& formats,
                               ChangeWindow& window, AdaptiveTables& tables) {
  history_ = &history;
  formats_ = &formats;
  window_ = &window;
  tables_ = &tables;
  anchor_finder_.emplace(history);
  for (RecordSet& set : std::span(sets_).first(kSetsPerAge * (max_age_ + 1))) {
    set.is_used = false;
  }
  max_age_ = 0;
  pieces_.reserve(kMinPieceCapacity);
  pieces_.clear();
  grow_to(anchor_indices_, history.get_plan().layout->index_count);
  std::fill_n(searched_.begin(), history.get_plan().block_count, 0);
}

MaskSpan SharedRecords::use_set(RecordClass record_class, std::size_t age) {
  RecordSet& set = sets_[locate_set(record_class, age)];
  if (!std::exchange(set.is_used, true)) {
    const CodecPlan& plan = history_->get_plan();
    max_age_ = std::max(max_age_, age);
    set.objects.assign(plan.block_count, 0);
    grow_to(set.first_pieces, plan.layout->index_count);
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
}

void SharedRecords::encode_set(RecordClass record_class, std::size_t age) {
  const MaskSpan objects = use_set(record_class, age);
  for (const TypePlan& type : history_->get_plan().types) {
    const MaskSpan mask = get_blocks(objects, type.range);
    if (age != 0) {
      MaskBuffer candidates;
      find_update_candidates(type, formats_->get_format(type, record_class),
                             history_->get_newest_world(), *window_,
                             std::span(candidates).first(mask.size()));
      std::ranges::transform(mask, candidates, mask.begin(), std::bit_and());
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
    const Indices changed = HWY_DYNAMIC_DISPATCH(select_changed)(
        rows, format.values.size(), slots, &set.objects[type.range.first_index / 64],
        changed_slots.data());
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
  std::uint32_t* const first_pieces = &set.first_pieces[type.range.first_index];
  auto piece = static_cast<std::uint32_t>(pieces_.size());
  for (const std::size_t slot : slots) {
    first_pieces[slot] = piece++;
  }
  pack_records(format, tables_->prepare_table(table_index, rows, slots.data()), rows, pieces_);
}

}  // namespace tickwire
#endif
