#include "snapshot/anchor_finder.h"

#include <algorithm>

#include "snapshot/record_model.h"
#include "world/world_access.h"

namespace tickwire {

AnchorFinder::AnchorFinder(const TickHistory& history)
    : plan_(history.get_plan()),
      world_(history.get_newest_world()),
      choices_(plan_.layout->index_count),
      anchored_(plan_.block_count),
      anchor_indices_(plan_.layout->index_count) {}

void AnchorFinder::find_anchors(const ChangeWindow& window, std::size_t age) {
  const ConstMaskSpan replaced = window.get_replaced(age);
  std::ranges::fill(anchored_, 0);
  for (std::size_t block = 0; block < plan_.block_count; ++block) {
    if (!plan_.get_type_at(block * 64).has_axes) {
      continue;
    }
    const std::uint64_t spawned = replaced[block] & world_.get_alive_mask().get_words()[block];
    for_each_bit(spawned, block * 64, [&](std::size_t index) {
      Choice& choice = choices_[index];
      if (const std::uint16_t generation = world_.get_id(index).generation;
          choice.generation != generation) {
        choice = {generation, select_avatar(index, window.get_spawn_ages()[index])};
      }
      if (world_.contains(choice.avatar) && !test_bit(replaced, choice.avatar.index)) {
        set_bit(anchored_, index);
        anchor_indices_[index] = choice.avatar.index;
      }
    });
  }
}

// Returns the avatar of the object's owner, or else the one nearest to where the object started.
ObjectId AnchorFinder::select_avatar(std::size_t index, Word spawn_age) const {
  const std::span viewers = WorldAccess::get_viewers(world_);
  const PlayerIndex owner = world_.get_owner(world_.get_id(index));
  if (owner < viewers.size() && has_position(viewers[owner].avatar)) {
    return viewers[owner].avatar;
  }
  const Anchor origin = read_anchor(plan_, world_, index, spawn_age);
  ObjectId nearest;
  std::int64_t least_distance = INT64_MAX;
  for (const Viewer& viewer : viewers) {
    if (!has_position(viewer.avatar)) {
      continue;
    }
    const TypePlan& type = plan_.get_type_at(viewer.avatar.index);
    std::int64_t distance = 0;
    for (std::size_t axis = 0; axis < 2; ++axis) {
      const std::size_t slot = viewer.avatar.index - type.range.first_index;
      const auto position =
          static_cast<Word>(world_.get_words()[type.axes[axis].first_value_word + slot]);
      distance +=
          std::abs(std::int64_t{static_cast<std::int32_t>(position - origin.position[axis])});
    }
    if (distance < least_distance) {
      least_distance = distance;
      nearest = viewer.avatar;
    }
  }
  return nearest;
}

bool AnchorFinder::has_position(ObjectId id) const {
  return world_.contains(id) && plan_.get_type_at(id.index).has_axes;
}

}  // namespace tickwire
