#pragma once

#include <poll.h>

#include <list>

#include "runtime/network/udp_socket.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {

// Forwards TCP connections. It reads and discards the bytes of those that it has silenced.
class SilencingProxy {
 public:
  explicit SilencingProxy(const Address& upstream)
      : upstream_(SocketAddress::from_address(upstream, AF_INET)) {
    socklen_t size = address_.get_size();
    check(bind(listener_.get(), &address_.generic, size) == 0 && listen(listener_.get(), 16) == 0 &&
              getsockname(listener_.get(), &address_.generic, &size) == 0,
          "cannot start the proxy");
    thread_ = std::jthread([this](const std::stop_token& stop) { accept_connections(stop); });
  }

  void silence_connections() { silent_count_ = connection_count.load(); }
  [[nodiscard]] Address get_address() const { return address_.to_address(); }

  std::atomic<int> connection_count = 0;
  std::atomic<int> closed_count = 0;
  std::atomic<int> round_trip_count = 0;  // The times that a client has sent after a response.

 private:
  void accept_connections(const std::stop_token& stop) {
    std::list<std::jthread> threads;
    for (pollfd entry{listener_.get(), POLLIN}; !stop.stop_requested();) {
      if (poll(&entry, 1, 10) > 0) {
        threads.emplace_back(
            [this, client = FileDescriptor(accept4(entry.fd, nullptr, nullptr, SOCK_CLOEXEC)),
             index = connection_count++, stop] { forward_bytes(client, index, stop); });
      }
    }
  }

  void forward_bytes(const FileDescriptor& client, int index, const std::stop_token& stop) {
    const FileDescriptor server(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    ASSERT_EQ(connect(server.get(), &upstream_.generic, upstream_.get_size()), 0);
    std::array<pollfd, 2> entries{{{client.get(), POLLIN}, {server.get(), POLLIN}}};
    std::array<char, 4096> buffer{};
    std::size_t last_source = 1;
    while (!stop.stop_requested()) {
      if (poll(entries.data(), entries.size(), 10) <= 0) {
        continue;
      }
      const std::size_t source = entries[0].revents != 0 ? 0 : 1;
      const ssize_t size = read(entries.at(source).fd, buffer.data(), buffer.size());
      if (size <= 0) {
        ++closed_count;
        return;
      }
      round_trip_count += std::exchange(last_source, source) == 1 && source == 0 ? 1 : 0;
      if (index >= silent_count_) {
        send(entries.at(1 - source).fd, buffer.data(), size, MSG_NOSIGNAL);
      }
    }
  }

  SocketAddress upstream_;
  SocketAddress address_ = SocketAddress::from_address(make_loopback_address(0), AF_INET);
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::atomic<int> silent_count_ = 0;
  std::jthread thread_;
};

}  // namespace tickwire::test
