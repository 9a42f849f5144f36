// The differences between the sockets of POSIX and Windows.
#pragma once

#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#else
#include <fcntl.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>
#endif

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <span>

#include "tickwire/address.h"

namespace tickwire::socket_calls {

#ifdef _WIN32

using Handle = SOCKET;
using BufferSize = int;
inline constexpr Handle kInvalidHandle = INVALID_SOCKET;
inline constexpr int kSendFlags = 0;
inline constexpr std::array kUnreachableErrors{WSAENETUNREACH, WSAEHOSTUNREACH, WSAEADDRNOTAVAIL};
inline constexpr std::array kInvalidationErrors{WSAESHUTDOWN, WSAENOTCONN, WSAECONNABORTED,
                                                WSAENETDOWN};
inline constexpr std::array kForeignHandleErrors{WSAENOTSOCK, WSANOTINITIALISED};
// A closed remote port, such as a dead primary's, an expired hop limit and an oversized datagram.
inline constexpr std::array kSkippedReceiveErrors{WSAECONNRESET, WSAENETRESET, WSAEMSGSIZE};
inline constexpr std::array kPendingStreamErrors{WSAEWOULDBLOCK, WSAENOTCONN, WSAEINTR};

inline int get_last_error() { return WSAGetLastError(); }

// Winsock counts these calls, so the application's own are not affected.
inline void acquire_socket_library() {
  WSADATA data;
  WSAStartup(MAKEWORD(2, 2), &data);
}

inline void release_socket_library() { WSACleanup(); }

inline Handle create_socket(int family, int type) {
  const Handle handle = WSASocketW(family, type, 0, nullptr, 0, WSA_FLAG_NO_HANDLE_INHERIT);
  if (u_long is_non_blocking = 1; handle != kInvalidHandle) {
    ioctlsocket(handle, static_cast<long>(FIONBIO), &is_non_blocking);
  }
  return handle;
}

inline void close_socket(Handle handle) { closesocket(handle); }

inline void poll_sockets(std::span<pollfd> entries, int timeout_ms) {
  WSAPoll(entries.data(), static_cast<ULONG>(entries.size()), timeout_ms);
}

#else

using Handle = int;
using BufferSize = std::size_t;
inline constexpr Handle kInvalidHandle = -1;
inline constexpr int kSendFlags = MSG_NOSIGNAL;
inline constexpr std::array kUnreachableErrors{ENETUNREACH, EHOSTUNREACH, EADDRNOTAVAIL};
// iOS reclaims the sockets of a suspended application, and Android those of a lost network.
inline constexpr std::array kInvalidationErrors{EPIPE, ENOTCONN, ECONNABORTED, ENETDOWN};
inline constexpr std::array kForeignHandleErrors{EBADF, ENOTSOCK};
inline constexpr std::array kSkippedReceiveErrors{ECONNREFUSED, EINTR};
// The stream is still connecting, or has no data or no room.
inline constexpr std::array kPendingStreamErrors{EAGAIN, EINPROGRESS, ENOTCONN, EINTR};

inline int get_last_error() { return errno; }
inline void acquire_socket_library() {}
inline void release_socket_library() {}

inline Handle create_socket(int family, int type) {
#ifdef SOCK_CLOEXEC
  return socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
#else
  const Handle handle = socket(family, type, 0);
  if (handle != kInvalidHandle) {
    fcntl(handle, F_SETFD, FD_CLOEXEC);
    fcntl(handle, F_SETFL, O_NONBLOCK);
  }
  return handle;
#endif
}

inline void close_socket(Handle handle) { close(handle); }

inline void poll_sockets(std::span<pollfd> entries, int timeout_ms) {
  poll(entries.data(), static_cast<nfds_t>(entries.size()), timeout_ms);
}

#endif

inline bool contains_error(int error, const auto& errors) {
  return std::ranges::count(errors, error) > 0;
}

inline void set_option(Handle handle, int level, int name, int value) {
  setsockopt(handle, level, name, reinterpret_cast<const char*>(&value), sizeof value);
}

// Makes the socket send and receive only through the interface `name`, which on Windows is its
// index as a decimal number. Returns false if that fails.
inline bool bind_to_interface(Handle handle, [[maybe_unused]] bool is_ipv4, const char* name) {
#ifdef SO_BINDTODEVICE
  // The kernel would truncate a longer name.
  const auto size = static_cast<socklen_t>(std::strlen(name));
  errno = ENODEV;
  return size < IF_NAMESIZE && setsockopt(handle, SOL_SOCKET, SO_BINDTODEVICE, name, size) == 0;
#else
#ifdef _WIN32
  const u_long number = std::strtoul(name, nullptr, 10);
  const u_long index = is_ipv4 ? htonl(number) : number;
  const int option = is_ipv4 ? IP_UNICAST_IF : IPV6_UNICAST_IF;
#else
  const unsigned index = if_nametoindex(name);
  const int option = is_ipv4 ? IP_BOUND_IF : IPV6_BOUND_IF;
#endif
  return index != 0 && setsockopt(handle, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, option,
                                  reinterpret_cast<const char*>(&index), sizeof index) == 0;
#endif
}

union NativeAddress {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;
};

// Returns the size of the result.
inline socklen_t write_native_address(const Address& address, NativeAddress& result) {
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

inline Address read_native_address(const NativeAddress& native) {
  if (native.generic.sa_family == AF_INET) {
    return Address::from_ipv4(ntohl(native.ipv4.sin_addr.s_addr), ntohs(native.ipv4.sin_port));
  }
  Address address{.port = ntohs(native.ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &native.ipv6.sin6_addr, address.ip.size());
  return address;
}

}  // namespace tickwire::socket_calls
