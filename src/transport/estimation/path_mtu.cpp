#include "transport/estimation/path_mtu.h"

#include <functional>

namespace tickwire {
namespace {

// After an outage, the datagrams in flight usually disprove a black hole within this time.
constexpr Duration kConfirmationDelay = 100ms;
constexpr Duration kSmallProbeInterval = 250ms;
// A datagram that fits an MTU of 576 bytes serves as a small probe: its size cannot cause its loss.
constexpr std::size_t kMaxSmallProbeBytes = 548;
// The numbers of failed probes that lower a size above the base to the base, that lower the base to
// the minimum, and that end the session. Size-independent loss fails at most half of the counted
// probes.
constexpr int kLargeSizeFailureCount = 1;
constexpr int kBaseSizeFailureCount = 2;
constexpr int kMinSizeFailureCount = 24;
// The pauses after consecutive failures of a larger probe. The last is RFC 8899's raise timer.
constexpr auto kSearchPauses = std::to_array<Duration>({250ms, 1s, 4s, 16s, 64s, 600s});

// Returns how far `report` is past packet `number`, which is negative for a later packet.
int get_report_distance(const LinkReport& report, std::uint16_t number) {
  return static_cast<std::int16_t>(report.packet_number - number);
}

bool has_arrived(const LinkReport& report, std::uint16_t number) {
  const int distance = get_report_distance(report, number);
  return distance == 0 || (distance > 0 && distance <= kReceivedMaskBits &&
                           ((report.received_mask >> (distance - 1)) & 1) != 0);
}

}  // namespace

bool PathMtu::is_below_minimum() const {
  return confirmation_failure_count_ >= kMinSizeFailureCount;
}

void PathMtu::record_send(PacketNumber number, std::size_t size, TimePoint now) {
  if (size <= kMaxSmallProbeBytes) {
    small_probe_time_ = now + kSmallProbeInterval;
    return;
  }
  has_large_payloads_ = has_large_payloads_ || 2 * size > kDatagramSizes[size_index_];
  const SentDatagram sent{static_cast<std::uint16_t>(number), static_cast<std::uint16_t>(size),
                          to_report_time(now)};
  // A snapshot's shards have one size and are lost together in an outage, so only one is logged.
  if (log_count_ == kLogCapacity ||
      (log_count_ > 0 && get_log_entry(log_count_ - 1U).time == sent.time &&
       get_log_entry(log_count_ - 1U).size >= sent.size)) {
    return;
  }
  log_[(log_start_ + log_count_++) % kLogCapacity] = sent;
}

void PathMtu::handle_report(const LinkReport& report, Duration round_trip_time,
                            TimePoint receive_time) {
  if (search_time_ == kNever) {
    search_time_ = receive_time;
  }
  while (log_count_ > 0 && get_report_distance(report, get_log_entry(0).number) >= 0) {
    if (const SentDatagram& sent = get_log_entry(0); has_arrived(report, sent.number)) {
      record_arrival(sent.size);
    } else {
      record_loss(sent.size, receive_time);
    }
    log_start_ = (log_start_ + 1) % kLogCapacity;
    --log_count_;
  }
  // If the path drops every datagram of the current size, no later packet reveals the losses.
  is_overdue_ = log_count_ >= kBlackHoleLossCount && round_trip_time > 0s &&
                get_log_entry_age(kBlackHoleLossCount - 1, receive_time) > round_trip_time;
  if (probe_ && get_report_distance(report, probe_->number) >= 0) {
    resolve_probe(report, receive_time);
  }
}

Duration PathMtu::get_log_entry_age(std::size_t offset, TimePoint now) const {
  // A report can be older than the entry, because it has waited in the socket.
  return static_cast<std::int16_t>(to_report_time(now) - get_log_entry(offset).time) *
         kReportTimeUnit;
}

void PathMtu::record_arrival(std::size_t size) {
  has_large_arrival_ = has_large_arrival_ || size > kDatagramSizes[kBaseIndex - 1];
  std::ranges::replace_if(lost_sizes_, [&](std::size_t lost_size) { return lost_size <= size; }, 0);
  if (!has_black_hole()) {
    confirmation_failure_count_ = 0;
  }
}

void PathMtu::record_loss(std::uint16_t size, TimePoint now) {
  if (size > kDatagramSizes[size_index_] || size <= lost_sizes_.back()) {
    return;
  }
  if (!has_black_hole()) {
    confirmation_time_ = now + kConfirmationDelay;
  }
  lost_sizes_.back() = size;
  std::ranges::sort(lost_sizes_, std::greater());
}

void PathMtu::resolve_probe(const LinkReport& report, TimePoint now) {
  const Probe probe = *probe_;
  probe_.reset();
  if (has_arrived(report, probe.number)) {
    record_arrival(kDatagramSizes[probe.size_index]);
    if (probe.size_index > size_index_) {
      set_size_index(probe.size_index);
    }
    return;
  }
  // The probe's loss indicates a size limit only if the small datagram after it has arrived.
  const bool is_size_refused = has_arrived(report, probe.number + 1);
  if (probe.size_index > size_index_) {
    search_time_ = now + kSearchPauses[search_failure_count_];
    if (is_size_refused && !std::exchange(probes_maximum_, false) &&
        search_failure_count_ + 1U < kSearchPauses.size()) {
      ++search_failure_count_;
    }
    return;
  }
  confirmation_time_ = now + kConfirmationDelay;
  if (!is_size_refused || !has_black_hole() || is_below_minimum()) {
    return;
  }
  const bool is_large = size_index_ > kBaseIndex;
  if (++confirmation_failure_count_ >=
          (is_large ? kLargeSizeFailureCount : kBaseSizeFailureCount) &&
      size_index_ > 0) {
    set_size_index(is_large ? kBaseIndex : 0);
    probes_maximum_ = is_large;
    search_time_ = now;
  }
}

void PathMtu::set_size_index(std::uint8_t size_index) {
  size_index_ = size_index;
  search_failure_count_ = 0;
  confirmation_failure_count_ = 0;
  lost_sizes_ = {};
}

std::uint8_t PathMtu::choose_probe_index() const {
  if (has_black_hole()) {
    return size_index_;
  }
  return probes_maximum_ ? kMaxIndex : size_index_ + 1;
}

std::size_t PathMtu::get_due_probe_size(bool has_room, TimePoint now) const {
  if (probe_) {
    return 0;
  }
  const bool is_due =
      has_black_hole()
          ? now >= confirmation_time_
          : size_index_ < kMaxIndex && now >= search_time_ && !is_overdue_ &&
                ((has_room && has_large_payloads_) || choose_probe_index() <= kBaseIndex);
  return is_due ? kDatagramSizes[choose_probe_index()] : 0;
}

void PathMtu::record_probe(PacketNumber number) {
  probe_ = {static_cast<std::uint16_t>(number), choose_probe_index()};
  has_large_payloads_ = false;
}

bool PathMtu::take_small_probe(Duration round_trip_time, TimePoint now) {
  if (log_count_ == 0 || now < small_probe_time_ ||
      get_log_entry_age(0, now) < round_trip_time + kSmallProbeInterval) {
    return false;
  }
  small_probe_time_ = now + kSmallProbeInterval;
  return true;
}

void PathMtu::assume_size_index(std::size_t size_index) {
  *this = {};
  size_index_ = static_cast<std::uint8_t>(size_index);
  has_large_arrival_ = true;
}

}  // namespace tickwire
