#include "client/udp/native_socket.h"

#include <system_error>
#include <thread>

#include "client/udp/socket_calls.h"
#include "common/error.h"

namespace tickwire {
namespace {

using namespace socket_calls;

// Holds a full snapshot of a large world between two frames.
constexpr int kReceiveBufferBytes = 1 << 20;

}  // namespace

Status NativeSocket::open() {
  if (handle_) {
    return {};
  }
  acquire_socket_library();
  const Handle handle = create_socket(is_ipv4_ ? AF_INET : AF_INET6, SOCK_DGRAM);
  NativeAddress wildcard;
  const socklen_t size =
      write_native_address(is_ipv4_ ? Address::from_ipv4(0, 0) : Address(), wildcard);
  if (handle == kInvalidHandle ||
      (!interface_name_.empty() && !bind_to_interface(handle, is_ipv4_, interface_name_.c_str())) ||
      bind(handle, &wildcard.generic, size) != 0) {
    const int error = get_last_error();
    if (handle != kInvalidHandle) {
      close_socket(handle);
    }
    release_socket_library();
    return make_error(StatusCode::kInternal, "cannot open a UDP socket for IPv{}{}{}: {}",
                      is_ipv4_ ? 4 : 6, interface_name_.empty() ? "" : " on the interface ",
                      interface_name_, std::system_category().message(error));
  }
  set_option(handle, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
  handle_ = static_cast<std::uintptr_t>(handle);
  return {};
}

void NativeSocket::close() {
  if (handle_) {
    close_socket(static_cast<Handle>(*handle_));
    release_socket_library();
    handle_.reset();
  }
}

bool NativeSocket::handle_invalidation(int error) {
  if (contains_error(error, kForeignHandleErrors)) {
    // The application has closed the handle, whose number may now belong to one of its files.
    handle_.reset();
  } else if (contains_error(error, kInvalidationErrors)) {
    close();
  }
  return !handle_;
}

NativeSocket::SendOutcome NativeSocket::send(const Address& destination, ByteSpan payload) {
  NativeAddress native;
  const socklen_t size = write_native_address(destination, native);
  if (sendto(static_cast<Handle>(*handle_), reinterpret_cast<const char*>(payload.data()),
             static_cast<BufferSize>(payload.size()), kSendFlags, &native.generic, size) >= 0) {
    return SendOutcome::kDone;
  }
  const int error = get_last_error();
  if (handle_invalidation(error)) {
    return SendOutcome::kInvalidated;
  }
  return contains_error(error, kUnreachableErrors) ? SendOutcome::kUnreachable : SendOutcome::kDone;
}

std::optional<NativeSocket::Datagram> NativeSocket::receive(std::span<std::byte> buffer) {
  while (handle_) {
    NativeAddress source;
    socklen_t source_size = sizeof source;
    const auto size =
        recvfrom(static_cast<Handle>(*handle_), reinterpret_cast<char*>(buffer.data()),
                 static_cast<BufferSize>(buffer.size()), 0, &source.generic, &source_size);
    if (size >= 0) {
      return Datagram{read_native_address(source), buffer.first(static_cast<std::size_t>(size)),
                      *handle_};
    }
    if (const int error = get_last_error(); !contains_error(error, kSkippedReceiveErrors)) {
      handle_invalidation(error);
      break;
    }
  }
  return std::nullopt;
}

void NativeSocket::list_waits(std::vector<SocketWait>& waits) const {
  if (handle_) {
    waits.push_back({*handle_});
  }
}

void wait_for_sockets(std::span<const SocketWait> waits, Duration timeout) {
  if (waits.empty()) {
    std::this_thread::sleep_for(timeout);
    return;
  }
  std::vector<pollfd> entries;
  for (const SocketWait& wait : waits) {
    entries.push_back({static_cast<Handle>(wait.handle),
                       static_cast<short>(wait.has_output ? POLLIN | POLLOUT : POLLIN), 0});
  }
  poll_sockets(entries,
               static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

std::vector<Address> resolve_ipv6_addresses(const char* host_name) {
  addrinfo hints{};
  hints.ai_family = AF_INET6;
  hints.ai_socktype = SOCK_DGRAM;
  addrinfo* list = nullptr;
  std::vector<Address> addresses;
  acquire_socket_library();
  if (getaddrinfo(host_name, nullptr, &hints, &list) == 0) {
    for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
      NativeAddress native;
      std::memcpy(&native.ipv6, entry->ai_addr, sizeof native.ipv6);
      addresses.push_back(read_native_address(native));
    }
    freeaddrinfo(list);
  }
  release_socket_library();
  return addresses;
}

}  // namespace tickwire
