#include "snapshot/mask_cache.h"

#include <algorithm>

#include "world/view.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/mask_cache.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Lists the objects of `previous` that are neither visible nor replaced.
std::span<const std::uint16_t> list_departed(ConstMaskSpan previous, ConstMaskSpan visible,
                                             ConstMaskSpan replaced, std::uint16_t* output) {
  MaskBuffer departed;
  for (std::size_t block = 0; block < previous.size(); ++block) {
    departed[block] = previous[block] & ~visible[block] & ~replaced[block];
  }
  std::fill_n(departed.begin() + previous.size(), kMaskPadding, 0);
  return list_rare_bits(std::span(departed).first(previous.size()), output);
}

void compute_kept(ConstMaskSpan stored_baseline, const std::uint64_t* visible,
                  const std::uint64_t* replaced, std::uint64_t* HWY_RESTRICT baseline,
                  std::uint64_t* HWY_RESTRICT kept) {
  for (std::size_t block = 0; block < stored_baseline.size(); ++block) {
    baseline[block] = stored_baseline[block];
    kept[block] = stored_baseline[block] & visible[block] & ~replaced[block];
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(list_departed);
HWY_EXPORT(compute_kept);

constexpr std::size_t kMinEntryCount = 32;
constexpr std::size_t kMinDepartureCapacity = 256;

static_assert(std::has_single_bit(kMaxBaselineAge), "it is the greatest length of a ring");

}  // namespace

MaskCache::MaskCache(const TickHistory& history)
    : history_(history),
      block_count_(history.get_plan().block_count),
      logs_(history.get_plan().layout->viewer_capacity),
      selection_(*history.get_plan().layout) {}

void MaskCache::select_objects(std::span<ClientView> views, std::size_t record_count) {
  const World& world = history_.get_newest_world();
  const Tick tick = world.get_tick();
  for (const ClientView& view : views) {
    prefetch_object(logs_[view.viewer]);
  }
  std::size_t record_age = 0;
  for (ClientView& view : views) {
    select_view_objects(world, history_.get_rule(), view.viewer, selection_);
    std::ranges::copy(selection_.get_words(), view.visible.begin());
    ViewerLog& log = logs_[view.viewer];
    if (log.entry_count == 0) {
      grow_ring(log);
      log.departures.reserve(kMinDepartureCapacity);
    }
    for (const Tick used_tick : {tick - view.age, log.newest_tick, tick}) {
      prefetch_elements(locate_entry(log, used_tick));
    }
    prefetch_elements(log.departures);
    if (record_age < record_count) {
      history_.get_log().prefetch_record(record_age++);
    }
  }
  for (; record_age < record_count; ++record_age) {
    history_.get_log().prefetch_record(record_age);
  }
}

void MaskCache::update_view(ClientView& view, ChangeWindow& window,
                            std::vector<ObjectId>& departures) {
  const Tick tick = history_.get_newest_world().get_tick();
  const Tick baseline = tick - view.age;
  const Tick oldest_needed_tick = tick - view.retained_age;
  const ConstMaskSpan replaced = window.get_replaced(view.age);
  ViewerLog& log = logs_[view.viewer];
  log_departures(log, view.visible, window);
  if (view.age == 0) {
    std::ranges::fill(view.baseline, 0);
    std::ranges::fill(view.kept, 0);
  } else {
    if (find_mask(log, baseline).empty()) {
      select_view_objects(rewind_to(baseline), history_.get_rule(), view.viewer, selection_);
      store_mask(log, baseline, selection_.get_words(), oldest_needed_tick);
    }
    HWY_DYNAMIC_DISPATCH(compute_kept)
    (find_mask(log, baseline), view.visible.data(), replaced.data(), view.baseline.data(),
     view.kept.data());
  }
  list_departures(log, view, replaced, departures);
  store_mask(log, tick, view.visible, oldest_needed_tick);
  log.newest_tick = tick;
}

ConstMaskSpan MaskCache::find_mask(ViewerLog& log, Tick tick) const {
  const ConstMaskSpan entry = locate_entry(log, tick);
  return entry.front() == tick ? entry.subspan(1) : ConstMaskSpan();
}

// In the longest ring, the newest tick replaces the oldest baseline, which has been read by then.
void MaskCache::store_mask(ViewerLog& log, Tick tick, ConstMaskSpan mask, Tick oldest_needed_tick) {
  const auto is_needed = [&](Tick stored_tick) {
    return stored_tick != kNoTick && stored_tick != tick && stored_tick >= oldest_needed_tick;
  };
  while (log.entry_count < kMaxBaselineAge && is_needed(locate_entry(log, tick).front())) {
    grow_ring(log);
  }
  const MaskSpan entry = locate_entry(log, tick);
  entry.front() = tick;
  std::ranges::copy(mask, entry.begin() + 1);
}

void MaskCache::grow_ring(ViewerLog& log) const {
  const std::size_t entry_size = block_count_ + 1;
  log.entry_count = std::max(kMinEntryCount, 2 * log.entry_count);
  const std::vector old_ring =
      std::exchange(log.ring, std::vector(log.entry_count * entry_size, kNoTick));
  for (std::size_t offset = 0; offset < old_ring.size(); offset += entry_size) {
    if (old_ring[offset] != kNoTick) {
      std::copy_n(&old_ring[offset], entry_size, locate_entry(log, old_ring[offset]).begin());
    }
  }
}

// Compares `visible` with the viewer's previous view.
void MaskCache::log_departures(ViewerLog& log, ConstMaskSpan visible, ChangeWindow& window) {
  const World& world = history_.get_newest_world();
  if (!history_.has_baseline(log.newest_tick)) {
    log.departures.resize(log.newest_tick == world.get_tick() ? log.departures.size() : 0);
    return;
  }
  const std::size_t age = world.get_tick() - log.newest_tick;
  window.scan_ticks(age);
  IndexBuffer indices;
  for (const std::size_t index : HWY_DYNAMIC_DISPATCH(list_departed)(
           find_mask(log, log.newest_tick), visible, window.get_replaced(age), indices.data())) {
    log.departures.push_back({static_cast<std::uint32_t>(log.newest_tick), world.get_id(index)});
  }
}

// Also discards the departures that no later baseline precedes.
void MaskCache::list_departures(ViewerLog& log, const ClientView& view, ConstMaskSpan replaced,
                                std::vector<ObjectId>& departures) const {
  const World& world = history_.get_newest_world();
  const auto tick = static_cast<std::uint32_t>(world.get_tick());
  log.departures.erase(log.departures.begin(),
                       std::ranges::find_if(log.departures, [&](const Departure& departure) {
                         return tick - departure.last_seen_tick < view.retained_age;
                       }));
  const std::uint64_t* visible = view.visible.data();
  const std::uint64_t* baseline = view.baseline.data();
  const std::uint64_t* alive = world.get_alive_mask().get_words().data();
  for (const Departure& departure : log.departures) {
    const std::size_t index = departure.id.index;
    const std::size_t block = index / 64;
    const std::uint64_t unknown =
        (~baseline[block] | replaced[block]) & ~visible[block] & alive[block];
    if ((unknown >> (index % 64) & 1) != 0 && tick - departure.last_seen_tick < view.age &&
        world.contains(departure.id)) [[unlikely]] {
      departures.push_back(departure.id);
    }
  }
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
#endif
