#include "snapshot/encoder/mask_cache.h"

#include <algorithm>

#include "world/view.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/mask_cache.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Appends the objects of `previous` that are neither visible nor replaced.
void append_departed(ConstMaskSpan previous, const std::uint64_t* visible,
                     const std::uint64_t* replaced, const World& world, std::uint32_t previous_tick,
                     std::vector<Departure>& departures) {
  MaskBuffer departed;
  for (std::size_t block = 0; block < previous.size(); ++block) {
    departed[block] = previous[block] & ~visible[block] & ~replaced[block];
  }
  for_each_rare_bit(std::span(departed).first(previous.size()), [&](std::size_t index) {
    departures.push_back({previous_tick, world.get_id(index)});
  });
}

// Appends the live objects of `log` that left a view after the baseline, and that the client cannot
// find in either view. Removes the entries that no later baseline precedes.
void select_departures(const ClientView& view, const std::uint64_t* replaced, const World& world,
                       std::vector<Departure>& log, std::vector<ObjectId>& selected) {
  MaskBuffer unknown;
  const std::uint64_t* alive = world.get_alive_mask().get_words().data();
  for (std::size_t block = 0; block < view.visible.size(); ++block) {
    unknown[block] =
        (~view.baseline[block] | replaced[block]) & ~view.visible[block] & alive[block];
  }
  const auto tick = static_cast<std::uint32_t>(world.get_tick());
  std::size_t expired_count = 0;
  while (expired_count < log.size() &&
         tick - log[expired_count].last_seen_tick >= view.retained_age) {
    ++expired_count;
  }
  log.erase(log.begin(), log.begin() + static_cast<std::ptrdiff_t>(expired_count));
  for (const Departure& departure : log) {
    if (HWY_UNLIKELY(test_bit(unknown, departure.id.index)) &&
        tick - departure.last_seen_tick < view.age && world.contains(departure.id)) {
      selected.push_back(departure.id);
    }
  }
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

HWY_EXPORT(append_departed);
HWY_EXPORT(select_departures);
HWY_EXPORT(compute_kept);

constexpr std::size_t kRecentTickCount = 32;
constexpr std::size_t kViewersPerGroup = 16;
constexpr std::size_t kMinDepartureCapacity = 128;

}  // namespace

MaskCache::MaskCache(const TickHistory& history)
    : history_(history),
      block_count_(history.get_plan().block_count),
      logs_(history.get_plan().layout->viewer_capacity),
      recent_(logs_.size() / kViewersPerGroup + 1),
      selection_(*history.get_plan().layout) {}

void MaskCache::select_objects(std::span<ClientView> views, std::size_t record_count,
                               RadiusSelector& selector) {
  const World& world = history_.get_newest_world();
  const Tick tick = world.get_tick();
  for (const ClientView& view : views) {
    prefetch_object(logs_[view.viewer]);
  }
  const bool uses_selector = selector.prepare(world, history_.get_rule(), views.size());
  std::size_t record_age = 0;
  for (ClientView& view : views) {
    if (uses_selector) {
      selector.select_view_objects(view.viewer, view.visible);
    } else {
      select_view_objects(world, history_.get_rule(), view.viewer, selection_);
      std::ranges::copy(selection_.get_words(), view.visible.begin());
    }
    const ViewerLog& log = logs_[view.viewer];
    if (log.newest_tick == kNoTick) {
      add_viewer(view.viewer);
    }
    for (const Tick used_tick : {tick - view.age, log.newest_tick, tick}) {
      prefetch_elements(locate_recent_entry(view.viewer, used_tick));
    }
    prefetch_bytes(log.departures.data(), 4 * kCacheLineBytes);
    if (record_age < record_count) {
      history_.get_log().prefetch_masks(record_age++);
    }
  }
  for (; record_age < record_count; ++record_age) {
    history_.get_log().prefetch_masks(record_age);
  }
}

