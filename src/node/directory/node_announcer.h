// Exchanges records directly with other nodes. That is faster than the store, and works without it.
#pragma once

#include <set>

#include "node/services/node_list.h"
#include "node/services/service_context.h"

namespace tickwire {

class NodeAnnouncer {
 public:
  // `context` and `own_record` must outlive the announcer. `handle_record` gets the current record
  // of each peer that calls or answers.
  NodeAnnouncer(ServiceContext& context, const NodeRecord& own_record,
                Callback<NodeRecord> handle_record);

  // Sends the own record to a bounded number of the listed nodes that have not confirmed it,
  // preferring those that do not know this run. Then calls `finish`, if it is set.
  void announce_record(std::function<void()> finish = {});
  // Exchanges records with the current run of `node`, unless such a call is pending.
  void query_node(const NodeRecord& node);

  // True once a peer that lists an earlier run of this node has called.
  [[nodiscard]] bool is_known_to_peers() const { return is_known_to_peers_; }

 private:
  void call_peer(const WorkerEndpoint& peer, const Callback<bool>& finish,
                 bool is_successor = false);
  void receive_record(ByteSpan encoded_record, std::uint64_t confirmed_sequence);

  ServiceContext& context_;
  const NodeRecord& own_record_;
  Callback<NodeRecord> handle_record_;
  std::set<WorkerId> queried_ids_;
  bool is_known_to_peers_ = false;
  std::map<WorkerId, std::uint64_t> confirmed_sequences_;  // By the id of the peer's control plane.
};

}  // namespace tickwire
