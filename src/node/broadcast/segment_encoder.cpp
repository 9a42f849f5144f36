#include "node/broadcast/segment_encoder.h"

#include <algorithm>

#include "world/world_access.h"

namespace tickwire {

void remove_hidden_state(World& world) {
  for (const TypeInfo& type : world.get_schema().get_types()) {
    for (const FieldInfo& field : type.fields) {
      for (Column column = field.column; field.options.visibility != Visibility::kAll &&
                                         column.index < field.column.index + field.column_count;
           ++column.index) {
        std::ranges::fill(world.get_column(column), 0);
      }
    }
  }
  for (Viewer& viewer : WorldAccess::get_viewers(world)) {
    viewer = {.avatar = viewer.avatar};
  }
}

SegmentEncoder::SegmentEncoder(int tick_rate) : session_{0, /*is_spectator=*/true, tick_rate} {
  std::ignore = recorder_.start_recording();
}

void SegmentEncoder::add_view(World& world) {
  remove_hidden_state(world);
  list_lifetime_changes(world);
  recorder_.add_view(session_, world, changes_);
}

Bytes SegmentEncoder::finish_segment(std::span<const Event> events) {
  for (const Event& event : events) {
    recorder_.add_event(event);
  }
  Bytes demo = recorder_.stop_recording();
  std::ignore = recorder_.start_recording();
  return demo;
}

// A view has every object, so none enters or leaves it.
void SegmentEncoder::list_lifetime_changes(const World& world) {
  changes_.clear();
  generations_.resize(world.get_layout().index_count);
  for (std::size_t index = 0; index < generations_.size(); ++index) {
    const ObjectId id = world.get_id(index);
    const std::uint16_t generation = world.get_alive_mask().test(index) ? id.generation : 0;
    const std::uint16_t old_generation = std::exchange(generations_[index], generation);
    if (generation != old_generation && old_generation != 0) {
      changes_.push_back({{id.index, old_generation}, ChangeKind::kDespawned});
    }
    if (generation != old_generation && generation != 0) {
      changes_.push_back({id, ChangeKind::kSpawned});
    }
  }
}

}  // namespace tickwire
