// Assembles one client's chunks and payload from the shared records.
#pragma once

#include "snapshot/encoder/chunk_writer.h"
#include "snapshot/encoder/direct_writer.h"

namespace tickwire {

// Memory that writing reuses.
struct WriterScratch {
  ChunkBuffers chunk;
  DirectBuffers direct_sections;
  ChunkContext standalone_context;
  MembershipLog standalone_log;
};

// Appends the tick to the stream of each view, and its payload to `output`.
void write_payloads(std::span<const PayloadRequest> requests, WriterScratch& scratch,
                    Bytes& output);

}  // namespace tickwire
