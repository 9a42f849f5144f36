#include "runtime/http/http_server.h"

#include <fcntl.h>
#include <gnutls/gnutls.h>
#include <microhttpd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <optional>

#include "common/error.h"
#include "node/services/control.h"
#include "runtime/http/batch_acceptor.h"
#include "runtime/http/connection_table.h"
#include "runtime/network/udp_socket.h"

namespace tickwire {
namespace {

// The waiting connections of the three kinds, plus as many whose request is being handled, plus the
// long polls in both states.
constexpr unsigned kMaxConnectionCount =
    4 * ConnectionTable::kMaxWaitingCount + 2 * kMaxLongPollCount;
constexpr unsigned kIdleTimeoutSeconds = 30;
// A proxy fails the request for which it reuses a connection that the server is closing, so the
// proxy's idle timeout must expire first.
constexpr unsigned kAuthenticatedIdleTimeoutSeconds = 650;
// A chunked body that continues past this size closes the connection without a response.
constexpr std::size_t kMaxDiscardedBodyBytes = 16 * kMaxRequestBodyBytes;

std::string get_header(MHD_Connection* connection, const char* name) {
  const char* const value = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name);
  return value == nullptr ? "" : value;
}

int get_socket(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

IpAddress get_source_ip(MHD_Connection* connection) {
  const sockaddr* const source =
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CLIENT_ADDRESS)->client_addr;
  SocketAddress address;
  std::memcpy(&address.ipv6, source,
              source->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return address.to_address().ip;
}

using TlsCredentials = std::shared_ptr<gnutls_certificate_credentials_st>;

Result<TlsCredentials> load_credentials(TlsIdentity tls) {
  const auto to_datum = [](std::string& text) {
    return gnutls_datum_t{reinterpret_cast<unsigned char*>(text.data()),
                          static_cast<unsigned>(text.size())};
  };
  gnutls_certificate_credentials_t allocated = nullptr;
  check(gnutls_certificate_allocate_credentials(&allocated) == 0,
        "cannot allocate TLS credentials");
  TlsCredentials credentials(allocated, gnutls_certificate_free_credentials);
  const gnutls_datum_t certificate = to_datum(tls.certificate);
  const gnutls_datum_t key = to_datum(tls.key);
  if (const int error =
          gnutls_certificate_set_x509_key_mem(allocated, &certificate, &key, GNUTLS_X509_FMT_PEM);
      error < 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "the API's certificate and key are not a matching pair in PEM format: {}",
                      gnutls_strerror(error));
  }
  return credentials;
}

// Replaces an encoded NUL, at which the JSON parser would stop reading a number.
std::string decode_url_component(std::string text) {
  text.resize(MHD_http_unescape(text.data()));
  std::ranges::replace(text, '\0', '?');
  return text;
}

// An encoded slash stays encoded.
std::string decode_path(std::string_view path) {
  std::string text;
  for (std::size_t index = 0; (index = path.find('%')) != std::string_view::npos;) {
    text += path.substr(0, index + 1);
    path.remove_prefix(index + 1);
    text += path.starts_with("2F") || path.starts_with("2f") ? "25" : "";
  }
  return decode_url_component(text.append(path));
}

HttpRequest read_request_head(MHD_Connection* connection, const char* method, const char* path) {
  HttpRequest request{.method = method,
                      .path = decode_path(path),
                      .authorization = get_header(connection, "Authorization"),
                      .issuer_credential = get_header(connection, kIssuerHeader)};
  const auto add_parameter = [](void* output, MHD_ValueKind, const char* key, const char* value) {
    static_cast<HttpRequest*>(output)->query.emplace(
        decode_url_component(key), decode_url_component(value == nullptr ? "" : value));
    return MHD_YES;
  };
  MHD_get_connection_values(connection, MHD_GET_ARGUMENT_KIND, add_parameter, &request);
  const std::string content_length = get_header(connection, "Content-Length");
  request.is_body_too_large =
      std::strtoull(content_length.c_str(), nullptr, 10) > kMaxRequestBodyBytes;
  return request;
}

// Replaces the library's decoding, after which an encoded slash would separate path segments.
std::size_t keep_url_encoded(void* /*context*/, MHD_Connection* /*connection*/, char* text) {
  return std::strlen(text);
}

MHD_Result queue_response(MHD_Connection* connection, HttpResponse& response) {
  MHD_Response* const output = MHD_create_response_from_buffer(
      response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY);
  for (const auto& [name, value] : response.headers) {
    MHD_add_response_header(output, name.c_str(), value.c_str());
  }
  const MHD_Result result = MHD_queue_response(connection, response.status_code, output);
  MHD_destroy_response(output);
  std::string().swap(response.body);
  return result;
}

}  // namespace

// Collects each request, suspends its connection while the handler works, and resumes it.
class HttpServer::Dispatcher : public std::enable_shared_from_this<Dispatcher> {
 public:
  Dispatcher(HttpResponse shutdown_response, HttpHandler handler, int listener)
      : shutdown_response_(std::move(shutdown_response)),
        handler_(std::move(handler)),
        acceptor_(listener, kMaxConnectionCount) {}

