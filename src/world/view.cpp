#include "world/view.h"

#include <algorithm>

#include "world/bit_set.h"
#include "world/pages.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

bool is_visible(const World& world, ObjectId id, Visibility visibility, PlayerIndex viewer) {
  const TypeInfo& type = world.get_schema().get_type(world.get_type(id));
  const GroupId group = world.get_viewer(viewer).group;
  switch (visibility) {
    case Visibility::kAll:
      return true;
    case Visibility::kOwner:
      return world.get(id, *type.owner_field) ==
             get_visible_owner(world.get_viewer(viewer), viewer) + 1;
    case Visibility::kGroup:
      return group != kNoGroup && world.get(id, *type.group_field) == group;
    case Visibility::kServer:
      break;
  }
  return false;
}

void copy_field(const World& world, const FieldInfo& field, PlayerIndex viewer, World& view) {
  const std::size_t first_index = world.get_range(field.column.type).first_index;
  for (Column column = field.column; column.index < field.column.index + field.column_count;
       ++column.index) {
    const std::span source = world.get_column(column);
    const std::span destination = view.get_column(column);
    view.for_each(column.type, [&](ObjectId id) {
      if (field.options.visibility == Visibility::kAll ||
          is_visible(world, id, field.options.visibility, viewer)) {
        destination[id.index - first_index] = source[id.index - first_index];
      }
    });
  }
}

}  // namespace

void select_view_objects(const World& world, const RelevanceRule& rule, PlayerIndex viewer,
                         ObjectMask& mask) {
  viewer = get_view_source(world, viewer);
  const std::span words = mask.get_words();
  std::ranges::fill(words, 0);
  rule.select_objects(world, viewer, mask);
  const std::span alive = world.get_alive_mask().get_words();
  const TypeRange* range = world.get_layout().ranges.data();
  for (const TypeInfo& type : world.get_schema().get_types()) {
    if (type.options.always_relevant) {
      std::ranges::fill(get_blocks(words, *range), ~std::uint64_t{0});
    }
    ++range;
  }
  std::ranges::transform(words, alive, words.begin(), std::bit_and());
  if (const ObjectId avatar = world.get_viewer(viewer).avatar; world.contains(avatar)) {
    mask.set(avatar.index);
  }
  copy_mask_to_pages(world.get_layout(), words);
}

void project_view(const World& world, const RelevanceRule& rule, PlayerIndex viewer, World& view) {
  WorldAccess::set_tick(view, world.get_tick());
  ObjectMask& mask = WorldAccess::get_alive_mask(view);
  select_view_objects(world, rule, viewer, mask);
  const std::span generations = WorldAccess::get_generations(view);
  for (std::size_t index = 0; index < generations.size(); ++index) {
    generations[index] = mask.test(index) ? world.get_id(index).generation : 0;
  }
  std::ranges::fill(WorldAccess::get_viewers(view), Viewer{});
  view.set_viewer(viewer, world.get_viewer(viewer));
  std::ranges::fill(WorldAccess::get_words(view), 0);
  for (const TypeInfo& type : world.get_schema().get_types()) {
    for (const FieldInfo& field : type.fields) {
      copy_field(world, field, viewer, view);
    }
  }
}

}  // namespace tickwire
