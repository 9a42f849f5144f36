// Selects the objects of each view, and compares them with the viewer's earlier views.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/encoder/client_view.h"
#include "snapshot/encoder/encoder.h"
#include "snapshot/format/record_format.h"
#include "world/radius_selector.h"

namespace tickwire {

// The division of the columns into chained and direct ones, and when it has changed.
struct ColumnDivision {
  explicit ColumnDivision(const CodecPlan& plan)
      : formats(plan), direct_objects(plan.block_count) {}

  RecordFormats formats;
  std::uint32_t version = 0;
  Tick change_tick = 0;  // When `version` last changed.
  // When a direct column last became chained. A client may lack its values at an earlier boundary,
  // so no chunk of a stream may start there.
  Tick demotion_tick = 0;
  std::vector<std::uint64_t> direct_objects;  // The indices of the types with direct columns.
  std::vector<std::uint16_t> direct_blocks;   // The words of `direct_objects` that are not zero.
};

// The streams of one match.
class ViewPlanner {
 public:
  // The references must outlive the planner. No earlier encoder has sent a tick after
  // `inherited_tick`.
  ViewPlanner(const TickHistory& history, const ColumnDivision& division, Tick inherited_tick);

  // For a few seconds from now, the stream's tables are rough. A long window is then replaced by a
  // standalone chunk, which is smaller.
  void mark_takeover();
  // Sets `stream` and `visible` of each view.
  void select_objects(std::span<ClientView> views, RadiusSelector& selector);
  // Sets the chunks, `kept` and `recent_additions`. For a baseline that the stream lacks, as on a
  // promoted standby, it rewinds a copy of the world and evaluates the rule for that. Ascending
  // ages share one rewind.
  void plan_view(ClientView& view, const SnapshotRequest& request, ChangeWindow& window,
                 ViewLists& lists);

 private:
  void trim_stream(const ClientView& view, const SnapshotRequest& request,
                   ChangeWindow& window) const;
  void start_inherited_stream(const ClientView& view, const SnapshotRequest& request);
  // The result is valid until the next selection.
  ConstMaskSpan select_baseline_objects(const ClientView& view);
  [[nodiscard]] bool is_window_costly(const ClientView& view, const SnapshotRequest& request) const;
  void plan_stream_chunk(ClientView& view, ChangeWindow& window, ViewLists& lists) const;
  void plan_standalone_chunk(ClientView& view, ChangeWindow& window, ViewLists& lists);
  void find_recent_additions(ClientView& view, const ChangeWindow& window, ViewLists& lists) const;

  const TickHistory& history_;
  const ColumnDivision& division_;
  Tick inherited_tick_;
  std::vector<std::optional<ViewerStream>> streams_;
  Tick takeover_end_tick_ = 0;
  ObjectMask selection_;
  std::optional<World> rewound_;
};

}  // namespace tickwire
