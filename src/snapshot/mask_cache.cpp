#include "snapshot/mask_cache.h"

#include <algorithm>

#include "world/view.h"

namespace tickwire {
namespace {

// Two doublings of this cover the whole history.
constexpr std::size_t kMinRingLength = kMaxBaselineAge / 4 + 1;

}  // namespace

MaskCache::MaskCache(const TickHistory& history)
    : history_(history),
      block_count_(history.get_plan().block_count),
      rings_(history.get_plan().layout->viewer_capacity),
      selected_(*history.get_plan().layout) {}

MaskCache::Masks MaskCache::prepare_masks(PlayerIndex viewer, std::optional<Tick> baseline) {
  const World& world = history_.get_newest_world();
  const Tick tick = world.get_tick();
  const Tick oldest_needed_tick = baseline.value_or(tick - std::min(tick, kMaxBaselineAge));
  if (baseline && !find_mask(viewer, *baseline)) {
    store_mask(rewind_to(*baseline), viewer, oldest_needed_tick);
  }
  store_mask(world, viewer, oldest_needed_tick);
  return {*find_mask(viewer, tick), baseline ? *find_mask(viewer, *baseline) : ConstMaskSpan()};
}

void MaskCache::store_mask(const World& world, PlayerIndex viewer, Tick oldest_needed_tick) {
  Ring& ring = rings_[viewer];
  const Tick tick = world.get_tick();
  const auto is_entry_needed = [&] {
    const Tick stored_tick = ring.ticks[ring.locate_entry(tick)];
    return stored_tick != kNoTick && stored_tick != tick && stored_tick >= oldest_needed_tick;
  };
  while (ring.ticks.size() < kMinRingLength || is_entry_needed()) {
    grow_ring(ring, oldest_needed_tick);
  }
  select_view_objects(world, history_.get_rule(), viewer, selected_);
  const std::size_t entry = ring.locate_entry(tick);
  ring.ticks[entry] = tick;
  std::ranges::copy(selected_.get_words(), ring.words.data() + entry * block_count_);
}

void MaskCache::grow_ring(Ring& ring, Tick oldest_needed_tick) const {
  const std::size_t length = std::max(kMinRingLength, 2 * ring.ticks.size());
  Ring grown{std::vector(length, kNoTick), std::vector<std::uint64_t>(length * block_count_)};
  for (std::size_t entry = 0; entry < ring.ticks.size(); ++entry) {
    if (const Tick tick = ring.ticks[entry]; tick != kNoTick && tick >= oldest_needed_tick) {
      grown.ticks[grown.locate_entry(tick)] = tick;
      std::copy_n(ring.words.data() + entry * block_count_, block_count_,
                  grown.words.data() + grown.locate_entry(tick) * block_count_);
    }
  }
  ring = std::move(grown);
}

const World& MaskCache::rewind_to(Tick tick) {
  if (!rewound_ || rewound_->get_tick() < tick) {
    rewound_ = history_.get_newest_world();
  }
  if (rewound_->get_tick() != tick) {
    history_.rewind(*rewound_, tick);
  }
  return *rewound_;
}

}  // namespace tickwire
