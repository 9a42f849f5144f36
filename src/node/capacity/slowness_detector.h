// Decides from round trip samples whether a worker is much slower than its peers.
// journal/slow-machines.md has the measurements behind the constants.
#pragma once

#include "common/time.h"

namespace tickwire {

// A cumulative sum test: a large excess is detected within a few samples and a small one later,
// and a single pause, however long, is not. Only the excess over the peers counts, so a network
// that is equally slow everywhere makes no worker slow.
class SlownessDetector {
 public:
  // `latency` is this worker's sample, and `peer_latency` the latest one of a peer.
  void add_sample(Duration latency, Duration peer_latency, TimePoint now);
  void halve_evidence() { evidence_ /= 2; }

  [[nodiscard]] bool is_slow(TimePoint now) const;
  // Stays true for a while after `is_slow`, so that a worker that has recovered by handing matches
  // over does not take the same load again.
  [[nodiscard]] bool was_slow_recently(TimePoint now) const;
  // True while the latest samples suggest slowness, and more are needed soon.
  [[nodiscard]] bool has_evidence() const { return evidence_ > 0; }

 private:
  double evidence_ = 0;  // In units of the latency limit.
  Duration mean_peer_latency_{};
  int sample_count_ = 0;  // Up to the length of the mean.
  TimePoint sample_time_ = TimePoint::min();
  TimePoint slow_time_ = TimePoint::min();  // Of the last sample with enough evidence.
};

}  // namespace tickwire
