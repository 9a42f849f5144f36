// The packed views that a client retains, and which of them it acknowledges.
#pragma once

#include <optional>
#include <vector>

#include "snapshot/decoder/packed_view.h"

namespace tickwire {

struct StoredView {
  PackedView packed;
  Viewer viewer;
  bool was_acknowledged = false;
};

// Holds a fixed number of views. When a round trip spans more ticks than that, it acknowledges only
// every n-th view, so that each acknowledged one is still retained when the server refers to it.
class ViewStore {
 public:
  ViewStore(const WorldLayout& layout, std::size_t min_view_count);

  // The storage to pack the next view into. Its content is unspecified.
  [[nodiscard]] PackedView& get_draft() { return views_[free_index_].packed; }
  // Makes the draft, which was decoded against `baseline`, the newest view.
  void commit_draft(Tick tick, std::optional<Tick> baseline, const Viewer& viewer);
  // Acknowledges nothing until the next commit.
  void withdraw_acknowledgement() { acknowledged_tick_.reset(); }
  // Prefetches what `find_view` reads.
  void prefetch_index() const;

  [[nodiscard]] const StoredView* find_view(Tick tick) const;
  // In ascending order.
  [[nodiscard]] std::span<const Tick> get_ticks() const { return ticks_; }
  [[nodiscard]] std::optional<Tick> get_acknowledged_tick() const { return acknowledged_tick_; }

 private:
  [[nodiscard]] bool should_acknowledge(Tick tick) const;
  [[nodiscard]] std::size_t select_eviction_index() const;

  std::size_t view_capacity_;
  std::size_t recent_count_;  // This many of the newest views are never evicted.
  std::vector<Tick> ticks_;
  std::vector<std::uint8_t> view_indices_;  // Parallel to `ticks_`: indices in `views_`.
  std::vector<StoredView> views_;
  std::uint8_t free_index_ = 0;  // The entry of `views_` that is not in `view_indices_`.
  std::optional<Tick> acknowledged_tick_;
  Tick newest_baseline_ = 0;  // The newest that the server has used, or else the first view.
};

}  // namespace tickwire
