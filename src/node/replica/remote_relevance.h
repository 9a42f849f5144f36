// Stands in for a custom relevance rule, which runs in the game's process, with its results.
#pragma once

#include <map>

#include "match/game_protocol.h"

namespace tickwire {

// Returns kInternal unless `selection` fits `layout`.
Status validate_selection(const Selection& selection, const WorldLayout& layout);

// The encoder remembers the masks of the ticks that it has encoded. So this holds only the newest
// tick, and the baselines that an earlier primary has sent.
class RemoteRelevance final : public RelevanceRule {
 public:
  // Each `selection` must have passed validate_selection. The first exchanges its content.
  void set_newest(Tick tick, Selection& selection);
  void add_baseline(Tick tick, Selection selection) { baselines_[tick] = std::move(selection); }

  // Throws the rule's exception for `viewer`. Selects nothing for an unknown tick, which only a
  // client that acknowledges a snapshot that it never got can cause.
  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override;

 private:
  Tick newest_tick_ = 0;
  Selection newest_;
  std::map<Tick, Selection> baselines_;
};

}  // namespace tickwire
