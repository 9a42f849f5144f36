// Assembles one client's chunks and payload from the shared records.
#pragma once

#include "snapshot/encoder/shared_records.h"
#include "snapshot/encoder/view_planner.h"

namespace tickwire {

// Memory that writing reuses.
struct WriterScratch {
  UninitializedBuffer<std::byte> chunk;
  UninitializedBuffer<std::byte> direct_section;
  ChunkContext standalone_context;
};

struct PayloadRequest {
  const CodecPlan& plan;
  const World& world;
  const ChangeWindow& window;
  const ColumnDivision& division;
  const AdaptiveTables& tables;
  const SharedRecords& records;
  const ViewLists& lists;
  const ClientView& view;
  const SnapshotRequest& options;
};

// Appends the tick to the view's stream, and the payload to `output`.
void write_payload(const PayloadRequest& request, WriterScratch& scratch, Bytes& output);

}  // namespace tickwire
