// Measures the UDP round trip between machines while they run another load. Each machine answers
// probes, and sends 100 per second to its peers in turn. At the end, it prints one line per probe:
// the send time on the monotonic clock in seconds, the peer, and the round trip in ms or "lost".
// Receive times are the kernel's, and the time that a probe spent in the responder is subtracted,
// so the scheduling delay of this program does not count.
//
//   round_trip_bench BIND_ADDRESS SECONDS [PEER_ADDRESS...]
#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <optional>

#include "common/error.h"
#include "common/serialization.h"
#include "common/text.h"
#include "runtime/network/udp_socket.h"

namespace tickwire {
namespace {

// Does not divide a tick, so that the probes meet every phase of the load.
constexpr Duration kProbeInterval = 10'037us;
constexpr Duration kReplyTimeout = 1s;

struct ProbeMessage {
  std::uint64_t index = 0;
  bool is_reply = false;
  std::uint64_t responder_delay_ns = 0;
  TICKWIRE_FIELDS(index, is_reply, responder_delay_ns)
};

class Prober {
 public:
  Prober(UdpSocket socket, std::vector<Address> peers)
      : socket_(std::move(socket)), peers_(std::move(peers)) {}

  void send_probe() {
    if (!peers_.empty()) {
      probes_.push_back({peers_[probes_.size() % peers_.size()], read_monotonic_clock(), {}});
      send_message(probes_.back().peer, {.index = probes_.size() - 1});
    }
  }

  void receive_until(TimePoint deadline) {
    for (TimePoint now = read_monotonic_clock(); now < deadline; now = read_monotonic_clock()) {
      pollfd entry{socket_.get_descriptor(), POLLIN, 0};
      const timespec timeout = to_timespec(deadline - now);
      ppoll(&entry, 1, &timeout, nullptr);
      for (const ReceivedDatagram& datagram : input_.receive(socket_)) {
        handle_datagram(datagram);
      }
    }
  }

  void print_probes() const {
    for (const Probe& probe : probes_) {
      fmt::print(
          "{:.3f} {} {}\n", to_seconds(probe.send_time.time_since_epoch()), to_string(probe.peer),
          probe.round_trip ? fmt::format("{:.3f}", to_milliseconds(*probe.round_trip)) : "lost");
    }
  }

 private:
  struct Probe {
    Address peer;
    TimePoint send_time;
    std::optional<Duration> round_trip;
  };

  void send_message(const Address& destination, const ProbeMessage& message) {
    const Bytes bytes = serialize(message);
    std::ranges::copy(bytes, output_.add_datagram(destination, bytes.size()).begin());
    output_.flush(socket_);
  }

  void handle_datagram(const ReceivedDatagram& datagram) {
    ProbeMessage message;
    if (!deserialize(datagram.bytes, message)) {
      return;
    }
    if (!message.is_reply) {
      const Duration delay = read_monotonic_clock() - datagram.receive_time;
      send_message(datagram.source,
                   {message.index, true, static_cast<std::uint64_t>(delay.count())});
    } else if (message.index < probes_.size()) {
      Probe& probe = probes_[message.index];
      probe.round_trip =
          datagram.receive_time - probe.send_time - Duration(message.responder_delay_ns);
    }
  }

  UdpSocket socket_;
  std::vector<Address> peers_;
  std::vector<Probe> probes_;
  ReceiveBatch input_;
  SendBatch output_;
};

Status run_probes(std::span<char*> arguments) {
  const int duration_s = arguments.size() < 2 ? 0 : parse_integer<int>(arguments[1]).value_or(0);
  if (duration_s < 1) {
    return {StatusCode::kInvalidArgument,
            "usage: round_trip_bench BIND_ADDRESS SECONDS [PEER_ADDRESS...]"};
  }
  const Result<Address> bind_address = parse_address(arguments[0]);
  TICKWIRE_RETURN_IF_ERROR(bind_address);
  Result<UdpSocket> socket = UdpSocket::open(*bind_address);
  TICKWIRE_RETURN_IF_ERROR(socket);
  std::vector<Address> peers;
  for (const char* const text : arguments.subspan(2)) {
    const Result<Address> peer = parse_address(text);
    TICKWIRE_RETURN_IF_ERROR(peer);
    peers.push_back(*peer);
  }
  Prober prober(std::move(*socket), std::move(peers));
  const TimePoint end_time = read_monotonic_clock() + duration_s * 1s;
  while (read_monotonic_clock() < end_time) {
    prober.send_probe();
    prober.receive_until(read_monotonic_clock() + kProbeInterval);
  }
  prober.receive_until(end_time + kReplyTimeout);
  prober.print_probes();
  return {};
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  const tickwire::Status status = tickwire::run_probes(std::span(argv, argc).subspan(1));
  if (!status.is_ok()) {
    fmt::print(stderr, "{}\n", status.get_message());
  }
  return status.is_ok() ? 0 : 2;
}
