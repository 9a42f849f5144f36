#include "world/world_access.h"

#include <xxhash.h>

#include <array>
#include <type_traits>

#include "common/error.h"
#include "world/bit_set.h"
#include "world/fields.h"

namespace tickwire {
namespace {

static_assert(std::has_unique_object_representations_v<Viewer>, "viewers are hashed as bytes");

// Returns the arrays that hold the state of `world`.
std::array<ByteSpan, 4> get_arrays(const World& world) {
  return {std::as_bytes(world.get_alive_mask().get_words()),
          std::as_bytes(WorldAccess::get_generations(world)), std::as_bytes(world.get_words()),
          std::as_bytes(WorldAccess::get_viewers(world))};
}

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
  bool is_valid = true;
  for_each_bit(world.get_alive_mask().get_words(), [&](std::size_t index) {
    const ObjectId id = world.get_id(index);
    is_valid &= !id.is_null() && world.get_slot(id) < world.get_range(world.get_type(id)).capacity;
  });
  return is_valid;
}

}  // namespace

void WorldAccess::canonicalize(World& world) {
  for (const TypeInfo& type : world.get_schema().get_types()) {
    for (const FieldInfo& field : type.fields) {
      const TypeRange& range = world.get_range(field.column.type);
      const auto alive = get_blocks(world.alive_.get_words(), range);
      const auto value_mask = static_cast<std::int32_t>(get_value_mask(field));
      for (Column column = field.column; column.index < field.column.index + field.column_count;
           ++column.index) {
        const std::span values = world.get_column(column);
        for (std::size_t block = 0; block < alive.size(); ++block) {
          for_each_bit(~alive[block], block * 64, [&](std::size_t slot) { values[slot] = 0; });
        }
        if (field.options.wrap_bits != 0) {
          for (std::int32_t& value : values) {
            value &= value_mask;
          }
        }
      }
    }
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
