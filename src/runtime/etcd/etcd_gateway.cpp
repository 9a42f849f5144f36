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

// The gateway ignores unknown fields, so a misspelling here would make a write unconditional.
json encode_transaction(const StoreTransaction& transaction) {
  json comparisons = json::array();
  for (const auto& [key, revision] : transaction.comparisons) {
    comparisons.push_back({{"key", encode_standard_base64(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(revision)}});
  }
  if (const auto& expected = transaction.value_comparison) {
    comparisons.push_back({{"key", encode_standard_base64(expected->key)},
                           {"target", "VALUE"},
                           {"result", "EQUAL"},
                           {"value", encode_standard_base64(expected->value)}});
  }
  json reads = json::array();
  for (const auto& [key, has_value] : transaction.reads) {
    reads.push_back(
        {{"request_range", {{"key", encode_standard_base64(key)}, {"keys_only", !has_value}}}});
  }
  json success = json::array();
  for (const auto& [key, value] : transaction.writes) {
    json& operation = success.emplace_back()[value ? "request_put" : "request_delete_range"];
    operation["key"] = encode_standard_base64(key);
    if (value) {
      operation["value"] = encode_standard_base64(*value);
    }
  }
  success.insert(success.end(), reads.begin(), reads.end());
  return {{"compare", comparisons},
          {"success", success},
          {"failure", comparisons.empty() ? json::array() : reads}};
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
    // With this header, a member without a leader refuses at once instead of hanging.
    HttpCall call{
        .method = "POST", .url = "/v3/kv/range", .headers = {"Grpc-Metadata-hasleader: true"}};
    if (needs_transaction(request)) {
      call.url = "/v3/kv/txn";
      call.body = encode_transaction(make_transaction(request, key_prefix)).dump();
    } else if (request.kind == Kind::kList) {
      call.body = encode_list(request, key_prefix).dump();
    } else {
      call.body = json{{"key", encode_standard_base64(key_prefix + request.key)}}.dump();
    }
    return call;
  }

  [[nodiscard]] Result<EtcdReply> decode_reply(const HttpReply& reply, const StoreRequest& request,
                                               const std::string& key_prefix) const override {
    return decode_body(reply, [&](const json& body) {
      EtcdReply result{.cluster_id = read_integer(body.at("header"), "cluster_id"),
                       .store_revision = read_integer(body.at("header"), "revision")};
      const auto read_range = [&](const json& range) {
        for (const json& entry : range.value("kvs", json::array())) {
          result.entries.push_back({read_bytes(entry, "key").substr(key_prefix.size()),
                                    read_bytes(entry, "value"),
                                    read_integer(entry, "mod_revision")});
        }
      };
      if (!needs_transaction(request)) {
        read_range(body);
        return result;
      }
      // The reads are the last operations of both branches.
      const json& responses = body.at("responses");
      for (std::size_t count = make_transaction(request).reads.size(); count > 0; --count) {
        read_range(responses.at(responses.size() - count).at("response_range"));
      }
      return result;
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
