#include "local_cluster/port_reservation.h"

#include <sys/un.h>

#include "common/error.h"
#include "runtime/network/udp_socket.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr std::size_t kFirstPort = 12000;
constexpr std::size_t kPortCount = 20000;
constexpr int kMaxAttemptCount = 1000;

// Returns no descriptor if the address is in use.
FileDescriptor bind_socket(const sockaddr& address, socklen_t size, int type) {
  FileDescriptor result(socket(address.sa_family, type | SOCK_CLOEXEC, 0));
  return bind(result.get(), &address, size) == 0 ? std::move(result) : FileDescriptor();
}

// The lock is an abstract socket name, which the kernel releases when this process ends.
FileDescriptor lock_free_port(std::uint16_t port) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "tickwire-port-{}", port);
  FileDescriptor lock = bind_socket(reinterpret_cast<sockaddr&>(name), sizeof name, SOCK_DGRAM);
  const auto address = SocketAddress::from_address(make_loopback_address(port), AF_INET);
  const bool is_free = lock.is_open() &&
                       bind_socket(address.generic, address.get_size(), SOCK_STREAM).is_open() &&
                       bind_socket(address.generic, address.get_size(), SOCK_DGRAM).is_open();
  return is_free ? std::move(lock) : FileDescriptor();
}

}  // namespace

Result<std::uint16_t> PortReservation::reserve_ports(std::size_t count) {
  const std::size_t earlier_count = locks_.size();
  for (int attempt = 0; attempt < kMaxAttemptCount && count < kPortCount; ++attempt) {
    const std::size_t first_port = kFirstPort + SystemEntropy().draw_id() % (kPortCount - count);
    for (std::size_t offset = 0; offset < count; ++offset) {
      if (!locks_.emplace_back(lock_free_port(first_port + offset)).is_open()) {
        locks_.resize(earlier_count);
        break;
      }
    }
    if (locks_.size() == earlier_count + count) {
      return static_cast<std::uint16_t>(first_port);
    }
  }
  return make_error(StatusCode::kResourceExhausted, "found no {} consecutive free ports", count);
}

}  // namespace tickwire
