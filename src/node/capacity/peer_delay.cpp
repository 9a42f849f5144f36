#include "node/capacity/peer_delay.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickwire {
namespace {

constexpr Duration kMinQueueDelay = 8ms;
// The samples that one stall has delayed all arrive at once, and a lost frame delays only one.
constexpr Duration kMinWindowDuration = 30ms;
constexpr int kMinWindowSampleCount = 3;
// The time constant of the decay of a queue's delay, and the time without a sample after which a
// peer's estimate or the slowness score expires.
constexpr Duration kMemoryDuration = 500ms;
// A delay that persists for this long is treated as a longer path, and not as a queue.
constexpr Duration kMaxQueueDuration = 2s;
// The bounds of the time for which `is_congested` stays true after a queue. It quadruples with each
// queue that starts within kMaxCongestionHold of the previous one.
constexpr Duration kMinCongestionHold = 1s;
constexpr Duration kMaxCongestionHold = 60s;

// The latency limit is 1.5 times the peers' latency, plus this margin.
constexpr Duration kLatencyMargin = 3ms;
constexpr int kPeerMeanSampleCount = 32;
// The cap per sample keeps a single pause from reaching kSlowScore, which takes at least seven
// samples.
constexpr double kMaxSampleScore = 3;
constexpr double kSlowScore = 20;
// The bounds of the time for which `was_slow_recently` outlasts the evidence.
constexpr Duration kMinSlownessMemory = 1500ms;
constexpr Duration kSlownessMemory = 15s;

Duration get_latency_limit(Duration peer_latency) { return peer_latency * 3 / 2 + kLatencyMargin; }

}  // namespace

void PeerDelay::add_frame_sample(std::string_view machine, Duration round_trip, Duration read_delay,
                                 TimePoint now) {
  record_answer(machine, now);
  auto entry = peers_.find(machine);
  if (entry == peers_.end()) {
    entry = peers_.emplace(machine, Peer{.last_undelayed_time = now}).first;
  }
  Peer& peer = entry->second;
  peer.sample_time = now;
  if (round_trip < peer.base_round_trip || now - peer.last_undelayed_time > kMaxQueueDuration) {
    peer.base_round_trip = round_trip;
  }
  const Duration delay = round_trip - read_delay - peer.base_round_trip;
  if (delay < kMinQueueDelay) {
    peer.last_undelayed_time = now;
    peer.window_sample_count = 0;
    peer.standing_delay = {};
    is_queue_standing_ = false;
    return;
  }
  if (peer.window_sample_count++ == 0) {
    peer.window_start_time = now;
    peer.window_min_delay = delay;
  }
  peer.window_min_delay = std::min(peer.window_min_delay, delay);
  peer.standing_delay = std::min(peer.standing_delay, delay);
  if (peer.window_sample_count >= kMinWindowSampleCount &&
      now - peer.window_start_time >= kMinWindowDuration) {
    peer.standing_delay = peer.window_min_delay;
    peer.window_sample_count = 0;
    if (const Duration shared_delay = get_shared_delay(); shared_delay > Duration()) {
      record_queue(shared_delay, now);
    }
  }
}

Duration PeerDelay::get_shared_delay() const {
  if (peers_.size() < 2) {
    return {};
  }
  const auto get_delay = [](const auto& entry) { return entry.second.standing_delay; };
  return get_delay(*std::ranges::min_element(peers_, {}, get_delay));
}

void PeerDelay::record_queue(Duration delay, TimePoint now) {
  if (!std::exchange(is_queue_standing_, true)) {
    ++queue_count_;
    congestion_hold_ = queue_time_ > now - kMaxCongestionHold
                           ? std::min(4 * congestion_hold_, kMaxCongestionHold)
                           : kMinCongestionHold;
  }
  peak_queue_delay_ = std::max(delay, get_queue_delay(now));
  queue_time_ = now;
}

void PeerDelay::update(TimePoint now) {
  std::erase_if(
      peers_, [&](const auto& entry) { return entry.second.sample_time < now - kMemoryDuration; });
  if (score_time_ < now - kMemoryDuration) {
    slowness_score_ = 0;
  }
}

Duration PeerDelay::get_queue_delay(TimePoint now) const {
  if (!is_congested(now)) {
    return {};
  }
  return from_seconds(to_seconds(peak_queue_delay_) *
                      std::exp(to_seconds(queue_time_ - now) / to_seconds(kMemoryDuration)));
}

bool PeerDelay::has_queue(TimePoint now) const {
  const TimePoint start_time = now - kMinWindowSampleCount * kMinWindowDuration;
  bool has_recent_sample = false;
  bool has_undelayed_sample = false;
  for (const auto& [machine, peer] : peers_) {
    has_recent_sample |= peer.sample_time > start_time;
    has_undelayed_sample |= peer.last_undelayed_time > start_time;
  }
  return (has_recent_sample && !has_undelayed_sample) || get_queue_delay(now) >= kMinQueueDelay;
}

