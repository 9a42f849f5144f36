#include "node/capacity/slowness_detector.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

// The latency limit is 1.5 times the peers' latency, plus this margin.
constexpr Duration kLatencyMargin = 3ms;
constexpr int kPeerMeanSampleCount = 32;
// In units of the latency limit. A worker is slow after seven samples at the earliest, and
// recovers within five samples of no latency.
constexpr double kMaxSampleEvidence = 3;
constexpr double kSlowEvidence = 20;
constexpr double kMaxEvidence = 24;
// Without samples for this long, the evidence is outdated.
constexpr Duration kEvidenceLifetime = 1s;
constexpr Duration kSlownessMemory = 15s;

}  // namespace

void SlownessDetector::add_sample(Duration latency, Duration peer_latency, TimePoint now) {
  if (std::exchange(sample_time_, now) < now - kEvidenceLifetime) {
    evidence_ = 0;
  }
  sample_count_ = std::min(sample_count_ + 1, kPeerMeanSampleCount);
  mean_peer_latency_ += (peer_latency - mean_peer_latency_) / sample_count_;
  // The mean alone would lag when the whole network becomes slow at once.
  const Duration reference = std::max(mean_peer_latency_, peer_latency);
  const Duration limit = reference * 3 / 2 + kLatencyMargin;
  const double excess = std::min(to_seconds(latency) / to_seconds(limit) - 1, kMaxSampleEvidence);
  evidence_ = std::clamp(evidence_ + excess, 0.0, kMaxEvidence);
  if (evidence_ >= kSlowEvidence) {
    slow_time_ = now;
  }
}

bool SlownessDetector::is_slow(TimePoint now) const {
  return evidence_ >= kSlowEvidence && sample_time_ >= now - kEvidenceLifetime;
}

bool SlownessDetector::was_slow_recently(TimePoint now) const {
  return slow_time_ >= now - kSlownessMemory;
}

}  // namespace tickwire
