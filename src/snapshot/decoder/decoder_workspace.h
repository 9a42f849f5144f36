// The memory in which a SnapshotDecoder works, apart from the state of its connection.
#pragma once

#include "common/prefetch.h"
#include "snapshot/decoder/packed_view.h"
#include "snapshot/decoder/payload_reader.h"
#include "snapshot/decoder/view_cache.h"
#include "snapshot/decoder/view_changes.h"
#include "snapshot/format/codebook.h"

namespace tickwire {

// Decoders on one thread can share a workspace, which then stays in the processor's cache.
struct DecoderWorkspace {
  explicit DecoderWorkspace(std::shared_ptr<const WorldLayout> layout)
      : shared_plan(share_codec_plan(std::move(layout))) {}
  DecoderWorkspace(const DecoderWorkspace&) = delete;
  DecoderWorkspace& operator=(const DecoderWorkspace&) = delete;

  // Prefetches the part of the notes and the scratch memory that a usual payload starts with.
  void prefetch_scratch() const {
    constexpr std::size_t kIndexCount = 96;
    prefetch_elements(notes.spawned.get_words());
    prefetch_elements(notes.departed.get_words());
    prefetch_elements(std::span(scratch.alive).first(plan.block_count));
    for (const Subset* subset : {&scratch.additions, &scratch.removals, &scratch.updates}) {
      prefetch_elements(std::span(subset->mask).first(plan.block_count));
      prefetch_elements(std::span(subset->indices).first(kIndexCount));
    }
    prefetch_elements(std::span(scratch.spawn_indices).first(kIndexCount));
  }

  const std::shared_ptr<const CodecPlan> shared_plan;
  const CodecPlan& plan = *shared_plan;
  const Codebook default_codebook = make_default_codebook(plan);
  CodebookReader codebook_reader{default_codebook};
  ViewPacker packer{plan};
  ViewCache views{plan.layout};
  LifetimeChanges notes{*plan.layout};
  PayloadScratch scratch{};
};

}  // namespace tickwire
