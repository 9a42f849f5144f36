// The sets of objects that each viewer received at recent ticks.
#pragma once

#include "snapshot/change_window.h"
#include "snapshot/client_view.h"

namespace tickwire {

class MaskCache {
 public:
  explicit MaskCache(const TickHistory& history);

  // Sets `visible` of each view by the relevance rule. Meanwhile it prefetches what `update_view`
  // reads, and the history's records of the newest `record_count` ticks.
  void select_objects(std::span<ClientView> views, std::size_t record_count);

  // Stores `view.visible`, sets `baseline` and `kept`, and appends the view's departures to
  // `departures`. If the mask of the baseline is not stored, as on a promoted standby, it rewinds a
  // copy of the world and evaluates the rule for that. Ascending ages share one rewind.
  void update_view(ClientView& view, ChangeWindow& window, std::vector<ObjectId>& departures);

 private:
  static constexpr Tick kNoTick = ~Tick{0};

  // A live object that was in one view of a viewer and not in the next.
  struct Departure {
    std::uint32_t last_seen_tick;  // Modulo 2^32.
    ObjectId id;
  };

  struct ViewerLog {
    // Each entry is a tick and its mask. The ring grows when the viewer's baseline is older than it
    // is long.
    std::vector<std::uint64_t> ring;
    std::size_t entry_count = 0;  // A power of two.
    Tick newest_tick = kNoTick;
    std::vector<Departure> departures;  // The oldest first.
  };

  [[nodiscard]] MaskSpan locate_entry(ViewerLog& log, Tick tick) const {
    return std::span(log.ring).subspan((tick & (log.entry_count - 1)) * (block_count_ + 1),
                                       block_count_ + 1);
  }
  // Returns an empty mask if `tick` is not stored.
  [[nodiscard]] ConstMaskSpan find_mask(ViewerLog& log, Tick tick) const;
  void store_mask(ViewerLog& log, Tick tick, ConstMaskSpan mask, Tick oldest_needed_tick);
  void grow_ring(ViewerLog& log) const;
  void log_departures(ViewerLog& log, ConstMaskSpan visible, ChangeWindow& window);
  void list_departures(ViewerLog& log, const ClientView& view, ConstMaskSpan replaced,
                       std::vector<ObjectId>& departures) const;
  const World& rewind_to(Tick tick);

  const TickHistory& history_;
  std::size_t block_count_;
  std::vector<ViewerLog> logs_;
  ObjectMask selection_;
  std::optional<World> rewound_;
};

}  // namespace tickwire