  // The library calls this for the head, for each part of the body, at the end of the body, and
  // again after the connection is resumed. `*context` starts as null.
  static MHD_Result handle_access(void* self, MHD_Connection* connection, const char* path,
                                  const char* method, const char* /*version*/, const char* data,
                                  std::size_t* data_size, void** context) {
    auto& dispatcher = *static_cast<Dispatcher*>(self);
    const bool is_head = *context == nullptr;
    if (is_head) {
      *context = dispatcher.add_exchange(connection, read_request_head(connection, method, path));
    }
    Exchange& exchange = *static_cast<Exchange*>(*context);
    if (exchange.is_dispatched) {
      const std::scoped_lock lock(dispatcher.mutex_);
      return dispatcher.send_response(exchange);
    }
    if (*data_size > 0) {
      return append_body(exchange, std::string_view(data, std::exchange(*data_size, 0)));
    }
    return is_head && !exchange.request.is_body_too_large ? MHD_YES : dispatcher.dispatch(exchange);
  }

  static void handle_completion(void* self, MHD_Connection* connection, void** context,
                                MHD_RequestTerminationCode /*code*/) {
    auto& dispatcher = *static_cast<Dispatcher*>(self);
    if (const auto* const exchange = static_cast<Exchange*>(std::exchange(*context, nullptr))) {
      const std::scoped_lock lock(dispatcher.mutex_);
      if (exchange->response && exchange->response->is_authenticated) {
        MHD_set_connection_option(connection, MHD_CONNECTION_OPTION_TIMEOUT,
                                  kAuthenticatedIdleTimeoutSeconds);
      }
      dispatcher.exchanges_.erase(std::uint64_t{exchange->id});
      dispatcher.exchange_completed_.notify_all();
    }
  }

  static void handle_connection(void* self, MHD_Connection* connection, void** /*context*/,
                                MHD_ConnectionNotificationCode code) {
    auto& dispatcher = *static_cast<Dispatcher*>(self);
    const std::scoped_lock lock(dispatcher.mutex_);
    if (code == MHD_CONNECTION_NOTIFY_STARTED) {
      dispatcher.connections_.add_connection(get_socket(connection), get_source_ip(connection),
                                             ConnectionKind::kNew);
      dispatcher.select_credentials(connection);
      dispatcher.acceptor_.handle_connection_start(
          MHD_get_connection_info(connection, MHD_CONNECTION_INFO_DAEMON)->daemon,
          get_socket(connection));
    } else {
      dispatcher.acceptor_.handle_connection_close();
      dispatcher.connections_.remove_connection(get_socket(connection));
    }
  }

  void add_credentials(TlsCredentials credentials) {
    const std::scoped_lock lock(mutex_);
    renewed_credentials_.push_back(std::move(credentials));
  }

  // The library cannot stop while a connection is suspended.
  void answer_pending_requests() {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    for (auto& [id, exchange] : exchanges_) {
      set_response(exchange, shutdown_response_);
    }
    exchange_completed_.wait_for(lock, 200ms, [&] { return exchanges_.empty(); });
  }

 private:
  struct Exchange {
    std::uint64_t id = 0;
    MHD_Connection* connection = nullptr;
    HttpRequest request;
    std::size_t received_bytes = 0;
    bool is_dispatched = false;
    // Guarded by `mutex_`.
    bool is_suspended = false;
    std::optional<HttpResponse> response;
  };

