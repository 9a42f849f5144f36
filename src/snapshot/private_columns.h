// Writes the owner-only and group-only columns, which are encoded for each client separately.
#pragma once

#include "snapshot/payload_writer.h"

namespace tickwire {

// `kept` holds the objects that are in both views.
void write_private_columns(const PayloadRequest& request, ConstMaskSpan kept, BitCursor& cursor);

}  // namespace tickwire
