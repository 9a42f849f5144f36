#include "transport/model/link_direction.h"

#include <algorithm>
#include <cmath>

namespace tickwire {
namespace {

constexpr double kGilbertStepMs = 1000.0 / 60;
constexpr double kMinReorderDelayMs = 10;
constexpr double kMaxReorderDelayMs = 35;
constexpr std::uint64_t kTraceOpportunityBytes = 1500;
// Bounds the drawn gaps, so that a tiny loss_percent cannot overflow a Duration.
constexpr double kMaxIntervalMs = 1e11;

bool has_outages(const LinkOptions& options) {
  return options.loss_model == LossModel::kGilbert || options.loss_model == LossModel::kOutage;
}

double get_mean_outage_ms(const LinkOptions& options) {
  if (options.loss_model == LossModel::kGilbert) {
    return options.burst_packets * kGilbertStepMs;
  }
  return options.outage_mean_ms * -std::expm1(-options.outage_max_ms / options.outage_mean_ms);
}

Bottleneck create_bottleneck(const LinkOptions& options, LinkDirection::Kind kind,
                             std::uint64_t path_seed, TimePoint start_time) {
  if (kind == LinkDirection::Kind::kUplink) {
    return {options.uplink_kbit_s, options.queue_ms};
  }
  if (options.loss_model == LossModel::kTrace) {
    return {*options.trace, options.queue_ms, Random(path_seed).draw_real(), start_time};
  }
  return {options.downlink_kbit_s, options.queue_ms};
}

}  // namespace

OutageProcess::OutageProcess(const LinkOptions& options, std::uint64_t seed, TimePoint start_time)
    : options_(options), random_(seed) {
  if (!has_outages(options) || options.loss_percent == 0) {
    return;
  }
  if (options.loss_percent == 100) {
    outage_start_ = TimePoint::min();
    return;
  }
  // Starting in the past gives the first packet the same chance of loss as any other, and a random
  // phase to the steps of the Gilbert model.
  outage_end_ =
      start_time - from_milliseconds(get_mean_outage_ms(options) * random_.draw_real(20, 21));
}

bool OutageProcess::is_down(TimePoint time) {
  while (outage_end_ <= time) {
    outage_start_ = outage_end_ + draw_gap();
    outage_end_ = outage_start_ + draw_outage();
  }
  return outage_start_ <= time;
}

Duration OutageProcess::draw_gap() {
  const double mean_ms = get_mean_outage_ms(options_) * (100 / options_.loss_percent - 1);
  return options_.loss_model == LossModel::kGilbert ? draw_gilbert_steps(mean_ms / kGilbertStepMs)
                                                    : draw_exponential(mean_ms);
}

Duration OutageProcess::draw_outage() {
  if (options_.loss_model == LossModel::kGilbert) {
    return draw_gilbert_steps(options_.burst_packets);
  }
  return std::min(draw_exponential(options_.outage_mean_ms),
                  from_milliseconds(options_.outage_max_ms));
}

Duration OutageProcess::draw_exponential(double mean_ms) {
  return from_milliseconds(std::min(-mean_ms * std::log1p(-random_.draw_real()), kMaxIntervalMs));
}

// A state that is left with a fixed probability per step lasts a geometric number of steps. A mean
// below one step, which very high loss needs, is reached by skipping the state at times.
Duration OutageProcess::draw_gilbert_steps(double mean_step_count) {
  const double step_count =
      mean_step_count <= 1
          ? static_cast<double>(random_.draw_bool(mean_step_count))
          : 1 + std::floor(std::log1p(-random_.draw_real()) / std::log1p(-1 / mean_step_count));
  return from_milliseconds(std::min(step_count * kGilbertStepMs, kMaxIntervalMs));
}

Bottleneck::Bottleneck(double kbit_s, double queue_ms)
    : bytes_per_second_(kbit_s * 1000 / 8),
      queue_capacity_bytes_(bytes_per_second_ * queue_ms / 1000) {}

Bottleneck::Bottleneck(const LinkTrace& trace, double queue_ms, double start_offset_share,
                       TimePoint start_time)
    : Bottleneck(static_cast<double>(trace.size() * kTraceOpportunityBytes * 8) / trace.back(),
                 queue_ms) {
  trace_ = &trace;
  trace_start_time_ = start_time - from_milliseconds(start_offset_share * trace.back());
}

std::optional<TimePoint> Bottleneck::enqueue(std::size_t packet_size, TimePoint time) {
  return trace_ == nullptr ? enqueue_at_fixed_rate(packet_size, time)
                           : enqueue_on_trace(packet_size, time);
}

double Bottleneck::get_capacity(TimePoint start_time, TimePoint end_time) const {
  if (trace_ == nullptr) {
    return to_seconds(end_time - start_time) * bytes_per_second_;
  }
  return static_cast<double>(
      (count_opportunities_before(end_time) - count_opportunities_before(start_time)) *
      kTraceOpportunityBytes);
}

// In both modes an empty queue takes a packet of any size.
std::optional<TimePoint> Bottleneck::enqueue_at_fixed_rate(std::size_t packet_size,
                                                           TimePoint time) {
  const auto size = static_cast<double>(packet_size);
  if (idle_time_ > time &&
      to_seconds(idle_time_ - time) * bytes_per_second_ + size > queue_capacity_bytes_) {
    return std::nullopt;
  }
  idle_time_ = std::max(idle_time_, time) + from_seconds(size / bytes_per_second_);
  return idle_time_;
}

std::optional<TimePoint> Bottleneck::enqueue_on_trace(std::size_t packet_size, TimePoint time) {
  const std::uint64_t past_bytes = count_opportunities_before(time) * kTraceOpportunityBytes;
  used_trace_bytes_ = std::max(used_trace_bytes_, past_bytes);
  const std::uint64_t queued_bytes = used_trace_bytes_ - past_bytes;
  if (queued_bytes > 0 && static_cast<double>(queued_bytes + packet_size) > queue_capacity_bytes_) {
    return std::nullopt;
  }
  used_trace_bytes_ += packet_size;
  const std::uint64_t opportunity = (used_trace_bytes_ - 1) / kTraceOpportunityBytes;
  const std::uint64_t time_ms =
      opportunity / trace_->size() * trace_->back() + (*trace_)[opportunity % trace_->size()];
  return trace_start_time_ + std::chrono::milliseconds(time_ms);
}

std::uint64_t Bottleneck::count_opportunities_before(TimePoint time) const {
  const std::int64_t last_past_ms =
      std::chrono::ceil<std::chrono::milliseconds>(time - trace_start_time_).count() - 1;
  if (last_past_ms < 0) {
    return 0;
  }
  const auto past_ms = static_cast<std::uint64_t>(last_past_ms);
  const auto next = std::ranges::upper_bound(*trace_, past_ms % trace_->back());
  return past_ms / trace_->back() * trace_->size() +
         static_cast<std::uint64_t>(next - trace_->begin());
}

LinkDirection::LinkDirection(const LinkOptions& options, Kind kind, std::uint64_t path_seed,
                             std::uint64_t packet_seed, TimePoint start_time)
    : options_(options),
      random_(packet_seed),
      outages_(options, path_seed, start_time),
      bottleneck_(create_bottleneck(options, kind, path_seed, start_time)),
      last_send_time_(start_time),
      last_ordered_arrival_time_(start_time) {}

LinkDirection::ArrivalTimes LinkDirection::transmit(std::size_t packet_size, TimePoint send_time) {
  last_send_time_ = std::max(last_send_time_, send_time);
  if (packet_size > options_.mtu || is_lost(last_send_time_)) {
    return {kNever, kNever};
  }
  const std::optional<TimePoint> exit_time = bottleneck_.enqueue(packet_size, last_send_time_);
  if (!exit_time) {
    return {kNever, kNever};
  }
  const double delay_ms = options_.rtt_ms / 2 + random_.draw_real(0, options_.jitter_ms);
  last_ordered_arrival_time_ =
      std::max(last_ordered_arrival_time_, *exit_time + from_milliseconds(delay_ms));
  TimePoint arrival_time = last_ordered_arrival_time_;
  if (random_.draw_bool(options_.reorder_percent / 100)) {
    arrival_time += from_milliseconds(random_.draw_real(kMinReorderDelayMs, kMaxReorderDelayMs));
  }
  const bool is_duplicated = random_.draw_bool(options_.duplicate_percent / 100);
  return {arrival_time, is_duplicated ? arrival_time : kNever};
}

void LinkDirection::add_blackout(TimePoint start_time, TimePoint end_time) {
  blackouts_.emplace_back(start_time, end_time);
}

bool LinkDirection::is_lost(TimePoint time) {
  std::erase_if(blackouts_, [&](const auto& blackout) { return blackout.second <= time; });
  if (std::ranges::any_of(blackouts_,
                          [&](const auto& blackout) { return blackout.first <= time; })) {
    return true;
  }
  return has_outages(options_) ? outages_.is_down(time)
                               : random_.draw_bool(options_.loss_percent / 100);
}

}  // namespace tickwire
