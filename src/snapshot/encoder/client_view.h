// What the encoder computes for one snapshot before it writes the payload.
#pragma once

#include "snapshot/encoder/viewer_stream.h"
#include "snapshot/format/codec_plan.h"

namespace tickwire {

// A part of one of the lists that all views of a call share.
struct ListRange {
  template <class Value>
  [[nodiscard]] std::span<const Value> select(const std::vector<Value>& list) const {
    return std::span(list).subspan(first, end - first);
  }

  std::size_t first = 0;
  std::size_t end = 0;
};

struct ChunkPlan {
  std::size_t age = 0;  // Of the view that it starts from; 0 for none.
  MaskSpan previous;    // The objects of that view.
  MaskSpan kept;        // Those that stay in the view. All other visible objects are added.
  // The objects that the previous chunk has updated, if this one can have follow-ups.
  ConstMaskSpan updated;
  bool restarts = true;
  // A client may apply it together with the chunks of this many ticks. At least `age`.
  std::size_t horizon = 0;
  ListRange additions;  // In ViewLists::additions.
};

// An object with direct columns that a chunk after the baseline has added.
struct RecentAddition {
  bool operator==(const RecentAddition&) const = default;

  std::uint16_t index;
  std::uint16_t age;  // Of the end of that chunk; at least 1.
};

struct ViewLists {
  std::vector<std::uint16_t> additions;
  std::vector<RecentAddition> recent_additions;
  Bytes viewer_sections;
};

// All masks are followed by kMaskPadding readable words, and may be written in whole vectors.
struct ClientView {
  std::size_t request_index = 0;
  PlayerIndex viewer = 0;
  std::size_t age = 0;  // Of the baseline; 0 without one.
  bool has_payload = true;
  ViewerStream* stream = nullptr;
  // The baseline is no boundary of the stream, so the payload has `standalone_chunk` instead.
  bool is_standalone = false;
  ChunkPlan stream_chunk;      // With age 0 if the stream gets no chunk.
  ChunkPlan standalone_chunk;  // Its `kept` is that of the view.
  MaskSpan visible;
  MaskSpan kept;  // The objects that have been in the view since the baseline.
  // The visible objects of which the viewer receives private columns. It may lack those whose
  // private columns have been zero since the baseline.
  MaskSpan private_visible;
  ListRange recent_additions;  // The newest first.
  ListRange viewer_section;
  Word checksum = 0;
};

}  // namespace tickwire
