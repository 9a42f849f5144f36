#include "transport/estimation/link_estimator.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kSampleDuration = 100ms;
// The silences after which a link gets less: one that loses datagrams, and one that stalls.
constexpr Duration kOutageSilence = 200ms;
constexpr Duration kStallSilence = 25ms;
// After these silences the link counts as down, since further deltas would only grow. Chained
// deltas grow more slowly.
constexpr Duration kSteadyDownSilence = 1s;
constexpr Duration kVariableDownSilence = 2s;
// Most of what the interval between reports adds to the round trip. A false backlog skips a few
// snapshots, and a late one adds to the queue that a stall holds back.
constexpr Duration kBacklogThreshold = 14ms;
// A link is interrupted if the client reports that nothing has arrived for the first duration, or
// if nothing is known to have arrived for the second.
constexpr Duration kReportedInterruption = 260ms;
constexpr Duration kUnreportedInterruption = 300ms;
// A shorter silence of the client is not remembered as an interruption.
constexpr Duration kLongInterruption = 400ms;
// The minimum rate applies again a second after an interruption, whose end the server learns late.
constexpr Duration kInterruptionMemory = 600ms;
// To follow clock drift, the base delay rises by the time that passes over one of these divisors.
// The fast rise would also absorb a standing queue, so it applies only while the link has room.
constexpr int kSlowRiseDivisor = 4096;
constexpr int kFastRiseDivisor = 128;
// A link that delivers less than this share of its usual capacity has become slower.
constexpr double kCapacityDropShare = 0.7;
constexpr Duration kMinLevelQueueDelay = 20ms;
constexpr Duration kLevelTolerance = 10ms;
constexpr Duration kMaxLevelQueueDuration = 1s;
// A retransmitting path drops nothing, and a proxy on it can buffer many seconds of snapshots. So
// the bytes in flight are limited to a round trip and this time.
constexpr Duration kWindowMargin = 200ms;

// Returns the time from `earlier` to `later`, which are in kReportTimeUnit and wrap after 16 s.
Duration get_elapsed(std::uint16_t earlier, std::uint16_t later) {
  return static_cast<std::uint16_t>(later - earlier) * kReportTimeUnit;
}

}  // namespace

// A client that takes the time of arrival when it polls overstates the delay of even its newest
// datagram by up to a tick. The stall detector's thresholds allow for that at 60 ticks/s.
LinkEstimator::LinkEstimator(int tick_rate)
    : polling_error_(std::max(get_tick_offset(1, tick_rate) - get_tick_offset(1, 60), 0ns)) {}

std::optional<LinkSample> LinkEstimator::handle_report(const LinkReport& report,
                                                       TimePoint receive_time) {
  shard_loss_rate_ = report.shard_loss_rate / 256.0;
  interval_.has_truncation = interval_.has_truncation || report.is_truncating;
  stalls_.set_overflowing(shard_loss_rate_ > kOverflowLossRate);
  const Duration idle_time = report.idle_time * kIdleTimeUnit;
  const Duration reported_silence = std::min(idle_time, get_silence(receive_time));
  detect_interruption(reported_silence, receive_time);
  progress_time_ = receive_time - idle_time;
  const auto age = static_cast<std::uint16_t>(newest_sent_ - report.packet_number);
  if (age == newest_sent_ - newest_reported_) {
    hold_time_ = report.hold_time * kReportTimeUnit;
    reported_silence_ = reported_silence;
  }
  if (age >= newest_sent_ - newest_reported_ || age >= kSentPacketCount) {
    return std::nullopt;
  }
  const PacketNumber number = newest_sent_ - age;
  const std::uint16_t report_time = to_report_time(receive_time);
  const Duration elapsed = get_elapsed(get_sent(number).time, report_time);
  unreported_since_ = kNever;
  for (PacketNumber next = number + 1; next <= newest_sent_; ++next) {
    if (const Duration gap = get_elapsed(get_sent(number).time, get_sent(next).time); gap > 0s) {
      unreported_since_ = receive_time - elapsed + gap;
      break;
    }
  }
  if (previous_report_) {
    // The next burst had not arrived when the client read, which bounds the wait of this one.
    const Duration send_gap = std::min(unreported_since_, receive_time) - (receive_time - elapsed);
    add_to_interval(report, number, report.is_read_late ? send_gap : 0s);
  } else {
    // The first datagram may be the only one that meets no queue.
    interval_.min_delay = interval_.min_link_delay = delay_;
  }
  if (report.hold_time < 255) {
    update_round_trip_time(std::max(elapsed - report.hold_time * kReportTimeUnit, Duration(1)));
  }
  previous_report_ = report;
  previous_sent_ = get_sent(number);
  previous_send_time_ = receive_time - elapsed;
  newest_reported_ = number;
  hold_time_ = {};
  reported_silence_ = {};
  return interval_.duration >= kSampleDuration ? std::optional(finish_interval()) : std::nullopt;
}

