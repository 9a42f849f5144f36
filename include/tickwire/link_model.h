// A model of a player's network path: delay, loss, a bottleneck, an MTU and a NAT.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "tickwire/address.h"
#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

enum class LossModel : std::uint8_t {
  kUniform,  // Each datagram is lost independently.
  kGilbert,  // A good and a bad state, stepped every 1/60 s. The bad state loses everything.
  kOutage,   // Outages of min(exponential(mean), max), separated by exponential gaps.
  kTrace,    // A recorded downlink capacity, plus uniform loss in both directions.
};

// The sorted times, in milliseconds, at which 1,500 queued bytes may leave. It repeats with the
// period of its last entry.
using LinkTrace = std::vector<std::uint32_t>;

// Parses the Mahimahi format: one time per line.
Result<std::shared_ptr<const LinkTrace>> parse_link_trace(std::string_view text);

// The defaults describe a link with 10% burst loss. Each direction is independent.
struct LinkOptions {
  double rtt_ms = 100;
  double jitter_ms = 10;       // A uniform extra delay that keeps the order of datagrams.
  double reorder_percent = 1;  // Held 10 to 35 ms longer, so that later datagrams pass.
  double duplicate_percent = 0.1;
  double loss_percent = 10;
  LossModel loss_model = LossModel::kOutage;
  double burst_packets = 3;  // kGilbert: the mean number of steps in the bad state.
  double outage_mean_ms = 30;
  double outage_max_ms = 60;
  std::shared_ptr<const LinkTrace> trace{};  // kTrace: replaces `downlink_kbit_s`.
  double downlink_kbit_s = 10000;            // Rates count IP and UDP headers.
  double uplink_kbit_s = 1000;
  double queue_ms = 100;   // The size of the drop-tail queue, as time at the mean rate.
  std::size_t mtu = 1280;  // Larger IP packets are dropped.
  bool nat = true;         // Drops datagrams from an address that was not sent to for 15 s.
};

// Returns an error that names the first option out of range.
Status validate_link_options(const LinkOptions& options);

// Returns the size of the IP packet that carries `payload_size` UDP bytes to or from `address`.
[[nodiscard]] std::size_t get_ip_packet_size(const Address& address, std::size_t payload_size);

struct LinkDatagram {
  Address address;  // The server's end: the destination on the uplink, the source on the downlink.
  std::span<std::byte> bytes;  // Valid until the next call that polls the same direction.
  TimePoint delivery_time;
};

// Sits between a client and its socket. Performs no I/O and reads no clock. The same `seed` gives
// the same outages, whatever is sent. Not thread-safe.
class LinkModel {
 public:
  // Requires `validate_link_options(options).is_ok()`.
  LinkModel(const LinkOptions& options, std::uint64_t seed, TimePoint start_time);
  LinkModel(LinkModel&&) noexcept;
  LinkModel& operator=(LinkModel&&) noexcept;
  ~LinkModel();

  // Takes a datagram from the client.
  void push_uplink(const Address& destination, ByteSpan datagram, TimePoint now);
  // Takes a datagram from the socket. With the kernel's `receive_time`, a late read adds no delay.
  void push_downlink(const Address& source, ByteSpan datagram, TimePoint receive_time);

  // Return the next datagram that is due at `now`: to write to the socket, or to give the client.
  [[nodiscard]] std::optional<LinkDatagram> poll_uplink(TimePoint now);
  [[nodiscard]] std::optional<LinkDatagram> poll_downlink(TimePoint now);
  // Return TimePoint::max() if no datagram is queued.
  [[nodiscard]] TimePoint get_next_uplink_time() const;
  [[nodiscard]] TimePoint get_next_downlink_time() const;
  // A hint for a thread that serves many links in turn: starts loading this one into the cache.
  void prefetch() const;

  // Loses every datagram that enters the link in [start_time, end_time).
  void add_blackout(TimePoint start_time, TimePoint end_time);
  // Forgets all NAT mappings, as after a change of the source port.
  void clear_nat_mappings();

  // Returns when a datagram without payload, sent at `send_time`, would reach the client, or
  // nullopt if it would be lost. It meets the same outages, blackouts and trace as the downlink,
  // but none of its traffic. `send_time` must not decrease between calls.
  [[nodiscard]] std::optional<TimePoint> probe_ideal_downlink(TimePoint send_time);
  // Returns how many bytes the downlink's bottleneck can pass in [start_time, end_time).
  [[nodiscard]] double get_downlink_capacity(TimePoint start_time, TimePoint end_time) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
