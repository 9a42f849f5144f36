// Sends ControlRequests to the HTTP API of any node.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "node/control.h"

namespace tickwire {

class HttpClient;

struct ApiClientOptions {
  std::string credential;  // The admin or the issuer credential.
  std::string ca_file;     // Verifies an https server. Empty means the system's certificates.
  Duration timeout = 6s;   // Per request, including its wait for one of 16 connections per node.
};

// Makes one attempt per request; a node that does not answer gives kUnavailable. Thread-safe.
class ApiClient {
 public:
  using Callback = std::function<void(ControlResponse)>;

  explicit ApiClient(ApiClientOptions options);
  // Pending callbacks run with kUnavailable before it returns.
  ~ApiClient();

  // Does not block. `callback` runs exactly once, on the client's own thread. `api_url` is like
  // "http://127.0.0.1:7400".
  void submit(const std::string& api_url, const ControlRequest& request, Callback callback);
  // Blocks until the response is there.
  ControlResponse call(const std::string& api_url, const ControlRequest& request);

 private:
  ApiClientOptions options_;
  std::unique_ptr<HttpClient> http_client_;
};

}  // namespace tickwire
