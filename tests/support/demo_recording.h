// Records demos of a random world, and collects what a listener is told.
#pragma once

#include "client/demo/demo_recorder.h"
#include "support/random_world.h"
#include "world/view.h"

namespace tickwire::test {

struct ViewLog : ClientListener {
  void handle_view(const World& view, const ViewChanges& view_changes) override {
    views.push_back(view);
    changes.emplace_back(view_changes.begin(), view_changes.end());
  }

  std::vector<World> views;
  std::vector<std::vector<ViewChange>> changes;
};

struct RandomDemo {
  std::vector<World> views;
  std::vector<Event> events;
  Bytes bytes;
};

// Viewer 1 misses a fifth of the ticks. Each tenth tick has an event.
inline RandomDemo record_random_demo(std::uint64_t seed, std::size_t view_count,
                                     std::int32_t max_capacity = 150) {
  RandomWorld source(seed, max_capacity);
  Random random(seed);
  DemoRecorder recorder;
  check(recorder.start_recording().is_ok(), "a new recorder must start");
  RandomDemo demo;
  while (demo.views.size() < view_count) {
    source.step();
    const World& world = source.get_world();
    if (!random.draw_bool(0.2)) {
      project_view(world, *source.get_rule(), 1, demo.views.emplace_back(world.share_layout()));
      recorder.add_view({.player = 1, .tick_rate = 60}, demo.views.back(), {});
    }
    if (world.get_tick() % 10 == 0) {
      demo.events.push_back({world.get_tick(), world.get_tick(), {}, Bytes(3, std::byte{7})});
      recorder.add_event(demo.events.back());
    }
  }
  demo.bytes = recorder.stop_recording();
  return demo;
}

}  // namespace tickwire::test
