#include "runtime/network/websocket_gateway.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <xxhash.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/websocket.hpp>
#include <list>
#include <map>
#include <thread>

#include "common/error.h"
#include "runtime/network/optional_tls_stream.h"
#include "runtime/system/system.h"
#include "transport/packet_cipher.h"
#include "transport/relay_address.h"

namespace tickwire {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using asio::ip::udp;
using ErrorCode = boost::system::error_code;
using TlsContext = OptionalTlsStream::TlsContext;

// A burst may wait this long for TCP's window. Later datagrams are dropped until it has left.
constexpr Duration kMaxBacklogTime = 30ms;
constexpr Duration kAcceptRetryDelay = 100ms;
// A client has one token, and one connection id for each replica that it knows on a worker.
constexpr std::size_t kMaxSessionKeyCount = 4;
// A browser adds all cookies of the host name to its request, whatever the port.
constexpr std::uint32_t kMaxUpgradeRequestBytes = 32 << 10;

struct UpgradeRequest {
  beast::flat_buffer buffer{kMaxUpgradeRequestBytes};
  beast::http::request_parser<beast::http::empty_body> parser;
};

// Returns a number for the session that a client's datagram claims, or nullopt if it claims none.
std::optional<std::uint64_t> find_session_key(ByteSpan datagram) {
  if (get_packet_type(datagram) == PacketType::kClientData) {
    return peek_connection_id(datagram);
  }
  const std::optional<ConnectRequest> request = get_packet_type(datagram) == PacketType::kConnect
                                                    ? parse_connect_request(datagram)
                                                    : std::nullopt;
  return request ? std::optional<std::uint64_t>(
                       XXH3_64bits(request->sealed_token.data(), request->sealed_token.size()))
                 : std::nullopt;
}

asio::ip::address to_asio_address(const Address& address) {
  const asio::ip::address_v6 ip(address.ip);
  return address.is_ipv4() ? asio::ip::address(make_address_v4(asio::ip::v4_mapped, ip)) : ip;
}

std::uint64_t hash_network(const asio::ip::address& address) {
  const asio::ip::address_v6 ip =
      address.is_v4() ? make_address_v6(asio::ip::v4_mapped, address.to_v4()) : address.to_v6();
  return XXH3_64bits(ip.to_bytes().data(), ip.is_v4_mapped() ? 16 : 8);
}

// Returns null for an empty identity.
Result<TlsContext> create_tls_context(const TlsIdentity& tls) {
  if (tls == TlsIdentity()) {
    return TlsContext();
  }
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX* const handle = context->native_handle();
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  // The default would ask the terminal for the password of an encrypted key.
  context->set_password_callback(
      [](std::size_t /*size*/, auto /*purpose*/) { return std::string(); });
  ErrorCode error;
  if (context->use_certificate_chain(asio::buffer(tls.certificate), error) ||
      context->use_private_key(asio::buffer(tls.key), asio::ssl::context::pem, error) ||
      SSL_CTX_check_private_key(handle) != 1) {
    return Status(
        StatusCode::kInvalidArgument,
        "client.certificate_file and client.key_file are not a matching pair in PEM format");
  }
  return context;
}

class Connection;

struct GatewayState {
  WebSocketLimits limits;
  TlsContext tls{};
  std::list<Connection*> pending{};                      // Oldest first.
  std::multimap<std::uint64_t, Connection*> admitted{};  // By session key, and then oldest first.
  std::atomic<std::uint64_t> connection_count = 0;
  std::atomic<std::uint64_t> refused_connection_count = 0;
  std::atomic<std::uint64_t> dropped_datagram_count = 0;
};

// Lives while one of its operations is in progress.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(GatewayState& gateway, tcp::socket socket, std::uint64_t network)
      : gateway_(gateway),
        network_(network),
        stream_(std::move(socket)),
        relay_(stream_.get_executor()),
        timer_(stream_.get_executor()),
        deadline_(read_monotonic_clock() + gateway.limits.timeout),
        pending_position_(gateway.pending.insert(gateway.pending.end(), this)) {
    ++gateway_.connection_count;
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() {
    unregister_connection();
    --gateway_.connection_count;
  }

  [[nodiscard]] std::uint64_t get_network() const { return network_; }

  void start(const udp::endpoint& worker) {
    ErrorCode error;
    std::ignore = get_socket().set_option(tcp::no_delay(true), error);
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.read_message_max(kMaxDatagramBytes);
    wait_for_deadline();
    stream_.next_layer().async_negotiate(
        gateway_.tls, [self = shared_from_this(), worker](ErrorCode tls_error) {
          tls_error ? self->close() : self->read_upgrade_request(worker);
        });
  }

  void close() {
    unregister_connection();
    ErrorCode error;
    std::ignore = get_socket().close(error);
    std::ignore = relay_.close(error);
    timer_.cancel();
  }

 private:
  tcp::socket& get_socket() { return stream_.next_layer().next_layer(); }

  // Beast's own read of the request is limited to 1,536 bytes.
  void read_upgrade_request(const udp::endpoint& worker) {
    const auto request = std::make_shared<UpgradeRequest>();
    request->parser.header_limit(kMaxUpgradeRequestBytes);
    beast::http::async_read(
        stream_.next_layer(), request->buffer, request->parser,
        [self = shared_from_this(), worker, request](ErrorCode error, std::size_t size) {
          const bool is_too_large = error == beast::http::error::header_limit ||
                                    error == beast::http::error::buffer_overflow ||
                                    size > kMaxUpgradeRequestBytes;
          self->gateway_.refused_connection_count += is_too_large ? 1 : 0;
          error || is_too_large ? self->close() : self->accept_upgrade(worker, request);
        });
  }

  void accept_upgrade(const udp::endpoint& worker, const std::shared_ptr<UpgradeRequest>& request) {
    stream_.async_accept(request->parser.get(),
                         [self = shared_from_this(), worker, request](ErrorCode error) {
                           if (error || self->open_relay(worker)) {
                             self->close();
                             return;
                           }
                           self->read_message();
                           self->read_datagram();
                         });
  }

  // The worker limits invalid requests by their source's IP address. So each network of clients
  // gets a loopback address of its own, of which only IPv4 has several.
  ErrorCode open_relay(const udp::endpoint& worker) {
    ErrorCode error;
    if (!relay_.open(worker.protocol(), error) && worker.address().is_v4()) {
      const asio::ip::address_v4 source(make_relay_ip(network_));
      std::ignore = relay_.bind({source, 0}, error);
    }
    return error || relay_.non_blocking(true, error) ? error : relay_.connect(worker, error);
  }

  void end_pending() {
    if (std::exchange(is_pending_, false)) {
      gateway_.pending.erase(pending_position_);
    }
  }

  void unregister_connection() {
    end_pending();
    for (const auto position : std::exchange(admitted_positions_, {})) {
      gateway_.admitted.erase(position);
    }
  }

  // Only the worker can tell which claim is true, so the connection counts for each of them.
  void register_session() {
    end_pending();
    for (const std::uint64_t key : session_keys_) {
      if (gateway_.admitted.count(key) >= gateway_.limits.max_count_per_session) {
        ++gateway_.refused_connection_count;
        gateway_.admitted.lower_bound(key)->second->close();
      }
      admitted_positions_.push_back(gateway_.admitted.emplace(key, this));
    }
  }

  // Returns false if a pending connection has exceeded a limit.
  bool record_pending_message() {
    const std::optional<std::uint64_t> key = find_session_key(
        ByteSpan(static_cast<const std::byte*>(message_.data().data()), message_.size()));
    if (key && std::ranges::count(session_keys_, *key) == 0) {
      session_keys_.push_back(*key);
    }
    return ++pending_message_count_ <= gateway_.limits.max_pending_message_count &&
           session_keys_.size() <= kMaxSessionKeyCount;
  }

  void wait_for_deadline() {
    timer_.expires_at(deadline_);
    timer_.async_wait([self = shared_from_this()](ErrorCode error) {
      error || !self->get_socket().is_open() || read_monotonic_clock() >= self->deadline_
          ? self->close()
          : self->wait_for_deadline();
    });
  }

  void read_message() {
    message_.clear();
    stream_.async_read(message_, [self = shared_from_this()](ErrorCode error, std::size_t) {
      error ? self->close() : self->relay_message();
    });
  }

  void relay_message() {
    if (!is_pending_) {
      deadline_ = read_monotonic_clock() + gateway_.limits.timeout;
    } else if (!record_pending_message()) {
      close();
      return;
    }
    ErrorCode error;  // The datagram is then lost.
    relay_.send(message_.data(), 0, error);
    read_message();
  }

  void read_datagram() {
    relay_.async_receive(asio::buffer(datagram_),
                         [self = shared_from_this()](ErrorCode error, std::size_t size) {
                           error ? self->close() : self->relay_datagram(size);
                         });
  }

  void relay_datagram(std::size_t size) {
    const PacketType type = get_packet_type(ByteSpan(datagram_).first(size));
    if (is_pending_ && type >= PacketType::kServerData) {
      register_session();
    }
    // A loss would waste the snapshot's earlier shards. The worker limits the bytes in flight.
    const bool continues_snapshot = has_passed_first_shard_ && (type == PacketType::kLaterShard ||
                                                                type == PacketType::kReportedShard);
    const bool is_dropped = has_standing_backlog() && !continues_snapshot;
    if (type == PacketType::kFirstShard) {
      has_passed_first_shard_ = !is_dropped;
    }
    if (is_dropped) {
      ++gateway_.dropped_datagram_count;
      read_datagram();
      return;
    }
    stream_.async_write(asio::buffer(datagram_, size),
                        [self = shared_from_this()](ErrorCode error, std::size_t) {
                          error ? self->close() : self->read_datagram();
                        });
  }

  bool has_standing_backlog() {
    int unsent_byte_count = 0;
    ioctl(get_socket().native_handle(), SIOCOUTQNSD, &unsent_byte_count);
    const TimePoint now = read_monotonic_clock();
    if (unsent_byte_count == 0) {
      backlog_start_time_ = now;
    }
    return now > backlog_start_time_ + kMaxBacklogTime;
  }

  GatewayState& gateway_;
  std::uint64_t network_;
  beast::websocket::stream<OptionalTlsStream, /*deflateSupported=*/false> stream_;
  udp::socket relay_;
  asio::steady_timer timer_;
  TimePoint deadline_;
  TimePoint backlog_start_time_;
  bool has_passed_first_shard_ = false;  // Of the newest snapshot.
  bool is_pending_ = true;
  std::list<Connection*>::iterator pending_position_;
  std::size_t pending_message_count_ = 0;
  std::vector<std::uint64_t> session_keys_;  // Those that it has claimed while it was pending.
  std::vector<decltype(GatewayState::admitted)::iterator> admitted_positions_;
  beast::flat_static_buffer<kMaxDatagramBytes + 1> message_;
  std::array<std::byte, kMaxDatagramBytes> datagram_{};
};

class Gateway final : public WebSocketGateway {
 public:
  Gateway(const WebSocketLimits& limits, TlsContext tls) : state_{limits, std::move(tls)} {}
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway() override { context_.stop(); }

