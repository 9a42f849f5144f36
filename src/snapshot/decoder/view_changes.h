// Classifies the objects that appear and disappear between two applied views.
#pragma once

#include <optional>

#include "snapshot/format/codec_plan.h"
#include "tickwire/view_change.h"

namespace tickwire {

// What a payload says about the lifetimes of objects, apart from the view itself.
struct LifetimeChanges {
  explicit LifetimeChanges(const WorldLayout& layout)
      : spawned(layout),
        spawn_ages(layout.index_count),
        departed(layout),
        departed_generations(layout.index_count) {}

  bool has_baseline = false;  // Without one, a payload says nothing.
  ObjectMask spawned;         // Objects of the view that were created after the baseline.
  std::vector<std::uint8_t> spawn_ages;
  ObjectMask departed;  // Live objects that were in a view since the baseline, and are not now.
  std::vector<std::uint16_t> departed_generations;
};

// Overwrites `changes`. `previous` is null for the first view.
void list_view_changes(const CodecPlan& plan, const World* previous, const World& view,
                       const LifetimeChanges& notes, std::vector<ViewChange>& changes);

}  // namespace tickwire
