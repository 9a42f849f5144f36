#include "world/world_access.h"

#include <xxhash.h>
#ifdef TICKWIRE_USE_XXHASH_DISPATCH
// Makes the XXH3 functions select AVX2 or AVX-512 at run time. The hashes are the same.
#include <xxh_x86dispatch.h>
#endif

#include <array>
#include <type_traits>

#include "common/error.h"
#include "world/bit_set.h"
#include "world/block_masking.h"
#include "world/pages.h"
#include "world/wrapped_fields.h"

namespace tickwire {
namespace {

static_assert(std::has_unique_object_representations_v<Viewer>, "viewers are hashed as bytes");

template <class Element>
void read_array(ByteReader& reader, std::span<Element> array) {
  const ByteSpan bytes = reader.read_sized_bytes();
  if (bytes.size() != array.size_bytes()) {
    reader.fail();
  } else if (!bytes.empty()) {
    std::memcpy(static_cast<void*>(array.data()), bytes.data(), bytes.size());
  }
}

bool has_valid_objects(const World& world) {
  const std::span alive = world.get_alive_mask().get_words();
  std::uint64_t invalid_slots = 0;
  for (const TypeRange& range : world.get_layout().ranges) {
    if (range.capacity < range.stride) {
      invalid_slots |= get_blocks(alive, range).back() >> (range.capacity % 64);
      for (std::size_t slot = range.capacity; slot < range.stride; ++slot) {
        invalid_slots |= WorldAccess::get_generations(world)[range.first_index + slot];
      }
    }
  }
  return invalid_slots == 0 && !has_null_generation(alive, WorldAccess::get_generations(world));
}

// Gives each page the objects, generations, owners and groups of its parent.
void update_pages(World& world) {
  const WorldLayout& layout = world.get_layout();
  copy_mask_to_pages(layout, WorldAccess::get_alive_mask(world).get_words());
  const std::span generations = WorldAccess::get_generations(world);
  for (const auto& [page, parent] : layout.pages) {
    const TypeRange& range = layout.ranges[parent];
    std::ranges::copy(generations.subspan(range.first_index, range.stride),
                      generations.subspan(layout.ranges[page].first_index).begin());
    for (const auto member : {&TypeInfo::owner_field, &TypeInfo::group_field}) {
      const std::optional<IntField>& source = layout.schema->get_type({parent}).*member;
      const std::optional<IntField>& destination = layout.schema->get_type({page}).*member;
      if (source && destination) {
        std::ranges::copy(world.get_column(*source), world.get_column(*destination).begin());
      }
    }
  }
}

}  // namespace

std::array<ByteSpan, 4> WorldAccess::get_arrays(const World& world) {
  return {std::as_bytes(world.get_alive_mask().get_words()), std::as_bytes(get_generations(world)),
          std::as_bytes(world.get_words()), std::as_bytes(get_viewers(world))};
}

bool WorldAccess::assign_arrays(World& world, ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto assign_array = [&](auto array) {
    if (const ByteSpan source = reader.read_bytes(array.size_bytes()); !source.empty()) {
      std::memcpy(static_cast<void*>(array.data()), source.data(), source.size());
    }
  };
  assign_array(world.alive_.get_words());
  assign_array(get_generations(world));
  assign_array(get_words(world));
  assign_array(get_viewers(world));
  if (reader.is_complete() && has_valid_objects(world)) {
    return true;
  }
  std::ranges::fill(world.alive_.get_words(), 0);
  return false;
}

void WorldAccess::canonicalize(World& world) {
  update_pages(world);
  TypeId type_id;
  for (const TypeInfo& type : world.get_schema().get_types()) {
    const TypeRange& range = world.get_range(type_id);
    const std::span words =
        get_words(world).subspan(range.first_word, type.column_count * range.stride);
    clear_free_slots(get_blocks(world.alive_.get_words(), range), words);
    for (const FieldInfo& field : type.fields) {
      wrap_column(world, field);
    }
    ++type_id.index;
  }
}

void WorldAccess::adopt_equal_layout(World& world, std::shared_ptr<const WorldLayout> layout) {
  const WorldLayout* const current = world.layout_.get();  // Null in a moved-from world.
  if (current != nullptr && current->schema == layout->schema &&
      current->viewer_capacity == layout->viewer_capacity &&
      std::ranges::equal(current->ranges, layout->ranges, {}, &TypeRange::capacity,
                         &TypeRange::capacity)) {
    world.layout_ = std::move(layout);
  }
}

std::uint64_t WorldAccess::compute_hash(const World& world) {
  std::uint64_t hash = world.tick_;
  for (const ByteSpan array : get_arrays(world)) {
    hash = XXH3_64bits_withSeed(array.data(), array.size(), hash);
  }
  return hash;
}

void WorldAccess::save(const World& world, ByteWriter& writer) {
  writer.write_varint(world.tick_);
  for (const ByteSpan array : get_arrays(world)) {
    writer.write_sized_bytes(array);
  }
}

Status WorldAccess::load(World& world, ByteReader& reader) {
  World loaded(world.layout_);
  loaded.tick_ = reader.read_varint();
  read_array(reader, loaded.alive_.get_words());
  read_array(reader, get_generations(loaded));
  read_array(reader, get_words(loaded));
  read_array(reader, get_viewers(loaded));
  if (!reader.is_ok() || !has_valid_objects(loaded)) {
    return make_error(StatusCode::kDataLoss,
                      "the saved world is corrupt, or has another schema or other capacities");
  }
  canonicalize(loaded);
  world = std::move(loaded);
  return {};
}

}  // namespace tickwire
