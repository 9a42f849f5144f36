#include "runtime/http/api_codec.h"

#include <algorithm>

#include "runtime/http/api_fields.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr std::string_view kMatchIdSegment = "{match_id}";

int get_http_status_code(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kUnauthenticated:
      return 401;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kAlreadyExists:
    case StatusCode::kFailedPrecondition:
      return 409;
    case StatusCode::kResourceExhausted:
    case StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

StatusCode parse_status_code(const Json& name) {
  for (auto code = StatusCode::kInvalidArgument; code < StatusCode::kInternal;
       code = static_cast<StatusCode>(static_cast<int>(code) + 1)) {
    if (name == to_string(code)) {
      return code;
    }
  }
  return StatusCode::kInternal;
}

// Returns null for a request that names no match in its path.
template <class Request>
auto* find_match_id(Request& request) {
  using Pointer = std::conditional_t<std::is_const_v<Request>, const std::string*, std::string*>;
  return std::visit(
      [](auto& alternative) -> Pointer {
        if constexpr (requires { alternative.match_id; }) {
          return &alternative.match_id;
        } else {
          return nullptr;
        }
      },
      request);
}

template <class Variant>
Json write_alternative(const Variant& variant) {
  return std::visit([](const auto& value) { return JsonMapper::write(value); }, variant);
}

template <class Variant>
Status read_alternative(const Json& json, Variant& variant, JsonMapper::Mode mode) {
  return std::visit([&](auto& value) { return JsonMapper::read(json, value, mode); }, variant);
}

Result<Json> read_query(const HttpRequest& request) {
  Json fields = Json::object();
  for (const auto& [name, text] : request.query) {
    if (fields.contains(name)) {
      return make_error(StatusCode::kInvalidArgument, "the query parameter {} repeats",
                        quote_text(name));
    }
    fields[name] = text;
  }
  return fields;
}

Result<Json> read_request_fields(const ControlRoute& route, const HttpRequest& request) {
  if (route.method == "GET") {
    return read_query(request);
  }
  if (!request.query.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} {} takes its fields in a JSON body, but has the query parameter {}",
                      route.method, route.path, quote_text(request.query.begin()->first));
  }
  return request.body.empty() ? Json::object() : parse_json(request.body);
}

}  // namespace

std::span<const ControlRoute> get_control_routes() {
  constexpr ApiRole kAdmin = ApiRole::kAdmin;
  constexpr ApiRole kReader = ApiRole::kReader;
  static const std::vector<ControlRoute> routes{
      {"POST", "/v1/matches", kAdmin, CreateMatchRequest(), MatchStatus()},
      {"GET", "/v1/matches", kReader, ListMatchesRequest(), MatchPage()},
      {"GET", "/v1/matches/{match_id}", kReader, GetMatchRequest(), MatchStatus()},
      {"POST", "/v1/matches/{match_id}/tokens", ApiRole::kIssuer, IssueTokenRequest(),
       IssuedToken()},
      {"POST", "/v1/matches/{match_id}/roster", ApiRole::kIssuer, ReserveSeatsRequest(),
       RosterTokens()},
      {"GET", "/v1/matches/{match_id}/players", kReader, ListPlayersRequest(), PlayerList()},
      {"POST", "/v1/matches/{match_id}/broadcast", ApiRole::kIssuer, IssueBroadcastPathRequest(),
       BroadcastPath()},
      {"POST", "/v1/matches/{match_id}/commands", kAdmin, SendCommandRequest(), AppliedTick()},
      {"POST", "/v1/matches/{match_id}/kick", kAdmin, KickPlayerRequest(), AppliedTick()},
      {"POST", "/v1/matches/{match_id}/end", kAdmin, EndMatchRequest(), AppliedTick()},
      {"POST", "/v1/matches/{match_id}/abort", kAdmin, AbortMatchRequest(), AppliedTick()},
      {"GET", "/v1/matches/{match_id}/events", kReader, ReadEventsRequest(), EventPage()},
      {"GET", "/v1/matches/{match_id}/result", kReader, GetResultRequest(), MatchResult()},
      {"POST", "/v1/matches/{match_id}/result/acknowledge", kAdmin, AcknowledgeResultRequest(),
       std::monostate()},
      {"GET", "/v1/completions", kReader, ReadCompletionsRequest(), CompletionPage()},
      {"GET", "/v1/workers", kReader, ListWorkersRequest(), WorkerPage()},
  };
  return routes;
}

const ControlRoute& get_control_route(const ControlRequest& request) {
  const auto routes = get_control_routes();
  const auto route = std::ranges::find(routes, request.index(), [](const ControlRoute& candidate) {
    return candidate.request.index();
  });
  check(route != routes.end(), "a ControlRequest has no ControlRoute");
  return *route;
}

