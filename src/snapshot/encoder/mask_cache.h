// The sets of objects that each viewer received at recent ticks.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/encoder/client_view.h"
#include "world/radius_selector.h"

namespace tickwire {

// A live object that was in one view of a viewer and not in the next.
struct Departure {
  std::uint32_t last_seen_tick;  // Modulo 2^32.
  ObjectId id;
};

class MaskCache {
 public:
  explicit MaskCache(const TickHistory& history);

  // Sets `visible` of each view by the relevance rule. Meanwhile it prefetches what `update_view`
  // reads, and the history's masks of the newest `record_count` ticks.
  void select_objects(std::span<ClientView> views, std::size_t record_count,
                      RadiusSelector& selector);

  // Stores `view.visible`, sets `baseline` and `kept`, and appends the view's departures to
  // `departures`. If the mask of the baseline is not stored, as on a promoted standby, it rewinds a
  // copy of the world and evaluates the rule for that. Ascending ages share one rewind.
  void update_view(ClientView& view, ChangeWindow& window, std::vector<ObjectId>& departures);

 private:
  static constexpr Tick kNoTick = ~Tick{0};

  struct ViewerLog {
    Tick newest_tick = kNoTick;
    std::vector<Departure> departures;  // The oldest first.
    // The entries that had to leave `recent_` while a baseline could still need them, as a ring of
    // kMaxBaselineAge. It is empty until then.
    std::vector<std::uint64_t> old_entries;
  };

  void add_viewer(PlayerIndex viewer);
  // An entry is a tick and then its mask.
  [[nodiscard]] MaskSpan get_entry(MaskSpan entries, std::size_t position) const {
    return entries.subspan(position * (block_count_ + 1), block_count_ + 1);
  }
  [[nodiscard]] MaskSpan locate_recent_entry(PlayerIndex viewer, Tick tick);
  // Returns an empty mask if `tick` is not stored.
  [[nodiscard]] ConstMaskSpan find_mask(PlayerIndex viewer, Tick tick);
  void store_old_mask(PlayerIndex viewer, Tick tick, ConstMaskSpan mask);
  void store_newest_mask(const ClientView& view);
  void log_departures(const ClientView& view, ChangeWindow& window);
  const World& rewind_to(Tick tick);

  const TickHistory& history_;
  std::size_t block_count_;
  std::vector<ViewerLog> logs_;
  // For each group of viewers that has been served: a ring of ticks, each with an entry per viewer.
  // This order keeps the accesses of a tick on few pages.
  std::vector<std::vector<std::uint64_t>> recent_;
  ObjectMask selection_;
  std::optional<World> rewound_;
};

}  // namespace tickwire
