#include "snapshot/decoder/view_store.h"

#include <algorithm>

#include "common/error.h"
#include "common/prefetch.h"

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
      views_(1) {
  static_assert(UINT8_MAX / 3 + kMaxBaselineAge + 1 <= UINT8_MAX, "a view index has 8 bits");
  check(view_capacity_ <= UINT8_MAX, "min_view_count must be at most 255");
  ticks_.reserve(view_capacity_ + 1);
  entries_.reserve(view_capacity_ + 1);
  views_.reserve(view_capacity_ + 1);
}

void ViewStore::commit_draft(Tick tick, std::optional<Tick> baseline, const Viewer& viewer,
                             std::span<const Tick> pinned_ticks) {
  oldest_baseline_ =
      ticks_.empty() ? tick
                     : std::max(baseline.value_or(oldest_baseline_), compute_oldest_baseline(tick));
  if (should_acknowledge(tick)) {
    acknowledged_tick_ = tick;
  }
  views_[free_indices_.back()].viewer = viewer;
  committed_ticks_ <<= ticks_.empty() ? 0 : std::min(tick - ticks_.back(), kMaxBaselineAge);
  committed_ticks_.set(0);
  ticks_.push_back(tick);
  entries_.push_back({free_indices_.back(), acknowledged_tick_ == tick});
  free_indices_.pop_back();
  evict_views(pinned_ticks);
  if (free_indices_.empty()) {
    free_indices_.push_back(static_cast<std::uint8_t>(views_.size()));
    views_.emplace_back();
  }
}

void ViewStore::prefetch_index() const {
  prefetch_elements(ticks_);
  prefetch_elements(entries_);
  prefetch_elements(free_indices_);
}

const StoredView* ViewStore::find_view(Tick tick) const {
  const auto found = std::find(ticks_.rbegin(), ticks_.rend(), tick);
  return found == ticks_.rend() ? nullptr : &views_[entries_[ticks_.rend() - found - 1].view_index];
}

bool ViewStore::was_missed(Tick tick) const {
  if (ticks_.empty() || tick > ticks_.back()) {
    return true;
  }
  const Tick age = ticks_.back() - tick;
  return age < committed_ticks_.size() && !committed_ticks_[age];
}

bool ViewStore::should_acknowledge(Tick tick) const {
  return !acknowledged_tick_ ||
         (tick - *acknowledged_tick_) * (view_capacity_ - recent_count_) >= tick - oldest_baseline_;
}

// Removes the oldest views that no snapshot can need, down to the capacity.
void ViewStore::evict_views(std::span<const Tick> pinned_ticks) {
  for (std::size_t index = 0;
       ticks_.size() > view_capacity_ && index + recent_count_ < ticks_.size();) {
    const Tick tick = ticks_[index];
    if (tick >= oldest_baseline_ &&
        (entries_[index].was_acknowledged || std::ranges::count(pinned_ticks, tick) != 0)) {
      ++index;
      continue;
    }
    if (!free_indices_.empty()) {
      // Only the draft keeps its memory.
      views_[free_indices_.back()].packed = PackedView();
    }
    free_indices_.push_back(entries_[index].view_index);
    ticks_.erase(ticks_.begin() + static_cast<std::ptrdiff_t>(index));
    entries_.erase(entries_.begin() + static_cast<std::ptrdiff_t>(index));
  }
}

}  // namespace tickwire
