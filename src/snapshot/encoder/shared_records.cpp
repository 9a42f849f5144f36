#include "snapshot/encoder/shared_records.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/shared_records.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void unite_masks(ConstMaskSpan source, std::uint64_t* target) {
  combine_masks(
      source.size(), target, [](MaskVector a, MaskVector b) HWY_ATTR { return a | b; }, target,
      source.data());
}

// Adds the objects of `set` that are in `selector` to `selected`, and the others to `others`.
HWY_INLINE void unite_parts(MaskVector set, const std::uint64_t* selector, std::uint64_t* selected,
                            std::uint64_t* others) {
  const MaskTag tag;
  const MaskVector bits = hn::LoadU(tag, selector);
  hn::StoreU(hn::LoadU(tag, selected) | (set & bits), tag, selected);
  hn::StoreU(hn::LoadU(tag, others) | hn::AndNot(bits, set), tag, others);
}

void unite_follow_ups(ConstMaskSpan kept, const std::uint64_t* updated, std::uint64_t* follow_ups,
                      std::uint64_t* others) {
  for (std::size_t block = 0; block < kept.size(); block += hn::Lanes(MaskTag())) {
    unite_parts(hn::LoadU(MaskTag(), &kept[block]), updated + block, follow_ups + block,
                others + block);
  }
}

