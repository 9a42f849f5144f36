#include "scenario/bots/transport_socket.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "client/udp/client_transport.h"
#include "common/error.h"
#include "runtime/network/udp_socket.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

// Returns how long the last datagram that was read from `handle` had waited in the socket. The
// first call enables the socket's timestamps, and returns 0.
Duration read_datagram_age(std::uintptr_t handle) {
  timespec timestamp{};
  if (ioctl(static_cast<int>(handle), SIOCGSTAMPNS, &timestamp) != 0) {
    return {};
  }
  return validate_datagram_age(read_wall_clock().time_since_epoch() - from_timespec(timestamp));
}

class TransportSocket final : public PlayerSocket {
 public:
  Status open(const Address& destination) { return transport_.open(destination); }

  void send_datagram(const Address& destination, ByteSpan datagram) override {
    transport_.send({destination, datagram}, read_monotonic_clock());
  }

  void receive_datagrams(const Receiver& receiver) override {
    const TimePoint now = read_monotonic_clock();
    while (const auto datagram = transport_.receive(now, is_stalled_)) {
      const Duration age = datagram->udp_handle ? read_datagram_age(*datagram->udp_handle) : 0ns;
      receiver(datagram->source, datagram->payload, read_monotonic_clock() - age);
    }
  }

  void set_stalled(bool is_stalled) override { is_stalled_ = is_stalled; }

  bool change_port() override {
    transport_.close_udp_sockets();
    return true;
  }

 private:
  ClientTransport transport_;
  bool is_stalled_ = false;
};

}  // namespace

Result<std::unique_ptr<PlayerSocket>> open_transport_socket(const Address& first_destination) {
  auto socket = std::make_unique<TransportSocket>();
  TICKWIRE_RETURN_IF_ERROR(socket->open(first_destination));
  return {std::move(socket)};
}

}  // namespace tickwire
