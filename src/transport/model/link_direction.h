// One direction of the link model: decides whether and when each packet arrives.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/time.h"
#include "tickwire/link_model.h"
#include "tickwire/random.h"

namespace tickwire {

// The intervals in which the outage and Gilbert models lose every packet. They depend on the seed
// and on time only, so two instances with one seed agree whatever they are asked.
class OutageProcess {
 public:
  OutageProcess(const LinkOptions& options, std::uint64_t seed, TimePoint start_time);

  // `time` must not decrease between calls.
  bool is_down(TimePoint time);

 private:
  Duration draw_gap();
  Duration draw_outage();
  Duration draw_exponential(double mean_ms);
  Duration draw_gilbert_steps(double mean_step_count);

  const LinkOptions& options_;
  Random random_;
  TimePoint outage_start_ = kNever;
  TimePoint outage_end_ = kNever;
};

// A drop-tail queue that drains at a fixed rate, or at the opportunities of a trace.
class Bottleneck {
 public:
  Bottleneck(double kbit_s, double queue_ms);
  // Starts at `start_offset_share` of the period of `trace`, which must outlive the bottleneck.
  Bottleneck(const LinkTrace& trace, double queue_ms, double start_offset_share,
             TimePoint start_time);

  // Returns when the last byte of the packet leaves, or nullopt if the queue is full. `time` must
  // not decrease between calls.
  std::optional<TimePoint> enqueue(std::size_t packet_size, TimePoint time);
  // Returns how many bytes can leave in [start_time, end_time).
  [[nodiscard]] double get_capacity(TimePoint start_time, TimePoint end_time) const;

 private:
  std::optional<TimePoint> enqueue_at_fixed_rate(std::size_t packet_size, TimePoint time);
  std::optional<TimePoint> enqueue_on_trace(std::size_t packet_size, TimePoint time);
  [[nodiscard]] std::uint64_t count_opportunities_before(TimePoint time) const;

  double bytes_per_second_;
  double queue_capacity_bytes_;
  TimePoint idle_time_ = TimePoint::min();  // Fixed rate: when the queue will be empty.
  const LinkTrace* trace_ = nullptr;
  TimePoint trace_start_time_;
  std::uint64_t used_trace_bytes_ = 0;  // Capacity that was used or has passed, over all loops.
};

class LinkDirection {
 public:
  enum class Kind : std::uint8_t { kUplink, kDownlink };
  // The arrival of a packet and of its duplicate; kNever for each that does not arrive.
  using ArrivalTimes = std::array<TimePoint, 2>;

  // `path_seed` fixes the outages and the offset in the trace, and `packet_seed` all choices that
  // are made per packet. `options` must outlive the direction.
  LinkDirection(const LinkOptions& options, Kind kind, std::uint64_t path_seed,
                std::uint64_t packet_seed, TimePoint start_time);

  // A `send_time` before the previous one counts as the previous one.
  ArrivalTimes transmit(std::size_t packet_size, TimePoint send_time);
  void add_blackout(TimePoint start_time, TimePoint end_time);
  [[nodiscard]] const Bottleneck& get_bottleneck() const { return bottleneck_; }

 private:
  bool is_lost(TimePoint time);

  const LinkOptions& options_;
  Random random_;
  OutageProcess outages_;
  Bottleneck bottleneck_;
  std::vector<std::pair<TimePoint, TimePoint>> blackouts_;
  TimePoint last_send_time_;
  TimePoint last_ordered_arrival_time_;
};

}  // namespace tickwire
