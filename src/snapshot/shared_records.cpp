#include "snapshot/shared_records.h"

#include <algorithm>

namespace tickwire {
namespace {

// A fit takes tens of microseconds, so this bounds its effect on a tick.
constexpr int kMaxFitsPerTick = 2;
constexpr Tick kMinFitInterval = 64;
constexpr Tick kMaxFitInterval = 512;
// A fit that saves more than this share is repeated soon, because the game may be changing.
constexpr double kLargeGainShare = 0.1;
// Another timing must save this share of a record.
constexpr double kMinTimingGainShare = 0.03;

// With fewer updates, a second table costs more than it saves.
constexpr std::size_t kMinSplitCount = 160;
// The velocity residual that rounding explains. Drag adds to it with the age.
constexpr Word kMaxDrift = 1;

// True if at least a quarter of the updated objects did not change in the newest tick.
bool has_isolated_changes(const RecordBatch& batch, const ChangeWindow& window) {
  std::size_t isolated_count = 0;
  for_each_bit(batch.slots, [&](std::size_t slot) {
    isolated_count += window.get_change_ages()[batch.range.first_index + slot] > 0 ? 1 : 0;
  });
  return 4 * isolated_count >= count_bits(batch.slots);
}

}  // namespace

SharedRecords::SharedRecords(const TickHistory& history, ChangeWindow& window)
    : history_(history),
      plan_(history.get_plan()),
      world_(history.get_newest_world()),
      window_(window),
      anchors_(history),
      builder_(history, window_),
      codebook_(plan_, world_.get_tick()),
      schedules_(plan_.types.size() * kTablesPerType),
      packer_(plan_),
      absolutes_(plan_.layout->index_count),
      spawns_(plan_.layout->index_count),
      updates_(plan_.layout->index_count),
      usable_anchors_(plan_.layout->index_count),
      updated_{std::vector<std::uint64_t>(plan_.block_count)},
      outliers_(updated_) {
  fitted_table_.codes.reserve(kMaxValueCount);
  trial_table_.codes.reserve(kMaxValueCount);
}

void SharedRecords::start_tick() {
  remaining_fit_count_ = kMaxFitsPerTick;

  for (const TypePlan& type : plan_.types) {
    encode_batch(builder_.build_absolutes(type), locate_table(type, kAbsoluteTable), absolutes_);
  }
  encode_spawns();
}

void SharedRecords::prepare_updates(std::size_t age) {
  if (age == window_.get_age()) {
    return;
  }
  window_.set_age(age);
  for (const TypePlan& type : plan_.types) {
    encode_updates(type);
  }
}

void SharedRecords::encode_spawns() {
  const std::size_t age = std::min(kMaxAnchoredAge, history_.get_log().get_record_count());
  window_.scan_identities(age);
  anchors_.find_anchors(window_, age);
  for (const TypePlan& type : plan_.types) {
    if (!is_empty(get_blocks(anchors_.get_anchored(), type.range))) {
      encode_batch(
          builder_.build_spawns(type, anchors_.get_anchored(), anchors_.get_anchor_indices()),
          locate_table(type, kSpawnTable), spawns_);
    }
  }
  std::ranges::fill(usable_anchors_, static_cast<std::uint16_t>(plan_.layout->index_count));
  for_each_bit(anchors_.get_anchored(), [&](std::size_t index) {
    if (spawns_.count_bits(index) < absolutes_.count_bits(index)) {
      usable_anchors_[index] = static_cast<std::uint16_t>(anchors_.get_anchor_indices()[index]);
    }
  });
}

void SharedRecords::encode_updates(const TypePlan& type) {
  const std::size_t age = window_.get_age();
  const std::size_t table_index = locate_table(type, get_update_table(age, UpdateClass::kOrdinary));
  const RecordTable& table = codebook_.get_table(table_index);
  const RecordBatch& batch = builder_.build_updates(type, table.timing, updated_.objects);
  updated_.types[type.id.index] = !is_empty(batch.slots);
  outliers_.types[type.id.index] =
      table.timing == ChangeTiming::kGradual && split_outliers(type, batch);
  if (outliers_.types[type.id.index]) {
    RecordBatch outlier_batch = batch;
    outlier_batch.slots = get_blocks(ConstMaskSpan(outliers_.objects), type.range);
    encode_batch(outlier_batch, locate_table(type, get_update_table(age, UpdateClass::kOutlier)),
                 updates_);
    encode_batch(batch, table_index, updates_);
    return;
  }
  std::ranges::fill(get_blocks(MaskSpan(outliers_.objects), type.range), 0);
  if (is_fit_due(batch, table_index)) {
    fit_update_table(type, table_index);
    builder_.build_updates(type, table.timing, updated_.objects);
  }
  if (updated_.types[type.id.index]) {
    pack_batch(batch, table_index, updates_);
  }
}

// If most objects of the type are updated and few of them by much, moves those out of `batch`.
bool SharedRecords::split_outliers(const TypePlan& type, const RecordBatch& batch) {
  if (type.range.capacity < kMinSplitCount || is_empty(batch.slots)) {
    return false;
  }
  const std::size_t record_count = count_bits(batch.slots);
  if (record_count < kMinSplitCount || 2 * record_count < world_.count_objects(type.id)) {
    return false;
  }
  builder_.find_outliers(type, kMaxDrift + static_cast<Word>(window_.get_age() / 3),
                         outliers_.objects);
  const ConstMaskSpan outliers = get_blocks(ConstMaskSpan(outliers_.objects), type.range);
  const std::size_t outlier_count = count_bits(outliers);
  if (outlier_count == 0 || 5 * outlier_count > 2 * record_count) {
    return false;
  }
  const MaskSpan ordinary = get_blocks(MaskSpan(updated_.objects), type.range);
  std::ranges::transform(ordinary, outliers, ordinary.begin(), std::bit_xor());
  return true;
}

void SharedRecords::encode_batch(const RecordBatch& batch, std::size_t table_index,
                                 PackedRecords& records) {
  if (is_fit_due(batch, table_index)) {
    fitted_table_ = codebook_.get_table(table_index);
    finish_fit(batch, table_index, fit_table(batch, fitted_table_));
  }
  pack_batch(batch, table_index, records);
}

void SharedRecords::pack_batch(const RecordBatch& batch, std::size_t table_index,
                               PackedRecords& records) {
  while (const auto varying =
             packer_.pack_records(batch, codebook_.get_table(table_index), records)) {
    fitted_table_ = codebook_.get_table(table_index);
    fitted_table_.codes[*varying] = {fitted_table_.codes[*varying].predictor};
    codebook_.set_table(table_index, fitted_table_, world_.get_tick());
    // A constant can come from an unrepresentative sample, in which case its predictor is poor too.
    FitSchedule& schedule = schedules_[table_index];
    schedule.next_tick = std::min(schedule.next_tick, world_.get_tick() + schedule.interval / 2);
  }
}

bool SharedRecords::is_fit_due(const RecordBatch& batch, std::size_t table_index) const {
  const FitSchedule& schedule = schedules_[table_index];
  if (remaining_fit_count_ == 0 || is_empty(batch.slots)) {
    return false;
  }
  return world_.get_tick() >= schedule.next_tick ||
         count_bits(batch.slots) > 2 * schedule.record_count + 4;
}

void SharedRecords::fit_update_table(const TypePlan& type, std::size_t table_index) {
  const RecordTable& table = codebook_.get_table(table_index);
  const RecordBatch& batch = builder_.build_updates(type, table.timing, updated_.objects);
  fitted_table_ = table;
  FitResult best = fit_table(batch, fitted_table_);
  // The change ages of a motion that is not linear are those of any movement, so they say nothing.
  const bool can_be_timed = !type.motions.empty() &&
                            std::ranges::all_of(type.motions, &Motion::is_linear) &&
                            has_isolated_changes(batch, window_);
  for (const ChangeTiming timing :
       {ChangeTiming::kGradual, ChangeTiming::kAfterMovement, ChangeTiming::kBeforeMovement}) {
    if (timing == table.timing || (timing != ChangeTiming::kGradual && !can_be_timed)) {
      continue;
    }
    trial_table_ = table;
    trial_table_.timing = timing;
    const double bits =
        fit_table(builder_.build_updates(type, timing, updated_.objects), trial_table_).new_bits;
    if (bits < best.new_bits * (1 - kMinTimingGainShare)) {
      best.new_bits = bits;
      fitted_table_ = trial_table_;
    }
  }
  finish_fit(batch, table_index, best);
}

void SharedRecords::finish_fit(const RecordBatch& batch, std::size_t table_index,
                               FitResult result) {
  --remaining_fit_count_;
  if (fitted_table_ != codebook_.get_table(table_index)) {
    codebook_.set_table(table_index, fitted_table_, world_.get_tick());
  }
  FitSchedule& schedule = schedules_[table_index];
  const bool is_gain_large = result.new_bits < result.old_bits * (1 - kLargeGainShare);
  schedule.interval = std::clamp(is_gain_large ? schedule.interval : schedule.interval * 4,
                                 kMinFitInterval, kMaxFitInterval);
  schedule.next_tick = world_.get_tick() + schedule.interval;
  schedule.record_count = count_bits(batch.slots);
}

}  // namespace tickwire
