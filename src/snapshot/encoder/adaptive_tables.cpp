#include "snapshot/encoder/adaptive_tables.h"

#include <algorithm>

namespace tickwire {
namespace {

// A fit takes tens of microseconds, so this bounds its effect on a tick.
constexpr int kMaxFitsPerTick = 2;
constexpr std::uint32_t kMinFitInterval = 64;
constexpr std::uint32_t kMaxFitInterval = 512;
// A fit that saves more than this share is repeated soon, because the game may be changing.
constexpr double kLargeGainShare = 0.1;

}  // namespace

AdaptiveTables::AdaptiveTables(const CodecPlan& plan, Tick first_tick)
    : codebook_(plan, first_tick),
      schedules_(plan.types.size() * kTablesPerType),
      used_(schedules_.size() / 64 + 1) {
  changed_table_.codes.reserve(kMaxValueCount);
}

void AdaptiveTables::start_tick(Tick tick) {
  if (std::exchange(tick_, tick) != tick) {
    remaining_fit_count_ = kMaxFitsPerTick;
  }
}

void AdaptiveTables::prefetch_tables() {
  for_each_bit(used_, [&](std::size_t index) {
    prefetch_object(schedules_[index]);
    prefetch_elements(get_table(index).codes);
  });
  std::ranges::fill(used_, 0);
}

bool AdaptiveTables::is_fit_due(std::size_t index, std::size_t record_count) {
  set_bit(used_, index);
  const FitSchedule& schedule = schedules_[index];
  return remaining_fit_count_ > 0 &&
         (*tick_ >= schedule.next_tick || record_count > 2 * schedule.record_count + 4);
}

void AdaptiveTables::finish_fit(std::size_t index, std::size_t record_count,
                                const RecordTable& fitted, FitResult result) {
  --remaining_fit_count_;
  if (fitted != get_table(index)) {
    codebook_.set_table(index, fitted, *tick_);
  }
  FitSchedule& schedule = schedules_[index];
  const bool is_gain_large = result.new_bits < result.old_bits * (1 - kLargeGainShare);
  schedule.interval = std::clamp(is_gain_large ? schedule.interval : schedule.interval * 4,
                                 kMinFitInterval, kMaxFitInterval);
  schedule.next_tick = *tick_ + schedule.interval;
  schedule.record_count = static_cast<std::uint32_t>(record_count);
}

void AdaptiveTables::release_constant(std::size_t index, std::size_t value_index) {
  changed_table_ = get_table(index);
  changed_table_.codes[value_index] = {changed_table_.codes[value_index].predictor};
  codebook_.set_table(index, changed_table_, *tick_);
  // A constant can come from an unrepresentative sample, in which case its predictor is poor too.
  FitSchedule& schedule = schedules_[index];
  schedule.next_tick = std::min(schedule.next_tick, *tick_ + schedule.interval / 2);
}

}  // namespace tickwire
