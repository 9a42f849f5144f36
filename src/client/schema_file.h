// A schema as bytes, for clients that are not written in C++.
#pragma once

#include "tickwire/schema.h"

namespace tickwire {

// Requires a valid `schema`.
[[nodiscard]] Bytes encode_schema_file(const Schema& schema);

// Returns a valid schema with the hash of the encoded one.
Result<Schema> parse_schema_file(ByteSpan bytes);

}  // namespace tickwire
