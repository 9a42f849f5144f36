#include "scenario/check/content_hash.h"

#include <xxhash.h>

#include <bit>

#include "tickwire/random.h"
#include "world/bit_set.h"
#include "world/view.h"

namespace tickwire {
namespace {

std::uint64_t mix_bits(std::uint64_t bits) { return Random(bits).draw_bits(); }

// Adds the weighted values of `column` to `sums`, which is indexed by object index.
void add_column(const World& world, Column column, std::span<std::uint64_t> sums) {
  const auto weight = static_cast<std::uint32_t>(mix_bits(column.index)) | 1U;
  const std::span values = world.get_column(column);
  sums = sums.subspan(world.get_range(column.type).first_index);
  for (std::size_t slot = 0; slot < values.size(); ++slot) {
    sums[slot] += std::uint64_t{static_cast<std::uint32_t>(values[slot])} * weight;
  }
}

// Calls `visit(Column, Visibility)` for every column of the schema.
template <class Visitor>
void for_each_column(const Schema& schema, Visitor visit) {
  for (const TypeInfo& type : schema.get_types()) {
    for (const FieldInfo& field : type.fields) {
      for (Column column = field.column; column.index < field.column.index + field.column_count;
           ++column.index) {
        visit(column, field.options.visibility);
      }
    }
  }
}

std::uint64_t hash_object(ObjectId id, std::uint64_t column_sum) {
  return mix_bits(column_sum + std::bit_cast<std::uint32_t>(id) * 0xd6e8feb86659fd93);
}

ViewRecord start_view_record(const World& world, PlayerIndex viewer, const ObjectMask& mask) {
  const Viewer& entry = world.get_viewer(viewer);
  return {world.get_tick(), true, static_cast<std::uint32_t>(mask.count()),
          ~hash_object(entry.avatar, entry.group)};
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
  std::vector<std::uint64_t> sums(view.get_layout().index_count);
  for_each_column(view.get_schema(), [&](Column column, Visibility /*visibility*/) {
    add_column(view, column, sums);
  });
  ViewRecord record = start_view_record(view, viewer, view.get_alive_mask());
  for_each_bit(view.get_alive_mask().get_words(), [&](std::size_t index) {
    record.content_hash += hash_object(view.get_id(index), sums[index]);
  });
  return record;
}

void ExpectedViewHasher::set_world(const World& world) {
  world_ = &world;
  const std::size_t index_count = world.get_layout().index_count;
  mask_ = ObjectMask(world.get_layout());
  for (auto* sums : {&public_sums_, &owner_sums_, &group_sums_, &public_hashes_}) {
    sums->assign(index_count, 0);
  }
  owners_.assign(index_count, kNoPlayer);
  groups_.assign(index_count, kNoGroup);
  for_each_column(world.get_schema(), [&](Column column, Visibility visibility) {
    if (visibility == Visibility::kAll) {
      add_column(world, column, public_sums_);
    } else if (visibility != Visibility::kServer) {
      add_column(world, column, visibility == Visibility::kOwner ? owner_sums_ : group_sums_);
    }
  });
  for_each_bit(world.get_alive_mask().get_words(), [&](std::size_t index) {
    const ObjectId id = world.get_id(index);
    public_hashes_[index] = hash_object(id, public_sums_[index]);
    owners_[index] = owner_sums_[index] == 0 ? kNoPlayer : world.get_owner(id);
    groups_[index] = group_sums_[index] == 0 ? kNoGroup : world.get_group(id);
  });
}

ViewRecord ExpectedViewHasher::hash_expected_view(const RelevanceRule& rule, PlayerIndex viewer) {
  select_view_objects(*world_, rule, viewer, mask_);
  ViewRecord record = start_view_record(*world_, viewer, mask_);
  const GroupId group = world_->get_viewer(viewer).group;
  for_each_bit(mask_.get_words(), [&](std::size_t index) {
    const bool is_owner = owners_[index] == viewer;
    const bool is_member = group != kNoGroup && groups_[index] == group;
    record.content_hash +=
        !is_owner && !is_member
            ? public_hashes_[index]
            : hash_object(world_->get_id(index), public_sums_[index] +
                                                     (is_owner ? owner_sums_[index] : 0) +
                                                     (is_member ? group_sums_[index] : 0));
  });
  return record;
}

}  // namespace tickwire
