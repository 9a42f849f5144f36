// Measures one client's downlink from the reports in its datagrams.
#pragma once

#include <array>
#include <optional>

#include "common/prefetch.h"
#include "transport/client_message.h"
#include "transport/estimation/link_state.h"
#include "transport/estimation/stall_detector.h"

namespace tickwire {

// Shard loss rates above which a link's queue is taken to overflow, and to hold only one datagram.
inline constexpr double kOverflowLossRate = 0.15;
inline constexpr double kSevereOverflowLossRate = 0.4;

// What the link did during about 100 ms of the client's time.
struct LinkSample {
  Duration duration{};  // Longer if nothing arrived for a while.
  // The least delay above the link's base delay: jitter and reordering do not raise it.
  Duration queue_delay{};
  // The noise of `queue_delay`: the mean difference between the delays of consecutive reports.
  Duration jitter{};
  // In bytes per second. The second is the link's capacity only if there was a queue.
  double send_rate = 0;
  double delivery_rate = 0;
  // LinkReport::burst_rate, in bytes per second. It is the capacity of a plain bottleneck, but
  // jitter lowers it and a traffic shaper raises it.
  double burst_rate = 0;
  double mean_datagram_size = 0;
  bool has_truncation = false;  // A report had LinkReport::is_truncating.
};

// A false report can distort only the estimates of the client that sent it.
class LinkEstimator {
 public:
  // The size of the last member, of which each call touches only a few entries.
  static constexpr std::size_t kSentLogBytes = 2048;

  explicit LinkEstimator(int tick_rate = 60);

  // Call for every packet number in turn. `size` includes the IP and UDP headers.
  void record_send(PacketNumber number, std::size_t size, TimePoint now) {
    newest_sent_ = number;
    sent_byte_count_ += size;
    sent_[number % kSentPacketCount] = {to_report_time(now),
                                        static_cast<std::uint16_t>(sent_byte_count_ / kByteUnit)};
    unreported_since_ = std::min(unreported_since_, now);
  }
  // Returns a sample if `report` completes one. Ignores a report of a datagram that was not sent.
  std::optional<LinkSample> handle_report(const LinkReport& report, TimePoint receive_time);
  // Forgets the datagrams in flight, the base delay and the stalls, for a new path or a new term.
  void restart();
  // Prefetches the entries of the sent log that the next report and the next send are likely to
  // use.
  void prefetch_sent_log() const {
    prefetch_bytes(&get_sent(newest_reported_), 1);
    prefetch_bytes(&get_sent(newest_reported_ + 4), 1);
    prefetch_bytes(&get_sent(newest_sent_ + 1), 1);
  }
  void prefetch_round_trip_time() const { prefetch_object(round_trip_time_); }
  // Tells whether the link carries all that the server wants to send.
  void set_has_spare_capacity(bool has_room) { has_spare_capacity_ = has_room; }
  // Sets the usual capacity of the link in bytes per second, or 0 if it is unknown.
  void set_capacity(double capacity) { capacity_ = capacity; }
  // Tells whether the path repeats a lost datagram, and holds the later ones back, as TCP does.
  void set_retransmitting(bool is_retransmitting) { is_retransmitting_ = is_retransmitting; }
  // Takes the delay of the last sample for the base delay: the path has become longer.
  void rebase();

  // Returns when a bottleneck of `rate` bytes per second will have passed all that has been sent,
  // on the server's clock. If `has_queue`, the last reported datagram's extra delay was spent
  // there.
  [[nodiscard]] TimePoint predict_idle_time(double rate, bool has_queue) const;
  // Leaves the fields of the send budget and of the sender at their defaults. The client
  // reports up to `report_delay` later than it would with a datagram in each tick.
  [[nodiscard]] LinkState get_state(TimePoint now, Duration report_delay = {}) const;
  // True if the path retransmits, and the bytes without a report would take far more than a round
  // trip at `rate`.
  [[nodiscard]] bool is_window_full(double rate) const;
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  [[nodiscard]] PacketNumber get_reported_packet() const { return newest_reported_; }
  // Returns when the newest reported datagram was sent, or nullopt if there has been no report.
  [[nodiscard]] std::optional<TimePoint> get_reported_send_time() const {
    return previous_report_ ? std::optional(previous_send_time_) : std::nullopt;
  }
  [[nodiscard]] double get_shard_loss_rate() const { return shard_loss_rate_; }

 private:
  // Both wrap. Small, because a worker cycles through thousands of these rings in each tick.
  struct SentPacket {
    std::uint16_t time = 0;        // In kReportTimeUnit.
    std::uint16_t byte_count = 0;  // Of all datagrams up to this one, in kByteUnit.
  };
  // Accumulates the reports of one LinkSample.
  struct Interval {
    Duration duration{};
    Duration send_duration{};
    Duration min_delay = Duration::max();
    Duration min_link_delay = Duration::max();  // Without the time in the client's socket.
    std::size_t sent_bytes = 0;
    std::size_t sent_count = 0;
    std::size_t received_count = 0;
    bool has_truncation = false;
  };
  static constexpr std::size_t kSentPacketCount = kSentLogBytes / sizeof(SentPacket);
  static constexpr std::size_t kByteUnit = 16;

  [[nodiscard]] const SentPacket& get_sent(PacketNumber number) const {
    return sent_[number % kSentPacketCount];
  }
  // Returns the bytes that were sent after `earlier`, up to and including `later`.
  static std::size_t count_bytes(const SentPacket& earlier, const SentPacket& later);
  [[nodiscard]] Duration get_flight_time(TimePoint now) const;
  [[nodiscard]] Duration get_silence(TimePoint now) const;
  [[nodiscard]] LinkFlow classify_flow(const LinkState& state) const;
  [[nodiscard]] bool is_interrupted(TimePoint now) const;
  void detect_interruption(Duration reported_silence, TimePoint receive_time);
  void update_round_trip_time(Duration sample);
  // The reported datagram has waited for at most `read_delay` in the client's socket.
  void add_to_interval(const LinkReport& report, PacketNumber number, Duration read_delay);
  void update_base_delay();
  LinkSample finish_interval();

  PacketNumber newest_sent_ = 0;
  PacketNumber newest_reported_ = 0;
  std::uint64_t sent_byte_count_ = 0;
  TimePoint unreported_since_ = kNever;  // When the oldest burst without a report was sent.

  std::optional<LinkReport> previous_report_;
  SentPacket previous_sent_;
  TimePoint previous_send_time_;
  StallDetector stalls_;
  // Both are of the last report of `newest_reported_`.
  Duration hold_time_{};
  Duration reported_silence_{};  // For which a datagram was overdue at the client.
  TimePoint progress_time_;      // When a report of the client's last arrival would have come.
  TimePoint interruption_end_time_ = TimePoint::min();
  Interval interval_;
  Duration delay_{};  // One way, plus an unknown constant.
  bool has_spare_capacity_ = true;
  bool is_retransmitting_ = false;
  double capacity_ = 0;
  Duration sample_delay_{};
  Duration level_delay_{};  // The first of the latest samples whose delays are about equal.
  Duration level_duration_{};
  Duration base_delay_ = Duration::max();
  Duration round_trip_time_{};
  Duration polling_error_;  // How much longer than at 60 ticks/s a datagram can lie unread.
  Duration base_round_trip_time_{};  // Without the downlink's queue.
  Duration jitter_{};
  double loss_rate_ = 0;
  double shard_loss_rate_ = 0;
  std::array<SentPacket, kSentPacketCount> sent_{};
};

}  // namespace tickwire
