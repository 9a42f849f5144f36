#include "snapshot/decoder/view_store.h"

#include <algorithm>

#include "common/error.h"
#include "common/prefetch.h"
#include "snapshot/history/tick_log.h"

namespace tickwire {
namespace {

constexpr std::size_t kMemoryBudgetBytes = std::size_t{3} << 20;
constexpr std::size_t kMinViewCount = 6;
constexpr std::size_t kMaxViewCount = 48;

// Counts unpacked views, because a game may hold a RenderFrame of every retained view.
std::size_t compute_view_capacity(const WorldLayout& layout) {
  const std::size_t world_bytes = sizeof(World) + layout.word_count * sizeof(std::int32_t) +
                                  layout.index_count * sizeof(std::uint16_t);
  return std::clamp(kMemoryBudgetBytes / world_bytes, kMinViewCount + 1, kMaxViewCount + 1) - 1;
}

}  // namespace

ViewStore::ViewStore(const WorldLayout& layout, std::size_t min_view_count)
    : view_capacity_(std::max(compute_view_capacity(layout), min_view_count)),
      recent_count_(view_capacity_ / 3),
      views_(view_capacity_ + 1) {
  check(view_capacity_ <= UINT8_MAX, "min_view_count must be at most 255");
  ticks_.reserve(view_capacity_ + 1);
  view_indices_.reserve(view_capacity_ + 1);
}

void ViewStore::commit_draft(Tick tick, std::optional<Tick> baseline, const Viewer& viewer) {
  newest_baseline_ = ticks_.empty() ? tick : std::max(newest_baseline_, baseline.value_or(0));
  if (should_acknowledge(tick)) {
    acknowledged_tick_ = tick;
  }
  views_[free_index_].viewer = viewer;
  views_[free_index_].was_acknowledged = acknowledged_tick_ == tick;
  ticks_.push_back(tick);
  view_indices_.push_back(free_index_);
  if (ticks_.size() <= view_capacity_) {
    ++free_index_;
  } else {
    const auto evicted = static_cast<std::ptrdiff_t>(select_eviction_index());
    free_index_ = view_indices_[evicted];
    ticks_.erase(ticks_.begin() + evicted);
    view_indices_.erase(view_indices_.begin() + evicted);
  }
}

void ViewStore::prefetch_index() const {
  prefetch_elements(ticks_);
  prefetch_elements(view_indices_);
  prefetch_elements(views_);
}

const StoredView* ViewStore::find_view(Tick tick) const {
  const auto found = std::find(ticks_.rbegin(), ticks_.rend(), tick);
  return found == ticks_.rend() ? nullptr : &views_[view_indices_[ticks_.rend() - found - 1]];
}

bool ViewStore::should_acknowledge(Tick tick) const {
  if (!acknowledged_tick_) {
    return true;
  }
  const Tick age = std::min(tick - newest_baseline_, kMaxBaselineAge);
  const Tick interval = tick - *acknowledged_tick_;
  return interval * (view_capacity_ - recent_count_) >= age;
}

// Prefers the oldest view that the server will not refer to, then the oldest that it is unlikely
// to.
std::size_t ViewStore::select_eviction_index() const {
  std::optional<std::size_t> fallback;
  for (std::size_t index = 0; index + recent_count_ < ticks_.size(); ++index) {
    const Tick tick = ticks_[index];
    if (tick == newest_baseline_ || tick == acknowledged_tick_) {
      continue;
    }
    if (tick < newest_baseline_ || !views_[view_indices_[index]].was_acknowledged) {
      return index;
    }
    fallback = fallback.value_or(index);
  }
  return *fallback;
}

}  // namespace tickwire
