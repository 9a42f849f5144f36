#include "snapshot/encoder/shared_records.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/shared_records.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Overwrites `output` with the objects that any of `views` adds, or else keeps.
void unite_masks(std::span<const ClientView> views, bool selects_additions, std::uint64_t* output) {
  const hn::CappedTag<std::uint64_t, kMaskPadding> tag;
  for (std::size_t block = 0; block < views.front().kept.size(); block += hn::Lanes(tag)) {
    auto united = hn::Zero(tag);
    for (const ClientView& view : views) {
      const auto kept = hn::LoadU(tag, view.kept.data() + block);
      united =
          united | (selects_additions ? kept ^ hn::LoadU(tag, view.visible.data() + block) : kept);
    }
    hn::StoreU(united, tag, output + block);
  }
}

std::size_t count_objects(ConstMaskSpan mask) { return count_bits(mask); }

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(unite_masks);
HWY_EXPORT(count_objects);

// Unlike count_bits in this namespace, this uses the processor's instruction.
std::size_t count_slots(ConstMaskSpan slots) { return HWY_DYNAMIC_DISPATCH(count_objects)(slots); }

// Another timing must save this share of a record.
constexpr double kMinTimingGainShare = 0.03;

// With fewer updates, a second table costs more than it saves.
constexpr std::size_t kMinSplitCount = 160;
// The velocity residual that rounding explains. Drag adds to it with the age.
constexpr Word kMaxDrift = 1;

// True if at least a quarter of the updated objects did not change in the newest tick.
bool has_isolated_changes(const TypePlan& type, ConstMaskSpan slots, const ChangeWindow& window) {
  std::size_t isolated_count = 0;
  for_each_bit(slots, [&](std::size_t slot) {
    isolated_count += window.get_change_ages()[type.range.first_index + slot] > 0 ? 1 : 0;
  });
  return 4 * isolated_count >= count_slots(slots);
}

}  // namespace

SharedRecords::SharedRecords() {
  fitted_table_.codes.reserve(kMaxValueCount);
  trial_table_.codes.reserve(kMaxValueCount);
}

void SharedRecords::start_tick(const TickHistory& history, ChangeWindow& window,
                               AdaptiveTables& tables) {
  history_ = &history;
  plan_ = &history.get_plan();
  window_ = &window;
  tables_ = &tables;
  builder_.start_tick(history, window);
  const std::size_t index_count = plan_->layout->index_count;
  for (PackedRecords* records : {&absolutes_, &spawns_, &updates_}) {
    records->reset(*plan_);
  }
  for (const TypePlan& type : plan_->types) {
    grow_to(packer_scratch_, get_packer_scratch_size(type));
  }
  grow_to(anchor_indices_, index_count);
  additions_.assign(index_count, {static_cast<std::uint16_t>(index_count), 2 * UINT8_MAX});
}

template <class Build>
bool SharedRecords::encode_slots(const TypePlan& type, ConstMaskSpan slots,
                                 ConstMaskSpan sampled_slots, std::size_t table_index,
                                 PackedRecords& records, Build build) {
  if (is_empty(slots)) {
    return false;
  }
  const RecordTable& table = tables_->get_table(table_index);
  if (const std::size_t count = count_slots(sampled_slots);
      count != 0 && tables_->is_fit_due(table_index, count)) {
    fitted_table_ = table;
    const FitResult result = fit_table(build(sampled_slots, nullptr), fitted_table_);
    tables_->finish_fit(table_index, count, fitted_table_, result);
  }
  const MaskSpan selected = get_slots(selected_, type);
  std::ranges::transform(slots, get_slots(needed_, type), selected.begin(), std::bit_and());
  if (is_empty(selected)) {
    return false;
  }
  const RecordBatch& batch = build(selected, &table);
  while (true) {
    const PackResult result = pack_records(batch, table, packer_scratch_.data(), records);
    if (!result.varying_value) {
      return result.has_many_long_records;
    }
    tables_->release_constant(table_index, *result.varying_value);
  }
}

