// Chooses the time that each frame draws. See journal/prediction-and-interpolation.md.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "common/prefetch.h"
#include "tickwire/input.h"

namespace tickwire {

// A RenderFrame by the ticks of its views.
struct RenderTime {
  Tick from_tick = 0;
  Tick to_tick = 0;
  float fraction = 0;

  [[nodiscard]] double get_render_tick() const {
    return static_cast<double>(from_tick) + fraction * static_cast<double>(to_tick - from_tick);
  }
  [[nodiscard]] ViewTime get_view_time() const {
    return {from_tick, to_tick,
            static_cast<std::uint8_t>(std::clamp(fraction * 256, 0.0F, 255.0F))};
  }
};

// All times are fractional ticks. `arriving_tick` is the tick whose view would arrive now on a path
// without jitter or loss; the drawn time follows it at an adaptive delay.
class Interpolator {
 public:
  // `coverage` is the share of views that should arrive before they are needed.
  Interpolator(double coverage, double max_delay_ticks);

  void record_view(Tick tick, double arriving_tick);
  // `ticks` are those of the retained views: not empty, and in ascending order. `local_tick` is
  // the client's own clock, in ticks since any fixed time.
  [[nodiscard]] RenderTime select_frame(std::span<const Tick> ticks, double arriving_tick,
                                        double local_tick);

  void prefetch() const {
    prefetch_object(required_delays_[sample_count_ % required_delays_.size()]);
  }

  [[nodiscard]] double get_delay_ticks() const { return delay_ticks_; }
  // Returns the time of the last frame, or 0.
  [[nodiscard]] double get_render_tick() const { return render_tick_; }
  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }
  [[nodiscard]] std::uint64_t get_starved_frame_count() const { return starved_frame_count_; }

 private:
  void update_target_delay();

  double coverage_;
  double max_delay_ticks_;
  double target_delay_ticks_;
  double delay_ticks_;
  // For each recent view, the delay at which it would just have been in time. A ring.
  std::vector<float> required_delays_;
  std::vector<float> sorting_buffer_;
  std::size_t sample_count_ = 0;
  std::optional<Tick> newest_tick_;
  std::optional<double> last_arriving_tick_;
  double last_local_tick_ = 0;
  double render_tick_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint64_t starved_frame_count_ = 0;
};

}  // namespace tickwire
