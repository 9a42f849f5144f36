// The segments of a broadcast of a random world.
#pragma once

#include "client/demo/broadcast_format.h"
#include "support/demo_recording.h"

namespace tickwire::test {

// At 20 ticks per second. Each tick has a view, and each segment has one event.
inline std::vector<Bytes> make_random_segments(std::size_t count) {
  constexpr int kTickRate = 20;
  RandomWorld source(1, 20);
  DemoRecorder recorder;
  World view(source.get_world().share_layout());
  std::vector<Bytes> segments;
  while (segments.size() < count) {
    check(recorder.start_recording().is_ok(), "a stopped recorder must start");
    do {
      source.step();
      project_view(source.get_world(), *source.get_rule(), 0, view);
      recorder.add_view({.player = 0, .tick_rate = kTickRate}, view, {});
    } while (view.get_tick() % count_segment_ticks(kTickRate) != 0);
    recorder.add_event({segments.size() + 1, view.get_tick()});
    segments.push_back(recorder.stop_recording());
  }
  return segments;
}

}  // namespace tickwire::test
