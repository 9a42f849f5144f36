#include "snapshot/encoder/change_window.h"

#include <algorithm>

#include "snapshot/history/tick_difference.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/change_window.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// A velocity residual has moved its position during `tick_count` ticks. It may skip the blocks
// without any of `objects`, unless that is null.
void add_residuals(const TickRecord& record, const Coupling* couplings, Word tick_count,
                   const std::uint64_t* objects, std::int32_t* sums, std::uint8_t* dirty_flags) {
  const auto mark_dirty = [=](std::size_t word_index, Coupling coupling) {
    dirty_flags[word_index / 64] = 1;
    dirty_flags[(word_index + static_cast<std::size_t>(coupling.position_offset)) / 64] = 1;
  };
  for (const std::uint64_t entry : record[kSparseResiduals]) {
    const auto [word_index, value] = std::bit_cast<SparseResidual>(entry);
    const Coupling coupling = couplings[word_index / 64];
    mark_dirty(word_index, coupling);
    std::int32_t* sum = sums + word_index;
    *sum = static_cast<std::int32_t>(static_cast<Word>(*sum) + value);
    sum += coupling.position_offset;
    *sum = static_cast<std::int32_t>(static_cast<Word>(*sum) +
                                     value * coupling.multiplier * tick_count);
  }
  const auto add_blocks = [&]<class Narrow>(LogSection section, Narrow) HWY_ATTR {
    for (std::span entries = record[section]; !entries.empty();) {
      const auto [word_index, residuals] = pop_dense_block<Narrow>(entries);
      const Coupling coupling = couplings[word_index / 64];
      if (objects != nullptr && objects[coupling.object_block] == 0) {
        continue;
      }
      mark_dirty(word_index, coupling);
      const UnsignedVector factor = broadcast(coupling.multiplier * tick_count);
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
        const UnsignedVector value = load_narrow_words(residuals + lane);
        std::int32_t* sum = sums + word_index + lane;
        store_words(load_words(sum) + value, sum);
        if (coupling.multiplier != 0) {
          sum += coupling.position_offset;
          store_words(load_words(sum) + value * factor, sum);
        }
      }
    }
  };
  add_blocks(kDenseResiduals8, std::int8_t{});
  add_blocks(kDenseResiduals16, std::int16_t{});
  add_blocks(kDenseResiduals32, std::int32_t{});
}

// The compiler vectorizes this loop.
void unite_changes(ConstMaskSpan source, std::uint64_t* HWY_RESTRICT target) {
  std::ranges::transform(source, std::span(target, source.size()), target, std::bit_or());
}

