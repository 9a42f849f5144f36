#include "snapshot/encoder/encoder.h"

#include <algorithm>
#include <numeric>

#include "snapshot/encoder/column_classifier.h"
#include "snapshot/encoder/object_hashes.h"
#include "snapshot/encoder/payload_writer.h"
#include "snapshot/encoder/viewer_section.h"

namespace tickwire {
namespace {

constexpr std::size_t kMinListCapacity = 2048;
constexpr std::size_t kMasksPerView = 5;

// What one call of the encoder computes. A worker returns to a match only after all its others, so
// memory of the match's own would have left the cache.
struct Workspace {
  Workspace() {
    lists.additions.reserve(kMinListCapacity);
    lists.recent_additions.reserve(kMinListCapacity);
    lists.viewer_sections.reserve(kMinListCapacity);
  }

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
    const std::size_t stride = (plan.block_count + kMaskPadding - 1) / kMaskPadding * kMaskPadding;
    grow_to(masks, kMasksPerView * stride * requests.size() + kMaskPadding);
    views.resize(requests.size());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const SnapshotRequest& request = requests[index];
      const std::size_t age = tick - request.baseline.value_or(tick);
      const std::size_t position = positions[age]++;
      const auto get_mask = [&](std::size_t kind) {
        return std::span(masks).subspan((kind * requests.size() + position) * stride,
                                        plan.block_count);
      };
      views[position] = {.request_index = index,
                         .viewer = request.viewer,
                         .age = age,
                         .has_payload = request.has_payload,
                         .stream_chunk = {.kept = get_mask(3)},
                         .standalone_chunk = {.previous = get_mask(4)},
                         .visible = get_mask(0),
                         .kept = get_mask(1),
                         .private_visible = get_mask(2)};
    }
    lists.additions.clear();
    lists.recent_additions.clear();
    lists.viewer_sections.clear();
  }

  // Moves the window through all ages that the views need.
  void encode_records(const TickHistory& history) {
    auto view = views.begin();
    records.encode_additions();
    for (std::size_t age = 0; age <= records.get_max_age(); ++age) {
      if (age != 0) {
        records.encode_updates(age);
      }
      for (; view != views.end() && view->age == age; ++view) {
        if (view->has_payload) {
          view->viewer_section =
              write_viewer_section(history, window, *view, lists.viewer_sections);
        }
      }
    }
  }

  std::vector<ClientView> views;
  AlignedVector<std::uint64_t> masks;
  ViewLists lists;
  RadiusSelector selector;
  ChangeWindow window;
  ObjectHashes hashes;
  SharedRecords records;
  std::vector<PayloadRequest> payload_requests;
  WriterScratch writer;
};

Workspace& get_workspace() {
  thread_local const auto workspace = std::make_unique<Workspace>();
  return *workspace;
}

}  // namespace

struct SnapshotEncoder::State {
  State(const TickHistory& history, ByteSpan previous_division, Tick inherited_tick)
      : epoch(history.get_epoch()),
        division(history.get_plan()),
        classifier(history),
        floor_finder(history),
        tables(history.get_plan(), division.formats),
        planner(history, division, inherited_tick) {
    division.direct_blocks.reserve(history.get_plan().block_count);
    if (previous_division.empty()) {
      return;
    }
    classifier.postpone_sampling();
    planner.mark_takeover();
    tables.prioritize_first_fits();
    ByteReader reader(previous_division);
    for (const TypePlan& type : history.get_plan().types) {
      set_direct_columns(type, reader.read_varint());
    }
  }

  // Ignores `columns` if they are invalid for `type`.
  void set_direct_columns(const TypePlan& type, ColumnSet columns) {
    if (division.formats.set_direct_columns(type, columns)) {
      std::ranges::fill(get_blocks(MaskSpan(division.direct_objects), type.range),
                        columns != 0 ? ~std::uint64_t{0} : 0);
      division.direct_blocks.clear();
      for (std::size_t block = 0; block < division.direct_objects.size(); ++block) {
        if (division.direct_objects[block] != 0) {
          division.direct_blocks.push_back(static_cast<std::uint16_t>(block));
        }
      }
    }
  }

  // Overwrites `description` if the division changes.
  void update_division(const TickHistory& history, Workspace& workspace, Bytes& description) {
    if (!classifier.sample_changes(division.formats, workspace.window,
                                   workspace.records.get_builder())) {
      return;
    }
    for (const TypePlan& type : history.get_plan().types) {
      const ColumnSet current = division.formats.get_direct_columns(type);
      const ColumnSet selected = classifier.select_direct_columns(type, current);
      if (selected == current) {
        continue;
      }
      set_direct_columns(type, selected);
      ++division.version;
      division.change_tick = history.get_newest_world().get_tick();
      tables.discard_update_tables(type);
      description.clear();
      for (const TypePlan& other : history.get_plan().types) {
        ByteWriter(description).write_varint(division.formats.get_direct_columns(other));
      }
      if ((current & ~selected) != 0) {
        division.demotion_tick = history.get_newest_world().get_tick();
      }
    }
  }

  std::uint64_t epoch;
  ColumnDivision division;
  ColumnClassifier classifier;
  FloorFinder floor_finder;
  AdaptiveTables tables;
  ViewPlanner planner;
};

SnapshotEncoder::SnapshotEncoder(const TickHistory& history, ByteSpan division)
    : history_(history),
      division_(division.begin(), division.end()),
      inherited_tick_(history.get_epoch() != 0 ? history.get_newest_world().get_tick() : 0) {}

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
    if (state_ != nullptr) {
      division_.clear();
    }
    state_ = std::make_unique<State>(history_, division_, inherited_tick_);
  }
  const World& world = history_.get_newest_world();
  Workspace& workspace = get_workspace();
  workspace.list_views(history_, requests);
  const std::span views(workspace.views);
  ChangeWindow& window = workspace.window;
  SharedRecords& records = workspace.records;

  state_->tables.prefetch_entries();
  state_->update_division(history_, workspace, division_);
  state_->floor_finder.sample_tick(state_->division.formats, window);
  state_->planner.select_objects(views, workspace.selector);
  state_->tables.start_tick(world.get_tick());
  window.start_tick(history_);
  window.scan_ticks(views.back().age);
  records.start_tick(history_, state_->division.formats, state_->floor_finder.get_floors(), window,
                     state_->tables);
  for (std::size_t index = 0; index < views.size(); ++index) {
    if (constexpr std::size_t kDistance = 2; index + kDistance < views.size()) {
      views[index + kDistance].stream->prefetch_for_plan();
    }
    ClientView& view = views[index];
    state_->planner.plan_view(view, requests[view.request_index], window, workspace.lists);
    records.add_view(view, workspace.lists);
  }
  workspace.hashes.sum_views(plan, world, window.get_scanned_private_changes(), views);
  workspace.encode_records(history_);

  workspace.payload_requests.clear();
  for (const ClientView& view : views) {
    workspace.payload_requests.push_back({plan, world, window, state_->division,
                                          state_->floor_finder, state_->tables, records,
                                          workspace.lists, view, requests[view.request_index]});
  }
  write_payloads(workspace.payload_requests, workspace.writer, output);
}

}  // namespace tickwire
