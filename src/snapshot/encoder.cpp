#include "snapshot/encoder.h"

#include "snapshot/plain_format.h"
#include "world/view.h"

namespace tickwire {

struct TickHistory::State {
  std::shared_ptr<const WorldLayout> layout;
  std::shared_ptr<const RelevanceRule> rule;
  std::vector<World> worlds;
  Tick oldest_tick = 0;
  std::optional<Tick> newest_tick;

  World& get_world(Tick tick) { return worlds[tick % worlds.size()]; }
};

TickHistory::TickHistory(std::shared_ptr<const WorldLayout> layout,
                         std::shared_ptr<const RelevanceRule> rule)
    : state_(new State{layout, std::move(rule), std::vector(kMaxBaselineAge + 1, World(layout))}) {}

TickHistory::~TickHistory() = default;

void TickHistory::record(const World& world) {
  if (!state_->newest_tick || *state_->newest_tick + 1 != world.get_tick()) {
    state_->oldest_tick = world.get_tick();
  }
  state_->newest_tick = world.get_tick();
  state_->get_world(world.get_tick()) = world;
}

bool TickHistory::has_baseline(Tick tick) const {
  return state_->newest_tick && tick >= state_->oldest_tick && tick < *state_->newest_tick &&
         *state_->newest_tick - tick <= kMaxBaselineAge;
}

struct SnapshotEncoder::State {
  TickHistory& history;
  World view;
  World predicted;
  ObjectMask changed;
};

SnapshotEncoder::SnapshotEncoder(TickHistory& history)
    : state_(new State{history, World(history.state_->layout), World(history.state_->layout),
                       ObjectMask(*history.state_->layout)}) {}

SnapshotEncoder::~SnapshotEncoder() = default;

void SnapshotEncoder::encode(PlayerIndex viewer, std::optional<Tick> baseline, Bytes& output) {
  auto& [history, view, predicted, changed] = *state_;
  TickHistory::State& ticks = *history.state_;
  check(ticks.newest_tick && (!baseline || history.has_baseline(*baseline)), "unknown baseline");
  const World& world = ticks.get_world(*ticks.newest_tick);
  project_view(world, *ticks.rule, viewer, view);
  if (baseline) {
    project_view(ticks.get_world(*baseline), *ticks.rule, viewer, predicted);
    advance_view(predicted, view.get_tick());
  } else {
    clear_view(predicted, view.get_tick());
  }
  BitWriter writer(output);
  writer.write_bits(WorldAccess::compute_hash(view) & make_low_mask(32), 32);
  writer.write_golomb(std::bit_cast<std::uint32_t>(view.get_viewer(viewer).avatar), 16);
  writer.write_golomb(view.get_viewer(viewer).group);
  std::size_t next_index = 0;
  for (std::size_t index = 0; index < view.get_layout().index_count; ++index) {
    const ObjectId id = view.get_id(index);
    const bool is_kept = id == predicted.get_id(index);
    if (id.is_null() && is_kept) {
      continue;
    }
    const TypeId type = view.get_type(id);
    const std::size_t slot = view.get_slot(id);
    const std::size_t column_count = view.get_schema().get_type(type).column_count;
    std::array<std::int32_t, kMaxColumnsPerType> residuals;
    bool is_changed = !is_kept;
    for (std::size_t column = 0; column < column_count; ++column) {
      residuals[column] = static_cast<std::int32_t>(
          std::int64_t{view.get_column(make_column(type, column))[slot]} -
          (is_kept ? predicted.get_column(make_column(type, column))[slot] : 0));
      is_changed |= residuals[column] != 0;
    }
    if (!is_changed) {
      continue;
    }
    writer.write_golomb(index + 1 - next_index, 2);
    next_index = index + 1;
    writer.write_bool(is_kept);
    if (!is_kept) {
      writer.write_golomb(id.generation, 2);
    }
    for (std::size_t column = 0; column < column_count && !id.is_null(); ++column) {
      writer.write_bool(residuals[column] != 0);
      if (residuals[column] != 0) {
        writer.write_signed_golomb(residuals[column], is_kept ? 4 : 8);
      }
    }
  }
  writer.write_golomb(0, 2);
  writer.finish();
}

}  // namespace tickwire
