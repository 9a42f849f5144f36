#include "client/view/interpolator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickwire {
namespace {

constexpr std::size_t kWindowViewCount = 512;
constexpr std::size_t kViewsPerUpdate = 16;
// Covers one lost view and half a tick of jitter.
constexpr double kInitialDelayTicks = 2.5;
// How much slower and faster than real time the drawn time may run while the delay changes.
constexpr double kMaxSlowdown = 0.1;
constexpr double kMaxSpeedup = 0.05;

}  // namespace

Interpolator::Interpolator(double coverage, double max_delay_ticks)
    : coverage_(coverage),
      max_delay_ticks_(max_delay_ticks),
      target_delay_ticks_(std::min(kInitialDelayTicks, max_delay_ticks)),
      delay_ticks_(target_delay_ticks_),
      required_delays_(kWindowViewCount) {}

void Interpolator::record_view(Tick tick, double arriving_tick) {
  // One sample per view, not per frame: a failover is then a single outlier, and does not raise the
  // delay for the seconds that follow.
  if (newest_tick_) {
    required_delays_[sample_count_++ % kWindowViewCount] =
        static_cast<float>(arriving_tick - static_cast<double>(*newest_tick_));
    if (sample_count_ % kViewsPerUpdate == 0) {
      update_target_delay();
    }
  }
  newest_tick_ = tick;
}

void Interpolator::update_target_delay() {
  const std::size_t count = std::min(sample_count_, kWindowViewCount);
  sorting_buffer_.assign(required_delays_.data(), required_delays_.data() + count);
  const auto quantile = sorting_buffer_.begin() +
                        static_cast<std::ptrdiff_t>(coverage_ * static_cast<double>(count - 1));
  std::ranges::nth_element(sorting_buffer_, quantile);
  target_delay_ticks_ = std::clamp(double{*quantile}, 0.0, max_delay_ticks_);
}

RenderTime Interpolator::select_frame(std::span<const Tick> ticks, double arriving_tick,
                                      double local_tick) {
  const double elapsed = std::max(0.0, arriving_tick - last_arriving_tick_.value_or(arriving_tick));
  last_arriving_tick_ = arriving_tick;
  // A correction of the server's estimated clock uses up part of either limit.
  const double local_elapsed =
      std::max(0.0, local_tick - std::exchange(last_local_tick_, local_tick));
  const double min_change =
      std::clamp(elapsed - (1 + kMaxSpeedup) * local_elapsed, -kMaxSpeedup * elapsed, 0.0);
  const double max_change =
      std::clamp(elapsed - (1 - kMaxSlowdown) * local_elapsed, 0.0, kMaxSlowdown * elapsed);
  delay_ticks_ += std::clamp(target_delay_ticks_ - delay_ticks_, min_change, max_change);

  const double desired_tick = std::max(arriving_tick - delay_ticks_, render_tick_);
  auto next = ticks.end();
  while (next - 1 != ticks.begin() && static_cast<double>(*(next - 1)) > desired_tick) {
    --next;
  }
  const Tick from = *(next - 1);
  render_tick_ =
      std::clamp(desired_tick, static_cast<double>(from), static_cast<double>(ticks.back()));
  ++frame_count_;
  starved_frame_count_ += desired_tick > render_tick_ ? 1 : 0;

  if (next == ticks.end()) {
    return {from, from, 0};
  }
  const double fraction =
      (render_tick_ - static_cast<double>(from)) / static_cast<double>(*next - from);
  return {from, *next, static_cast<float>(fraction)};
}

}  // namespace tickwire
