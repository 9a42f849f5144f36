#include "snapshot/encoder/anchor_finder.h"

#include <algorithm>

#include "snapshot/format/record_format.h"
#include "world/whole_world_rule.h"
#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/anchor_finder.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Returns the first of 1 to 256 points with the least sum of distances on both axes. The compiler
// vectorizes this loop.
std::size_t find_nearest(const Word* x_values, const Word* y_values, Word count, Word x, Word y) {
  const auto measure_distance = [](Word difference) {
    return std::min({difference, 0 - difference, Word{1} << 22});
  };
  Word nearest = ~Word{0};
  for (Word point = 0; point < count; ++point) {
    const Word distance =
        measure_distance(x_values[point] - x) + measure_distance(y_values[point] - y);
    nearest = std::min(nearest, distance << 8 | point);
  }
  return nearest & 0xff;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(find_nearest);

// An anchor strays from its extrapolation, so older objects gain nothing from one.
constexpr Word kMaxAnchoredAge = 64;

}  // namespace

AnchorFinder::AnchorFinder(const TickHistory& history)
    : plan_(history.get_plan()),
      world_(history.get_newest_world()),
      hides_objects_(!is_whole_world_rule(history.get_rule())) {}

void AnchorFinder::list_avatars(Avatars& avatars) const {
  for (const Viewer& viewer : WorldAccess::get_viewers(world_)) {
    if (!has_position(viewer.avatar)) {
      continue;
    }
    const TypePlan& type = plan_.get_type_at(viewer.avatar.index);
    const std::size_t slot = viewer.avatar.index - type.range.first_index;
    for (std::size_t axis = 0; axis < avatars.coordinates.size(); ++axis) {
      avatars.coordinates[axis][avatars.count] =
          static_cast<Word>(world_.get_words()[type.axes[axis].first_value_word + slot]);
    }
    avatars.ids[avatars.count++] = viewer.avatar;
  }
}

ObjectId AnchorFinder::find_anchor(std::size_t index, Word spawn_age) {
  if (spawn_age >= kMaxAnchoredAge || !plan_.get_type_at(index).has_axes) {
    return {};
  }
  const std::span viewers = WorldAccess::get_viewers(world_);
  const PlayerIndex owner = world_.get_owner(world_.get_id(index));
  if (owner < viewers.size() && has_position(viewers[owner].avatar)) {
    return viewers[owner].avatar;
  }
  // A client that does not get the anchor would learn that a hidden avatar is nearer than its own.
  if (hides_objects_) {
    return {};
  }
  if (!avatars_) {
    list_avatars(avatars_.emplace());
  }
  if (avatars_->count == 0) {
    return {};
  }
  const Anchor origin = read_anchor(plan_, world_, index, spawn_age);
  return avatars_->ids[HWY_DYNAMIC_DISPATCH(find_nearest)(
      avatars_->coordinates[0].data(), avatars_->coordinates[1].data(),
      static_cast<Word>(avatars_->count), origin.position[0], origin.position[1])];
}

bool AnchorFinder::has_position(ObjectId id) const {
  return world_.contains(id) && plan_.get_type_at(id.index).has_axes;
}

}  // namespace tickwire
#endif