void MaskCache::update_view(ClientView& view, ChangeWindow& window,
                            std::vector<ObjectId>& departures) {
  const World& world = history_.get_newest_world();
  const Tick baseline = world.get_tick() - view.age;
  const std::uint64_t* replaced = window.get_replaced(view.age).data();
  log_departures(view, window);
  if (view.age == 0) {
    std::ranges::fill(view.baseline, 0);
    std::ranges::fill(view.kept, 0);
  } else {
    ConstMaskSpan mask = find_mask(view.viewer, baseline);
    if (mask.empty()) {
      select_view_objects(rewind_to(baseline), history_.get_rule(), view.viewer, selection_);
      mask = selection_.get_words();
      store_old_mask(view.viewer, baseline, mask);
    }
    HWY_DYNAMIC_DISPATCH(compute_kept)
    (mask, view.visible.data(), replaced, view.baseline.data(), view.kept.data());
  }
  HWY_DYNAMIC_DISPATCH(select_departures)
  (view, replaced, world, logs_[view.viewer].departures, departures);
  store_newest_mask(view);
}

void MaskCache::add_viewer(PlayerIndex viewer) {
  logs_[viewer].departures.reserve(kMinDepartureCapacity);
  recent_[viewer / kViewersPerGroup].resize(
      kRecentTickCount * kViewersPerGroup * (block_count_ + 1), kNoTick);
}

MaskSpan MaskCache::locate_recent_entry(PlayerIndex viewer, Tick tick) {
  return get_entry(recent_[viewer / kViewersPerGroup],
                   tick % kRecentTickCount * kViewersPerGroup + viewer % kViewersPerGroup);
}

ConstMaskSpan MaskCache::find_mask(PlayerIndex viewer, Tick tick) {
  ConstMaskSpan entry = locate_recent_entry(viewer, tick);
  if (entry.front() != tick && !logs_[viewer].old_entries.empty()) {
    entry = get_entry(logs_[viewer].old_entries, tick % kMaxBaselineAge);
  }
  return entry.front() == tick ? entry.subspan(1) : ConstMaskSpan();
}

// After a promotion the recent entry is usually free, and the viewer then needs no ring of its own.
void MaskCache::store_old_mask(PlayerIndex viewer, Tick tick, ConstMaskSpan mask) {
  MaskSpan entry = locate_recent_entry(viewer, tick);
  if (entry.front() != kNoTick) {
    std::vector<std::uint64_t>& entries = logs_[viewer].old_entries;
    entries.resize(kMaxBaselineAge * (block_count_ + 1), kNoTick);
    entry = get_entry(entries, tick % kMaxBaselineAge);
  }
  entry.front() = tick;
  std::ranges::copy(mask, entry.begin() + 1);
}

void MaskCache::store_newest_mask(const ClientView& view) {
  const Tick tick = history_.get_newest_world().get_tick();
  const MaskSpan entry = locate_recent_entry(view.viewer, tick);
  if (const Tick old_tick = entry.front();
      old_tick < tick && tick - old_tick <= view.retained_age) {
    store_old_mask(view.viewer, old_tick, entry.subspan(1));
  }
  entry.front() = logs_[view.viewer].newest_tick = tick;
  std::ranges::copy(view.visible, entry.begin() + 1);
}

// Compares the view with the viewer's previous one.
void MaskCache::log_departures(const ClientView& view, ChangeWindow& window) {
  const World& world = history_.get_newest_world();
  ViewerLog& log = logs_[view.viewer];
  if (history_.has_baseline(log.newest_tick)) {
    const std::size_t age = world.get_tick() - log.newest_tick;
    window.scan_ticks(age);
    HWY_DYNAMIC_DISPATCH(append_departed)
    (find_mask(view.viewer, log.newest_tick), view.visible.data(), window.get_replaced(age).data(),
     world, static_cast<std::uint32_t>(log.newest_tick), log.departures);
  } else if (log.newest_tick != world.get_tick()) {
    log.departures.clear();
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