  // Throws boost::system::system_error.
  void listen(const Address& address) {
    const tcp::endpoint endpoint(to_asio_address(address), address.port);
    Listener& listener = listeners_.emplace_back(
        tcp::acceptor(context_, endpoint.protocol()), asio::steady_timer(context_),
        udp::endpoint(endpoint.address().is_unspecified() ? asio::ip::address_v4::loopback()
                                                          : endpoint.address(),
                      address.port));
    listener.acceptor.set_option(tcp::acceptor::reuse_address(true));
    if (!address.is_ipv4()) {
      listener.acceptor.set_option(asio::ip::v6_only(false));
    }
    listener.acceptor.bind(endpoint);
    listener.acceptor.listen();
    accept_connection(listener);
  }

  void start_thread() {
    thread_ = std::jthread([this] {
      set_thread_name("websocket");
      context_.run();
    });
  }

  Status set_tls_identity(const TlsIdentity& tls) override {
    Result<TlsContext> tls_context = create_tls_context(tls);
    TICKWIRE_RETURN_IF_ERROR(tls_context);
    asio::post(context_,
               [this, replacement = *std::move(tls_context)] { state_.tls = replacement; });
    return {};
  }

  [[nodiscard]] WebSocketStats get_stats() const override {
    return {state_.connection_count, state_.refused_connection_count,
            state_.dropped_datagram_count};
  }

