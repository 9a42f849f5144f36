// A TCP stream for Beast that has TLS if its client asks for it.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/websocket/teardown.hpp>
#include <memory>

namespace tickwire {

// Its reads and writes take only plain completion handlers.
class OptionalTlsStream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using TlsContext = std::shared_ptr<boost::asio::ssl::context>;
  using executor_type = Socket::executor_type;  // NOLINT(readability-identifier-naming): Asio's.

  explicit OptionalTlsStream(Socket socket) : socket_(std::move(socket)) {}

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }

  // Completes a TLS handshake if there is a `context` and the first byte starts one.
  void async_negotiate(TlsContext context, std::function<void(boost::system::error_code)> handler) {
    socket_.async_receive(boost::asio::buffer(&first_byte_, 1), Socket::message_peek,
                          [this, context = std::move(context), handler = std::move(handler)](
                              boost::system::error_code error, std::size_t /*size*/) {
                            if (error || !context || first_byte_ != kHandshakeRecordType) {
                              handler(error);
                              return;
                            }
                            context_ = context;
                            tls_ = std::make_unique<boost::asio::ssl::stream<Socket&>>(socket_,
                                                                                       *context_);
                            tls_->async_handshake(boost::asio::ssl::stream_base::server, handler);
                          });
  }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    tls_ ? tls_->async_read_some(buffers, std::forward<Handler>(handler))
         : socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    tls_ ? tls_->async_write_some(buffers, std::forward<Handler>(handler))
         : socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

  // WebSocket's own closing handshake precedes this, so TLS needs none.
  template <class Handler>
  friend void async_teardown(boost::beast::role_type role, OptionalTlsStream& stream,
                             Handler&& handler) {
    boost::beast::websocket::async_teardown(role, stream.socket_, std::forward<Handler>(handler));
  }

 private:
  static constexpr std::uint8_t kHandshakeRecordType = 22;

  Socket socket_;
  std::uint8_t first_byte_ = 0;
  TlsContext context_;
  std::unique_ptr<boost::asio::ssl::stream<Socket&>> tls_;
};

}  // namespace tickwire
