// The decoded views that a client retains, and which of them it acknowledges.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "tickwire/world.h"

namespace tickwire {

// Holds a fixed number of views. When a round trip spans more ticks than that, it acknowledges only
// every n-th view, so that each acknowledged one is still retained when the server refers to it.
class ViewStore {
 public:
  ViewStore(const std::shared_ptr<const WorldLayout>& layout, std::size_t min_view_count);

  // The world to decode into. Its content is unspecified.
  [[nodiscard]] World& get_draft() { return *draft_; }
  // Makes the draft, which was decoded against `baseline`, the newest view.
  void commit_draft(std::optional<Tick> baseline);
  // Acknowledges nothing until the next commit.
  void withdraw_acknowledgement() { acknowledged_tick_.reset(); }

  [[nodiscard]] const World* find_view(Tick tick) const;
  // Oldest first.
  [[nodiscard]] std::span<const World* const> get_views() const { return views_; }
  [[nodiscard]] std::optional<Tick> get_acknowledged_tick() const { return acknowledged_tick_; }

 private:
  [[nodiscard]] bool should_acknowledge(Tick tick) const;
  [[nodiscard]] std::size_t select_eviction_index() const;

  std::deque<World> worlds_;  // The views and the draft.
  std::size_t view_capacity_;
  std::size_t recent_count_;  // This many of the newest views are never evicted.
  World* draft_;
  std::vector<World*> views_;
  std::vector<bool> was_acknowledged_;  // Parallel to `views_`.
  std::optional<Tick> acknowledged_tick_;
  Tick newest_baseline_ = 0;  // The newest that the server has used, or else the first view.
};

}  // namespace tickwire