 private:
  struct Listener {
    tcp::acceptor acceptor;
    asio::steady_timer retry_timer;
    udp::endpoint worker;
    tcp::endpoint client{};  // Of the connection that is being accepted.
  };

  void accept_connection(Listener& listener) {
    listener.acceptor.async_accept(listener.client, [this, &listener](ErrorCode error,
                                                                      tcp::socket socket) {
      if (error) {  // Such as a lack of descriptors.
        listener.retry_timer.expires_after(kAcceptRetryDelay);
        listener.retry_timer.async_wait(
            [this, &listener](ErrorCode) { accept_connection(listener); });
        return;
      }
      if (const std::uint64_t network = hash_network(listener.client.address());
          admit_connection(network)) {
        std::make_shared<Connection>(state_, std::move(socket), network)->start(listener.worker);
      }
      accept_connection(listener);
    });
  }

  bool admit_connection(std::uint64_t network) {
    const WebSocketLimits& limits = state_.limits;
    const bool is_full = state_.connection_count >= limits.max_connection_count;
    if ((is_full && state_.pending.empty()) ||
        std::cmp_greater_equal(
            std::ranges::count(state_.pending, network, &Connection::get_network),
            limits.max_pending_count_per_network)) {
      ++state_.refused_connection_count;
      return false;
    }
    if (is_full || state_.pending.size() >= limits.max_pending_count) {
      ++state_.refused_connection_count;
      state_.pending.front()->close();
    }
    return true;
  }

