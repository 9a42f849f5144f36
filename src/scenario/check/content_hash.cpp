#include "scenario/check/content_hash.h"

#include <xxhash.h>

#include <optional>

#include "scenario/check/hash_kernels.h"
#include "tickwire/random.h"
#include "world/bit_set.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

std::uint64_t mix_bits(std::uint64_t bits) { return Random(bits).draw_bits(); }

// Overwrites `sums`, by object index, with the weighted sums over the columns of the fields that
// have `visibility`, or of all fields.
void sum_fields(const World& world, std::optional<Visibility> visibility,
                std::vector<std::uint64_t>& sums) {
  sums.resize(world.get_layout().index_count);
  TypeId type_id;
  for (const TypeInfo& type : world.get_schema().get_types()) {
    std::array<std::uint32_t, kMaxColumnsPerType> weights{};
    for (const FieldInfo& field : type.fields) {
      const bool is_selected = !visibility || field.options.visibility == visibility;
      for (int column = field.column.index;
           is_selected && column < field.column.index + field.column_count; ++column) {
        weights[column] = static_cast<std::uint32_t>(mix_bits(column)) | 1U;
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
                            std::span<const std::uint64_t> hashes) {
  const auto [avatar, group] = world.get_viewer(viewer);
  return {world.get_tick(), true, static_cast<std::uint32_t>(mask.count()),
          mix_bits(hash_object(avatar.index, avatar.generation, group)) +
              sum_selected_hashes(hashes, mask.get_words())};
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
  std::vector<std::uint64_t> hashes;
  sum_fields(view, std::nullopt, hashes);
  hash_objects(WorldAccess::get_generations(view), hashes);
  return make_view_record(view, viewer, view.get_alive_mask(), hashes);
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
  ViewRecord record = make_view_record(*world_, viewer, mask_, public_hashes_);
  const GroupId viewer_group = world_->get_viewer(viewer).group;
  for (const auto& [id, owner, group] : restricted_objects_) {
    const bool is_owner = owner == viewer;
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
