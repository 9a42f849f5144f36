#include "snapshot/change_window.h"

#include <algorithm>

#include "snapshot/tick_difference.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/change_window.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// A velocity residual has moved its position during `tick_count` ticks.
void add_residuals(const TickRecord& record, const ChangeWindow::Coupling* couplings,
                   Word tick_count, std::int32_t* sums) {
  for (const std::uint64_t entry : record[kSparseResiduals]) {
    const auto [word_index, value] = std::bit_cast<SparseResidual>(entry);
    const ChangeWindow::Coupling coupling = couplings[word_index / 64];
    std::int32_t* sum = sums + word_index;
    *sum = static_cast<std::int32_t>(static_cast<Word>(*sum) + value);
    sum += coupling.position_offset;
    *sum = static_cast<std::int32_t>(static_cast<Word>(*sum) +
                                     value * coupling.multiplier * tick_count);
  }
  for (std::span section = record[kDenseResiduals]; !section.empty();) {
    DenseResiduals residuals;
    const std::size_t word_index = pop_dense_residuals(section, residuals);
    const ChangeWindow::Coupling coupling = couplings[word_index / 64];
    const UnsignedVector factor = broadcast(coupling.multiplier * tick_count);
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
      const UnsignedVector value = hn::LoadU(UnsignedTag(), &residuals[lane]);
      std::int32_t* sum = sums + word_index + lane;
      store_words(load_words(sum) + value, sum);
      sum += coupling.position_offset;
      store_words(load_words(sum) + value * factor, sum);
    }
  }
}

// Sets `ages` to `age` for the objects that `changes` adds to `known`.
void mark_change_ages(ConstMaskSpan changes, ConstMaskSpan known, Word age, std::int32_t* ages) {
  for (std::size_t block = 0; block < changes.size(); ++block) {
    const std::uint64_t bits = changes[block] & ~known[block];
    for (std::size_t lane = 0; lane < 64 && bits != 0; lane += hn::Lanes(UnsignedTag())) {
      std::int32_t* words = ages + block * 64 + lane;
      const auto is_new = to_lane_mask(UnsignedTag(), bits >> lane);
      store_words(hn::IfThenElse(is_new, broadcast(age), load_words(words)), words);
    }
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(add_residuals);
HWY_EXPORT(mark_change_ages);

ChangeWindow::ChangeWindow(const TickHistory& history)
    : history_(history),
      plan_(history.get_plan()),
      couplings_(plan_.layout->word_count / 64),
      residuals_(plan_.layout->word_count),
      change_ages_(plan_.layout->index_count),
      viewers_(plan_.layout->viewer_capacity),
      replaced_((kMaxBaselineAge + 1) * plan_.block_count),
      spawn_ages_(plan_.layout->index_count) {
  changes_.fill(std::vector<std::uint64_t>(plan_.block_count));
  for (const TypePlan& type : plan_.types) {
    for (const Motion& motion : type.motions) {
      const std::size_t position = type.columns[motion.position_column].first_word;
      const std::size_t velocity = type.columns[motion.velocity_column].first_word;
      const Coupling coupling{static_cast<std::int32_t>(position - velocity),
                              motion.is_linear ? static_cast<Word>(motion.multiplier) : 0};
      std::ranges::fill(get_blocks(std::span(couplings_), {velocity, 0, type.range.stride}),
                        coupling);
    }
  }
}

void ChangeWindow::reset() {
  scanned_age_ = 0;
  std::ranges::fill(spawn_ages_, UINT8_MAX);
  clear_residuals();
}

void ChangeWindow::set_age(std::size_t age) {
  if (age < age_) {
    clear_residuals();
  }
  scan_identities(age);
  for (; age_ < age; ++age_) {
    add_record(history_.get_log().get_record(age_));
  }
}

void ChangeWindow::scan_identities(std::size_t age) {
  for (; scanned_age_ < age; ++scanned_age_) {
    const ConstMaskSpan newer = get_replaced(scanned_age_);
    const MaskSpan replaced =
        std::span(replaced_).subspan((scanned_age_ + 1) * plan_.block_count, plan_.block_count);
    std::ranges::copy(newer, replaced.begin());
    const TickRecord record = history_.get_log().get_record(scanned_age_);
    std::uint8_t* spawn_ages = spawn_ages_.data();
    const auto scanned_age = static_cast<std::uint8_t>(scanned_age_);
    for (const std::uint64_t entry : record[kOldIdentities]) {
      const std::size_t index = std::bit_cast<OldIdentity>(entry).index;
      spawn_ages[index] = std::min(spawn_ages[index], scanned_age);
      set_bit(replaced, index);
    }
  }
}

void ChangeWindow::clear_residuals() {
  for (const TypePlan& type : plan_.types) {
    for (std::size_t slot = 0; slot < type.range.stride; slot += 64) {
      const std::size_t block = (type.range.first_index + slot) / 64;
      if ((changes_[kPublicChanges][block] | changes_[kPrivateChanges][block]) != 0) {
        for (const ColumnPlan& column : type.columns) {
          std::fill_n(&residuals_[column.first_word + slot], 64, 0);
        }
      }
    }
  }
  for (std::vector<std::uint64_t>& mask : changes_) {
    std::ranges::fill(mask, 0);
  }
  std::ranges::copy(WorldAccess::get_viewers(history_.get_newest_world()), viewers_.begin());
  age_ = 0;
}

void ChangeWindow::add_record(const TickRecord& record) {
  const auto age = static_cast<Word>(age_);
  HWY_DYNAMIC_DISPATCH(add_residuals)(record, couplings_.data(), age + 1, residuals_.data());
  HWY_DYNAMIC_DISPATCH(mark_change_ages)
  (record[kPublicChanges], changes_[kPublicChanges], age, change_ages_.data());
  for (std::size_t section = 0; section < changes_.size(); ++section) {
    std::ranges::transform(changes_[section], record[section], changes_[section].begin(),
                           std::bit_or());
  }
  restore_viewers(record, viewers_);
}

}  // namespace tickwire
#endif
