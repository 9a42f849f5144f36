// Reads any field of an object by its description, for tools that know no game.
#pragma once

#include <string>
#include <variant>

#include "tickwire/world.h"

namespace tickwire {

using FieldValue = std::variant<std::int32_t, float, ObjectId, std::string>;

[[nodiscard]] FieldValue read_field(const World& world, ObjectId id, const FieldInfo& field);

// An object id reads "index:generation" or "null", and bytes are quoted and escaped.
[[nodiscard]] std::string format_field_value(const FieldValue& value);

}  // namespace tickwire