  GatewayState state_;  // Outlives the connections, which the context's operations own.
  asio::io_context context_{1};
  std::list<Listener> listeners_;
  std::jthread thread_;
};

}  // namespace

Status WebSocketGateway::validate_tls_identity(const TlsIdentity& tls) {
  return create_tls_context(tls).get_status();
}

Result<std::unique_ptr<WebSocketGateway>> WebSocketGateway::start(
    std::span<const Address> worker_addresses, const WebSocketLimits& limits,
    const TlsIdentity& tls) {
  Result<TlsContext> tls_context = create_tls_context(tls);
  TICKWIRE_RETURN_IF_ERROR(tls_context);
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  WebSocketLimits effective_limits = limits;
  effective_limits.max_connection_count =
      std::min<rlim_t>(limits.max_connection_count, descriptor_limit.rlim_cur / 4);
  auto gateway = std::make_unique<Gateway>(effective_limits, *std::move(tls_context));
  for (const Address& address : worker_addresses) {
    try {
      gateway->listen(address);
    } catch (const boost::system::system_error& error) {
      return make_error(
          StatusCode::kUnavailable,
          "cannot accept WebSocket connections on TCP address {}: {}; free that port, "
          "or set client.websocket to false",
          to_string(address), error.code().message());
    }
  }
  gateway->start_thread();
  return {std::move(gateway)};
}

}  // namespace tickwire
