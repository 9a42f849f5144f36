// Writes one client's chunk.
#pragma once

#include "snapshot/encoder/payload_request.h"

namespace tickwire {

// The result refers to `buffer`. A chunk that `precedes_direct_section` has its tables too. `log`
// has the objects of the earlier chunks that a client may apply with it, and gets its own.
ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     MembershipLog& log, bool precedes_direct_section,
                     UninitializedBuffer<std::byte>& buffer);

}  // namespace tickwire
