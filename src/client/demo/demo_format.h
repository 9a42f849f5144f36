// The container of a demo: a header and self-contained segments. docs/demos.md has the layout.
#pragma once

#include "common/serialization.h"
#include "tickwire/demo.h"

namespace tickwire {

inline constexpr std::size_t kMaxViewsPerDemoSegment = 64;

struct DemoSegment {
  std::size_t view_count = 0;  // 0 if the segment has only events.
  Tick first_tick = 0;
  Tick last_tick = 0;
  ByteSpan events;  // Of `write_demo_event`.
  ByteSpan views;   // Of ViewCodec. The first one has no predecessor.
  TICKWIRE_FIELDS(view_count, first_tick, last_tick, events, views)
};

struct DemoIndex {
  DemoInfo info;
  ByteSpan header;  // Points into the demo, as the segments do.
  std::shared_ptr<const WorldLayout> layout;
  std::vector<DemoSegment> segments;  // Those with views, by tick.
  std::vector<Event> events;          // By tick.
};

[[nodiscard]] Bytes encode_demo_header(const WorldLayout& layout, const SessionInfo& session);
void write_demo_event(ByteWriter& writer, const Event& event);
void write_demo_segment(ByteWriter& writer, const DemoSegment& segment);

// Verifies every checksum, and decodes no view.
Result<DemoIndex> index_demo(ByteSpan demo);

}  // namespace tickwire
