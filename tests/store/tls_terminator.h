#pragma once

#include <openssl/ssl.h>
#include <poll.h>

#include <csignal>

#include "runtime/network/udp_socket.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {

// Adds TLS to one connection to PostgreSQL. Unlike the server, it fills records of 16 KiB.
class TlsTerminator {
 public:
  TlsTerminator(const Address& upstream, const std::filesystem::path& certificate_file,
                const std::filesystem::path& key_file)
      : upstream_(SocketAddress::from_address(upstream, AF_INET)) {
    socklen_t size = address_.get_size();
    check(SSL_use_certificate_file(tls_.get(), certificate_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
              SSL_use_PrivateKey_file(tls_.get(), key_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
              bind(listener_.get(), &address_.generic, size) == 0 &&
              listen(listener_.get(), 1) == 0 &&
              getsockname(listener_.get(), &address_.generic, &size) == 0,
          "cannot start the TLS terminator");
    thread_ = std::jthread([this] { forward_bytes(); });
  }

  [[nodiscard]] Address get_address() const { return address_.to_address(); }

 private:
  // Returns when either side closes its connection.
  void forward_bytes() {
    sigset_t signals{};
    sigaddset(&signals, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    const FileDescriptor client(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const FileDescriptor server(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    std::vector<char> buffer(std::size_t{1} << 17);
    // The client first sends a request for TLS, of 8 bytes.
    ASSERT_TRUE(connect(server.get(), &upstream_.generic, upstream_.get_size()) == 0 &&
                recv(client.get(), buffer.data(), 8, MSG_WAITALL) == 8 &&
                write(client.get(), "S", 1) == 1 && SSL_set_fd(tls_.get(), client.get()) == 1 &&
                SSL_accept(tls_.get()) == 1);
    std::array<pollfd, 2> entries{{{client.get(), POLLIN}, {server.get(), POLLIN}}};
    for (bool is_open = true; is_open && poll(entries.data(), entries.size(), -1) > 0;) {
      if (entries[0].revents != 0) {
        const int size = SSL_read(tls_.get(), buffer.data(), static_cast<int>(buffer.size()));
        is_open = size > 0 && write(server.get(), buffer.data(), size) == size;
      } else {
        std::this_thread::sleep_for(10ms);  // The rest of the reply arrives meanwhile.
        const ssize_t size = read(server.get(), buffer.data(), buffer.size());
        is_open = size > 0 && SSL_write(tls_.get(), buffer.data(), static_cast<int>(size)) == size;
      }
    }
  }

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_server_method()),
                                                             SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{SSL_new(context_.get()), SSL_free};
  SocketAddress upstream_;
  SocketAddress address_ = SocketAddress::from_address(make_loopback_address(0), AF_INET);
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::jthread thread_;
};

}  // namespace tickwire::test
