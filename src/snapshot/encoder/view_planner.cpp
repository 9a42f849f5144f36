// The instructions of this target list the bits of a mask quickly.
#define HWY_WANT_AVX3_DL

#include "snapshot/encoder/view_planner.h"

#include "world/view.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/view_planner.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void compute_kept(ConstMaskSpan visible, const std::uint64_t* previous,
                  const std::uint64_t* replaced, std::uint64_t* kept) {
  combine_masks(
      visible.size(), kept,
      [](MaskVector a, MaskVector b, MaskVector c) HWY_ATTR { return hn::AndNot(c, a & b); },
      visible.data(), previous, replaced);
}

ListRange list_additions(ConstMaskSpan visible, const std::uint64_t* kept,
                         std::vector<std::uint16_t>& output) {
  MaskBuffer added;
  IndexBuffer buffer;
  subtract_masks(visible.size(), visible.data(), kept, added.data());
  const Indices indices = list_sparse_bits({added.data(), visible.size()}, buffer.data());
  output.insert(output.end(), indices.data(), indices.data() + indices.size());
  return {output.size() - indices.size(), output.size()};
}

// Sets `view.kept`. `additions` are those since the baseline, and `replaced` has its spawns and
// despawns. Appends the last addition of each direct object to `output`, the newest first.
void remove_additions(const ClientView& view, std::span<const MembershipLog::Addition> additions,
                      const std::uint64_t* replaced, const ColumnDivision& division, Tick tick,
                      std::vector<RecentAddition>& output) {
  using Addition = MembershipLog::Addition;
  // Most are chained spawns, which need no visit unless their type may have become direct.
  const UnsignedTag tag;
  const UnsignedVector skipped_bits = broadcast(
      std::bit_cast<Word>(Addition{.is_chained_spawn = division.change_tick + view.age <= tick}));
  constexpr std::size_t kBatchSize = 256;
  std::uint64_t* const kept = view.kept.data();
  const std::uint64_t* const direct_objects = division.direct_objects.data();
  combine_masks(
      view.kept.size(), kept, [](MaskVector bits) HWY_ATTR { return bits; },
      view.stream_chunk.kept.data());
  while (!additions.empty()) {
    const std::span batch = additions.last(std::min(additions.size(), kBatchSize));
    additions = additions.first(additions.size() - batch.size());
    std::array<std::int32_t, kBatchSize + kListPadding> selected;
    std::size_t count = 0;
    for (std::size_t first = 0; first < batch.size(); first += hn::Lanes(tag)) {
      const UnsignedVector entries =
          load_words(reinterpret_cast<const std::int32_t*>(&batch[first]));
      const std::uint64_t bits =
          to_bits(tag, (entries & skipped_bits) == hn::Zero(tag)) &
          make_low_mask(static_cast<unsigned>(std::min(batch.size() - first, hn::Lanes(tag))));
      store_words(compress_lanes(entries, bits), &selected[count]);
      count += static_cast<std::size_t>(std::popcount(bits));
    }
    std::array<RecentAddition, kBatchSize> recent;
    RecentAddition* end = recent.data();
    while (count-- > 0) {
      const auto addition = std::bit_cast<Addition>(selected[count]);
      const std::size_t index = addition.index;
      const std::uint64_t word = kept[index / 64];
      kept[index / 64] = word & ~(std::uint64_t{1} << (index % 64));
      *end = {addition.index, static_cast<std::uint8_t>(tick - addition.tick)};
      end += (word & direct_objects[index / 64]) >> (index % 64) & 1;
    }
    output.insert(output.end(), recent.data(), end);
  }
  subtract_masks(view.kept.size(), kept, replaced, kept);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(compute_kept);
HWY_EXPORT(list_additions);
HWY_EXPORT(remove_additions);

// A stream is given up if its chunks take more than about two full snapshots.
constexpr std::size_t kMinStreamLimitBytes = 8192;
constexpr std::size_t kStreamLimitBytesPerObject = 16;
// See ViewPlanner::mark_takeover.
constexpr Tick kTakeoverTickCount = 256;
constexpr std::size_t kMinCostlyWindowAge = 16;
constexpr std::size_t kMinCostlyWindowBytes = 3000;

}  // namespace

