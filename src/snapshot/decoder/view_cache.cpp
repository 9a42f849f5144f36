#include "snapshot/decoder/view_cache.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

// The view being decoded, the one before it, and one that is being drawn.
constexpr std::size_t kMinEntryCount = 3;
constexpr std::size_t kMaxEntryCount = 10;
constexpr std::size_t kMemoryBudgetBytes = std::size_t{1} << 20;

}  // namespace

ViewCache::ViewCache(std::shared_ptr<const WorldLayout> layout)
    : layout_(std::move(layout)),
      max_entry_count_(std::clamp(
          kMemoryBudgetBytes / (sizeof(World) + layout_->word_count * sizeof(std::int32_t)),
          kMinEntryCount, kMaxEntryCount)) {}

void ViewCache::select_owner(const void* owner, PlayerIndex viewer) {
  if (owner == owner_) {
    return;
  }
  for (Entry& entry : entries_) {
    if (std::exchange(entry.last_use_count, 0) != 0) {
      entry.tick.reset();
      entry.world->set_viewer(viewer_, {});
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
  return entry->world.get();
}

// A request for an old view adds an entry, so that the cache grows to span the interpolation delay.
World& ViewCache::acquire_world(Tick tick) {
  Entry* oldest = nullptr;
  bool is_newest = true;
  for (Entry& entry : entries_) {
    is_newest = is_newest && entry.tick < tick;
    const bool is_reusable = !entry.tick || entry.last_use_count <= snapshot_start_count_;
    if (is_reusable && (oldest == nullptr || entry.tick < oldest->tick)) {
      oldest = &entry;
    }
  }
  const bool is_full = entries_.size() >= (is_newest ? kMinEntryCount : max_entry_count_);
  acquired_ = oldest != nullptr && (!oldest->tick || is_full)
                  ? oldest
                  : &entries_.emplace_back(Entry{std::make_unique<World>(layout_)});
  acquired_->tick.reset();
  acquired_->last_use_count = ++use_count_;
  return *acquired_->world;
}

}  // namespace tickwire