  // Runs before the connection's handshake.
  void select_credentials(MHD_Connection* connection) const {
    const MHD_ConnectionInfo* const info =
        MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION);
    if (info != nullptr && !renewed_credentials_.empty()) {
      gnutls_credentials_set(static_cast<gnutls_session_t>(info->tls_session),
                             GNUTLS_CRD_CERTIFICATE, renewed_credentials_.back().get());
    }
  }

  Exchange* add_exchange(MHD_Connection* connection, HttpRequest request) {
    const std::scoped_lock lock(mutex_);
    const std::uint64_t id = ++last_exchange_id_;
    return &(exchanges_[id] = {id, connection, std::move(request)});
  }

  static MHD_Result append_body(Exchange& exchange, std::string_view data) {
    exchange.received_bytes += data.size();
    exchange.request.is_body_too_large = exchange.received_bytes > kMaxRequestBodyBytes;
    if (!exchange.request.is_body_too_large) {
      exchange.request.body += data;
    }
    return exchange.received_bytes <= kMaxDiscardedBodyBytes ? MHD_YES : MHD_NO;
  }

  MHD_Result dispatch(Exchange& exchange) {
    exchange.is_dispatched = true;
    handler_(exchange.request,
             [self = shared_from_this(), id = exchange.id](HttpResponse response) {
               const std::scoped_lock lock(self->mutex_);
               if (const auto entry = self->exchanges_.find(id); entry != self->exchanges_.end()) {
                 set_response(entry->second, std::move(response));
               }
             });
    const std::scoped_lock lock(mutex_);
    if (is_stopping_) {
      set_response(exchange, shutdown_response_);
    }
    if (exchange.response) {
      return send_response(exchange);
    }
    connections_.remove_connection(get_socket(exchange.connection));
    exchange.is_suspended = true;
    MHD_suspend_connection(exchange.connection);
    return MHD_YES;
  }

  MHD_Result send_response(Exchange& exchange) {
    // A client that does not read must not keep the response's memory for long.
    MHD_set_connection_option(exchange.connection, MHD_CONNECTION_OPTION_TIMEOUT,
                              kIdleTimeoutSeconds);
    connections_.add_connection(get_socket(exchange.connection), get_source_ip(exchange.connection),
                                exchange.response->is_authenticated
                                    ? ConnectionKind::kAuthenticated
                                    : ConnectionKind::kUnauthenticated);
    return queue_response(exchange.connection, *exchange.response);
  }

  static void set_response(Exchange& exchange, HttpResponse response) {
    if (!exchange.response) {
      exchange.response = std::move(response);
    }
    if (std::exchange(exchange.is_suspended, false)) {
      MHD_resume_connection(exchange.connection);
    }
  }

  HttpResponse shutdown_response_;
  HttpHandler handler_;
  BatchAcceptor acceptor_;
  std::mutex mutex_;
  std::condition_variable exchange_completed_;
  std::map<std::uint64_t, Exchange> exchanges_;
  ConnectionTable connections_{kMaxLongPollCount};
  // The newest last. Open connections may still refer to the others.
  std::vector<TlsCredentials> renewed_credentials_;
  std::uint64_t last_exchange_id_ = 0;
  bool is_stopping_ = false;
};

Result<std::unique_ptr<HttpServer>> HttpServer::bind(HttpServerOptions options) {
  const int family = get_address_family(options.bind_address);
  FileDescriptor listener(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  SocketAddress address = SocketAddress::from_address(options.bind_address, family);
  socklen_t size = address.get_size();
  if (!listener.is_open() || ::bind(listener.get(), &address.generic, size) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), &address.generic, &size) != 0) {
    return make_system_error("cannot listen on the TCP address " + to_string(options.bind_address));
  }
  std::unique_ptr<HttpServer> server(new HttpServer);
  server->options_ = std::move(options);
  server->options_.bind_address = address.to_address();
  server->listener_ = std::move(listener);
  return server;
}

HttpServer::~HttpServer() {
  if (daemon_ != nullptr) {
    dispatcher_->answer_pending_requests();
    MHD_stop_daemon(daemon_);
  }
}

Status HttpServer::replace_certificate(const TlsIdentity& tls) {
  if (tls == options_.tls) {
    return {};
  }
  Result<TlsCredentials> credentials = load_credentials(tls);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  if (options_.tls == TlsIdentity()) {
    return {StatusCode::kFailedPrecondition, "enabling TLS for the API needs a restart"};
  }
  dispatcher_->add_credentials(*std::move(credentials));
  options_.tls = tls;
  return {};
}

Status HttpServer::start(HttpHandler handler) {
  const TlsIdentity& tls = options_.tls;
  const bool uses_tls = tls != TlsIdentity();
  if (uses_tls) {
    TICKWIRE_RETURN_IF_ERROR(load_credentials(tls));
  }
  dispatcher_ =
      std::make_shared<Dispatcher>(options_.shutdown_response, std::move(handler), listener_.get());
  // The library closes the descriptor that it gets. Without TLS, the option list ends early.
  // Not epoll: with it, version 0.9.75 sleeps on a batch of exactly 128 events, and spins during a
  // TLS handshake.
  daemon_ = MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_ALLOW_SUSPEND_RESUME | (uses_tls ? MHD_USE_TLS : 0), 0,
      nullptr, nullptr, Dispatcher::handle_access, dispatcher_.get(),                  //
      MHD_OPTION_LISTEN_SOCKET, fcntl(listener_.get(), F_DUPFD_CLOEXEC, 0),            //
      MHD_OPTION_NOTIFY_COMPLETED, Dispatcher::handle_completion, dispatcher_.get(),   //
      MHD_OPTION_NOTIFY_CONNECTION, Dispatcher::handle_connection, dispatcher_.get(),  //
      MHD_OPTION_UNESCAPE_CALLBACK, keep_url_encoded, nullptr,                         //
      MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,                                //
      MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,                              //
      uses_tls ? MHD_OPTION_HTTPS_MEM_CERT : MHD_OPTION_END, tls.certificate.c_str(),  //
      MHD_OPTION_HTTPS_MEM_KEY, tls.key.c_str(),                                       //
      MHD_OPTION_HTTPS_PRIORITIES, "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2", MHD_OPTION_END);
  return daemon_ != nullptr ? Status() : make_system_error("cannot start the HTTP server");
}

}  // namespace tickwire