bool needs_issuer_header(const ControlRequest& request) {
  const auto* const creation = std::get_if<CreateMatchRequest>(&request);
  return creation != nullptr && !creation->players.empty();
}

// Runs before the credential is checked, so its cost must not grow with the number of segments.
std::optional<std::string> match_path(std::string_view pattern, std::string_view path) {
  const std::size_t id_offset = pattern.find(kMatchIdSegment);
  if (id_offset == std::string_view::npos) {
    const std::size_t prefix_size = pattern.find('{');
    return path.substr(0, prefix_size) == pattern.substr(0, prefix_size)
               ? std::optional(std::string())
               : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, id_offset))) {
    return std::nullopt;
  }
  const std::size_t id_end = std::min(path.find('/', id_offset), path.size());
  if (path.substr(id_end) != pattern.substr(id_offset + kMatchIdSegment.size())) {
    return std::nullopt;
  }
  return std::string(path.substr(id_offset, id_end - id_offset));
}

HttpCall encode_control_request(const ControlRequest& request) {
  const ControlRoute& route = get_control_route(request);
  HttpCall call{.method = route.method, .url = route.path};
  if (const std::string* const match_id = find_match_id(request)) {
    call.url.replace(call.url.find(kMatchIdSegment), kMatchIdSegment.size(),
                     escape_url_component(*match_id));
  }
  Json fields = Json::object();
  for (const Json all_fields = write_alternative(request);
       const auto& [name, value] : all_fields.items()) {
    if (!value.is_null()) {
      fields[name] = value;
    }
  }
  if (route.method != "GET") {
    call.body = format_json(fields);
    return call;
  }
  char separator = '?';
  for (const auto& [name, value] : fields.items()) {
    const std::string text = value.is_string() ? value.get<std::string>() : format_json(value);
    call.url +=
        fmt::format("{}{}={}", std::exchange(separator, '&'), name, escape_url_component(text));
  }
  return call;
}

Result<ControlRequest> decode_control_request(const ControlRoute& route,
                                              const HttpRequest& http_request) {
  ControlRequest request = route.request;
  if (std::string* const match_id = find_match_id(request)) {
    *match_id = match_path(route.path, http_request.path).value();
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", *match_id));
  }
  const Result<Json> fields = read_request_fields(route, http_request);
  TICKWIRE_RETURN_IF_ERROR(fields);
  TICKWIRE_RETURN_IF_ERROR(read_alternative(
      *fields, request,
      route.method == "GET" ? JsonMapper::Mode::kReadQuery : JsonMapper::Mode::kReadStrictly));
  return request;
}

Json encode_response_body(const ControlResponseBody& body) { return write_alternative(body); }

HttpResponse encode_control_response(const ControlResponse& response) {
  return response.status.is_ok() ? make_json_response(write_alternative(response.body))
                                 : make_error_response(response.status);
}

ControlResponse decode_control_response(const ControlRoute& route, const HttpReply& reply) {
  const Result<Json> json = decode_json_reply(reply);
  if (!json.is_ok()) {
    return {json.get_status()};
  }
  ControlResponse response{.body = route.response_body};
  if (const Status status = read_alternative(*json, response.body, JsonMapper::Mode::kRead);
      !status.is_ok()) {
    return {make_error(StatusCode::kDataLoss, "malformed response: {}", status.get_message())};
  }
  return response;
}

HttpResponse make_json_response(const Json& body, int status_code) {
  return {status_code,
          {{"Content-Type", "application/json"}, {"Cache-Control", "no-store"}},
          format_json(body) + "\n"};
}

HttpResponse make_error_response(const Status& error, std::optional<int> status_code) {
  HttpResponse response = make_json_response(
      {{"error", {{"code", to_string(error.get_code())}, {"message", error.get_message()}}}},
      status_code.value_or(get_http_status_code(error.get_code())));
  if (response.status_code == 503) {
    response.headers["Retry-After"] = "1";
  } else if (response.status_code == 401) {
    response.headers["WWW-Authenticate"] = "Bearer";
  }
  return response;
}

Result<Json> decode_json_reply(const HttpReply& reply) {
  TICKWIRE_RETURN_IF_ERROR(reply.transport_status);
  // A page of events exceeds the limits of parse_json.
  Json body = Json::parse(reply.body, nullptr, false);
  if (reply.status_code == 200 && body.is_object()) {
    return body;
  }
  if (body.contains("error") && body["error"].contains("message") &&
      body["error"]["message"].is_string()) {
    return Status(parse_status_code(body["error"]["code"]), body["error"]["message"]);
  }
  return make_error(StatusCode::kUnavailable, "unexpected response with HTTP status {}: {}",
                    reply.status_code, quote_text(reply.body));
}

}  // namespace tickwire
