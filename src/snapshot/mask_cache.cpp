#include "snapshot/mask_cache.h"

#include <hwy/cache_control.h>

#include <algorithm>

#include "world/view.h"

namespace tickwire {
namespace {

// Two doublings of this cover the whole history.
constexpr std::size_t kMinRingLength = kMaxBaselineAge / 4 + 1;
constexpr std::size_t kMinDepartureCapacity = 256;

template <class Value>
void prefetch(std::span<Value> values) {
  for (std::size_t index = 0; index < values.size(); index += 64 / sizeof(Value)) {
    hwy::Prefetch(&values[index]);
  }
}

}  // namespace

MaskCache::MaskCache(const TickHistory& history, ChangeWindow& window)
    : history_(history),
      window_(window),
      block_count_(history.get_plan().block_count),
      logs_(history.get_plan().layout->viewer_capacity),
      selection_(*history.get_plan().layout),
      old_selection_(selection_) {}

ViewerMasks MaskCache::prepare_masks(PlayerIndex viewer, std::optional<Tick> baseline) {
  const World& world = history_.get_newest_world();
  const Tick tick = world.get_tick();
  const Tick oldest_needed_tick = baseline.value_or(tick - std::min(tick, kMaxBaselineAge));
  ViewerLog& log = logs_[viewer];
  if (log.ticks.empty()) {
    grow_ring(log, oldest_needed_tick);
    log.departures.reserve(kMinDepartureCapacity);
  }
  // The log was last touched a tick ago. It arrives in the cache while the rule runs.
  for (const Tick used_tick : {oldest_needed_tick, log.newest_tick, tick}) {
    const std::size_t entry = log.locate_entry(used_tick);
    prefetch(std::span(log.ticks).subspan(entry, 1));
    prefetch(std::span(log.words).subspan(entry * block_count_, block_count_));
  }
  prefetch(std::span(log.departures));
  select_view_objects(world, history_.get_rule(), viewer, selection_);
  if (baseline && !find_mask(log, *baseline)) {
    select_view_objects(rewind_to(*baseline), history_.get_rule(), viewer, old_selection_);
    store_mask(log, *baseline, old_selection_, oldest_needed_tick);
  }
  log_departures(log, oldest_needed_tick);
  store_mask(log, tick, selection_, oldest_needed_tick);
  log.newest_tick = tick;
  return {selection_.get_words(), baseline ? *find_mask(log, *baseline) : ConstMaskSpan(),
          log.departures};
}

std::optional<ConstMaskSpan> MaskCache::find_mask(const ViewerLog& log, Tick tick) const {
  const std::size_t entry = log.locate_entry(tick);
  if (log.ticks[entry] != tick) {
    return std::nullopt;
  }
  return std::span(log.words).subspan(entry * block_count_, block_count_);
}

void MaskCache::store_mask(ViewerLog& log, Tick tick, const ObjectMask& mask,
                           Tick oldest_needed_tick) {
  const auto is_needed = [&](Tick stored_tick) {
    return stored_tick != kNoTick && stored_tick != tick && stored_tick >= oldest_needed_tick;
  };
  while (is_needed(log.ticks[log.locate_entry(tick)])) {
    grow_ring(log, oldest_needed_tick);
  }
  const std::size_t entry = log.locate_entry(tick);
  log.ticks[entry] = tick;
  std::ranges::copy(mask.get_words(), log.words.data() + entry * block_count_);
}

void MaskCache::grow_ring(ViewerLog& log, Tick oldest_needed_tick) const {
  const std::size_t length = std::max(kMinRingLength, 2 * log.ticks.size());
  const std::vector ticks = std::exchange(log.ticks, std::vector(length, kNoTick));
  const std::vector words =
      std::exchange(log.words, std::vector<std::uint64_t>(length * block_count_));
  for (std::size_t entry = 0; entry < ticks.size(); ++entry) {
    if (const Tick tick = ticks[entry]; tick != kNoTick && tick >= oldest_needed_tick) {
      log.ticks[log.locate_entry(tick)] = tick;
      std::copy_n(words.data() + entry * block_count_, block_count_,
                  log.words.data() + log.locate_entry(tick) * block_count_);
    }
  }
}

// Compares the selection with the viewer's previous view.
void MaskCache::log_departures(ViewerLog& log, Tick oldest_needed_tick) {
  log.departures.erase(log.departures.begin(),
                       std::ranges::find_if(log.departures, [&](const Departure& departure) {
                         return departure.last_seen_tick > oldest_needed_tick;
                       }));
  if (!history_.has_baseline(log.newest_tick)) {
    return;
  }
  const std::optional previous = find_mask(log, log.newest_tick);
  if (!previous) {
    return;
  }
  const World& world = history_.get_newest_world();
  const std::size_t age = world.get_tick() - log.newest_tick;
  window_.scan_identities(age);
  const ConstMaskSpan replaced = window_.get_replaced(age);
  const ConstMaskSpan selected = selection_.get_words();
  for_each_sparse_bit(
      block_count_,
      [&](std::size_t block) { return (*previous)[block] & ~selected[block] & ~replaced[block]; },
      [&](std::size_t index) { log.departures.push_back({log.newest_tick, world.get_id(index)}); });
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
