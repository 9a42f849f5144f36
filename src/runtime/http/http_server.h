// An HTTP server on one thread, over libmicrohttpd. A request that waits for its response holds no
// thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/network/tls_identity.h"
#include "runtime/system/system.h"
#include "tickwire/address.h"
#include "tickwire/status.h"

struct MHD_Daemon;

namespace tickwire {

inline constexpr std::size_t kMaxRequestBodyBytes = 65536;
inline constexpr const char* kIssuerHeader = "Tickwire-Issuer";

struct HttpRequest {
  std::string method;
  std::string path;  // Decoded, except for "%2F".
  std::multimap<std::string, std::string> query;
  std::string authorization;
  std::string body;
  bool is_body_too_large = false;   // Over kMaxRequestBodyBytes; `body` is then incomplete.
  std::string issuer_credential{};  // From kIssuerHeader.
};

struct HttpResponse {
  int status_code = 200;
  std::map<std::string, std::string> headers;
  std::string body;
  // The request had a valid credential, so clients without one cannot displace its connection.
  bool is_authenticated = false;
  std::shared_ptr<void> reservation{};  // Released when the response is written or abandoned.
};

// Call it once, from any thread. It does nothing after the server is destroyed.
using HttpResponder = std::function<void(HttpResponse)>;
// Runs on the server's thread, and must not block.
using HttpHandler = std::function<void(const HttpRequest&, HttpResponder)>;

struct HttpServerOptions {
  Address bind_address;
  TlsIdentity tls;
  HttpResponse shutdown_response;  // For the requests that are pending when the server ends.
};

class HttpServer {
 public:
  // Connections wait in the kernel until `start`.
  static Result<std::unique_ptr<HttpServer>> bind(HttpServerOptions options);
  ~HttpServer();

  Status start(HttpHandler handler);
  // Serves later connections with `tls`, and closes none. An error changes nothing. Requires a
  // successful `start`.
  Status replace_certificate(const TlsIdentity& tls);
  [[nodiscard]] const Address& get_address() const { return options_.bind_address; }

 private:
  class Dispatcher;
  HttpServer() = default;

  HttpServerOptions options_;
  FileDescriptor listener_;
  std::shared_ptr<Dispatcher> dispatcher_;
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace tickwire
