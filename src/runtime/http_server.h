// An HTTP server on one thread, over libmicrohttpd. A request that waits for its response holds no
// thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "tickwire/address.h"
#include "tickwire/status.h"

struct MHD_Daemon;

namespace tickwire {

inline constexpr std::size_t kMaxRequestBodyBytes = 65536;

struct HttpRequest {
  std::string method;
  std::string path;
  std::multimap<std::string, std::string> query;
  std::string authorization;
  std::string body;
  bool is_body_too_large = false;  // Over kMaxRequestBodyBytes; `body` is then incomplete.
};

struct HttpResponse {
  int status_code = 200;
  std::map<std::string, std::string> headers;
  std::string body;
};

// Call it once, from any thread. It does nothing after the server is destroyed.
using HttpResponder = std::function<void(HttpResponse)>;
// Runs on the server's thread, and must not block.
using HttpHandler = std::function<void(const HttpRequest&, HttpResponder)>;

struct HttpServerOptions {
  Address bind_address;
  // The contents of PEM files. If empty, the server speaks plain HTTP.
  std::string tls_certificate;
  std::string tls_key;
  HttpResponse shutdown_response;  // For the requests that are pending when the server ends.
};

class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> start(HttpServerOptions options, HttpHandler handler);
  ~HttpServer();

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Dispatcher;
  HttpServer() = default;

  std::shared_ptr<Dispatcher> dispatcher_;
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace tickwire
