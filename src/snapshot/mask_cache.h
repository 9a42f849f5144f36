// The sets of objects that each viewer received at recent ticks.
#pragma once

#include "snapshot/change_window.h"

namespace tickwire {

// A live object that was in one view of a viewer and not in the next.
struct Departure {
  Tick last_seen_tick;
  ObjectId id;
};

struct ViewerMasks {
  ConstMaskSpan newest;
  ConstMaskSpan baseline;                 // Empty without a baseline.
  std::span<const Departure> departures;  // From the views after the baseline that this cache saw.
};

class MaskCache {
 public:
  MaskCache(const TickHistory& history, ChangeWindow& window);

  // Evaluates the relevance rule for the newest tick. If the mask of `baseline` is not stored, as
  // on a promoted standby, it rewinds a copy of the world and evaluates the rule for that too. The
  // result is valid until the next call.
  ViewerMasks prepare_masks(PlayerIndex viewer, std::optional<Tick> baseline);

 private:
  static constexpr Tick kNoTick = ~Tick{0};

  // A ring of masks, which grows when the viewer's baseline is older than it is long.
  struct ViewerLog {
    std::vector<Tick> ticks;
    std::vector<std::uint64_t> words;
    Tick newest_tick = kNoTick;
    std::vector<Departure> departures;  // The oldest first.

    [[nodiscard]] std::size_t locate_entry(Tick tick) const { return tick % ticks.size(); }
  };

  [[nodiscard]] std::optional<ConstMaskSpan> find_mask(const ViewerLog& log, Tick tick) const;
  void store_mask(ViewerLog& log, Tick tick, const ObjectMask& mask, Tick oldest_needed_tick);
  void grow_ring(ViewerLog& log, Tick oldest_needed_tick) const;
  void log_departures(ViewerLog& log, Tick oldest_needed_tick);
  const World& rewind_to(Tick tick);

  const TickHistory& history_;
  ChangeWindow& window_;
  std::size_t block_count_;
  std::vector<ViewerLog> logs_;
  ObjectMask selection_;
  ObjectMask old_selection_;
  std::optional<World> rewound_;
};

}  // namespace tickwire
