// The cost of a match tick outside the game, and of checkpoints, journals and the checker's hashes,
// on the default arena. The replica benchmarks visit 36 replicas in turn, as a loaded worker does,
// so each starts with cold caches.
#include <benchmark/benchmark.h>

#include "journal/archive_file.h"
#include "scenario/check/content_hash.h"
#include "support/archive_bytes.h"
#include "support/arena_match.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr std::size_t kReplicaCount = 36;
constexpr std::size_t kReplicaDistance = 20;
constexpr std::size_t kStepCount = 280;
constexpr std::size_t kFrameCount = kReplicaCount * kReplicaDistance + kStepCount;
constexpr int kWarmUpTickCount = 600;

struct Recording {
  explicit Recording(int warm_up_tick_count = kWarmUpTickCount) {
    source.add_bots(64);
    source.run_ticks(warm_up_tick_count);
    checkpoint = *source.get_match().save_checkpoint();
    for (Bytes& bytes : frames) {
      encode_frame(source.step(), bytes);
    }
  }

  GameDefinition game = arena::make_game_definition();
  arena::ArenaMatch source;
  Bytes checkpoint;
  std::vector<Bytes> frames{kFrameCount};
};

const Recording& get_recording() {
  static const Recording recording;
  return recording;
}

// Each replica is at another tick. In lockstep, the branch predictor would learn each frame from
// the first replica, and the others would take less than half of their real time. The argument is
// the number of frames that a replica simulates in a row.
void step_standbys(benchmark::State& state) {
  const Recording& recording = get_recording();
  std::vector<std::unique_ptr<Match>> matches(kReplicaCount);
  Frame frame;
  const auto step_match = [&](Match& match) {
    check(decode_frame(recording.frames.at(match.get_tick() - kWarmUpTickCount), frame).is_ok() &&
              match.apply_frame(frame).is_ok(),
          "the standby has diverged");
  };
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    matches[index] = *Match::load(recording.game, recording.checkpoint);
    for (std::size_t offset = 0; offset < index * kReplicaDistance; ++offset) {
      step_match(*matches[index]);
    }
  }
  std::size_t step = 0;
  for ([[maybe_unused]] auto iteration : state) {
    step_match(*matches[step++ / static_cast<std::size_t>(state.range(0)) % kReplicaCount]);
  }
}
BENCHMARK(step_standbys)
    ->Arg(1)
    ->Arg(7)
    ->Iterations(kReplicaCount* kStepCount)
    ->Unit(benchmark::kMicrosecond);

// Registers a benchmark of `function(const Recording&)` with warm caches.
template <class Function>
void add_stage(const char* name, Function function) {
  benchmark::RegisterBenchmark(name, [function](benchmark::State& state) mutable {
    const Recording& recording = get_recording();
    for ([[maybe_unused]] auto iteration : state) {
      function(recording);
    }
  })->Unit(benchmark::kMicrosecond);
}

[[maybe_unused]] const bool are_stages_added = [] {
  add_stage("decode_frame", [frame = Frame(), index = 0U](const Recording& recording) mutable {
    benchmark::DoNotOptimize(decode_frame(recording.frames[index++ % kFrameCount], frame));
  });
  add_stage("encode_frame", [frame = Frame(), bytes = Bytes()](const Recording& recording) mutable {
    if (frame.tick == 0) {
      std::ignore = decode_frame(recording.frames.back(), frame);
    }
    bytes.clear();
    encode_frame(frame, bytes);
  });
  add_stage("canonicalize", [world = std::optional<World>()](const Recording& recording) mutable {
    WorldAccess::canonicalize(world ? *world : world.emplace(recording.source.get_world()));
  });
  add_stage("hash_world", [](const Recording& recording) {
    benchmark::DoNotOptimize(WorldAccess::compute_hash(recording.source.get_world()));
  });
  add_stage("save_checkpoint", [](const Recording& recording) {
    benchmark::DoNotOptimize(recording.source.get_match().save_checkpoint());
  });
  add_stage("capture_checkpoint", [](const Recording& recording) {
    benchmark::DoNotOptimize(recording.source.get_match().capture_checkpoint(1));
  });
  add_stage("load_checkpoint", [](const Recording& recording) {
    benchmark::DoNotOptimize(Match::load(recording.game, recording.checkpoint));
  });
  add_stage("hash_view", [view = std::optional<World>()](const Recording& recording) mutable {
    const Match& match = recording.source.get_match();
    if (!view) {
      project_view(match.get_world(), *match.get_relevance_rule(), 0,
                   view.emplace(match.get_world()));
    }
    benchmark::DoNotOptimize(hash_view(*view, 0));
  });
  add_stage("hash_64_expected_views", [hasher = ExpectedViewHasher()](
                                          const Recording& recording) mutable {
    const Match& match = recording.source.get_match();
    hasher.set_world(match.get_world());
    for (PlayerIndex viewer = 0; viewer < 64; ++viewer) {
      benchmark::DoNotOptimize(hasher.hash_expected_view(*match.get_relevance_rule(), viewer));
    }
  });
  return true;
}();

// A checkpoint with all events, as a replay makes it, and an archive file grow with the match.
const Recording& get_ten_minute_recording() {
  static const Recording recording(36000 - 2 * kFrameCount);
  return recording;
}

void save_late_checkpoint(benchmark::State& state) {
  const Match& match = get_ten_minute_recording().source.get_match();
  for ([[maybe_unused]] auto iteration : state) {
    state.counters["bytes"] = static_cast<double>(match.save_checkpoint()->size());
  }
}
BENCHMARK(save_late_checkpoint)->Unit(benchmark::kMicrosecond);

void load_late_checkpoint(benchmark::State& state) {
  const Recording& recording = get_ten_minute_recording();
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(Match::load(recording.game, recording.checkpoint));
  }
}
BENCHMARK(load_late_checkpoint)->Unit(benchmark::kMicrosecond);

void encode_archive_file(benchmark::State& state) {
  const Match& match = get_ten_minute_recording().source.get_match();
  for ([[maybe_unused]] auto iteration : state) {
    state.counters["bytes"] = static_cast<double>(
        test::encode_archive({.position = {1, match.get_tick()}}, match.get_event_log()).size());
  }
}
BENCHMARK(encode_archive_file)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tickwire
