// The state of the connection: a plot of view age, and the figures of the last second.
#pragma once

#include <deque>

#include "arena/viewer/canvas.h"
#include "tickwire/client.h"

namespace arena {

class NetGraph {
 public:
  // Call once per frame. `time` is in seconds.
  void add_sample(const tickwire::ClientStats& stats, double time);
  void draw(Canvas& canvas) const;

 private:
  struct Sample {
    double time = 0;
    tickwire::ClientStats stats;
  };

  void draw_plot(Canvas& canvas, const Rectangle& area) const;

  std::deque<Sample> samples_;
};

}  // namespace arena
