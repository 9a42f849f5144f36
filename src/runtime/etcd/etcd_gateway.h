// The JSON messages of etcd's v3 HTTP gateway.
#pragma once

#include <string>

#include "replication/config_store.h"
#include "runtime/http/http_client.h"

namespace tickwire {

// Returns the call for `request`, with the path in place of the URL.
HttpCall encode_etcd_request(const StoreRequest& request, const std::string& key_prefix);

// Returns the entries in `reply`, without `key_prefix`, or an error that names etcd's reason.
Result<std::vector<StoreEntry>> decode_etcd_reply(const HttpReply& reply,
                                                  const std::string& key_prefix);

// True if etcd has refused a write because of its NOSPACE alarm.
bool is_out_of_space(const HttpReply& reply);

struct EtcdMemberStatus {
  std::string version;
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  bool has_leader = false;
  bool is_leader = false;
  Revision revision = 0;
  std::vector<std::string> alarms;  // Such as "NOSPACE". etcd refuses writes while it has one.
};

// Returns the call for a member's status, with the path in place of the URL.
HttpCall encode_etcd_status_request();
Result<EtcdMemberStatus> decode_etcd_status(const HttpReply& reply);

// Asks one member about itself. It answers without a quorum too.
Result<EtcdMemberStatus> fetch_etcd_status(HttpClient& client, const std::string& endpoint,
                                           Duration timeout);

}  // namespace tickwire