void unite_additions(ConstMaskSpan visible, const std::uint64_t* kept,
                     const std::uint64_t* replaced, std::uint64_t* spawns, std::uint64_t* entries,
                     std::uint64_t* all_kept) {
  const MaskTag tag;
  for (std::size_t block = 0; block < visible.size(); block += hn::Lanes(tag)) {
    const MaskVector kept_bits = hn::LoadU(tag, kept + block);
    hn::StoreU(hn::LoadU(tag, all_kept + block) | kept_bits, tag, all_kept + block);
    unite_parts(hn::AndNot(kept_bits, hn::LoadU(tag, &visible[block])), replaced + block,
                spawns + block, entries + block);
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(unite_masks);
HWY_EXPORT(unite_follow_ups);
HWY_EXPORT(unite_additions);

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
  max_age_ = used_set_count_ = 0;
  free_mask_words_ =
      mask_words_.reserve(2 * sets_.size() * (history.get_plan().block_count + kMaskPadding));
  pieces_.reserve(kMinPieceCapacity);
  pieces_.resize(1);  // Index 0 ends a record.
  grow_to(anchor_indices_, history.get_plan().layout->index_count);
  std::fill_n(kept_objects_.begin(), history.get_plan().block_count, 0);
  prefetch_curves();
}

void SharedRecords::start_set(RecordClass record_class, std::size_t age) {
  const CodecPlan& plan = history_->get_plan();
  max_age_ = std::max(max_age_, age);
  const auto allocate_mask = [&] {
    const std::size_t size = plan.block_count + kMaskPadding;
    std::fill_n(free_mask_words_, size, 0);
    return MaskSpan(std::exchange(free_mask_words_, free_mask_words_ + size), plan.block_count);
  };
  grow_to(intervals_, ++used_set_count_);
  sets_[locate_set(record_class, age)] = {
      .is_used = true,
      .objects = allocate_mask(),
      .intervals = intervals_[used_set_count_ - 1].reserve(plan.layout->index_count),
      .landed = record_class == RecordClass::kChained ? allocate_mask() : MaskSpan()};
}

void SharedRecords::add_view(const ClientView& view, const ViewLists& lists) {
  if (view.stream_chunk.age != 0) {
    add_chunk(view.stream_chunk, view.visible);
  }
  if (view.is_standalone) {
    add_chunk(view.standalone_chunk, view.visible);
  }
  if (view.age != 0) {
    HWY_DYNAMIC_DISPATCH(unite_masks)(view.kept, use_set(RecordClass::kDirect, view.age).data());
  }
  for (const auto [index, age] : view.recent_additions.select(lists.recent_additions)) {
    set_bit(use_set(RecordClass::kDirect, age), index);
  }
}

void SharedRecords::add_chunk(const ChunkPlan& chunk, ConstMaskSpan visible) {
  if (!chunk.updated.empty()) {
    HWY_DYNAMIC_DISPATCH(unite_follow_ups)(chunk.kept, chunk.updated.data(),
                                           use_set(RecordClass::kFollowUp, 1).data(),
                                           use_set(RecordClass::kChained, 1).data());
  } else if (chunk.age != 0) {
    HWY_DYNAMIC_DISPATCH(unite_masks)(chunk.kept, use_set(RecordClass::kChained, chunk.age).data());
  }
  HWY_DYNAMIC_DISPATCH(unite_additions)
  (visible, chunk.kept.data(), window_->get_replaced(chunk.age).data(),
   use_set(RecordClass::kSpawn).data(), use_set(RecordClass::kAbsolute).data(),
   kept_objects_.data());
}

// A view may lack the anchor of a new object, so each gets an absolute record too. That takes less
// time than testing the additions of each view.
void SharedRecords::find_anchors() {
  const MaskSpan spawns = use_set(RecordClass::kSpawn);
  HWY_DYNAMIC_DISPATCH(unite_masks)(spawns, use_set(RecordClass::kAbsolute).data());
  for (std::size_t block = 0; block < spawns.size(); ++block) {
    for_each_bit(spawns[block], 64 * block, [&](std::size_t index) {
      const ObjectId anchor = anchor_finder_->find_anchor(index, window_->get_spawn_ages()[index]);
      // The tables must describe no avatar that is hidden from all clients.
      const bool is_usable =
          !anchor.is_null() && test_bit(kept_objects_, anchor.index) &&
          formats_->can_be_anchor(history_->get_plan().get_type_at(anchor.index));
      // A new object is not kept, so as its own anchor it has none.
      anchor_indices_[index] = is_usable ? anchor.index : static_cast<std::uint16_t>(index);
      spawns[block] ^= std::uint64_t{!is_usable} << index % 64;
    });
  }
}

void SharedRecords::encode_additions() {
  find_anchors();
  encode_set(RecordClass::kAbsolute, 0);
  encode_set(RecordClass::kSpawn, 0);
}

void SharedRecords::encode_updates(std::size_t age) {
  if (age == 1 && !is_empty(use_set(RecordClass::kFollowUp, 1))) {
    previous_tick_.load_previous_tick(*history_, use_set(RecordClass::kFollowUp, 1));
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
    const MaskSpan slots = get_blocks(objects, type.range);
    if (age != 0 && !keep_updated_slots(type, formats_->get_format(type, record_class),
                                        history_->get_newest_world(), *window_, slots)) {
      continue;
    }
    for (std::size_t block = 0; block < slots.size();) {
      block = builder_.select_slots(slots, block);
      if (!builder_.get_slots().empty()) {
        encode_batch(type, record_class, age);
      }
    }
  }
}

void SharedRecords::encode_batch(const TypePlan& type, RecordClass record_class, std::size_t age) {
  const World& world = history_->get_newest_world();
  const RecordFormat& format = formats_->get_format(type, record_class);
  const std::size_t table_index = locate_table(type, record_class, age);
  prefetch_elements(tables_->get_table(table_index));
  RecordRows rows;
  if (record_class == RecordClass::kAbsolute) {
    rows = builder_.build_absolutes(format, world);
  } else if (record_class == RecordClass::kSpawn) {
    rows = builder_.build_spawns(history_->get_plan(), type, format, world, *window_,
                                 anchor_indices_.data());
  } else {
    rows = builder_.build_updates(format, world, *window_);
    if (record_class == RecordClass::kFollowUp) {
      builder_.add_previous_residuals(format, previous_tick_);
    }
  }
  const std::uint16_t* const row_slots = builder_.get_slots().data();
  pack_records(format, tables_->prepare_table(table_index, rows, row_slots), rows, row_slots,
               sets_[locate_set(record_class, age)].intervals + type.range.first_index, pieces_);
}

}  // namespace tickwire
#endif
