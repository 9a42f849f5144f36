// Sends ControlRequests to the HTTP API of any node.
#pragma once

#include <functional>
#include <string>

#include "node/services/control.h"
#include "runtime/disk/key_directory.h"
#include "runtime/http/http_client.h"

namespace tickwire {

struct ApiClientOptions {
  ApiCredentials credentials;
  std::string ca_file;  // Verifies an https server. Empty means the system's certificates.
  // Per request, including its wait for one of 16 connections per node. A creation gets
  // kMaxCreationTime more.
  Duration timeout = 6s;
};

// Makes one attempt per request; a node that does not answer gives kUnavailable. Thread-safe.
// The destructor runs the pending callbacks with kUnavailable.
class ApiClient {
 public:
  using Callback = std::function<void(ControlResponse)>;

  explicit ApiClient(ApiClientOptions options);

  // Does not block. `callback` runs exactly once, on the client's own thread. `api_url` is like
  // "http://127.0.0.1:7400".
  void submit(const std::string& api_url, const ControlRequest& request, Callback callback);
  // Blocks until the response is there.
  ControlResponse call(const std::string& api_url, const ControlRequest& request);
  // Calls an operation of the node itself, such as POST /v1/node/cordon, with the admin credential.
  HttpReply call_node(const std::string& api_url, const std::string& method,
                      const std::string& path);

 private:
  [[nodiscard]] HttpCall make_control_call(const std::string& api_url,
                                           const ControlRequest& request) const;
  [[nodiscard]] HttpCall complete_call(const std::string& api_url, ApiRole role,
                                       HttpCall call) const;

  ApiClientOptions options_;
  HttpClient http_client_;
};

}  // namespace tickwire
