#include "codec/measurement.h"

#include <algorithm>

#include "codec/plain_delta.h"
#include "codec/timing.h"
#include "common/error.h"
#include "snapshot/measurement/bandwidth_breakdown.h"
#include "snapshot/measurement/codec_loopback.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

struct Snapshot {
  std::optional<Tick> baseline;
  Bytes payload;
};

struct EncodedTick {
  World world;
  std::vector<Snapshot> snapshots;  // By client.
};

class Measurement {
 public:
  Measurement(const World& first_world, const WorldSource& source,
              const MeasurementOptions& options)
      : options_(options),
        rule_(*source.rule),
        loopback_(first_world.share_layout(), source.rule),
        usage_(first_world.get_schema()),
        expected_view_(first_world),
        plain_view_(first_world) {
    for (std::size_t viewer = 0; viewer < options.client_count; ++viewer) {
      loopback_.add_client(static_cast<PlayerIndex>(viewer), options.get_age(viewer),
                           options.depth);
    }
  }

  void encode_tick(const World& world) {
    const double record_us = time_microseconds([&] { loopback_.record(world); });
    const double encode_us = time_microseconds([&] { loopback_.encode_snapshots(); });
    if (loopback_.get_clients().back().baseline) {
      record_us_.add(record_us);
      tick_us_.add(record_us + encode_us);
    }
    EncodedTick& tick = batch_.emplace_back(EncodedTick{world});
    for (const CodecLoopback::Client& client : loopback_.get_clients()) {
      tick.snapshots.push_back(
          {client.baseline, Bytes(client.payload.begin(), client.payload.end())});
    }
  }

  [[nodiscard]] bool is_batch_full() const { return batch_.size() == options_.batch_tick_count; }

  // Each client decodes all ticks of the batch before the next client starts.
  Status decode_batch() {
    const std::span clients = loopback_.get_clients();
    for (std::size_t index = 0; index < clients.size(); ++index) {
      for (const EncodedTick& tick : batch_) {
        TICKWIRE_RETURN_IF_ERROR(
            measure_snapshot(tick.world, clients[index], tick.snapshots[index]));
      }
    }
    batch_.clear();
    return {};
  }

  Result<nlohmann::ordered_json> make_report() {
    if (tick_us_.is_empty()) {
      return make_error(StatusCode::kInvalidArgument, "--age {} requires more than that many ticks",
                        options_.max_age);
    }
    if (options_.prints_breakdown) {
      fmt::print(stderr, "{}",
                 format_breakdown(summarize_bit_usage(expected_view_.get_schema(), usage_)));
    }
    return nlohmann::ordered_json{
        {"bytes_mean", bytes_.compute_mean()},
        {"bytes_p99", bytes_.compute_percentile(99)},
        {"encode_us_per_match_tick", tick_us_.compute_mean()},
        {"encode_us_per_match_tick_p99", tick_us_.compute_percentile(99)},
        {"record_us", record_us_.compute_mean()},
        {"decode_us", decode_us_.compute_mean()},
        {"verified_snapshot_count", verified_count_},
        {"batch_tick_count", options_.batch_tick_count},
        {"client_count", options_.client_count},
        {"visible_object_count_mean", object_counts_.compute_mean()},
        {"full_snapshot_bytes_mean", full_bytes_.compute_mean()},
        {"history_bytes", loopback_.get_history().get_log().get_capacity_bytes()},
        {"plain_baseline",
         {{"bytes_mean", plain_bytes_.compute_mean()},
          {"bytes_p99", plain_bytes_.compute_percentile(99)},
          {"encode_us_per_match_tick",
           plain_us_.compute_mean(static_cast<double>(options_.client_count))}}}};
  }

 private:
  Status measure_snapshot(const World& world, const CodecLoopback::Client& client,
                          const Snapshot& snapshot) {
    client.decoder->set_bit_usage(options_.prints_breakdown && snapshot.baseline ? &usage_
                                                                                 : nullptr);
    Status status;
    const double decode_us = time_microseconds([&] {
      status = client.decoder->decode(world.get_tick(), snapshot.baseline, snapshot.payload);
      std::ignore = client.decoder->get_changes();  // A game usually reads them.
    });
    TICKWIRE_RETURN_IF_ERROR(status);
    project_view(world, rule_, client.viewer, expected_view_);
    if (*client.decoder->get_newest_view() != expected_view_) {
      return make_error(StatusCode::kDataLoss, "client {} decoded a wrong view at tick {}",
                        client.viewer, world.get_tick());
    }
    ++verified_count_;
    (snapshot.baseline ? bytes_ : full_bytes_).add(static_cast<double>(snapshot.payload.size()));
    if (!snapshot.baseline) {
      return {};
    }
    decode_us_.add(decode_us);
    object_counts_.add(static_cast<double>(expected_view_.get_alive_mask().count()));
    return measure_plain_baseline(client, *snapshot.baseline);
  }

  // The time excludes relevance and the copying of views, which favours the baseline.
  Status measure_plain_baseline(const CodecLoopback::Client& client, Tick baseline) {
    plain_view_ = client.decoder->get_view(baseline);
    plain_payload_.clear();
    plain_us_.add(time_microseconds(
        [&] { encode_plain_delta(plain_view_, expected_view_, plain_payload_); }));
    plain_bytes_.add(static_cast<double>(plain_payload_.size()));
    decode_plain_delta(plain_payload_, plain_view_);
    WorldAccess::set_tick(plain_view_, expected_view_.get_tick());
    plain_view_.set_viewer(client.viewer, expected_view_.get_viewer(client.viewer));
    if (plain_view_ != expected_view_) {
      return make_error(StatusCode::kDataLoss, "the plain baseline decoded a wrong view at tick {}",
                        expected_view_.get_tick());
    }
    return {};
  }

  const MeasurementOptions& options_;
  const RelevanceRule& rule_;
  CodecLoopback loopback_;
  std::vector<EncodedTick> batch_;
  BitUsage usage_;
  World expected_view_;
  World plain_view_;
  Bytes plain_payload_;
  std::uint64_t verified_count_ = 0;
  Series bytes_;
  Series full_bytes_;
  Series object_counts_;
  Series tick_us_;
  Series record_us_;
  Series decode_us_;
  Series plain_bytes_;
  Series plain_us_;
};

}  // namespace

Result<nlohmann::ordered_json> measure_codec(WorldSource& source,
                                             const MeasurementOptions& options) {
  const World* world = source.advance();
  Measurement measurement(*world, source, options);
  for (; world != nullptr; world = source.advance()) {
    measurement.encode_tick(*world);
    if (measurement.is_batch_full()) {
      TICKWIRE_RETURN_IF_ERROR(measurement.decode_batch());
    }
  }
  TICKWIRE_RETURN_IF_ERROR(measurement.decode_batch());
  return measurement.make_report();
}

}  // namespace tickwire
