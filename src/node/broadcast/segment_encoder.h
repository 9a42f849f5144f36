// Turns copies of a match's world into the segments of its broadcast.
#pragma once

#include "client/demo/demo_recorder.h"

namespace tickwire {

// Reduces `world` to what a broadcast shows: every object with the fields that have
// Visibility::kAll, and each viewer's avatar.
void remove_hidden_state(World& world);

// Any thread may use it, one at a time.
class SegmentEncoder {
 public:
  explicit SegmentEncoder(int tick_rate);

  // Calls `remove_hidden_state(world)`. The encoding also depends on the previous view.
  void add_view(World& world);
  // Returns the demo of `events` and the views since the previous call.
  [[nodiscard]] Bytes finish_segment(std::span<const Event> events);

 private:
  void list_lifetime_changes(const World& world);

  SessionInfo session_;
  DemoRecorder recorder_;
  std::vector<std::uint16_t> generations_;  // Of the previous view's objects, and 0 elsewhere.
  std::vector<ViewChange> changes_;
};

}  // namespace tickwire
