#include "runtime/etcd/etcd_protocol.h"

#include "common/error.h"

namespace tickwire {
namespace {

HttpReply call_member(HttpClient& client, const std::string& endpoint, HttpCall call,
                      Duration timeout) {
  call.url = endpoint + call.url;
  call.timeout = timeout;
  return client.call(std::move(call));
}

}  // namespace

const EtcdProtocol& select_etcd_protocol(std::string_view endpoint) {
  return endpoint.starts_with("https://") ? get_grpc_protocol() : get_gateway_protocol();
}

// An oversized request gets the same status code, so only the message identifies the alarm.
bool is_out_of_space(const Status& status) {
  return status.get_message().find("database space exceeded") != std::string::npos;
}

Result<EtcdMemberStatus> fetch_etcd_status(HttpClient& client, const std::string& endpoint,
                                           Duration timeout) {
  const EtcdProtocol& protocol = select_etcd_protocol(endpoint);
  return protocol.decode_status(
      call_member(client, endpoint, protocol.encode_status_request(), timeout));
}

Result<std::vector<StoreEntry>> fetch_etcd_key(HttpClient& client, const std::string& endpoint,
                                               const std::string& key, Duration timeout) {
  const EtcdProtocol& protocol = select_etcd_protocol(endpoint);
  const Result<EtcdReply> reply = protocol.decode_reply(
      call_member(client, endpoint, protocol.encode_request({.key = key}, ""), timeout),
      {.key = key}, "");
  TICKWIRE_RETURN_IF_ERROR(reply);
  return reply->entries;
}

// An alarm appears among the errors as "memberID:1234 alarm:NOSPACE ".
std::vector<std::string> parse_etcd_alarms(const std::vector<std::string>& errors) {
  const std::string label = "alarm:";
  std::vector<std::string> alarms;
  for (const std::string& error : errors) {
    if (const std::size_t offset = error.find(label); offset != std::string::npos) {
      alarms.push_back(
          error.substr(offset + label.size(), error.find(' ', offset) - offset - label.size()));
    }
  }
  return alarms;
}

// "permission denied" is etcd's answer to a client certificate with a common name.
std::string_view find_etcd_user_hint(std::string_view message) {
  if (message.find("user name is empty") != std::string::npos ||
      message.find("permission denied") != std::string::npos) {
    return "; Tickwire does not use etcd's users: run `etcdctl auth disable`, and restrict access "
           "with --client-cert-auth";
  }
  return "";
}

}  // namespace tickwire
