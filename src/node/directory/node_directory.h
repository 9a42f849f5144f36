// Registers this node, and maintains `context.nodes` on all its threads.
#pragma once

#include "node/services/node_list.h"
#include "node/services/service_context.h"

namespace tickwire {

class NodeRecordPool;

// Also serves the node's health requests, and checks its cluster keys.
class NodeDirectory {
 public:
  // `context` is the control plane's, and must outlive the directory. Construct it before anything
  // that submits a long archive task, because it reads the saved list on that thread. `record_pool`
  // may be null.
  NodeDirectory(ServiceContext& context, const std::vector<WorkerEndpoint>& workers,
                NodeRecordPool* record_pool);
  ~NodeDirectory();

  // `datagram` came from `source` and has failed authentication.
  void handle_forged_datagram(const Address& source, ByteSpan datagram);
  // Call after the link has got the new keyring.
  void handle_keyring_change();
  // Ignores a change from kDraining or kDeregistered to an earlier state.
  void set_state(MembershipState state);
  // Makes one attempt to remove the node from the store's list, and then calls `callback`.
  void deregister(std::function<void()> callback);

  // True while the node is active, has its name to itself, knows its peers from the store or from
  // its disk, and has their cluster keys.
  [[nodiscard]] bool is_ready() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
