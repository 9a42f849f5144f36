// The few views that exist as a World, in front of the packed views of a ViewStore.
#pragma once

#include <optional>
#include <vector>

#include "tickwire/world.h"

namespace tickwire {

// Holds views of one owner at a time, so that decoders which take turns on a thread all work in the
// same memory. A world stays valid until the next `start_snapshot`, or until the owner changes.
class ViewCache {
 public:
  explicit ViewCache(std::shared_ptr<const WorldLayout> layout);

  // Forgets all views unless `owner` is the current owner. Only `viewer` is set in its views.
  void select_owner(const void* owner, PlayerIndex viewer);
  // Call it before the owner's address can be reused.
  void release_owner(const void* owner);
  // From now on the views that were returned so far may be overwritten.
  void start_snapshot() { snapshot_start_count_ = use_count_; }

  [[nodiscard]] const World* find_view(Tick tick);
  // Returns a world to overwrite, for the view of `tick`. Its server-only columns and other viewers
  // are zero. An old tick adds a world to the cache.
  [[nodiscard]] World& acquire_world(Tick tick);
  // Lets `find_view` return the last result of `acquire_world`.
  void publish_world() { acquired_->tick = acquired_->world->get_tick(); }

 private:
  struct Entry {
    std::unique_ptr<World> world;
    std::optional<Tick> tick{};  // Nullopt if the world is free.
    std::uint64_t last_use_count = 0;
  };

  std::shared_ptr<const WorldLayout> layout_;
  std::size_t max_entry_count_;  // Exceeded only while all entries are in use.
  std::vector<Entry> entries_;
  Entry* acquired_ = nullptr;
  const void* owner_ = nullptr;
  PlayerIndex viewer_ = 0;
  std::uint64_t use_count_ = 0;
  std::uint64_t snapshot_start_count_ = 0;
};

}  // namespace tickwire
