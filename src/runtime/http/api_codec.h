// The HTTP and JSON form of ControlRequest and ControlResponse, for the server and the client.
// deploy/openapi.json describes the same.
#pragma once

#include <span>

#include "node/services/control.h"
#include "runtime/disk/key_directory.h"
#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"
#include "runtime/http/json_mapping.h"

namespace tickwire {

using ControlResponseBody = decltype(ControlResponse::body);

struct ControlRoute {
  std::string method;
  std::string path;  // May contain the segment "{match_id}".
  ApiRole role = ApiRole::kAdmin;
  // Default values, which select the alternatives.
  ControlRequest request;
  ControlResponseBody response_body;
};

std::span<const ControlRoute> get_control_routes();
const ControlRoute& get_control_route(const ControlRequest& request);

// True for a request that needs the admin's role and issues tokens too. It has the issuer's
// credential in kIssuerHeader.
bool needs_issuer_header(const ControlRequest& request);

// Returns the match id in `path` (empty if the pattern has none), or nullopt if it does not match.
// Any other variable in braces matches the whole rest of the path.
std::optional<std::string> match_path(std::string_view pattern, std::string_view path);

// Returns the call with the path and query in place of the URL, and no credential.
HttpCall encode_control_request(const ControlRequest& request);
// The fields are in the query of a GET request, and otherwise in the body. Requires that
// `http_request.path` matches the route.
Result<ControlRequest> decode_control_request(const ControlRoute& route,
                                              const HttpRequest& http_request);

Json encode_response_body(const ControlResponseBody& body);
HttpResponse encode_control_response(const ControlResponse& response);
ControlResponse decode_control_response(const ControlRoute& route, const HttpReply& reply);

HttpResponse make_json_response(const Json& body, int status_code = 200);
// Derives the HTTP status from `error`, unless `status_code` is given.
HttpResponse make_error_response(const Status& error, std::optional<int> status_code = {});
// Returns the body of a successful reply, or the error that make_error_response encoded.
Result<Json> decode_json_reply(const HttpReply& reply);

}  // namespace tickwire
