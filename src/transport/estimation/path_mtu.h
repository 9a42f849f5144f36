// Finds the largest datagram that reaches one client (RFC 8899). The size rises only after a padded
// probe has arrived, and falls as soon as large datagrams stop arriving. ICMP is not used.
// journal/path-mtu.md has the measurements.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "transport/client_message.h"
#include "transport/packet_cipher.h"

namespace tickwire {

// The UDP payload sizes that a path can have. Those above the base fit the IP MTUs of common
// tunnels: 1,280 with IPv4; 1,360 with IPv4 and 1,380 with IPv6; 1,400 and 1,420; 1,460 and 1,480.
inline constexpr auto kDatagramSizes = std::to_array<std::uint16_t>(
    {kMinDatagramBytes, 1024, kBaseDatagramBytes, 1252, 1332, 1372, 1432, kMaxDatagramBytes});

// A false report can distort only the size for the client that sent it.
class PathMtu {
 public:
  // Returns the size limit of the next datagram.
  [[nodiscard]] std::size_t get_datagram_size() const {
    // A joining client would otherwise have no view until the probes of the base size have failed.
    if (has_black_hole() && !has_large_arrival_) {
      return kMinDatagramBytes;
    }
    const std::size_t size = kDatagramSizes[size_index_];
    return is_overdue_ || has_black_hole() ? std::min(size, kBaseDatagramBytes) : size;
  }
  // True if small datagrams arrive, and for seconds none of kMinDatagramBytes has.
  [[nodiscard]] bool is_below_minimum() const;

  // Call for each datagram except probes, in the order of their numbers.
  void record_send(PacketNumber number, std::size_t size, TimePoint now);
  // `round_trip_time` is 0 if it is unknown.
  void handle_report(const LinkReport& report, Duration round_trip_time, TimePoint receive_time);

  // Returns the size of the probe that is due, or 0. A probe above the base size only saves
  // datagrams, so it waits until the link `has_room` and the payloads are large.
  [[nodiscard]] std::size_t get_due_probe_size(bool has_room, TimePoint now) const;
  // Records that probe as packet `number`. Packet `number + 1` must be a small datagram: its
  // arrival distinguishes a size limit from an outage.
  void record_probe(PacketNumber number);
  // Returns true if a small datagram must be sent now. Nothing has been reported for a while, and
  // only the arrival of a later packet can show that the size is the cause.
  bool take_small_probe(Duration round_trip_time, TimePoint now);

  // Returns the index of the confirmed size in kDatagramSizes.
  [[nodiscard]] std::size_t get_size_index() const { return size_index_; }
  // Starts from a size that another replica has confirmed. Requires a valid index.
  void assume_size_index(std::size_t size_index);

 private:
  // A black hole is suspected after this many losses without the arrival of an equal or larger
  // datagram.
  static constexpr std::size_t kBlackHoleLossCount = 3;
  static constexpr std::size_t kLogCapacity = 32;
  static constexpr std::uint8_t kBaseIndex = 2;
  static constexpr std::uint8_t kMaxIndex = kDatagramSizes.size() - 1;
  static_assert(kDatagramSizes[kBaseIndex] == kBaseDatagramBytes);

  // `number` and `time` wrap.
  struct SentDatagram {
    std::uint16_t number = 0;
    std::uint16_t size = 0;
    std::uint16_t time = 0;  // In kReportTimeUnit.
  };
  struct Probe {
    std::uint16_t number = 0;
    std::uint8_t size_index = 0;
  };

  // One loss suffices while the base size is unconfirmed: a joining client with a low rate gets
  // only about one large datagram per round trip, and has no view until one arrives.
  [[nodiscard]] bool has_black_hole() const {
    return lost_sizes_.back() != 0 || (size_index_ == kBaseIndex && !has_large_arrival_ &&
                                       lost_sizes_.front() > kMinDatagramBytes);
  }
  [[nodiscard]] const SentDatagram& get_log_entry(std::size_t offset) const {
    return log_[(log_start_ + offset) % kLogCapacity];
  }
  [[nodiscard]] Duration get_log_entry_age(std::size_t offset, TimePoint now) const;
  [[nodiscard]] std::uint8_t choose_probe_index() const;
  void record_arrival(std::size_t size);
  void record_loss(std::uint16_t size, TimePoint now);
  void resolve_probe(const LinkReport& report, TimePoint now);
  void set_size_index(std::uint8_t size_index);

  std::uint8_t size_index_ = kBaseIndex;
  bool is_overdue_ = false;     // kBlackHoleLossCount datagrams should have been reported.
  bool probes_maximum_ = true;  // Most paths have the largest size, so a search starts there.
  // A datagram since the last probe may have been part of a larger payload.
  bool has_large_payloads_ = false;
  // A datagram that requires the base size has arrived, or the size was assumed.
  bool has_large_arrival_ = false;
  std::uint8_t search_failure_count_ = 0;  // Failed probes above the current size since it changed.
  // Failed probes of the current size in this black hole.
  std::uint8_t confirmation_failure_count_ = 0;
  std::uint8_t log_start_ = 0;
  std::uint8_t log_count_ = 0;
  std::optional<Probe> probe_;  // In flight.
  // The largest sizes that were lost after the last arrival of such a size. Descending, and 0 where
  // there is none.
  std::array<std::uint16_t, kBlackHoleLossCount> lost_sizes_{};
  TimePoint search_time_ = kNever;  // Until the first report.
  TimePoint confirmation_time_;
  TimePoint small_probe_time_ = TimePoint::min();  // The earliest time for the next small probe.
  // A queue of the datagrams without a report. While it is full, further ones are not recorded.
  std::array<SentDatagram, kLogCapacity> log_{};
};

}  // namespace tickwire
