// The JSON messages of etcd's v3 HTTP gateway.
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "runtime/etcd/etcd_protocol.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

using nlohmann::json;
using Kind = StoreRequest::Kind;

json encode_list(const StoreRequest& request, const std::string& key_prefix) {
  return {{"key", encode_standard_base64(key_prefix + request.key)},
          {"range_end", encode_standard_base64(key_prefix + request.range_end)},
          {"limit", request.limit}};
}

// Both branches end with a read, so that the reply holds the entry after the request. The gateway
// ignores unknown fields, so a misspelling here would make a write unconditional.
json encode_write(const StoreRequest& request, const std::string& key) {
  const json read = {{"request_range", {{"key", key}}}};
  const json write =
      request.kind == Kind::kCompareAndDelete
          ? json{{"request_delete_range", {{"key", key}}}}
          : json{{"request_put", {{"key", key}, {"value", encode_standard_base64(request.value)}}}};
  const json comparison = {{"key", key},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(request.expected_revision)}};
  return {{"compare", json::array({comparison})},
          {"success", json::array({write, read})},
          {"failure", json::array({read})}};
}

// The gateway writes 64-bit integers as strings, and omits fields that are zero or empty.
std::uint64_t read_integer(const json& object, const char* name) {
  return std::stoull(object.value(name, "0"));
}

std::string read_bytes(const json& object, const char* name) {
  return decode_standard_base64(object.value(name, "")).value();
}

// Returns the remedy for an etcd that is set up in a way that Tickwire cannot use, or "".
std::string_view find_setup_hint(const HttpReply& reply) {
  if (reply.status_code == 404) {
    return "; its JSON gateway is off, which is the default of etcd 3.4 with --config-file: add "
           "`enable-grpc-gateway: true` to that file";
  }
  return find_etcd_user_hint(reply.body);
}

// Calls `read(body)` for a successful reply, and turns a malformed body into an error.
template <class Function>
auto decode_body(const HttpReply& reply, const Function& read) -> Result<decltype(read(json()))> {
  TICKWIRE_RETURN_IF_ERROR(reply.transport_status);
  try {
    const json body = json::parse(reply.body, nullptr, false);
    if (reply.status_code != 200 || !body.contains("header")) {
      return make_error(StatusCode::kUnavailable, "etcd answered with HTTP status {}: {}{}",
                        reply.status_code,
                        quote_text(body.is_object() ? body.value("message", "") : reply.body),
                        find_setup_hint(reply));
    }
    return read(body);
  } catch (const std::exception& error) {
    return make_error(StatusCode::kDataLoss, "etcd sent a malformed reply: {}", error.what());
  }
}

class GatewayProtocol final : public EtcdProtocol {
 public:
  [[nodiscard]] HttpCall encode_request(const StoreRequest& request,
                                        const std::string& key_prefix) const override {
    const std::string key = encode_standard_base64(key_prefix + request.key);
    // With this header, a member without a leader refuses at once instead of hanging.
    HttpCall call{
        .method = "POST", .url = "/v3/kv/range", .headers = {"Grpc-Metadata-hasleader: true"}};
    if (request.kind == Kind::kGet) {
      call.body = json{{"key", key}}.dump();
    } else if (request.kind == Kind::kList) {
      call.body = encode_list(request, key_prefix).dump();
    } else {
      call.url = "/v3/kv/txn";
      call.body = encode_write(request, key).dump();
    }
    return call;
  }

  [[nodiscard]] Result<std::vector<StoreEntry>> decode_reply(
      const HttpReply& reply, Kind /*kind*/, const std::string& key_prefix) const override {
    return decode_body(reply, [&](const json& body) {
      const json* range = &body;
      if (const auto responses = body.find("responses"); responses != body.end()) {
        range = &responses->at(responses->size() - 1).at("response_range");
      }
      std::vector<StoreEntry> entries;
      for (const json& entry : range->value("kvs", json::array())) {
        entries.push_back({read_bytes(entry, "key").substr(key_prefix.size()),
                           read_bytes(entry, "value"), read_integer(entry, "mod_revision")});
      }
      return entries;
    });
  }

  [[nodiscard]] HttpCall encode_status_request() const override {
    return {.method = "POST", .url = "/v3/maintenance/status", .body = "{}"};
  }

  [[nodiscard]] Result<EtcdMemberStatus> decode_status(const HttpReply& reply) const override {
    return decode_body(reply, [](const json& body) {
      const std::uint64_t leader_id = read_integer(body, "leader");
      const json& header = body.at("header");
      const std::uint64_t member_id = read_integer(header, "member_id");
      return EtcdMemberStatus{
          .version = body.value("version", ""),
          .cluster_id = read_integer(header, "cluster_id"),
          .member_id = member_id,
          .has_leader = leader_id != 0,
          .is_leader = leader_id == member_id,
          .revision = read_integer(header, "revision"),
          .alarms = parse_etcd_alarms(body.value("errors", std::vector<std::string>()))};
    });
  }
};

}  // namespace

const EtcdProtocol& get_gateway_protocol() {
  static const GatewayProtocol kProtocol;
  return kProtocol;
}

}  // namespace tickwire