ViewPlanner::ViewPlanner(const TickHistory& history, const ColumnDivision& division,
                         Tick inherited_tick)
    : history_(history),
      division_(division),
      inherited_tick_(inherited_tick),
      streams_(history.get_plan().layout->viewer_capacity),
      selection_(*history.get_plan().layout) {}

void ViewPlanner::select_objects(std::span<ClientView> views, RadiusSelector& selector) {
  const World& world = history_.get_newest_world();
  const bool uses_selector = selector.prepare(world, history_.get_rule(), views.size());
  std::size_t record_age = 0;
  for (ClientView& view : views) {
    prefetch_object(streams_[view.viewer]);
    if (uses_selector) {
      selector.select_view_objects(view.viewer, view.visible);
    } else {
      select_view_objects(world, history_.get_rule(), view.viewer, selection_);
      std::ranges::copy(selection_.get_words(), view.visible.begin());
    }
    if (record_age < views.back().age) {
      history_.get_log().prefetch_masks(record_age++);
    }
  }
  for (ClientView& view : views) {
    std::optional<ViewerStream>& stream = streams_[view.viewer];
    view.stream = stream ? &*stream : &stream.emplace();
  }
}

void ViewPlanner::plan_view(ClientView& view, const SnapshotRequest& request, ChangeWindow& window,
                            ViewLists& lists) {
  if (view.stream->join_tick != request.join_tick) {
    *view.stream = ViewerStream();
    view.stream->join_tick = request.join_tick;
  }
  if (!view.has_payload) {
    const Tick tick = history_.get_newest_world().get_tick();
    view.stream->discard_before(compute_oldest_baseline(tick));
    const std::span boundaries = view.stream->get_boundaries();
    if (!boundaries.empty() && !boundaries.back().is_standalone &&
        boundaries.back().tick + 1 == tick && boundaries.back().tick >= division_.demotion_tick) {
      plan_stream_chunk(view, window, lists);
    }
    return;
  }
  trim_stream(view, request, window);
  start_inherited_stream(view, request);
  plan_stream_chunk(view, window, lists);
  view.is_standalone = !request.baseline || view.stream_chunk.age == 0 ||
                       view.stream->find_boundaries(*request.baseline).empty() ||
                       is_window_costly(view, request);
  if (view.is_standalone) {
    plan_standalone_chunk(view, window, lists);
  } else {
    // After a chained payload, the baseline may return to a view that the stream lacks.
    if (request.acknowledged && !view.stream->find_boundaries(*request.acknowledged).empty()) {
      view.stream->seen.clear();
    }
    find_recent_additions(view, window, lists);
  }
}

// The first chunk must end at a tick that no earlier encoder has sent, because an acknowledgement
// of that tick has to prove that the client has the chunk.
void ViewPlanner::start_inherited_stream(const ClientView& view, const SnapshotRequest& request) {
  ViewerStream& stream = *view.stream;
  if (!stream.get_boundaries().empty() || !stream.seen.empty() || !request.baseline ||
      request.baseline != request.acknowledged || !request.redundancy.may_inherit_baseline ||
      *request.baseline > inherited_tick_ ||
      history_.get_newest_world().get_tick() <= inherited_tick_) {
    return;
  }
  stream.append_chunk(*request.baseline, {});
  stream.mark_standalone();
  stream.set_visible(select_baseline_objects(view));
}

ConstMaskSpan ViewPlanner::select_baseline_objects(const ClientView& view) {
  const Tick baseline = history_.get_newest_world().get_tick() - view.age;
  if (!rewound_ || rewound_->get_tick() < baseline) {
    rewound_ = history_.get_newest_world();
  }
  if (rewound_->get_tick() != baseline) {
    history_.rewind(*rewound_, baseline);
  }
  select_view_objects(*rewound_, history_.get_rule(), view.viewer, selection_);
  return selection_.get_words();
}

void ViewPlanner::mark_takeover() {
  takeover_end_tick_ = history_.get_newest_world().get_tick() + kTakeoverTickCount;
}

