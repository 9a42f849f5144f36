#include "snapshot/encoder/view_planner.h"

#include "world/view.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/view_planner.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void compute_kept(ConstMaskSpan visible, const std::uint64_t* previous,
                  const std::uint64_t* replaced, std::uint64_t* HWY_RESTRICT kept) {
  for (std::size_t block = 0; block < visible.size(); ++block) {
    kept[block] = previous[block] & visible[block] & ~replaced[block];
  }
}

ListRange list_additions(ConstMaskSpan visible, const std::uint64_t* kept,
                         std::vector<std::uint16_t>& output) {
  MaskBuffer added;
  for (std::size_t block = 0; block < visible.size(); ++block) {
    added[block] = visible[block] ^ kept[block];
  }
  const std::size_t first = output.size();
  for_each_rare_bit(std::span(added).first(visible.size()), [&](std::size_t index) {
    output.push_back(static_cast<std::uint16_t>(index));
  });
  return {first, output.size()};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(compute_kept);
HWY_EXPORT(list_additions);

// A stream is given up if its chunks take more than about two full snapshots.
constexpr std::size_t kMinStreamLimitBytes = 8192;
constexpr std::size_t kStreamLimitBytesPerObject = 16;
// See ViewPlanner::mark_takeover.
constexpr Tick kTakeoverTickCount = 256;
constexpr std::size_t kMinCostlyWindowAge = 16;
constexpr std::size_t kMinCostlyWindowBytes = 3000;

}  // namespace

ViewPlanner::ViewPlanner(const TickHistory& history, const ColumnDivision& division)
    : history_(history),
      division_(division),
      streams_(history.get_plan().layout->viewer_capacity),
      selection_(*history.get_plan().layout) {}

void ViewPlanner::select_objects(std::span<ClientView> views, RadiusSelector& selector) {
  const World& world = history_.get_newest_world();
  for (const ClientView& view : views) {
    prefetch_object(streams_[view.viewer]);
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
    std::optional<ViewerStream>& stream = streams_[view.viewer];
    view.stream = stream ? &*stream : &stream.emplace();
    view.stream->prefetch_for_plan();
    if (record_age < views.back().age) {
      history_.get_log().prefetch_masks(record_age++);
    }
  }
}

void ViewPlanner::plan_view(ClientView& view, const SnapshotRequest& request, ChangeWindow& window,
                            ViewLists& lists) {
  if (!view.has_payload) {
    const Tick tick = history_.get_newest_world().get_tick();
    view.stream->discard_before(tick - std::min(tick, kMaxBaselineAge));
    const std::span boundaries = view.stream->get_boundaries();
    if (!boundaries.empty() && !boundaries.back().is_standalone &&
        boundaries.back().tick + 1 == tick) {
      plan_stream_chunk(view, window, lists);
    }
    return;
  }
  trim_stream(view, request, window);
  plan_stream_chunk(view, window, lists);
  view.is_standalone = !request.baseline || view.stream_chunk.age == 0 ||
                       view.stream->find_boundaries(*request.baseline).empty() ||
                       is_window_costly(view, request);
  if (view.is_standalone) {
    plan_standalone_chunk(view, window, lists);
  } else {
    // After a chained payload, the baseline may return to a view that the stream lacks.
    if (!request.acknowledged || !view.stream->find_boundaries(*request.acknowledged).empty()) {
      view.stream->seen.clear();
    }
    find_recent_additions(view, lists);
  }
}

void ViewPlanner::mark_takeover() {
  takeover_end_tick_ = history_.get_newest_world().get_tick() + kTakeoverTickCount;
}

bool ViewPlanner::is_window_costly(const ClientView& view, const SnapshotRequest& request) const {
  const ViewerStream& stream = *view.stream;
  return history_.get_newest_world().get_tick() < takeover_end_tick_ &&
         view.age >= kMinCostlyWindowAge && request.redundancy.depth == 0 &&
         stream.get_bytes_after(stream.find_boundaries(*request.baseline).front()).size() >
             kMinCostlyWindowBytes;
}

void ViewPlanner::trim_stream(const ClientView& view, const SnapshotRequest& request,
                              ChangeWindow& window) const {
  const Tick tick = history_.get_newest_world().get_tick();
  ViewerStream& stream = *view.stream;
  const Tick oldest_tick = tick - std::min(tick, kMaxBaselineAge);
  stream.discard_before(
      std::max(oldest_tick, std::min(request.baseline, request.acknowledged).value_or(0)));
  const std::span boundaries = stream.get_boundaries();
  if (boundaries.empty() || boundaries.back().tick == tick) {
    return;
  }
  const auto is_too_long = [&] {
    const std::size_t size = stream.get_bytes_after(stream.get_boundaries().front()).size();
    return size > kMinStreamLimitBytes &&
           size > kMinStreamLimitBytes + kStreamLimitBytesPerObject * count_bits(view.visible);
  };
  // Chunks that precede the baseline are only kept in case it moves back.
  if (request.baseline && is_too_long() && !stream.find_boundaries(*request.baseline).empty()) {
    stream.discard_before(*request.baseline);
  }
  const Tick newest_tick = stream.get_boundaries().back().tick;
  if (!history_.has_baseline(newest_tick)) {
    stream.seen.clear();
    stream.clear();
  } else if (is_too_long()) {
    window.scan_ticks(tick - newest_tick);
    stream.record_seen_objects(window.get_replaced(tick - newest_tick));
    stream.clear();
  }
}

