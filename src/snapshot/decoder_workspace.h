// The memory in which a SnapshotDecoder works, apart from the state of its connection.
#pragma once

#include "snapshot/codebook.h"
#include "snapshot/packed_view.h"
#include "snapshot/payload_reader.h"
#include "snapshot/view_cache.h"
#include "snapshot/view_changes.h"

namespace tickwire {

// Decoders on one thread can share a workspace, which then stays in the processor's cache.
struct DecoderWorkspace {
  explicit DecoderWorkspace(std::shared_ptr<const WorldLayout> layout)
      : shared_plan(share_codec_plan(std::move(layout))) {}
  DecoderWorkspace(const DecoderWorkspace&) = delete;
  DecoderWorkspace& operator=(const DecoderWorkspace&) = delete;

  const std::shared_ptr<const CodecPlan> shared_plan;
  const CodecPlan& plan = *shared_plan;
  const Codebook default_codebook = make_default_codebook(plan);
  CodebookReader codebook_reader{default_codebook};
  ViewPacker packer{plan};
  ViewCache views{plan.layout};
  LifetimeNotes notes{*plan.layout};
  PayloadScratch scratch{};
};

}  // namespace tickwire
