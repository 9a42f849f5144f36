#include "snapshot/view_cache.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

// The view being decoded, the one before it, and the two that are being drawn.
constexpr std::size_t kMinEntryCount = 4;

}  // namespace

void ViewCache::select_owner(const void* owner, PlayerIndex viewer) {
  if (owner == owner_) {
    return;
  }
  for (Entry& entry : entries_) {
    if (std::exchange(entry.last_use_count, 0) != 0) {
      entry.tick.reset();
      entry.world.set_viewer(viewer_, {});
    }
  }
  owner_ = owner;
  viewer_ = viewer;
}

void ViewCache::release_owner(const void* owner) {
  if (owner == owner_) {
    select_owner(nullptr, 0);
  }
}

const World* ViewCache::find_view(Tick tick) {
  const auto entry = std::ranges::find(entries_, std::optional(tick), &Entry::tick);
  if (entry == entries_.end()) {
    return nullptr;
  }
  entry->last_use_count = ++use_count_;
  return &entry->world;
}

World& ViewCache::acquire_world() {
  auto entry = std::ranges::find_if(entries_, [](const Entry& other) { return !other.tick; });
  if (entry == entries_.end() && entries_.size() >= kMinEntryCount) {
    const auto oldest = std::ranges::min_element(entries_, {}, &Entry::last_use_count);
    entry = oldest->last_use_count <= snapshot_start_count_ ? oldest : entry;
  }
  acquired_ = entry != entries_.end() ? &*entry : &entries_.emplace_back(Entry{World(layout_)});
  acquired_->tick.reset();
  acquired_->last_use_count = ++use_count_;
  return acquired_->world;
}

}  // namespace tickwire
