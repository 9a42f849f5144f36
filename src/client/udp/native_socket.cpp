#include "client/udp/native_socket.h"

#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#else
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>
#endif

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <thread>

#include "common/error.h"

namespace tickwire {
namespace {

// Holds a full snapshot of a large world between two frames.
constexpr int kReceiveBufferBytes = 1 << 20;

#ifdef _WIN32

using Handle = SOCKET;
using BufferSize = int;
constexpr Handle kInvalidHandle = INVALID_SOCKET;
constexpr int kSendFlags = 0;
constexpr std::array kUnreachableErrors{WSAENETUNREACH, WSAEHOSTUNREACH, WSAEADDRNOTAVAIL};
constexpr std::array kInvalidationErrors{WSAESHUTDOWN, WSAENOTCONN, WSAECONNABORTED, WSAENETDOWN};
constexpr std::array kForeignHandleErrors{WSAENOTSOCK, WSANOTINITIALISED};
// A closed remote port, such as a dead primary's, an expired hop limit and an oversized datagram.
constexpr std::array kSkippedReceiveErrors{WSAECONNRESET, WSAENETRESET, WSAEMSGSIZE};

int get_last_error() { return WSAGetLastError(); }

// Winsock counts these calls, so the application's own are not affected.
void acquire_socket_library() {
  WSADATA data;
  WSAStartup(MAKEWORD(2, 2), &data);
}

void release_socket_library() { WSACleanup(); }

Handle create_socket(int family) {
  const Handle handle = WSASocketW(family, SOCK_DGRAM, 0, nullptr, 0, WSA_FLAG_NO_HANDLE_INHERIT);
  if (u_long is_non_blocking = 1; handle != kInvalidHandle) {
    ioctlsocket(handle, static_cast<long>(FIONBIO), &is_non_blocking);
  }
  return handle;
}

void close_socket(Handle handle) { closesocket(handle); }

void poll_sockets(std::span<pollfd> entries, int timeout_ms) {
  WSAPoll(entries.data(), static_cast<ULONG>(entries.size()), timeout_ms);
}

#else

using Handle = int;
using BufferSize = std::size_t;
constexpr Handle kInvalidHandle = -1;
constexpr int kSendFlags = MSG_NOSIGNAL;
constexpr std::array kUnreachableErrors{ENETUNREACH, EHOSTUNREACH, EADDRNOTAVAIL};
// iOS reclaims the sockets of a suspended application, and Android those of a lost network.
constexpr std::array kInvalidationErrors{EPIPE, ENOTCONN, ECONNABORTED, ENETDOWN};
constexpr std::array kForeignHandleErrors{EBADF, ENOTSOCK};
constexpr std::array kSkippedReceiveErrors{ECONNREFUSED, EINTR};

int get_last_error() { return errno; }
void acquire_socket_library() {}
void release_socket_library() {}

Handle create_socket(int family) {
#ifdef SOCK_CLOEXEC
  return socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
#else
  const Handle handle = socket(family, SOCK_DGRAM, 0);
  if (handle != kInvalidHandle) {
    fcntl(handle, F_SETFD, FD_CLOEXEC);
    fcntl(handle, F_SETFL, O_NONBLOCK);
  }
  return handle;
#endif
}

void close_socket(Handle handle) { close(handle); }

void poll_sockets(std::span<pollfd> entries, int timeout_ms) {
  poll(entries.data(), static_cast<nfds_t>(entries.size()), timeout_ms);
}

#endif

bool contains_error(int error, const auto& errors) { return std::ranges::count(errors, error) > 0; }

void set_option(Handle handle, int level, int name, int value) {
  setsockopt(handle, level, name, reinterpret_cast<const char*>(&value), sizeof value);
}

union NativeAddress {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;
};

// Returns the size of the result.
socklen_t write_native_address(const Address& address, NativeAddress& result) {
  if (address.is_ipv4()) {
    result.ipv4 = {};
    result.ipv4.sin_family = AF_INET;
    result.ipv4.sin_port = htons(address.port);
    std::memcpy(&result.ipv4.sin_addr, &address.ip[12], sizeof result.ipv4.sin_addr);
    return sizeof result.ipv4;
  }
  result.ipv6.sin6_family = AF_INET6;
  result.ipv6.sin6_port = htons(address.port);
  std::memcpy(&result.ipv6.sin6_addr, address.ip.data(), address.ip.size());
  return sizeof result.ipv6;
}

Address read_native_address(const NativeAddress& native) {
  if (native.generic.sa_family == AF_INET) {
    return Address::from_ipv4(ntohl(native.ipv4.sin_addr.s_addr), ntohs(native.ipv4.sin_port));
  }
  Address address{.port = ntohs(native.ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &native.ipv6.sin6_addr, address.ip.size());
  return address;
}

}  // namespace

Status NativeSocket::open() {
  if (handle_) {
    return {};
  }
  acquire_socket_library();
  const Handle handle = create_socket(is_ipv4_ ? AF_INET : AF_INET6);
  NativeAddress wildcard;
  const socklen_t size =
      write_native_address(is_ipv4_ ? Address::from_ipv4(0, 0) : Address(), wildcard);
  if (handle == kInvalidHandle || bind(handle, &wildcard.generic, size) != 0) {
    const int error = get_last_error();
    if (handle != kInvalidHandle) {
      close_socket(handle);
    }
    release_socket_library();
    return make_error(StatusCode::kInternal, "cannot open a UDP socket for IPv{}: {}",
                      is_ipv4_ ? 4 : 6, std::system_category().message(error));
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
      return Datagram{read_native_address(source), buffer.first(static_cast<std::size_t>(size))};
    }
    if (const int error = get_last_error(); !contains_error(error, kSkippedReceiveErrors)) {
      handle_invalidation(error);
      break;
    }
  }
  return std::nullopt;
}

void NativeSocket::wait_for_input(std::span<NativeSocket, 2> sockets, Duration timeout) {
  std::array<pollfd, 2> entries{};
  std::size_t count = 0;
  for (const NativeSocket& socket : sockets) {
    if (socket.handle_) {
      entries[count++] = {static_cast<Handle>(*socket.handle_), POLLIN, 0};
    }
  }
  if (count == 0) {
    std::this_thread::sleep_for(timeout);
    return;
  }
  poll_sockets(std::span(entries).first(count),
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