void LinkEstimator::restart() {
  newest_reported_ = newest_sent_;
  unreported_since_ = kNever;
  previous_report_.reset();
  interval_ = {};
  base_delay_ = Duration::max();
  // A standby's few datagrams wait behind the primary's snapshots, which looks like a stall.
  stalls_ = {};
}

void LinkEstimator::rebase() {
  base_delay_ = sample_delay_;
  stalls_.reset_delay();
}

TimePoint LinkEstimator::predict_idle_time(double rate, bool has_queue) const {
  const bool has_delay_sample = base_delay_ != Duration::max();
  TimePoint idle_time =
      previous_send_time_ + (has_queue && has_delay_sample ? delay_ - base_delay_ : 0s);
  for (PacketNumber number = newest_reported_ + 1; number <= newest_sent_; ++number) {
    const SentPacket& sent = get_sent(number);
    const std::size_t size = count_bytes(get_sent(number - 1), sent);
    idle_time =
        std::max(idle_time, previous_send_time_ + get_elapsed(previous_sent_.time, sent.time)) +
        get_transfer_time(size, rate);
  }
  return idle_time;
}

std::size_t LinkEstimator::count_bytes(const SentPacket& earlier, const SentPacket& later) {
  return static_cast<std::uint16_t>(later.byte_count - earlier.byte_count) * kByteUnit;
}

LinkState LinkEstimator::get_state(TimePoint now, Duration report_delay) const {
  LinkState state{
      .kind = stalls_.classify_link(now),
      .has_low_loss = stalls_.has_low_loss(),
      .is_lossless = stalls_.is_lossless(),
      .was_interrupted = is_interrupted(now) || now - kInterruptionMemory < interruption_end_time_,
      .round_trip_time = round_trip_time_,
      .flight_time = get_flight_time(now - report_delay),
      .silence = get_silence(now - report_delay),
      .reported_packet = newest_reported_,
      .loss_rate = loss_rate_,
      .shard_loss_rate = shard_loss_rate_};
  state.flow = classify_flow(state);
  return state;
}

bool LinkEstimator::is_window_full(double rate) const {
  if (!is_retransmitting_ || !previous_report_) {
    return false;
  }
  return newest_sent_ - newest_reported_ >= kSentPacketCount ||
         get_transfer_time(count_bytes(previous_sent_, get_sent(newest_sent_)), rate) >
             base_round_trip_time_ + kWindowMargin;
}

LinkFlow LinkEstimator::classify_flow(const LinkState& state) const {
  const bool is_steady = state.kind == LinkKind::kSteady;
  if (state.silence > (is_steady ? kSteadyDownSilence : kVariableDownSilence)) {
    return LinkFlow::kDown;
  }
  if (state.silence > (is_steady ? kOutageSilence : kStallSilence)) {
    return LinkFlow::kSilent;
  }
  // Unlike the silence, this includes a queue that has stood long enough to raise the round trip.
  return !is_steady && state.flight_time > base_round_trip_time_ + kBacklogThreshold
             ? LinkFlow::kBacklogged
             : LinkFlow::kClear;
}

bool LinkEstimator::is_interrupted(TimePoint now) const {
  return std::min(now - progress_time_, get_silence(now)) > kUnreportedInterruption;
}

Duration LinkEstimator::get_flight_time(TimePoint now) const {
  return now - std::min(unreported_since_, now);
}

Duration LinkEstimator::get_silence(TimePoint now) const {
  const Duration expected = round_trip_time_ > 0s ? round_trip_time_ : kInitialRoundTripTime;
  return std::max(get_flight_time(now) - expected, Duration{});
}

void LinkEstimator::detect_interruption(Duration reported_silence, TimePoint receive_time) {
  if (reported_silence > kReportedInterruption ||
      (is_interrupted(receive_time) && receive_time - progress_time_ > kLongInterruption)) {
    interruption_end_time_ = receive_time;
  }
}

void LinkEstimator::update_round_trip_time(Duration sample) {
  const Duration base_sample = sample - (delay_ - std::min(delay_, base_delay_));
  base_round_trip_time_ += (base_sample - base_round_trip_time_) / (round_trip_time_ == 0s ? 1 : 8);
  // Rises slowly, so that one stall of the link does not hide the next from `get_silence`.
  const Duration error = sample - round_trip_time_;
  round_trip_time_ += round_trip_time_ == 0s ? error : std::min<Duration>(error, 30ms) / 8;
}

