#include "snapshot/view_store.h"

#include <algorithm>

#include "snapshot/tick_log.h"

namespace tickwire {
namespace {

constexpr std::size_t kMemoryBudgetBytes = std::size_t{3} << 20;
constexpr std::size_t kMinViewCount = 6;
constexpr std::size_t kMaxViewCount = 48;

std::size_t compute_view_capacity(const WorldLayout& layout) {
  const std::size_t world_bytes = sizeof(World) + layout.word_count * sizeof(std::int32_t) +
                                  layout.index_count * sizeof(std::uint16_t);
  return std::clamp(kMemoryBudgetBytes / world_bytes, kMinViewCount + 1, kMaxViewCount + 1) - 1;
}

}  // namespace

ViewStore::ViewStore(const std::shared_ptr<const WorldLayout>& layout, std::size_t min_view_count)
    : view_capacity_(std::max(compute_view_capacity(*layout), min_view_count)),
      recent_count_(view_capacity_ / 3),
      draft_(&worlds_.emplace_back(layout)) {
  views_.reserve(view_capacity_ + 1);
  was_acknowledged_.reserve(view_capacity_ + 1);
}

void ViewStore::commit_draft(std::optional<Tick> baseline) {
  const Tick tick = draft_->get_tick();
  newest_baseline_ = views_.empty() ? tick : std::max(newest_baseline_, baseline.value_or(0));
  if (should_acknowledge(tick)) {
    acknowledged_tick_ = tick;
  }
  views_.push_back(draft_);
  was_acknowledged_.push_back(acknowledged_tick_ == tick);
  if (views_.size() <= view_capacity_) {
    draft_ = &worlds_.emplace_back(draft_->share_layout());
    return;
  }
  const auto evicted = static_cast<std::ptrdiff_t>(select_eviction_index());
  draft_ = views_[evicted];
  views_.erase(views_.begin() + evicted);
  was_acknowledged_.erase(was_acknowledged_.begin() + evicted);
}

const World* ViewStore::find_view(Tick tick) const {
  const auto view = std::ranges::find(views_, tick, &World::get_tick);
  return view == views_.end() ? nullptr : *view;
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
  for (std::size_t index = 0; index + recent_count_ < views_.size(); ++index) {
    const Tick tick = views_[index]->get_tick();
    if (tick == newest_baseline_ || tick == acknowledged_tick_) {
      continue;
    }
    if (tick < newest_baseline_ || !was_acknowledged_[index]) {
      return index;
    }
    fallback = fallback.value_or(index);
  }
  return *fallback;
}

}  // namespace tickwire
