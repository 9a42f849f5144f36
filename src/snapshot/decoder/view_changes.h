// Classifies the objects that appear and disappear between two applied views.
#pragma once

#include <algorithm>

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

  void reset(bool has_baseline_view) {
    has_baseline = has_baseline_view;
    std::ranges::fill(spawned.get_words(), 0);
    std::ranges::fill(departed.get_words(), 0);
  }

  bool has_baseline = false;  // Without one, a payload says nothing.
  ObjectMask spawned;         // The indices at which a chunk has added a new object.
  std::vector<std::uint8_t> spawn_ages;
  ObjectMask departed;  // The objects that a chunk has removed while they were alive.
  std::vector<std::uint16_t> departed_generations;
};

// Overwrites `changes`. `previous` is null for the first view.
void list_view_changes(const CodecPlan& plan, const World* previous, const World& view,
                       const LifetimeChanges& notes, std::vector<ViewChange>& changes);

}  // namespace tickwire
