#include "scenario/check/content_hash.h"

#include <xxhash.h>

#include "scenario/check/hash_kernels.h"
#include "tickwire/random.h"
#include "world/bit_set.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

std::uint64_t mix_bits(std::uint64_t bits) { return Random(bits).draw_bits(); }

std::span<const std::uint32_t> get_column_weights() {
  static const auto weights = [] {
    std::array<std::uint32_t, kMaxColumnsPerType> values{};
    for (std::size_t column = 0; column < values.size(); ++column) {
      values[column] = static_cast<std::uint32_t>(mix_bits(column)) | 1U;
    }
    return values;
  }();
  return weights;
}

// Overwrites `sums`, by object index, with the weighted sums over the columns of the fields that
// have `visibility`.
void sum_fields(const World& world, Visibility visibility, std::vector<std::uint64_t>& sums) {
  sums.resize(world.get_layout().index_count);
  TypeId type_id;
  for (const TypeInfo& type : world.get_schema().get_types()) {
    std::array<std::uint32_t, kMaxColumnsPerType> weights{};
    for (const FieldInfo& field : type.fields) {
      const bool is_selected = field.options.visibility == visibility;
      for (int column = field.column.index;
           is_selected && column < field.column.index + field.column_count; ++column) {
        weights[column] = get_column_weights()[column];
      }
    }
    const TypeRange& range = world.get_range(type_id);
    sum_weighted_columns(world.get_words().subspan(range.first_word),
                         std::span(weights).first(type.column_count),
                         std::span(sums).subspan(range.first_index, range.stride));
    ++type_id.index;
  }
}

ViewRecord make_view_record(const World& world, PlayerIndex viewer, const ObjectMask& mask,
                            std::uint64_t object_hash_sum) {
  const auto [avatar, group] = world.get_viewer(viewer);
  return {world.get_tick(), true, static_cast<std::uint32_t>(mask.count()),
          mix_bits(hash_object(avatar.index, avatar.generation, group)) + object_hash_sum};
}

}  // namespace

std::uint64_t hash_input(const Input& input) {
  return XXH3_64bits(input.values.data(), sizeof input.values);
}

std::uint64_t hash_command(ByteSpan command) {
  return ~XXH3_64bits(command.data(), command.size());
}

std::uint64_t hash_event(Tick tick, EventType type, ByteSpan payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), mix_bits(tick) + type.index);
}

ViewRecord hash_view(const World& view, PlayerIndex viewer) {
  std::uint64_t sum = 0;
  TypeId type_id;
  for (const TypeInfo& type : view.get_schema().get_types()) {
    const TypeRange& range = view.get_range(type_id);
    sum += hash_live_objects(
        view.get_words().subspan(range.first_word), get_column_weights().first(type.column_count),
        WorldAccess::get_generations(view).subspan(range.first_index, range.stride),
        get_blocks(view.get_alive_mask().get_words(), range), range.first_index);
    ++type_id.index;
  }
  return make_view_record(view, viewer, view.get_alive_mask(), sum);
}

void ExpectedViewHasher::set_world(const World& world) {
  world_ = &world;
  mask_ = ObjectMask(world.get_layout());
  sum_fields(world, Visibility::kAll, public_sums_);
  sum_fields(world, Visibility::kOwner, owner_sums_);
  sum_fields(world, Visibility::kGroup, group_sums_);
  public_hashes_ = public_sums_;
  hash_objects(WorldAccess::get_generations(world), public_hashes_);
  restricted_objects_.clear();
  for_each_bit(world.get_alive_mask().get_words(), [&](std::size_t index) {
    if ((owner_sums_[index] | group_sums_[index]) != 0) {
      const ObjectId id = world.get_id(index);
      restricted_objects_.push_back({id, world.get_owner(id), world.get_group(id)});
    }
  });
}

ViewRecord ExpectedViewHasher::hash_expected_view(const RelevanceRule& rule, PlayerIndex viewer) {
  select_view_objects(*world_, rule, viewer, mask_);
  ViewRecord record = make_view_record(*world_, viewer, mask_,
                                       sum_selected_hashes(public_hashes_, mask_.get_words()));
  const GroupId viewer_group = world_->get_viewer(viewer).group;
  for (const auto& [id, owner, group] : restricted_objects_) {
    const bool is_owner = owner == get_visible_owner(world_->get_viewer(viewer), viewer);
    const bool is_member = group != kNoGroup && group == viewer_group;
    if ((is_owner || is_member) && mask_.test(id.index)) {
      const std::uint64_t sum = public_sums_[id.index] + (is_owner ? owner_sums_[id.index] : 0) +
                                (is_member ? group_sums_[id.index] : 0);
      record.content_hash += hash_object(id.index, id.generation, sum) - public_hashes_[id.index];
    }
  }
  return record;
}

}  // namespace tickwire
