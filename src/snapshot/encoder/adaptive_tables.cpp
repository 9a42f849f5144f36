#include "snapshot/encoder/adaptive_tables.h"

namespace tickwire {
namespace {

// These bound the time that fitting adds to a tick.
constexpr std::int64_t kRoughFitRowsPerTick = 256;
constexpr std::int64_t kMinFittedRowsPerTick = 192;
constexpr Tick kMaxBudgetTickCount = 8;  // Ticks without a snapshot leave their budget to the next.
constexpr std::int64_t kEncodedRowsPerFittedRow = 16;
// After a takeover. A fit to so few rows tries no features, and is much quicker.
constexpr std::int64_t kTakeoverRoughFitRowsPerTick = 1024;
constexpr std::size_t kMaxTakeoverRowsPerBatch = 64;
// A record of a chunk is in several snapshots of most clients, and a direct one in one snapshot of
// the few clients with its age.
constexpr std::size_t kChunkRowWeight = 64;
// A sample spans several ticks, because the records of one are correlated.
constexpr std::size_t kMaxRowsPerBatch = 48;
constexpr std::size_t kMaxEarlyRowsPerBatch = 160;  // For the rough fit.
constexpr std::size_t kMaxSampleWordCount = 16384;
constexpr std::uint32_t kMinTargetRowCount = 32;
constexpr std::uint32_t kSampleGrowthFactor = 7;
constexpr std::uint32_t kMinPauseTicks = 128;
constexpr std::uint32_t kMaxPauseTicks = 4096;
// Every client must be sent a new table, so it has to save this share.
constexpr double kMinGainShare = 0.01;
// After a fit that saves more than this share, the game may still be changing.
constexpr double kLargeGainShare = 0.08;

bool has_drifted(ModelErrors earlier, ModelErrors current) {
  constexpr double kMaxDriftBits = 0.1;
  constexpr double kMaxDriftShare = 0.03;
  constexpr double kBitsPerToken = 0.5;
  return std::max(std::abs(current.bit_count - earlier.bit_count),
                  kBitsPerToken * std::abs(current.token - earlier.token)) >
         kMaxDriftBits + kMaxDriftShare * current.bit_count;
}

std::size_t count_row_words(const RecordFormat& format) {
  return RecordRows::count_arrays(format.source_count) + 1;
}

std::uint32_t get_max_row_count(const RecordFormat& format) {
  return static_cast<std::uint32_t>(
      std::min(kMaxSampleRowCount, kMaxSampleWordCount / count_row_words(format)));
}

}  // namespace

AdaptiveTables::AdaptiveTables(const CodecPlan& plan, const RecordFormats& formats)
    : plan_(plan),
      formats_(formats),
      entries_(plan.types.size() * kTablesPerType),
      versions_(entries_.size()) {
  used_indices_.reserve(entries_.size());
  queue_.reserve(entries_.size());
  draft_.reserve(plan.max_public_column_count + 2);
}

void AdaptiveTables::prefetch_entries() const {
  for (const std::size_t index : used_indices_) {
    prefetch_object(entries_[index]);
  }
  formats_.prefetch_formats();
}

void AdaptiveTables::start_tick(Tick tick) {
  const Tick elapsed = tick - std::exchange(tick_, tick).value_or(tick - 1);
  if (elapsed == 0) {
    return;
  }
  rough_fit_budget_ = is_takeover_ ? kTakeoverRoughFitRowsPerTick : kRoughFitRowsPerTick;
  row_budget_ =
      std::min(row_budget_, std::int64_t{0}) +
      kMinFittedRowsPerTick * static_cast<std::int64_t>(std::min(elapsed, kMaxBudgetTickCount)) +
      std::exchange(encoded_row_count_, 0) / kEncodedRowsPerFittedRow;
  while (row_budget_ > 0 && (!draft_.empty() || select_next_table())) {
    fit_next_value();
  }
  // A tick mostly uses the tables of the previous one.
  for (const std::size_t index : used_indices_) {
    entries_[index].is_used = false;
    prefetch_elements(entries_[index].table);
    prefetch_elements(get_format(index).values);
  }
  used_indices_.clear();
}

const RecordTable& AdaptiveTables::prepare_table(std::size_t index, const RecordRows& rows,
                                                 const std::uint16_t* slots) {
  Entry& entry = entries_[index];
  if (!std::exchange(entry.is_used, true)) {
    used_indices_.push_back(static_cast<std::uint16_t>(index));
  }
  encoded_row_count_ += static_cast<std::int64_t>(rows.row_count);
  const bool is_urgent = is_takeover_ && get_table_class(index) != RecordClass::kDirect;
  entry.waiting_row_count +=
      entry.is_queued ? (is_urgent ? kChunkRowWeight : 1) * rows.row_count : 0;
  if (entry.is_queued || get_format(index).values.empty() || *tick_ < entry.sampling_tick) {
    return entry.table;
  }
  const RecordFormat& format = get_format(index);
  add_rows(index, rows, slots);
  // The budget only falls within a tick, so no earlier batch of this tick has used the defaults.
  if (entry.table.empty() && rough_fit_budget_ > 0) {
    rough_fit_budget_ -= std::max(entry.row_count, kMinTargetRowCount);
    const RecordSample sample = get_sample(index);
    for (std::size_t value = 0; value < format.values.size(); ++value) {
      entry.table.push_back(fit_value(sample, value).model);
    }
    advance_version(index);
    entry.target_row_count = std::max(kSampleGrowthFactor * entry.row_count, kMinTargetRowCount);
  }
  if (!entry.table.empty() &&
      entry.row_count >= std::min(entry.target_row_count, get_max_row_count(format))) {
    entry.is_queued = true;
    entry.waiting_row_count = 0;
    queue_.push_back(static_cast<std::uint16_t>(index));
  }
  return entry.table;
}

void AdaptiveTables::discard_update_tables(const TypePlan& type) {
  const std::size_t first = locate_table(type, RecordClass::kFollowUp);
  for (std::size_t index = first; index <= first + 2 * kAgeRangeCount; ++index) {
    if (!queue_.empty() && queue_.front() == index) {
      draft_.clear();
    }
    std::erase(queue_, index);
    entries_[index] = {};
    versions_[index] = 0;
  }
  ++change_count_;
}

const RecordFormat& AdaptiveTables::get_format(std::size_t index) const {
  return formats_.get_format(plan_.types[index / kTablesPerType], get_table_class(index));
}

void AdaptiveTables::add_rows(std::size_t index, const RecordRows& rows,
                              const std::uint16_t* slots) {
  Entry& entry = entries_[index];
  const RecordFormat& format = get_format(index);
  const std::size_t array_count = count_row_words(format);
  const std::size_t max_count = get_max_row_count(format);
  const std::size_t stride = max_count + kSamplePadding;
  std::int32_t* const sample = entry.sample.reserve(array_count * stride);
  // A chained record of a greater age stands for that many ticks.
  const std::size_t tick_count =
      get_table_class(index) == RecordClass::kChained ? static_cast<Word>(*rows.get_ages()) : 1;
  const std::size_t early_count = is_takeover_ ? kMaxTakeoverRowsPerBatch : kMaxEarlyRowsPerBatch;
  const std::size_t count =
      std::min({rows.row_count, entry.table.empty() ? early_count : kMaxRowsPerBatch * tick_count,
                max_count - entry.row_count});
  std::array<std::uint16_t, kMaxSampleRowCount> selected;
  const auto row_count = static_cast<std::uint32_t>(rows.row_count);
  const auto offset = static_cast<std::uint32_t>(*tick_ % row_count);
  std::int32_t* output = sample + entry.row_count;
  for (std::uint32_t step = 0; step < count; ++step) {
    const std::uint32_t row = step * row_count / static_cast<std::uint32_t>(count) + offset;
    selected[step] = static_cast<std::uint16_t>(row < row_count ? row : row - row_count);
    output[(array_count - 1) * stride + step] = slots[selected[step]];
  }
  for (std::size_t array = 0; array + 1 < array_count; ++array, output += stride) {
    const std::int32_t* const input = rows.words + array * rows.stride;
    for (std::size_t step = 0; step < count; ++step) {
      output[step] = input[selected[step]];
    }
  }
  entry.row_count += static_cast<std::uint32_t>(count);
}

RecordSample AdaptiveTables::get_sample(std::size_t index) {
  Entry& entry = entries_[index];
  const RecordFormat& format = get_format(index);
  const std::size_t stride = get_max_row_count(format) + kSamplePadding;
  std::int32_t* const sample = entry.sample.get_data();
  for (std::size_t array = 0; array < count_row_words(format); ++array) {
    std::fill_n(sample + array * stride + entry.row_count, kSamplePadding, 0);
  }
  return {
      format, {sample, stride, entry.row_count}, sample + (count_row_words(format) - 1) * stride};
}

// A table is urgent if it is much used, and if a small sample has made it. One that the previous
// tick has not used, such as those of a takeover's standalone chunks, may never be needed again.
bool AdaptiveTables::select_next_table() {
  const auto get_urgency = [&](std::size_t index) {
    const Entry& entry = entries_[index];
    return entry.is_used ? 1 + entry.waiting_row_count * kMaxSampleRowCount / entry.row_count : 0;
  };
  const auto next = std::ranges::max_element(queue_, {}, get_urgency);
  if (next == queue_.end() || !entries_[*next].is_used) {
    return false;
  }
  std::iter_swap(queue_.begin(), next);
  return true;
}

void AdaptiveTables::fit_next_value() {
  const std::size_t index = queue_.front();
  Entry& entry = entries_[index];
  const RecordSample sample = get_sample(index);
  const std::size_t value = draft_.size();
  if (value == 0) {
    old_bit_count_ = new_bit_count_ = 0;
  }
  const ModelErrors errors = measure_errors(sample, value, entry.table[value]);
  const double old_bit_count = errors.bit_count * entry.row_count;
  entry.errors.resize(entry.table.size(), {.bit_count = HUGE_VAL});
  ModelFit fit{entry.table[value], old_bit_count};
  // A model whose errors have stayed the same is nearly always still the best.
  if (entry.pause_ticks == kMaxPauseTicks || has_drifted(entry.errors[value], errors)) {
    fit = fit_value(sample, value);
    if (entry.row_count == get_max_row_count(sample.format)) {
      entry.errors[value] =
          fit.bit_count < old_bit_count ? measure_errors(sample, value, fit.model) : errors;
    }
  }
  draft_.push_back(fit.bit_count < old_bit_count ? fit.model : entry.table[value]);
  old_bit_count_ += old_bit_count;
  new_bit_count_ += std::min(fit.bit_count, old_bit_count);
  row_budget_ -= entry.row_count;
  if (draft_.size() == entry.table.size()) {
    finish_fit(index);
  }
}

void AdaptiveTables::finish_fit(std::size_t index) {
  Entry& entry = entries_[index];
  const double gain_share = 1 - new_bit_count_ / old_bit_count_;
  if (gain_share > kMinGainShare) {
    entry.table = draft_;
    advance_version(index);
  }
  draft_.clear();
  queue_.erase(queue_.begin());
  entry.is_queued = false;
  if (entry.row_count < get_max_row_count(get_format(index))) {
    entry.target_row_count = kSampleGrowthFactor * entry.row_count;
    return;
  }
  entry.pause_ticks = std::clamp(gain_share > kLargeGainShare ? 0 : 4 * entry.pause_ticks,
                                 kMinPauseTicks, kMaxPauseTicks);
  entry.sampling_tick = *tick_ + entry.pause_ticks;
  entry.row_count = 0;
}

void AdaptiveTables::advance_version(std::size_t index) {
  Entry& entry = entries_[index];
  entry.serialized.bytes.clear();
  entry.serialized.bytes.reserve((entry.table.size() + 1) * kMaxValueModelBytes);
  BitWriter writer(entry.serialized.bytes);
  write_table(writer, entry.table);
  entry.serialized.bit_count = static_cast<std::uint32_t>(writer.get_bit_count());
  writer.write_bits(0, 32);
  writer.finish();
  versions_[index] = static_cast<std::uint16_t>(versions_[index] % UINT16_MAX + 1);
  ++change_count_;
}

}  // namespace tickwire
