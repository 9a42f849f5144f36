// The calls to an etcd member, in the protocol that its endpoint's scheme selects.
#pragma once

#include <string>

#include "replication/store/store_transaction.h"
#include "runtime/http/http_client.h"

namespace tickwire {

struct EtcdMemberStatus {
  std::string version;
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  bool has_leader = false;
  bool is_leader = false;
  Revision revision = 0;
  std::vector<std::string> alarms;  // Such as "NOSPACE". etcd refuses writes while it has one.
};

struct EtcdReply {
  std::uint64_t cluster_id = 0;
  Revision store_revision = 0;
  std::vector<StoreEntry> entries;
};

// The `url` of an encoded call is a path, which the caller appends to the endpoint.
class EtcdProtocol {
 public:
  virtual ~EtcdProtocol() = default;

  [[nodiscard]] virtual HttpCall encode_request(const StoreRequest& request,
                                                const std::string& key_prefix) const = 0;
  // Returns the entries in `reply`, without `key_prefix`, or an error that names etcd's reason.
  [[nodiscard]] virtual Result<EtcdReply> decode_reply(const HttpReply& reply,
                                                       const StoreRequest& request,
                                                       const std::string& key_prefix) const = 0;
  [[nodiscard]] virtual HttpCall encode_status_request() const = 0;
  [[nodiscard]] virtual Result<EtcdMemberStatus> decode_status(const HttpReply& reply) const = 0;
};

const EtcdProtocol& get_gateway_protocol();
const EtcdProtocol& get_grpc_protocol();

// Returns gRPC for an https endpoint, because etcd's JSON gateway collapses under load when it has
// TLS. Returns the gateway for an http endpoint, because libcurl 7.88 cannot reuse an HTTP/2
// connection without TLS. journal/zone-loss.md has the measurements.
const EtcdProtocol& select_etcd_protocol(std::string_view endpoint);

// True if `status`, from `decode_reply`, is the refusal of a write because of the NOSPACE alarm.
bool is_out_of_space(const Status& status);

// Asks one member about itself. It answers without a quorum too.
Result<EtcdMemberStatus> fetch_etcd_status(HttpClient& client, const std::string& endpoint,
                                           Duration timeout);
// Reads `key` once at one member.
Result<std::vector<StoreEntry>> fetch_etcd_key(HttpClient& client, const std::string& endpoint,
                                               const std::string& key, Duration timeout);

// For the protocols: returns the alarms among the `errors` of a member's status.
std::vector<std::string> parse_etcd_alarms(const std::vector<std::string>& errors);
// For the protocols: returns the remedy if etcd's `message` shows that its users are on, or "".
std::string_view find_etcd_user_hint(std::string_view message);

}  // namespace tickwire