void SharedRecords::encode_additions(std::span<const ClientView> views,
                                     AnchorFinder& anchor_finder) {
  const std::size_t block_count = plan_->block_count;
  HWY_DYNAMIC_DISPATCH(unite_masks)(views, true, needed_.data());
  std::ranges::copy(history_->get_newest_world().get_alive_mask().get_words(), candidates_.begin());
  for (const TypePlan& type : plan_->types) {
    const ConstMaskSpan alive = get_slots(candidates_, type);
    encode_slots(type, alive, alive, locate_table(type, kAbsoluteTable), absolutes_,
                 [&](ConstMaskSpan slots, const RecordTable*) -> const RecordBatch& {
                   return builder_.build_absolutes(type, slots);
                 });
  }
  const std::size_t typical_age =
      std::min(kTypicalAnchoredAge, history_->get_log().get_record_count());
  const std::size_t age = std::clamp(views.back().age, typical_age, kMaxAnchoredAge);
  window_->scan_ticks(age);
  const MaskSpan anchored = std::span(candidates_).first(block_count);
  anchor_finder.find_anchors(*window_, age, anchored, anchor_indices_);
  std::ranges::transform(anchored, window_->get_replaced(typical_age), recently_spawned_.begin(),
                         std::bit_and());
  for (const TypePlan& type : plan_->types) {
    encode_slots(type, get_slots(candidates_, type), get_slots(recently_spawned_, type),
                 locate_table(type, kSpawnTable), spawns_,
                 [&](ConstMaskSpan slots, const RecordTable*) -> const RecordBatch& {
                   return builder_.build_spawns(type, slots, anchor_indices_.data());
                 });
  }
  std::ranges::transform(anchored, needed_, anchored.begin(), std::bit_and());
  std::fill_n(has_spawn_record_.begin(), block_count, 0);
  anchor_range_ = {static_cast<Word>(plan_->layout->index_count), 0};
  for_each_bit(anchored, [&](std::size_t index) {
    const auto anchor = static_cast<Word>(anchor_indices_[index]);
    anchor_range_ = {std::min(anchor_range_.first, anchor), std::max(anchor_range_.last, anchor)};
    const bool is_shorter = spawns_.count_bits(index) < absolutes_.count_bits(index);
    has_spawn_record_[index / 64] |= std::uint64_t{is_shorter} << (index % 64);
  });
}

// Updates `additions_` for the objects that spawned between the window's age and `age`.
void SharedRecords::mark_new_objects(std::size_t age) {
  const std::uint8_t* spawn_ages = window_->get_spawn_ages().data();
  const auto no_anchor = static_cast<std::int32_t>(plan_->layout->index_count);
  for (std::size_t record_age = window_->get_age(); record_age < age; ++record_age) {
    for (const std::uint64_t entry : history_->get_log().get_record(record_age)[kOldIdentities]) {
      const std::size_t index = std::bit_cast<OldIdentity>(entry).index;
      const std::array anchors{no_anchor, anchor_indices_[index]};
      additions_[index] = {static_cast<std::uint16_t>(anchors[test_bit(has_spawn_record_, index)]),
                           static_cast<std::uint16_t>(2 * spawn_ages[index])};
    }
  }
}

void SharedRecords::encode_updates(std::span<const ClientView> views) {
  mark_new_objects(views.front().age);
  window_->extend_to(views.front().age);
  const std::size_t block_count = plan_->block_count;
  HWY_DYNAMIC_DISPATCH(unite_masks)(views, false, needed_.data());
  std::fill_n(outliers_.objects.begin(), block_count, 0);
  outliers_.types.reset();
  for (const TypePlan& type : plan_->types) {
    updated_.types[type.id.index] = builder_.find_updates(type, get_slots(updated_.objects, type));
    if (updated_.types[type.id.index]) {
      encode_type_updates(type);
    }
  }
}

