// The messages that workers exchange over their PeerLinks.
#pragma once

#include <variant>

#include "common/endpoints.h"
#include "node/services/scheduler.h"
#include "transport/peer/peer_link.h"

namespace tickwire {

struct ReplicaMessage {
  ReplicaId source = 0;
  ReplicaId destination = 0;
  ByteSpan body;
  TICKWIRE_FIELDS(source, destination, body)
};

// Answers a ReplicaMessage whose destination does not exist.
struct ReplicaGoneMessage {
  ReplicaId gone = 0;
  ReplicaId destination = 0;
  TICKWIRE_FIELDS(gone, destination)
};

// The values are sent on the wire. Nodes of two releases share a store during an upgrade, so a call
// whose format changes needs a value that no release has used: 0.2.0 has those up to 15, and 0.3.0
// those up to 36.
enum class RpcMethod : std::uint8_t {
  // This value and its format must never change: a node aborts the matches whose replicas do not
  // answer the call.
  kFindReplica = 3,
  kProbeLoad = 16,
  kHostReplica,
  kServeRequest,
  kProbeMembers,
  kGetHealth,
  kDescribeCopy,
  kFetchCopy = 23,
  kReadCopyChunk,
  kReadCopy,
  kReportTraffic,
  kIsListingCopies,
  kOfferPrimary,
  kProbeLatency,
  kGetUnreadyReason,
  kReadHistory,
  kFindPrimary,
  kAreEventsDurable,
  kListExpectedKeys,
  kReportChangedKeys,
  kCheckCopyWithText = 37,
  kReadIncarnationHistory,
  kDescribeIncarnation,
  kReadIncarnation,
  kReportCrash,
  kReadFinalLog,
  kReadWallTime,
  kFindMembers,
  kHashSpec,
  kGetStatus,
  kVerifyCopy,
  kListTransfers,
  kRelayMessage,
  kConfirmRecords,
};

struct RpcRequestMessage {
  std::uint64_t call_id = 0;
  RpcMethod method{};
  bool is_idempotent = false;
  ByteSpan body;
  TICKWIRE_FIELDS(call_id, method, is_idempotent, body)
};

struct RpcResponseMessage {
  std::uint64_t call_id = 0;
  ByteSpan body;
  TICKWIRE_FIELDS(call_id, body)
};

struct VoterEnvelope {
  ByteSpan body;
  TICKWIRE_FIELDS(body)
};

using PeerMessage = std::variant<ReplicaMessage, ReplicaGoneMessage, RpcRequestMessage,
                                 RpcResponseMessage, VoterEnvelope>;

inline Peer to_peer(const WorkerEndpoint& worker) { return {worker.id, worker.peer_address}; }

// Encodes messages into a link without allocating.
class PeerSender {
 public:
  PeerSender(PeerLink& link, const Scheduler& scheduler) : link_(link), scheduler_(scheduler) {}

  void send(const Peer& destination, const PeerMessage& message) {
    buffer_.clear();
    ByteWriter writer(buffer_);
    write_values(writer, message);
    link_.send(destination, buffer_, scheduler_.get_now());
  }

 private:
  PeerLink& link_;
  const Scheduler& scheduler_;
  Bytes buffer_;
};

}  // namespace tickwire
