// The packed views that a client retains, and which of them it acknowledges.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "snapshot/decoder/packed_view.h"
#include "snapshot/format/baseline_rule.h"

namespace tickwire {

struct StoredView {
  PackedView packed;
  Viewer viewer;
};

// Retains every view that baseline_rule.h lets the server use. When a round trip spans more ticks
// than its capacity, it acknowledges only every n-th view. It exceeds the capacity only while the
// round trip grows faster than that can follow.
class ViewStore {
 public:
  ViewStore(const WorldLayout& layout, std::size_t min_view_count);

  // The storage to pack the next view into. Its content is unspecified.
  [[nodiscard]] PackedView& get_draft() { return views_[free_indices_.back()].packed; }
  // Makes the draft the newest view. `baseline` is that of its snapshot, unless that was chained.
  // The views of `pinned_ticks` are retained like acknowledged ones.
  void commit_draft(Tick tick, std::optional<Tick> baseline, const Viewer& viewer,
                    std::span<const Tick> pinned_ticks);
  // Acknowledges nothing until the next commit.
  void withdraw_acknowledgement() { acknowledged_tick_.reset(); }
  // Prefetches what `find_view` reads.
  void prefetch_index() const;

  [[nodiscard]] const StoredView* find_view(Tick tick) const;
  // True if no view of `tick` has been committed. False if it is too old to be a baseline.
  [[nodiscard]] bool was_missed(Tick tick) const;
  // In ascending order.
  [[nodiscard]] std::span<const Tick> get_ticks() const { return ticks_; }
  [[nodiscard]] std::optional<Tick> get_acknowledged_tick() const { return acknowledged_tick_; }
  // No later snapshot of the same primary has an older baseline.
  [[nodiscard]] Tick get_oldest_baseline() const { return oldest_baseline_; }

 private:
  struct Entry {
    std::uint8_t view_index = 0;  // In `views_`.
    bool was_acknowledged = false;
  };

  [[nodiscard]] bool should_acknowledge(Tick tick) const;
  void evict_views(std::span<const Tick> pinned_ticks);

  std::size_t view_capacity_;
  std::size_t recent_count_;  // This many of the newest views are never evicted.
  std::vector<Tick> ticks_;
  std::vector<Entry> entries_;  // Parallel to `ticks_`.
  std::vector<StoredView> views_;
  std::vector<std::uint8_t> free_indices_{0};  // In `views_`. The last is the draft.
  std::optional<Tick> acknowledged_tick_;
  Tick oldest_baseline_ = 0;
  std::bitset<kMaxBaselineAge> committed_ticks_;  // Bit N is for tick `ticks_.back() - N`.
};

}  // namespace tickwire