void PeerDelay::record_answer(std::string_view machine, TimePoint now) {
  if (machine != answering_machine_) {
    answering_machine_ = machine;
    second_answer_time_ = answer_time_;
  }
  answer_time_ = now;
}

// A timeout counts as a sample only while frames are being acknowledged or the machine is known
// to be slow, as on a link that drops a part of its traffic. Complete silence is left to failure
// detection.
void PeerDelay::add_probe_timeout(Duration timeout, TimePoint now) {
  if ((!peers_.empty() || is_persistently_slow(now)) && probe_sample_count_ > 0) {
    update_slowness_score(timeout, now);
  }
}

void PeerDelay::add_probe_sample(Duration latency, Duration peer_latency, TimePoint now) {
  // The peer has become as slow, so the score is from a delay of the whole network.
  if (probe_sample_count_ > 0 &&
      std::min(latency, peer_latency) > get_latency_limit(mean_peer_latency_) &&
      latency <= get_latency_limit(peer_latency)) {
    slowness_score_ = 0;
  }
  probe_sample_count_ = std::min(probe_sample_count_ + 1, kPeerMeanSampleCount);
  mean_peer_latency_ += (peer_latency - mean_peer_latency_) / probe_sample_count_;
  last_peer_latency_ = peer_latency;
  update_slowness_score(latency, now);
}

// A cumulative sum test: a large excess is detected within a few samples, and a small one later.
void PeerDelay::update_slowness_score(Duration latency, TimePoint now) {
  // The mean alone would lag when the whole network becomes slow at once.
  const Duration limit = get_latency_limit(std::max(mean_peer_latency_, last_peer_latency_));
  // A queue adds the same delay to a long path as to a short one.
  const Duration unit = std::min(limit, kMinQueueDelay);
  const double excess =
      std::clamp(to_seconds(latency - limit) / to_seconds(unit), -1.0, kMaxSampleScore);
  score_time_ = now;
  suspicion_start_time_ = slowness_score_ > 0 ? suspicion_start_time_ : now - latency;
  slowness_score_ = std::clamp(slowness_score_ + excess, 0.0, kSlowScore);
  if (is_slow()) {
    mark_slow(now + kSlownessMemory, now);
  }
}

// The mark outlasts a fault by as long as that has lasted, because the other workers may need this
// one's capacity. A fault that returns after the mark has expired gets the longest one.
void PeerDelay::mark_slow(TimePoint max_end_time, TimePoint now) {
  if (!was_slow_recently(now)) {
    slow_start_time_ = slow_end_time_ > now - kSlownessMemory ? now - kSlownessMemory : now;
  }
  mark_time_ = now;
  const TimePoint end_time = now + std::max(now - slow_start_time_, kMinSlownessMemory);
  slow_end_time_ = std::max(slow_end_time_, std::min(end_time, max_end_time));
}

bool PeerDelay::is_suspected() const {
  return slowness_score_ >= kMaxSampleScore && have_two_peers_answered_since(suspicion_start_time_);
}

bool PeerDelay::is_slow() const { return slowness_score_ >= kSlowScore && is_suspected(); }

void PeerDelay::record_handover() { slowness_score_ /= 2; }

void PeerDelay::record_takeover(TimePoint now) {
  takeover_time_ = now;
  mark_slow(now + kSlownessMemory, now);
}

void PeerDelay::record_stall(TimePoint now) {
  if (takeover_time_ > now - kSlownessMemory) {
    mark_slow(takeover_time_ + kSlownessMemory, now);
  }
}

void PeerDelay::record_long_stall(TimePoint now) {
  if (std::exchange(long_stall_time_, now) > now - kSlownessMemory) {
    mark_slow(now + kSlownessMemory, now);
  }
}

void PeerDelay::record_long_stall_once(TimePoint start_time, TimePoint now) {
  if (long_stall_time_ < start_time) {
    record_long_stall(now);
  }
}

bool PeerDelay::needs_observation(TimePoint now) const {
  return was_slow_recently(now) || long_stall_time_ > now - kSlownessMemory;
}

bool PeerDelay::is_persistently_slow(TimePoint now) const {
  return slow_end_time_ > now + kMinSlownessMemory;
}

bool PeerDelay::was_slow_just_now(TimePoint now) const {
  return mark_time_ >= now - kMinSlownessMemory;
}

bool PeerDelay::was_slow_recently(TimePoint now) const { return now <= slow_end_time_; }

}  // namespace tickwire