void clear_residuals(std::span<std::uint8_t> dirty_flags, std::int32_t* residuals) {
  for (std::uint8_t& is_dirty : dirty_flags) {
    for (std::size_t lane = 0; lane < 64 && is_dirty != 0; lane += hn::Lanes(UnsignedTag())) {
      store_words(broadcast(0), residuals + lane);
    }
    is_dirty = 0;
    residuals += 64;
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(add_residuals);
HWY_EXPORT(unite_changes);
HWY_EXPORT(clear_residuals);

void unite_pairs(std::span<const std::uint64_t> pairs, MaskBuffer& mask) {
  for (std::size_t index = 0; index < pairs.size(); index += 2) {
    mask[pairs[index]] |= pairs[index + 1];
  }
}

}  // namespace

void ChangeWindow::reset_residuals(const WorldLayout& layout) {
  HWY_DYNAMIC_DISPATCH(clear_residuals)(dirty_flags_, residuals_.data());
  grow_to(residuals_, layout.word_count);
  dirty_flags_.resize(layout.word_count / 64);
}

void ChangeWindow::load_previous_tick(const TickHistory& history, ConstMaskSpan objects) {
  const CodecPlan& plan = history.get_plan();
  reset_residuals(*plan.layout);
  HWY_DYNAMIC_DISPATCH(add_residuals)
  (history.get_log().get_record(1), plan.couplings.data(), 1, objects.data(), residuals_.data(),
   dirty_flags_.data());
}

void ChangeWindow::start_tick(const TickHistory& history) {
  const CodecPlan& plan = history.get_plan();
  const WorldLayout& layout = *plan.layout;
  history_ = &history;
  block_count_ = plan.block_count;
  age_ = scanned_age_ = 0;
  reset_residuals(layout);
  grow_to(old_generations_, layout.index_count);
  grow_to(previous_spawn_ages_, layout.index_count);
  grow_to(replaced_, (kMaxBaselineAge + 1) * block_count_ + kMaskPadding);
  for (const LogSection section : {kPublicChanges, kPrivateChanges, kOwnershipChanges}) {
    std::fill_n(changes_[section].begin(), block_count_, 0);
  }
  std::fill_n(changes_[kChangedColumns].begin(), plan.types.size(), 0);
  std::fill_n(scanned_private_changes_.begin(), block_count_, 0);
  std::fill_n(replaced_.begin(), block_count_, 0);
  spawn_ages_.assign(layout.index_count, UINT8_MAX);
  const std::span viewers = WorldAccess::get_viewers(history.get_newest_world());
  viewers_.assign(viewers.begin(), viewers.end());
}

void ChangeWindow::extend_to(std::size_t age) {
  scan_ticks(age);
  for (; age_ < age; ++age_) {
    if (age_ + 1 < age) {
      history_->get_log().prefetch_residuals(age_ + 1);
    }
    add_record(history_->get_log().get_record(age_));
  }
  // The next age is usually one more, and its residuals arrive while this one is encoded.
  if (age < scanned_age_) {
    history_->get_log().prefetch_residuals(age);
  }
}

void ChangeWindow::scan_ticks(std::size_t age) {
  for (; scanned_age_ < age; ++scanned_age_) {
    const MaskSpan replaced =
        std::span(replaced_).subspan((scanned_age_ + 1) * block_count_, block_count_);
    std::ranges::copy(get_replaced(scanned_age_), replaced.begin());
    const TickRecord record = history_->get_log().get_record(scanned_age_);
    std::uint8_t* spawn_ages = spawn_ages_.data();
    const auto scanned_age = static_cast<std::uint8_t>(scanned_age_);
    for (const std::uint64_t entry : record[kOldIdentities]) {
      const auto [index, generation, was_alive] = std::bit_cast<OldIdentity>(entry);
      if (spawn_ages[index] == UINT8_MAX) [[likely]] {
        spawn_ages[index] = scanned_age;
        old_generations_[index] = generation;
        previous_spawn_ages_[index] = UINT8_MAX;
      } else {
        previous_spawn_ages_[index] = std::min(previous_spawn_ages_[index], scanned_age);
      }
      set_bit(replaced, index);
    }
    unite_pairs(record[kPrivateChanges], scanned_private_changes_);
  }
}

std::uint16_t ChangeWindow::search_old_generation(std::size_t index, std::size_t age) const {
  while (age-- > previous_spawn_ages_[index]) {
    for (const std::uint64_t entry : history_->get_log().get_record(age)[kOldIdentities]) {
      if (const auto identity = std::bit_cast<OldIdentity>(entry); identity.index == index) {
        return identity.generation;
      }
    }
  }
  return old_generations_[index];
}

void ChangeWindow::add_record(const TickRecord& record) {
  const auto age = static_cast<Word>(age_);
  HWY_DYNAMIC_DISPATCH(add_residuals)
  (record, history_->get_plan().couplings.data(), age + 1, nullptr, residuals_.data(),
   dirty_flags_.data());
  for (const LogSection section : {kPublicChanges, kChangedColumns}) {
    HWY_DYNAMIC_DISPATCH(unite_changes)(record[section], changes_[section].data());
  }
  for (const LogSection section : {kPrivateChanges, kOwnershipChanges}) {
    unite_pairs(record[section], changes_[section]);
  }
  restore_viewers(record, viewers_);
}

}  // namespace tickwire
#endif