void ViewPlanner::plan_stream_chunk(ClientView& view, ChangeWindow& window,
                                    ViewLists& lists) const {
  const std::span boundaries = view.stream->get_boundaries();
  ChunkPlan& chunk = view.stream_chunk;
  chunk.age =
      boundaries.empty() ? 0 : history_.get_newest_world().get_tick() - boundaries.back().tick;
  if (chunk.age == 0) {
    return;
  }
  chunk.horizon = history_.get_newest_world().get_tick() - boundaries.front().tick;
  window.scan_ticks(chunk.horizon);
  view.stream->remove_seen_objects(window.get_replaced(chunk.age));
  chunk.restarts =
      boundaries.back().is_standalone || view.stream->format_version != division_.version;
  if (!chunk.restarts && chunk.age == 1) {
    chunk.updated = view.stream->context.model.updated;
  }
  chunk.previous = view.stream->visible;
  HWY_DYNAMIC_DISPATCH(compute_kept)
  (view.visible, chunk.previous.data(), window.get_replaced(chunk.age).data(), chunk.kept.data());
  if (view.stream->format_version != division_.version) {
    // A client may lack the previous values of a column that was direct.
    for (const TypePlan& type : history_.get_plan().types) {
      if (division_.demotion_ticks[type.id.index] > boundaries.back().tick) {
        std::ranges::fill(get_blocks(chunk.kept, type.range), 0);
      }
    }
  }
  chunk.additions =
      HWY_DYNAMIC_DISPATCH(list_additions)(view.visible, chunk.kept.data(), lists.additions);
}

void ViewPlanner::plan_standalone_chunk(ClientView& view, ChangeWindow& window, ViewLists& lists) {
  ChunkPlan& chunk = view.standalone_chunk;
  chunk.age = chunk.horizon = view.age;
  chunk.kept = view.kept;
  if (view.stream_chunk.age != 0) {
    view.stream->record_seen_objects(window.get_replaced(view.stream_chunk.age));
  }
  if (view.age == 0) {
    std::ranges::fill(chunk.previous, 0);
  } else {
    const Tick baseline = history_.get_newest_world().get_tick() - view.age;
    if (!rewound_ || rewound_->get_tick() < baseline) {
      rewound_ = history_.get_newest_world();
    }
    if (rewound_->get_tick() != baseline) {
      history_.rewind(*rewound_, baseline);
    }
    select_view_objects(*rewound_, history_.get_rule(), view.viewer, selection_);
    std::ranges::copy(selection_.get_words(), chunk.previous.begin());
  }
  HWY_DYNAMIC_DISPATCH(compute_kept)
  (view.visible, chunk.previous.data(), window.get_replaced(view.age).data(), chunk.kept.data());
  chunk.additions =
      HWY_DYNAMIC_DISPATCH(list_additions)(view.visible, chunk.kept.data(), lists.additions);
}

void ViewPlanner::find_recent_additions(ClientView& view, ViewLists& lists) const {
  const Tick tick = history_.get_newest_world().get_tick();
  const std::span boundaries = view.stream->find_boundaries(tick - view.age);
  std::ranges::copy(view.stream_chunk.kept, view.kept.begin());
  const Indices additions = view.stream->get_additions(boundaries.front());
  std::vector<RecentAddition>& output = lists.recent_additions;
  const std::size_t first = output.size();
  std::uint64_t* const kept = view.kept.data();
  const std::uint64_t* const direct_objects = division_.direct_objects.data();
  auto boundary = boundaries.rbegin();
  // One loop over all chunks has fewer unpredictable branches. The newest addition counts.
  for (std::size_t position = additions.size(); position-- > 0;) {
    const std::uint16_t index = additions[position];
    const std::uint64_t bit = kept[index / 64] & std::uint64_t{1} << (index % 64);
    kept[index / 64] ^= bit;
    if ((bit & direct_objects[index / 64]) != 0) [[unlikely]] {
      while (boundary[1].addition_end - boundaries.front().addition_end > position) {
        ++boundary;
      }
      output.push_back({index, static_cast<std::uint16_t>(tick - boundary->tick)});
    }
  }
  std::ranges::sort(std::span(output).subspan(first), {}, [](RecentAddition addition) {
    return std::pair(addition.age, addition.index);
  });
  view.recent_additions = {first, output.size()};
}

}  // namespace tickwire
#endif
