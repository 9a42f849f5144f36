// Records one player's demo of a 64-player arena match, plays it, and compares every view.
//
//   demo_bench [MINUTES]
#include <fmt/format.h>

#include "client/demo/demo_recorder.h"
#include "common/histogram.h"
#include "common/time.h"
#include "support/arena_match.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr int kTickRate = 60;
constexpr int kSeekCount = 1000;

double measure_milliseconds(const auto& run) {
  const auto start_time = std::chrono::steady_clock::now();
  run();
  return to_milliseconds(std::chrono::steady_clock::now() - start_time);
}

struct HashLog final : ClientListener {
  void handle_view(const World& view, const ViewChanges& /*changes*/) override {
    hashes.push_back(WorldAccess::compute_hash(view));
  }
  std::vector<std::uint64_t> hashes;
};

void run_benchmark(int tick_count) {
  arena::ArenaMatch match;
  match.add_bots(64);
  World view(match.get_world().share_layout());
  DemoRecorder recorder;
  check(recorder.start_recording().is_ok(), "a new recorder must start");
  Random random(1);
  std::vector<std::uint64_t> hashes;
  Bytes demo;
  Histogram record_ms;
  for (int tick = 0; tick < tick_count; ++tick) {
    match.step();
    if (!random.draw_bool(0.1)) {  // The player loses a tenth of the views.
      project_view(match.get_world(), *match.get_match().get_relevance_rule(), 0, view);
      hashes.push_back(WorldAccess::compute_hash(view));
      record_ms.record(measure_milliseconds(
          [&] { recorder.add_view({.player = 0, .tick_rate = kTickRate}, view, {}); }));
      ByteWriter(demo).write_bytes(recorder.take_recorded_bytes());
    }
  }
  ByteWriter(demo).write_bytes(recorder.stop_recording());
  fmt::print("{} views, {} bytes, {} per view; recording a view: p50 {:.3f}, p99.9 {:.3f} ms\n",
             hashes.size(), demo.size(), demo.size() / hashes.size(), record_ms.get_percentile(0.5),
             record_ms.get_percentile(0.999));

  HashLog log;
  std::optional<DemoPlayer> player;
  const double open_ms =
      measure_milliseconds([&] { player = *DemoPlayer::open(std::move(demo), &log); });
  const double play_ms = measure_milliseconds(
      [&] { check(player->advance(tick_count).is_ok(), "the demo must play"); });
  check(log.hashes == hashes, "the demo must reproduce every view");
  Histogram seek_ms;
  for (int count = 0; count < kSeekCount; ++count) {
    const double tick = random.draw_real(0, tick_count);
    seek_ms.record(
        measure_milliseconds([&] { check(player->seek(tick).is_ok(), "the demo must seek"); }));
  }
  fmt::print("open {:.1f} ms; play {:.3f} ms per view; seek p50 {:.1f}, max {:.1f} ms\n", open_ms,
             play_ms / static_cast<double>(hashes.size()), seek_ms.get_percentile(0.5),
             seek_ms.get_max());
}

}  // namespace
}  // namespace tickwire

int main(int argument_count, char** arguments) {
  tickwire::run_benchmark(60 * tickwire::kTickRate *
                          (argument_count > 1 ? std::stoi(arguments[1]) : 10));
}