void LinkEstimator::add_to_interval(const LinkReport& report, PacketNumber number,
                                    Duration read_delay) {
  const SentPacket& sent = get_sent(number);
  const Duration receive_gap = get_elapsed(previous_report_->receive_time, report.receive_time);
  const Duration send_gap = get_elapsed(previous_sent_.time, sent.time);
  const Duration delay_change = receive_gap - send_gap;
  delay_ += delay_change;
  // Waiting behind a large snapshot is no stall.
  const std::size_t byte_count = count_bytes(previous_sent_, sent);
  const Duration busy_time =
      report.burst_rate == 0 ? 0s
                             : get_transfer_time(byte_count, report.burst_rate * kBurstRateUnit);
  // One retransmission leaves no queue, so fewer snapshots would not shorten it.
  const Duration retransmission_time = is_retransmitting_ ? 3 * base_round_trip_time_ / 2 : 0s;
  stalls_.record_delay(delay_,
                       std::min(delay_change, receive_gap - busy_time) - retransmission_time,
                       hold_time_, previous_send_time_ + send_gap);
  jitter_ += (std::min<Duration>(std::chrono::abs(delay_change), 30ms) - jitter_) / 32;

  interval_.duration += receive_gap;
  interval_.send_duration += send_gap;
  interval_.min_delay = std::min(interval_.min_delay, delay_);
  interval_.min_link_delay = std::min(interval_.min_link_delay, delay_ - read_delay);
  interval_.sent_bytes += byte_count;
  const std::size_t sent_count = number - newest_reported_;
  std::size_t received_count =
      static_cast<std::uint8_t>(report.received_count - previous_report_->received_count);
  if (report.is_read_late && received_count + 256 <= sent_count) {
    received_count += 256;  // The count has wrapped within one frame of the client.
  }
  interval_.sent_count += sent_count;
  interval_.received_count += received_count;
  stalls_.record_loss(sent_count, received_count, previous_send_time_);
  // A stall that drains between two reports shows no delay step, only a silence without a loss.
  if (received_count >= sent_count) {
    stalls_.record_queue_delay(reported_silence_ - retransmission_time, previous_send_time_);
  }
}

void LinkEstimator::update_base_delay() {
  sample_delay_ = interval_.min_delay;
  const Duration rise =
      interval_.duration / (has_spare_capacity_ ? kFastRiseDivisor : kSlowRiseDivisor);
  base_delay_ = std::min(base_delay_, sample_delay_ - rise) + rise;
  level_duration_ += interval_.duration;
  if (std::chrono::abs(sample_delay_ - level_delay_) > kLevelTolerance) {
    level_delay_ = sample_delay_;
    level_duration_ = {};
  }
  // Only a longer path, or a queue that overflows, keeps its delay level for this long.
  if (level_duration_ > kMaxLevelQueueDuration &&
      sample_delay_ - base_delay_ > kMinLevelQueueDelay && stalls_.has_low_mean_loss()) {
    rebase();
  }
}

LinkSample LinkEstimator::finish_interval() {
  const double received_share =
      static_cast<double>(interval_.received_count) / static_cast<double>(interval_.sent_count);
  loss_rate_ = std::clamp(loss_rate_ + (1 - received_share - loss_rate_) / 16, 0.0, 1.0);
  update_base_delay();
  const auto sent_bytes = static_cast<double>(interval_.sent_bytes);
  const LinkSample sample{
      .duration = interval_.duration,
      .queue_delay = std::max(interval_.min_link_delay - base_delay_, 0ns),
      .jitter = jitter_,
      .send_rate = sent_bytes / to_seconds(std::max(interval_.send_duration, kReportTimeUnit)),
      .delivery_rate = sent_bytes * std::min(received_share, 1.0) / to_seconds(interval_.duration),
      .burst_rate = previous_report_->burst_rate * kBurstRateUnit,
      .mean_datagram_size = sent_bytes / static_cast<double>(interval_.sent_count),
      .has_truncation = interval_.has_truncation};
  // A queue that drains at the usual capacity results from sending too much, and is no stall.
  if (const double capacity = std::max(capacity_, sample.burst_rate);
      capacity == 0 || sample.delivery_rate < kCapacityDropShare * capacity) {
    stalls_.record_queue_delay(sample.queue_delay - polling_error_, previous_send_time_);
  }
  interval_ = {};
  return sample;
}

}  // namespace tickwire
