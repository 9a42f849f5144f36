#include "codec/cold_measurement.h"

#include <deque>

#include "codec/timing.h"
#include "common/error.h"
#include "snapshot/encoder/encoder.h"

namespace tickwire {
namespace {

// The distance between the ticks of two matches, so that no match predicts the branches of the
// next.
constexpr std::size_t kTickOffset = 3;
// Encoders allocate and fit their first tables in these ticks, which are not timed.
constexpr std::size_t kWarmUpTickCount = 40;

// Stands for a worker's other work. Each call replaces the second-level cache, and twelve calls
// exceed a last-level cache.
class CacheEvictor {
 public:
  void evict() {
    for (std::size_t count = 0; count < kBytesPerCall / 64; ++count) {
      ++memory_[offset_];
      offset_ = (offset_ + 64) % kSize;
    }
  }

 private:
  static constexpr std::size_t kBytesPerCall = 4 << 20;
  static constexpr std::size_t kSize = 32 * kBytesPerCall;

  std::vector<std::uint8_t> memory_ = std::vector<std::uint8_t>(kSize);
  std::size_t offset_ = 0;
};

// As on an overloaded worker, each slot of time has one snapshot.
bool has_snapshot(Tick tick, const MeasurementOptions& options) {
  return tick * options.snapshot_rate / kBenchTickRate !=
         (tick - 1) * options.snapshot_rate / kBenchTickRate;
}

struct EncodedMatch {
  EncodedMatch(const World& first_world, const WorldSource& source)
      : world(first_world), history(world.share_layout(), source.rule) {}

  void encode_snapshots(const MeasurementOptions& options) {
    requests.clear();
    payloads.clear();
    if (options.takeover_interval != 0 && world.get_tick() % options.takeover_interval == 0) {
      encoder = std::make_unique<SnapshotEncoder>(history, encoder->get_division());
    }
    if (!has_snapshot(world.get_tick(), options)) {
      return;
    }
    for (std::size_t viewer = 0; viewer < options.client_count; ++viewer) {
      Tick baseline = world.get_tick() - options.get_age(viewer);
      while (history.has_baseline(baseline) && !has_snapshot(baseline, options)) {
        --baseline;
      }
      requests.push_back({static_cast<PlayerIndex>(viewer),
                          history.has_baseline(baseline) ? std::optional(baseline) : std::nullopt,
                          baseline,
                          {options.depth}});
    }
    encoder->encode(requests, payloads);
  }

  World world;
  TickHistory history;
  std::unique_ptr<SnapshotEncoder> encoder = std::make_unique<SnapshotEncoder>(history);
  std::vector<SnapshotRequest> requests;
  Bytes payloads;
};

}  // namespace

Result<nlohmann::ordered_json> measure_cold_encoding(WorldSource& source,
                                                     const MeasurementOptions& options,
                                                     std::size_t match_count) {
  std::deque<World> worlds;  // From the tick of the first match to that of the last.
  std::deque<EncodedMatch> matches;
  CacheEvictor evictor;
  Series record_us;
  Series tick_us;
  Series bytes;
  std::size_t tick_count = 0;
  while (const World* newest = source.advance()) {
    worlds.push_back(*newest);
    if (worlds.size() < match_count * kTickOffset) {
      continue;
    }
    const bool is_timed = ++tick_count > kWarmUpTickCount + options.max_age;
    for (std::size_t index = 0; index < match_count; ++index) {
      EncodedMatch& match =
          index < matches.size() ? matches[index] : matches.emplace_back(*newest, source);
      evictor.evict();
      double history_us = time_microseconds([&] { match.history.begin_step(match.world); });
      match.world = worlds[index * kTickOffset];
      history_us += time_microseconds([&] { match.history.finish_step(match.world); });
      const double encode_us = time_microseconds([&] { match.encode_snapshots(options); });
      if (is_timed) {
        record_us.add(history_us);
        tick_us.add(history_us + encode_us);
      }
      if (is_timed && !match.requests.empty()) {
        bytes.add(static_cast<double>(match.payloads.size()));
      }
    }
    worlds.pop_front();
  }
  if (tick_us.is_empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--cold-match-count {} with --age {} requires at least {} ticks", match_count,
                      options.max_age,
                      match_count * kTickOffset + kWarmUpTickCount + options.max_age);
  }
  return nlohmann::ordered_json{
      {"bytes_mean", bytes.compute_mean(1 / static_cast<double>(options.client_count))},
      {"encode_us_per_match_tick", tick_us.compute_mean()},
      {"encode_us_per_match_tick_p99", tick_us.compute_percentile(99)},
      {"record_us", record_us.compute_mean()},
      {"match_count", match_count},
      {"client_count", options.client_count}};
}

}  // namespace tickwire
