#include "runtime/http/api_router.h"

#include <fmt/format.h>
#include <strings.h>

#include "common/error.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

// Returns "" unless `authorization` is "Bearer CREDENTIAL".
std::string get_bearer_credential(const std::string& authorization) {
  const std::string scheme = "Bearer ";
  return strncasecmp(authorization.c_str(), scheme.c_str(), scheme.size()) == 0
             ? authorization.substr(scheme.size())
             : "";
}

// For a POST that takes no field.
Status validate_empty_request(const HttpRequest& request) {
  const Result<Json> body = request.body.empty() ? Json::object() : parse_json(request.body);
  TICKWIRE_RETURN_IF_ERROR(body);
  if (*body != Json::object() || !request.query.empty()) {
    return make_error(
        StatusCode::kInvalidArgument,
        "POST {} takes no field or query parameter, and acts on the node that receives it",
        request.path);
  }
  return {};
}

}  // namespace

ApiRouter::ApiRouter(ApiCredentials credentials, ControlHandler control_handler, Observer observer)
    : control_handler_(std::move(control_handler)),
      observer_(std::move(observer)),
      credentials_(std::move(credentials)) {
  for (const ControlRoute& route : get_control_routes()) {
    routes_.push_back(
        {route.method, route.path, route.role,
         std::bind_front(&ApiRouter::handle_control_request, this, std::cref(route))});
  }
}

void ApiRouter::handle_control_request(const ControlRoute& route, const HttpRequest& http_request,
                                       HttpResponder responder) const {
  Result<ControlRequest> request = decode_control_request(route, http_request);
  if (!request.is_ok()) {
    responder(make_error_response(request.get_status()));
    return;
  }
  if (needs_issuer_header(*request) &&
      find_role(http_request.issuer_credential) != ApiRole::kIssuer) {
    responder(make_error_response(
        make_error(StatusCode::kUnauthenticated,
                   "a creation with players issues tokens, so it also requires the header \"{}: "
                   "CREDENTIAL\" with a line of issuer.credentials",
                   kIssuerHeader),
        403));
    return;
  }
  std::visit(
      [&](auto& fields) {
        if constexpr (requires { fields.is_read_only; }) {
          fields.is_read_only =
              find_role(get_bearer_credential(http_request.authorization)) != ApiRole::kAdmin;
        }
      },
      *request);
  control_handler_(std::move(*request), std::move(responder));
}

std::optional<ApiRole> ApiRouter::find_role(std::string_view credential) const {
  const std::scoped_lock lock(credentials_mutex_);
  for (const ApiRole role : kApiRoles) {
    if (credentials_.accepts_credential(role, credential)) {
      return role;
    }
  }
  return std::nullopt;
}

void ApiRouter::add_route(std::string method, std::string path, std::optional<ApiRole> role,
                          std::function<HttpResponse()> handler) {
  routes_.push_back(
      {std::move(method), std::move(path), role,
       [handler = std::move(handler)](const HttpRequest& request, const HttpResponder& responder) {
         const Status status =
             request.method == "POST" ? validate_empty_request(request) : Status();
         responder(status.is_ok() ? handler() : make_error_response(status));
       }});
}

void ApiRouter::add_route(std::string method, std::string path, HttpHandler handler) {
  routes_.push_back({std::move(method), std::move(path), std::nullopt, std::move(handler)});
}

void ApiRouter::set_credentials(ApiCredentials credentials) {
  const std::scoped_lock lock(credentials_mutex_);
  credentials_ = std::move(credentials);
}

void ApiRouter::handle_request(const HttpRequest& request, HttpResponder responder) const {
  // The server omits the body of the response to HEAD.
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
    return candidate.method == method && match_path(candidate.path, request.path);
  });
  const bool has_route = route != routes_.end();
  HttpResponder respond = [this, responder = std::move(responder),
                           label = has_route ? route->method + " " + route->path : "unknown",
                           start_time = read_monotonic_clock()](HttpResponse response) {
    observer_(label, response.status_code, read_monotonic_clock() - start_time);
    responder(std::move(response));
  };
  if (!has_route) {
    respond(make_no_route_response(request));
  } else if (std::optional<HttpResponse> refusal = find_refusal(*route, request)) {
    respond(std::move(*refusal));
  } else {
    route->handler(request, [respond = std::move(respond),
                             is_authenticated = route->role.has_value()](HttpResponse response) {
      response.is_authenticated = is_authenticated;
      respond(std::move(response));
    });
  }
}

HttpResponse ApiRouter::make_no_route_response(const HttpRequest& request) const {
  std::vector<std::string> methods;
  for (const Route& route : routes_) {
    if (match_path(route.path, request.path)) {
      methods.push_back(route.method);
    }
  }
  if (methods.empty()) {
    return make_error_response(make_error(StatusCode::kNotFound, "no operation has the path {}",
                                          quote_text(request.path)));
  }
  const std::string allowed_methods = fmt::format("{}", fmt::join(methods, ", "));
  HttpResponse response = make_error_response(
      make_error(StatusCode::kInvalidArgument, "the path {} takes the methods {}, not {}",
                 quote_text(request.path), allowed_methods, quote_text(request.method)),
      405);
  response.headers["Allow"] = allowed_methods;
  return response;
}

std::optional<HttpResponse> ApiRouter::find_refusal(const Route& route,
                                                    const HttpRequest& request) const {
  const std::string credential = get_bearer_credential(request.authorization);
  if (const std::optional<ApiRole> role = find_role(credential);
      route.role && role != route.role &&
      !(route.role == ApiRole::kReader && role == ApiRole::kAdmin)) {
    const bool has_other_role = role.has_value();
    std::string_view cause = "the request has no credential";
    if (!credential.empty()) {
      cause = has_other_role ? "the credential belongs to the other role"
                             : "this node does not know the credential";
    }
    return make_error_response(
        make_error(
            StatusCode::kUnauthenticated,
            "{}; this operation requires the header \"Authorization: Bearer CREDENTIAL\" with "
            "a line of {}.credentials",
            cause,
            route.role == ApiRole::kReader ? "reader.credentials or admin"
                                           : to_string(*route.role)),
        has_other_role ? 403 : 401);
  }
  if (request.is_body_too_large) {
    return make_error_response(
        make_error(StatusCode::kInvalidArgument, "the request body exceeds {} bytes",
                   kMaxRequestBodyBytes),
        413);
  }
  return std::nullopt;
}

}  // namespace tickwire
