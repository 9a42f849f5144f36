#include "runtime/http/api_client.h"

#include "runtime/http/api_codec.h"

namespace tickwire {

ApiClient::ApiClient(ApiClientOptions options)
    : options_(std::move(options)), http_client_({.ca_file = options_.ca_file}) {}

void ApiClient::submit(const std::string& api_url, const ControlRequest& request,
                       Callback callback) {
  const ControlRoute& route = get_control_route(request);
  http_client_.submit(make_control_call(api_url, request),
                      [&route, callback = std::move(callback)](const HttpReply& reply) {
                        callback(decode_control_response(route, reply));
                      });
}

ControlResponse ApiClient::call(const std::string& api_url, const ControlRequest& request) {
  return decode_control_response(get_control_route(request),
                                 http_client_.call(make_control_call(api_url, request)));
}

HttpCall ApiClient::make_control_call(const std::string& api_url,
                                      const ControlRequest& request) const {
  HttpCall call =
      complete_call(api_url, get_control_route(request).role, encode_control_request(request));
  if (needs_issuer_header(request) && !options_.credentials.issuer.empty()) {
    call.headers.push_back(std::string(kIssuerHeader) + ": " + options_.credentials.issuer.back());
  }
  call.timeout += get_wait_time(request);
  if (std::holds_alternative<CreateMatchRequest>(request)) {
    call.timeout += kMaxCreationTime;
  }
  return call;
}

HttpReply ApiClient::call_node(const std::string& api_url, const std::string& method,
                               const std::string& path) {
  return http_client_.call(complete_call(api_url,
                                         method == "GET" ? ApiRole::kReader : ApiRole::kAdmin,
                                         {.method = method, .url = path}));
}

HttpCall ApiClient::complete_call(const std::string& api_url, ApiRole role, HttpCall call) const {
  call.url = api_url.substr(0, api_url.find_last_not_of('/') + 1) + call.url;
  call.timeout = options_.timeout;
  if (role == ApiRole::kReader && !options_.credentials.admin.empty()) {
    role = ApiRole::kAdmin;
  }
  if (const auto& credentials = options_.credentials.get_list(role); !credentials.empty()) {
    call.headers.push_back("Authorization: Bearer " + credentials.back());
  }
  return call;
}

}  // namespace tickwire
