// Writes the owner-only and group-only columns, which are encoded for each client separately.
#pragma once

#include "snapshot/encoder/payload_writer.h"

namespace tickwire {

// Writes those of the objects `candidates` whose private columns differ between the client's views.
void write_private_columns(const PayloadRequest& request, std::span<const std::uint16_t> candidates,
                           BitCursor& cursor);

}  // namespace tickwire
