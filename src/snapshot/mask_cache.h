// The sets of objects that each viewer received at recent ticks.
#pragma once

#include "snapshot/tick_history.h"
#include "world/bit_set.h"

namespace tickwire {

class MaskCache {
 public:
  explicit MaskCache(const TickHistory& history);

  struct Masks {
    ConstMaskSpan newest;
    ConstMaskSpan baseline;  // Empty without a baseline.
  };

  // Evaluates the relevance rule for the newest tick. If the mask of `baseline` is not stored, as
  // on a promoted standby, it rewinds a copy of the world and evaluates the rule for that too. The
  // result is valid until the next call.
  Masks prepare_masks(PlayerIndex viewer, std::optional<Tick> baseline);

  // Returns nullopt unless the mask is stored.
  [[nodiscard]] std::optional<ConstMaskSpan> find_mask(PlayerIndex viewer, Tick tick) const {
    const Ring& ring = rings_[viewer];
    const std::size_t entry = ring.locate_entry(tick);
    if (ring.ticks[entry] != tick) {
      return std::nullopt;
    }
    return std::span(ring.words).subspan(entry * block_count_, block_count_);
  }

 private:
  static constexpr Tick kNoTick = ~Tick{0};

  // Grows when a viewer's baseline is older than it is long.
  struct Ring {
    std::vector<Tick> ticks{kNoTick};
    std::vector<std::uint64_t> words;

    [[nodiscard]] std::size_t locate_entry(Tick tick) const { return tick % ticks.size(); }
  };

  void store_mask(const World& world, PlayerIndex viewer, Tick oldest_needed_tick);
  void grow_ring(Ring& ring, Tick oldest_needed_tick) const;
  const World& rewind_to(Tick tick);

  const TickHistory& history_;
  std::size_t block_count_;
  std::vector<Ring> rings_;  // By viewer.
  ObjectMask selected_;
  std::optional<World> rewound_;
};

}  // namespace tickwire
