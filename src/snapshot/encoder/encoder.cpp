#include "snapshot/encoder/encoder.h"

#include <algorithm>
#include <numeric>

#include "snapshot/encoder/mask_cache.h"
#include "snapshot/encoder/object_hashes.h"
#include "snapshot/encoder/payload_writer.h"

namespace tickwire {
namespace {

constexpr std::size_t kMinDepartureCapacity = 1024;

// What one call of the encoder computes. A worker returns to a match only after all its others, so
// memory of the match's own would have left the cache.
struct Workspace {
  Workspace() { departures.reserve(kMinDepartureCapacity); }

  // Fills `views` in ascending order of age.
  void list_views(const TickHistory& history, std::span<const SnapshotRequest> requests) {
    const CodecPlan& plan = history.get_plan();
    const Tick tick = history.get_newest_world().get_tick();
    std::array<std::uint16_t, kMaxBaselineAge + 2> positions{};
    for (const SnapshotRequest& request : requests) {
      check(!request.baseline || history.has_baseline(*request.baseline),
            "the baseline is not in the history");
      check(request.viewer < plan.layout->viewer_capacity, "the viewer is out of range");
      ++positions[tick - request.baseline.value_or(tick) + 1];
    }
    std::partial_sum(positions.begin(), positions.end(), positions.begin());
    const std::size_t stride = plan.block_count / 8 * 8 + 8;
    grow_to(masks, 4 * stride * requests.size() + kMaskPadding);
    views.resize(requests.size());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const SnapshotRequest& request = requests[index];
      const std::size_t age = tick - request.baseline.value_or(tick);
      const std::size_t position = positions[age]++;
      const auto get_mask = [&](std::size_t kind) {
        return std::span(masks).subspan((kind * requests.size() + position) * stride,
                                        plan.block_count);
      };
      const Tick retained_age = age == 0 || !request.acknowledged
                                    ? kMaxBaselineAge
                                    : std::max(age, tick - std::min(tick, *request.acknowledged));
      views[position] = {.request_index = index,
                         .viewer = request.viewer,
                         .age = age,
                         .retained_age = std::min({retained_age, kMaxBaselineAge, tick}),
                         .visible = get_mask(0),
                         .baseline = get_mask(1),
                         .kept = get_mask(2),
                         .private_visible = get_mask(3)};
      get_mask(2).data()[plan.block_count] = 0;
    }
  }

  void update_views(MaskCache& cache) {
    std::array<std::size_t, kMaxPlayerCount + kMaxSpectatorCount + 1> offsets;
    offsets[0] = 0;
    departures.clear();
    for (std::size_t index = 0; index < views.size(); ++index) {
      cache.update_view(views[index], window, departures);
      offsets[index + 1] = departures.size();
    }
    for (std::size_t index = 0; index < views.size(); ++index) {
      views[index].departures = {departures.data() + offsets[index],
                                 departures.data() + offsets[index + 1]};
    }
  }

  std::vector<ClientView> views;
  AlignedVector<std::uint64_t> masks;
  std::vector<ObjectId> departures;
  RadiusSelector selector;
  ChangeWindow window;
  ObjectHashes hashes;
  SharedRecords records;
  std::unique_ptr<WriterScratch> writer = std::make_unique_for_overwrite<WriterScratch>();
};

Workspace& get_workspace() {
  thread_local const auto workspace = std::make_unique<Workspace>();
  return *workspace;
}

}  // namespace

struct SnapshotEncoder::State {
  explicit State(const TickHistory& history)
      : epoch(history.get_epoch()),
        tables(history.get_plan(), history.get_newest_world().get_tick()),
        masks(history),
        anchor_finder(history) {}

  std::uint64_t epoch;
  AdaptiveTables tables;
  MaskCache masks;
  AnchorFinder anchor_finder;
};

SnapshotEncoder::SnapshotEncoder(const TickHistory& history) : history_(history) {}

SnapshotEncoder::~SnapshotEncoder() = default;

void SnapshotEncoder::encode(std::span<SnapshotRequest> requests, Bytes& output) {
  if (requests.empty()) {
    return;
  }
  const CodecPlan& plan = history_.get_plan();
  check(history_.get_epoch() != 0, "encode requires a recorded tick");
  check(!history_.is_stepping(), "the world of the history is being changed");
  check(requests.size() <= plan.layout->viewer_capacity, "there are more requests than viewers");
  if (state_ == nullptr || state_->epoch != history_.get_epoch()) {
    state_ = std::make_unique<State>(history_);
  }
  const World& world = history_.get_newest_world();
  Workspace& workspace = get_workspace();
  workspace.list_views(history_, requests);
  const std::span views(workspace.views);
  ChangeWindow& window = workspace.window;
  SharedRecords& records = workspace.records;

  state_->masks.select_objects(views, views.back().age, workspace.selector);
  state_->tables.start_tick(world.get_tick());
  state_->tables.prefetch_tables();
  window.start_tick(history_);
  window.scan_ticks(views.back().age);
  workspace.update_views(state_->masks);
  workspace.hashes.sum_views(plan, world, window.get_scanned_private_changes(), views);
  records.start_tick(history_, window, state_->tables);
  records.encode_additions(views, state_->anchor_finder);

  for (auto view = views.begin(); view != views.end(); ++view) {
    if (view->age != window.get_age()) {
      records.encode_updates(
          {view, std::ranges::upper_bound(view, views.end(), view->age, {}, &ClientView::age)});
    }
    const ByteSpan payload =
        write_payload({plan, world, window, state_->tables.get_codebook(), records, *view,
                       view == views.begin() ? nullptr : &view[-1]},
                      *workspace.writer);
    SnapshotRequest& request = requests[view->request_index];
    request.offset = output.size();
    request.size = payload.size();
    output.insert(output.end(), payload.begin(), payload.end());
  }
}

}  // namespace tickwire
