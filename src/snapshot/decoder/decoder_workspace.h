// The memory in which a SnapshotDecoder works, apart from the state of its connection.
#pragma once

#include "snapshot/decoder/chunk_reader.h"
#include "snapshot/decoder/packed_view.h"
#include "snapshot/decoder/view_cache.h"
#include "snapshot/decoder/view_changes.h"

namespace tickwire {

// Decoders on one thread can share a workspace, which then stays in the processor's cache.
struct DecoderWorkspace {
  explicit DecoderWorkspace(std::shared_ptr<const WorldLayout> layout)
      : shared_plan(share_codec_plan(std::move(layout))) {}
  DecoderWorkspace(const DecoderWorkspace&) = delete;
  DecoderWorkspace& operator=(const DecoderWorkspace&) = delete;

  const std::shared_ptr<const CodecPlan> shared_plan;
  const CodecPlan& plan = *shared_plan;
  ViewPacker packer{plan};
  ViewCache views{plan.layout};
  World baseline{plan.layout};  // See ViewPacker::unpack_baseline.
  LifetimeChanges notes{*plan.layout};
  ChunkScratch scratch{*plan.layout};
  ChunkLog standalone_log{plan};  // For a chunk that is not part of the stream.
};

}  // namespace tickwire
