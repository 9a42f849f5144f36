#include <xxhash.h>

#include <algorithm>

#include "common/serialization.h"
#include "tickwire/schema.h"
#include "world/fields.h"

namespace tickwire {
namespace {

void hash_type(ByteWriter& writer, const TypeInfo& type) {
  const TypeOptions& options = type.options;
  write_values(writer, type.name, options.always_relevant, options.has_owner, options.has_group,
               options.can_teleport, options.predicted_spawn, type.fields.size(),
               type.motions.size(), type.position.size());
  for (const FieldInfo& field : type.fields) {
    write_values(writer, field.name, field.kind, field.options.visibility, field.options.wrap_bits,
                 double{field.precision}, field.max_size);
  }
  for (const MotionInfo& motion : type.motions) {
    write_values(writer, motion.position.index, motion.velocity.index, motion.options.numerator,
                 motion.options.denominator, motion.options.acceleration);
  }
  for (const Column axis : type.position) {
    write_values(writer, axis.index);
  }
}

bool is_server_only(const FieldInfo& field) {
  return field.options.visibility == Visibility::kServer;
}

// Returns the fields, motions and position that `type` would have without its server-only fields.
// Snapshots do not depend on those, nor on a motion or a position that has one.
TypeInfo remove_server_fields(const TypeInfo& type) {
  const auto is_removed = [&](Column column) {
    const FieldInfo* const field = find_field(type, column);
    return field != nullptr && is_server_only(*field);
  };
  const auto renumber_column = [&](Column& column) {
    const std::uint8_t index = column.index;
    for (std::uint8_t earlier = 0; earlier < index; ++earlier) {
      column.index -= is_removed({column.type, earlier}) ? 1 : 0;
    }
  };
  TypeInfo result = type;
  std::erase_if(result.fields, is_server_only);
  std::erase_if(result.motions, [&](const MotionInfo& motion) {
    return is_removed(motion.position) || is_removed(motion.velocity);
  });
  if (std::ranges::any_of(result.position, is_removed)) {
    result.position.clear();
  }
  for (MotionInfo& motion : result.motions) {
    renumber_column(motion.position);
    renumber_column(motion.velocity);
  }
  std::ranges::for_each(result.position, renumber_column);
  return result;
}

std::uint64_t hash_schema(const Schema& schema, bool has_server_fields) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, schema.get_types().size(), schema.get_input_fields().size(),
               schema.get_event_names());
  for (const TypeInfo& type : schema.get_types()) {
    hash_type(writer, has_server_fields ? type : remove_server_fields(type));
  }
  for (const InputFieldInfo& input : schema.get_input_fields()) {
    write_values(writer, input.name, input.min, input.max);
  }
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

std::uint64_t Schema::compute_hash() const {
  return hash_schema(*this, /*has_server_fields=*/true);
}

std::uint64_t Schema::compute_client_hash() const {
  return hash_schema(*this, /*has_server_fields=*/false);
}

}  // namespace tickwire
