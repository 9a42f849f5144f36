// Writes one client's chunk.
#pragma once

#include "snapshot/encoder/payload_request.h"

namespace tickwire {

struct ChunkAddition {
  const Interval* record;
  std::uint16_t generation;
  std::uint8_t type;
  AdditionKind kind;
};

// Memory that writing reuses.
struct ChunkBuffers {
  UninitializedBuffer<std::byte> bytes;
  UninitializedBuffer<ChunkAddition> additions;
};

// The result refers to `buffers`. A chunk that `precedes_direct_section` has its tables too. `log`
// has the objects of the earlier chunks that a client may apply with it, and gets its own.
ByteSpan write_chunk(const PayloadRequest& request, const ChunkPlan& chunk, ChunkContext& context,
                     MembershipLog& log, bool precedes_direct_section, ChunkBuffers& buffers);

}  // namespace tickwire
