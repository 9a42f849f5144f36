// Routes and authenticates the requests of a node's HTTP API.
#pragma once

#include <mutex>
#include <optional>

#include "runtime/http/api_codec.h"

namespace tickwire {

// Thread-safe once all routes are added.
class ApiRouter {
 public:
  using ControlHandler = std::function<void(ControlRequest, HttpResponder)>;
  // Called for each response, with the route's pattern such as "GET /v1/matches", or "unknown".
  using Observer = std::function<void(const std::string& route, int status_code, Duration latency)>;

  // Starts with a route for every ControlRequest.
  ApiRouter(ApiCredentials credentials, ControlHandler control_handler, Observer observer);

  // Adds a route that needs no credential unless `role` is given.
  void add_route(std::string method, std::string path, std::optional<ApiRole> role,
                 std::function<HttpResponse()> handler);
  // Adds a route whose handler does its own authentication.
  void add_route(std::string method, std::string path, HttpHandler handler);
  void set_credentials(ApiCredentials credentials);

  void handle_request(const HttpRequest& request, HttpResponder responder) const;

 private:
  struct Route {
    std::string method;
    std::string path;
    std::optional<ApiRole> role;
    HttpHandler handler;
  };

  [[nodiscard]] HttpResponse make_no_route_response(const HttpRequest& request) const;
  [[nodiscard]] std::optional<ApiRole> find_role(std::string_view credential) const;
  void handle_control_request(const ControlRoute& route, const HttpRequest& http_request,
                              HttpResponder responder) const;
  // Returns nullopt if the request may proceed.
  [[nodiscard]] std::optional<HttpResponse> find_refusal(const Route& route,
                                                         const HttpRequest& request) const;

  std::vector<Route> routes_;
  ControlHandler control_handler_;
  Observer observer_;
  mutable std::mutex credentials_mutex_;
  ApiCredentials credentials_;
};

}  // namespace tickwire
