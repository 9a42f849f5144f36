#include "tickwire/world.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>

#include "common/error.h"
#include "world/bit_set.h"
#include "world/fields.h"

namespace tickwire {
namespace {

constexpr std::uint16_t kMaxGeneration = 0xffff;  // Generation 0 is the null handle.

constexpr std::string_view kNullIdMessage =
    "the ObjectId is null; spawn returns null when a type is at its capacity, and an avatar is "
    "null until set_viewer assigns one";

const TypeInfo& get_type_info(const World& world, ObjectId id) {
  return world.get_schema().get_type(world.get_type(id));
}

// Returns the built-in field that `function` writes, which the type has only with `option`.
IntField get_required_field(const World& world, ObjectId id,
                            std::optional<IntField> TypeInfo::* member, std::string_view function,
                            std::string_view option) {
  if (id.is_null()) {
    throw std::logic_error(fmt::format("{}: {}", function, kNullIdMessage));
  }
  const TypeInfo& type = get_type_info(world, id);
  const std::optional<IntField>& field = type.*member;
  if (!field) {
    fail_missing_option(type, function, option);
  }
  return *field;
}

// Returns the lowest free slot that has a generation left, or `generations.size()` if no slot is
// free. Only when all free slots have used their last generation do they start again.
std::size_t select_free_slot(std::span<const std::uint64_t> alive,
                             std::span<std::uint16_t> generations) {
  std::size_t first_free_slot = generations.size();
  for (std::size_t block = 0; block < alive.size(); ++block) {
    for (std::uint64_t bits = ~alive[block]; bits != 0; bits &= bits - 1) {
      const std::size_t slot = block * 64 + static_cast<std::size_t>(std::countr_zero(bits));
      if (slot < generations.size() && generations[slot] < kMaxGeneration) {
        return slot;
      }
      first_free_slot = std::min(first_free_slot, slot);
    }
  }
  for (std::size_t slot = first_free_slot; slot < generations.size(); ++slot) {
    if (!test_bit(alive, slot)) {
      generations[slot] = 0;
    }
  }
  return first_free_slot;
}

Status validate_capacities(const Schema& schema, std::span<const std::size_t> capacities,
                           std::size_t viewer_capacity) {
  if (capacities.size() != schema.get_types().size()) {
    return make_error(StatusCode::kInvalidArgument, "{} capacities were given for {} types",
                      capacities.size(), schema.get_types().size());
  }
  if (viewer_capacity > kMaxPlayerCount + kMaxSpectatorCount) {
    return make_error(StatusCode::kInvalidArgument, "viewer_capacity ({}) exceeds the limit of {}",
                      viewer_capacity, kMaxPlayerCount + kMaxSpectatorCount);
  }
  std::size_t total = 0;
  for (std::size_t type = 0; type < capacities.size(); ++type) {
    if (capacities[type] > kMaxObjectCount - total) {
      return make_error(StatusCode::kInvalidArgument,
                        "type \"{}\": its capacity ({}) and that of earlier types ({}) exceed the "
                        "limit of {} objects",
                        schema.get_types()[type].name, capacities[type], total, kMaxObjectCount);
    }
    total += capacities[type];
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<const WorldLayout>> WorldLayout::create(
    std::shared_ptr<const Schema> schema, std::span<const std::size_t> declared_capacities,
    std::size_t viewer_capacity) {
  if (schema == nullptr) {
    return make_error(StatusCode::kInvalidArgument, "schema is null");
  }
  TICKWIRE_RETURN_IF_ERROR(schema->validate());
  WorldLayout layout{.schema = std::move(schema), .viewer_capacity = viewer_capacity};
  std::vector capacities(declared_capacities.begin(), declared_capacities.end());
  const std::vector<TypeInfo>& types = layout.schema->get_types();
  for (std::size_t index = 0; index < std::min(types.size(), capacities.size()); ++index) {
    if (const std::optional<TypeId>& parent = types[index].parent) {
      capacities[index] = capacities[parent->index];
      layout.pages.emplace_back(static_cast<std::uint8_t>(index), parent->index);
    }
  }
  TICKWIRE_RETURN_IF_ERROR(validate_capacities(*layout.schema, capacities, viewer_capacity));
  for (std::size_t index = 0; index < capacities.size(); ++index) {
    const TypeId type{static_cast<std::uint8_t>(index)};
    const std::size_t stride = (capacities[index] + 63) / 64 * 64;
    layout.ranges.push_back({layout.index_count, capacities[index], stride, layout.word_count});
    layout.block_types.insert(layout.block_types.end(), stride / 64, type);
    layout.index_count += stride;
    layout.word_count += stride * layout.schema->get_type(type).column_count;
  }
  return std::make_shared<const WorldLayout>(std::move(layout));
}

std::size_t ObjectMask::count() const { return count_bits(words_); }

World::World(std::shared_ptr<const WorldLayout> layout)
    : layout_(std::move(layout)),
      alive_(*layout_),
      generations_(layout_->index_count),
      words_(layout_->word_count),
      viewers_(layout_->viewer_capacity) {}

ObjectId World::spawn(TypeId type) {
  const TypeRange& range = get_range(type);
  const std::span generations = std::span(generations_).subspan(range.first_index, range.capacity);
  const std::size_t slot = select_free_slot(get_blocks(alive_.get_words(), range), generations);
  if (slot == range.capacity) {
    return {};
  }
  const auto clear_slot = [&](TypeId part) {
    const std::size_t first_word = get_range(part).first_word + slot;
    for (std::size_t column = 0; column < get_schema().get_type(part).column_count; ++column) {
      words_[first_word + column * range.stride] = 0;
    }
  };
  clear_slot(type);
  std::ranges::for_each(get_schema().get_type(type).pages, clear_slot);
  const std::size_t index = range.first_index + slot;
  alive_.set(index);
  ++generations_[index];
  return get_id(index);
}

void World::despawn(ObjectId id) {
  if (contains(id)) {
    alive_.reset(id.index);
  }
}

std::size_t World::count_objects(TypeId type) const {
  const TypeRange& range = get_range(type);
  return count_bits(get_blocks(alive_.get_words(), range));
}

ObjectId World::get(ObjectId id, ReferenceField field) const {
  return std::bit_cast<ObjectId>(words_[locate_word(id, field)]);
}

void World::set(ObjectId id, ReferenceField field, ObjectId target) {
  words_[locate_word(id, field)] = target.is_null() ? 0 : std::bit_cast<std::int32_t>(target);
}

std::size_t World::locate_paged_word(ObjectId id, Column column) const {
  if (id.is_null() || get_schema().get_type(column.type).parent != get_type(id)) {
    fail_field_access(id, column);
  }
  return locate_column(column) + get_slot(id);
}

// The pages of a field are consecutive types with the same built-in columns.
std::size_t World::locate_bytes_word(ObjectId id, BytesField field, std::size_t word) const {
  const std::size_t slot = locate_word(id, field) - locate_column(field);
  return slot +
         locate_column({{static_cast<std::uint8_t>(field.type.index + word / kPageColumnCount)},
                        static_cast<std::uint8_t>(field.index + word % kPageColumnCount)});
}

std::string World::get(ObjectId id, BytesField field) const {
  const std::size_t prefix_size = get_size_prefix_bytes(field.max_size);
  const auto first_word = static_cast<std::uint32_t>(words_[locate_word(id, field)]);
  const std::size_t size =
      std::min<std::size_t>(first_word % (1U << 8 * prefix_size), field.max_size);
  std::string packed((prefix_size + size + 3) / 4 * 4, '\0');
  for (std::size_t word = 0; word < packed.size() / 4; ++word) {
    std::memcpy(&packed[word * 4], &words_[locate_bytes_word(id, field, word)], 4);
  }
  return packed.substr(prefix_size, size);
}

void World::set(ObjectId id, BytesField field, std::string_view value) {
  if (value.size() > field.max_size) {
    throw std::logic_error(fmt::format("{}: the value has {} bytes, but max_size is {}",
                                       describe_column(get_schema(), field), value.size(),
                                       field.max_size));
  }
  const std::size_t word_count = count_bytes_columns(field.max_size);
  std::array<char, kMaxBytesFieldSize + 4> packed;
  std::fill_n(packed.begin(), word_count * 4, 0);
  packed[0] = static_cast<char>(value.size());
  packed[1] = static_cast<char>(value.size() >> 8);
  value.copy(&packed[get_size_prefix_bytes(field.max_size)], value.size());
  for (std::size_t word = 0; word < word_count; ++word) {
    std::memcpy(&words_[locate_bytes_word(id, field, word)], &packed[word * 4], 4);
  }
}

PlayerIndex World::get_owner(ObjectId id) const {
  const auto& field = get_type_info(*this, id).owner_field;
  return field ? static_cast<PlayerIndex>(static_cast<std::uint32_t>(get(id, *field)) - 1)
               : kNoPlayer;
}

void World::set_owner(ObjectId id, PlayerIndex owner) {
  const IntField field =
      get_required_field(*this, id, &TypeInfo::owner_field, "set_owner", "has_owner");
  // A spawn key is unique only among the inputs of one player.
  const auto& key_field = get_type_info(*this, id).spawn_key_field;
  if (key_field && get_owner(id) != owner) {
    set(id, *key_field, 0);
  }
  set(id, field, owner == kNoPlayer ? 0 : owner + 1);
}

GroupId World::get_group(ObjectId id) const {
  const auto& field = get_type_info(*this, id).group_field;
  return field ? static_cast<GroupId>(get(id, *field)) : kNoGroup;
}

void World::set_group(ObjectId id, GroupId group) {
  const IntField field =
      get_required_field(*this, id, &TypeInfo::group_field, "set_group", "has_group");
  set(id, field, group);
}

void World::mark_teleported(ObjectId id) {
  const IntField field =
      get_required_field(*this, id, &TypeInfo::teleport_field, "mark_teleported", "can_teleport");
  set(id, field, static_cast<std::uint8_t>(get(id, field)) + 1);
}

void World::fail_index(const char* name, std::size_t index, std::size_t count) {
  throw std::logic_error(fmt::format("the {} ({}) must be less than {}", name, index, count));
}

void World::fail_field_access(ObjectId id, Column column) const {
  const std::string cause =
      id.is_null() ? std::string(kNullIdMessage)
                   : fmt::format("the object is of type \"{}\"", get_type_info(*this, id).name);
  throw std::logic_error(fmt::format("{}: {}", describe_column(get_schema(), column), cause));
}

Viewer Viewer::make_follower(PlayerIndex player, FollowOptions options) {
  if (player >= kMaxPlayerCount + kMaxSpectatorCount) {
    throw std::logic_error(fmt::format("player ({}) is no viewer index", player));
  }
  const int flags = kFollowerFlag | (options.shares_owner_fields ? kOwnerFieldsFlag : 0);
  return {{.index = static_cast<std::uint16_t>(flags | player)}, options.group};
}

bool World::operator==(const World& other) const {
  return tick_ == other.tick_ && alive_ == other.alive_ && generations_ == other.generations_ &&
         words_ == other.words_ && viewers_ == other.viewers_;
}

}  // namespace tickwire
