#include "snapshot/tick_history.h"

#include "snapshot/tick_difference.h"
#include "world/world_access.h"

namespace tickwire {

TickHistory::TickHistory(std::shared_ptr<const WorldLayout> layout,
                         std::shared_ptr<const RelevanceRule> rule)
    : plan_(std::move(layout)), rule_(std::move(rule)), newest_(plan_.layout) {}

void TickHistory::record(const World& world) {
  check(world.get_words().size() == newest_.get_words().size() &&
            world.get_layout().index_count == plan_.layout->index_count,
        "the world must have the layout of the history");
  if (epoch_ == 0 || world.get_tick() != newest_.get_tick() + 1) {
    ++epoch_;
    log_.clear();
    newest_ = world;
    return;
  }
  record_difference(plan_, world, newest_, draft_);
  log_.append(draft_);
}

void TickHistory::rewind(World& world, Tick tick) const {
  check(has_baseline(tick), "the tick is not in the history");
  while (world.get_tick() > tick) {
    undo_difference(plan_, log_.get_record(newest_.get_tick() - world.get_tick()), world);
  }
  WorldAccess::canonicalize(world);
}

}  // namespace tickwire