void SharedRecords::encode_type_updates(const TypePlan& type) {
  const auto encode_class = [&](UpdateClass update_class, ConstMaskSpan class_slots) {
    const std::size_t index =
        locate_table(type, get_update_table(window_->get_age(), update_class));
    (update_class == UpdateClass::kOutlier ? outliers_ : updated_).long_types[type.id.index] =
        encode_slots(type, class_slots, class_slots, index, updates_,
                     [&](ConstMaskSpan slots, const RecordTable* table) -> const RecordBatch& {
                       return builder_.build_updates(type, slots, tables_->get_table(index).timing,
                                                     table, !outliers_.types[type.id.index]);
                     });
  };
  const ConstMaskSpan slots = get_slots(updated_.objects, type);
  const std::size_t record_count = count_slots(slots);
  const ConstMaskSpan alive = history_->get_newest_world().get_alive_mask().get_words();
  updated_.dense_types[type.id.index] =
      2 * record_count >= count_slots(get_blocks(alive, type.range));
  const std::size_t table_index =
      locate_table(type, get_update_table(window_->get_age(), UpdateClass::kOrdinary));
  if (tables_->get_table(table_index).timing == ChangeTiming::kGradual &&
      split_outliers(type, record_count)) {
    outliers_.types.set(type.id.index);
    encode_class(UpdateClass::kOutlier, get_slots(outliers_.objects, type));
  } else if (tables_->is_fit_due(table_index, record_count)) {
    fit_update_table(type, slots, table_index);
  }
  encode_class(UpdateClass::kOrdinary, slots);
}

// If most objects of the type are updated and few of them by much, moves those to `outliers_`.
bool SharedRecords::split_outliers(const TypePlan& type, std::size_t record_count) {
  if (record_count < kMinSplitCount || !updated_.dense_types[type.id.index]) {
    return false;
  }
  const MaskSpan ordinary = get_slots(updated_.objects, type);
  const MaskSpan outliers = get_slots(outliers_.objects, type);
  builder_.find_outliers(type, ordinary, kMaxDrift + static_cast<Word>(window_->get_age() / 3),
                         outliers);
  const std::size_t outlier_count = count_slots(outliers);
  if (outlier_count == 0 || 5 * outlier_count > 2 * record_count) {
    std::ranges::fill(outliers, 0);
    return false;
  }
  std::ranges::transform(ordinary, outliers, ordinary.begin(), std::bit_xor());
  return true;
}

// Unlike other fits, this also tries the other timings.
void SharedRecords::fit_update_table(const TypePlan& type, ConstMaskSpan slots,
                                     std::size_t table_index) {
  const RecordTable& table = tables_->get_table(table_index);
  fitted_table_ = table;
  FitResult best =
      fit_table(builder_.build_updates(type, slots, table.timing, nullptr), fitted_table_);
  // The change ages of a motion that is not linear are those of any movement, so they say nothing.
  const bool can_be_timed = !type.motions.empty() && !type.has_nonlinear_motion &&
                            has_isolated_changes(type, slots, *window_);
  for (const ChangeTiming timing :
       {ChangeTiming::kGradual, ChangeTiming::kAfterMovement, ChangeTiming::kBeforeMovement}) {
    if (timing == table.timing || (timing != ChangeTiming::kGradual && !can_be_timed)) {
      continue;
    }
    trial_table_ = table;
    trial_table_.timing = timing;
    const double bits =
        fit_table(builder_.build_updates(type, slots, timing, nullptr), trial_table_).new_bits;
    if (bits < best.new_bits * (1 - kMinTimingGainShare)) {
      best.new_bits = bits;
      fitted_table_ = trial_table_;
    }
  }
  tables_->finish_fit(table_index, count_slots(slots), fitted_table_, best);
}

}  // namespace tickwire
#endif
