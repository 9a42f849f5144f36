// Stands in for a custom relevance rule, which runs in the game's process, with its results.
#pragma once

#include <map>

#include "match/game_protocol.h"

namespace tickwire {

// Returns kInternal unless `selection` fits `layout`.
Status validate_selection(const Selection& selection, const WorldLayout& layout);

// Holds the results of every tick that can be a baseline: those of this primary, and those that it
// has evaluated for an earlier primary's snapshots.
class RemoteRelevance final : public RelevanceRule {
 public:
  // Each `selection` must have passed validate_selection. The first exchanges its content.
  void set_newest(Tick tick, Selection& selection);
  void add_baseline(Tick tick, Selection selection) { selections_[tick] = std::move(selection); }

  // Throws the rule's exception for `viewer`. Selects nothing for an unknown tick, which only a
  // client that acknowledges a snapshot that it never got can cause.
  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override;

 private:
  std::map<Tick, Selection> selections_;
};

}  // namespace tickwire