bool ViewPlanner::is_window_costly(const ClientView& view, const SnapshotRequest& request) const {
  if (history_.get_newest_world().get_tick() >= takeover_end_tick_ ||
      view.age < kMinCostlyWindowAge) {
    return false;
  }
  const ViewerStream& stream = *view.stream;
  const std::span boundaries = stream.find_boundaries(*request.baseline);
  // Such a window is never folded, and a standalone chunk would be no smaller than its first chunk.
  const bool is_inherited = *request.baseline <= inherited_tick_ && boundaries.size() > 1;
  return (is_inherited || request.redundancy.depth == 0) &&
         stream.get_bytes_after(boundaries[is_inherited ? 1 : 0]).size() > kMinCostlyWindowBytes;
}

void ViewPlanner::trim_stream(const ClientView& view, const SnapshotRequest& request,
                              ChangeWindow& window) const {
  const Tick tick = history_.get_newest_world().get_tick();
  ViewerStream& stream = *view.stream;
  const Tick oldest_tick = compute_oldest_baseline(tick);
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
  const Tick newest_tick = boundaries.back().tick;
  if (!history_.has_baseline(newest_tick)) {
    stream.seen.clear();
    stream.clear();
    return;
  }
  const bool precedes_demotion = newest_tick < division_.demotion_tick;
  if (!precedes_demotion && !is_too_long()) {
    return;
  }
  // The client may have any view that the stream is about to lose.
  window.scan_ticks(tick - newest_tick);
  stream.record_seen_objects(window.get_replaced(tick - newest_tick));
  // Chunks that precede the baseline are only kept in case it moves back.
  if (request.baseline && !stream.find_boundaries(*request.baseline).empty()) {
    stream.discard_before(*request.baseline);
  }
  if (precedes_demotion || is_too_long()) {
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
  if (!chunk.restarts && chunk.age == 1 && view.stream->context.model.age == 1) {
    chunk.updated = std::span(view.stream->context.model.updated).first(view.visible.size());
  }
  chunk.previous = view.stream->get_visible();
  HWY_DYNAMIC_DISPATCH(compute_kept)
  (view.visible, chunk.previous.data(), window.get_replaced(chunk.age).data(), chunk.kept.data());
  chunk.additions =
      HWY_DYNAMIC_DISPATCH(list_additions)(view.visible, chunk.kept.data(), lists.additions);
}

void ViewPlanner::plan_standalone_chunk(ClientView& view, ChangeWindow& window, ViewLists& lists) {
  ChunkPlan& chunk = view.standalone_chunk;
  chunk.age = chunk.horizon = view.age;
  chunk.kept = view.kept;
  // The stream gets no chunk if its tick is encoded again, but it has the earlier views.
  if (!view.stream->get_boundaries().empty()) {
    view.stream->record_seen_objects(window.get_replaced(view.stream_chunk.age));
  }
  if (view.age == 0) {
    std::ranges::fill(chunk.previous, 0);
  } else {
    std::ranges::copy(select_baseline_objects(view), chunk.previous.begin());
  }
  HWY_DYNAMIC_DISPATCH(compute_kept)
  (view.visible, chunk.previous.data(), window.get_replaced(view.age).data(), chunk.kept.data());
  chunk.additions =
      HWY_DYNAMIC_DISPATCH(list_additions)(view.visible, chunk.kept.data(), lists.additions);
}

void ViewPlanner::find_recent_additions(ClientView& view, const ChangeWindow& window,
                                        ViewLists& lists) const {
  const Tick tick = history_.get_newest_world().get_tick();
  const ViewerStream::Boundary& baseline = view.stream->find_boundaries(tick - view.age).front();
  std::vector<RecentAddition>& output = lists.recent_additions;
  const std::size_t first = output.size();
  HWY_DYNAMIC_DISPATCH(remove_additions)
  (view, view.stream->log.additions.get_values_from(baseline.addition_end),
   window.get_replaced(view.age).data(), division_, tick, output);
  view.recent_additions = {first, output.size()};
}

}  // namespace tickwire
#endif
