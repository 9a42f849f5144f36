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

// The values are sent on the wire. Nodes of two releases can share a cluster, so a call whose
// format changes needs a value above all that a release has used.
enum class RpcMethod : std::uint8_t {
  kProbeLoad = 16,
  kHostReplica = 17,
  kGetHealth = 20,
  kReportTraffic = 26,
  kOfferPrimary = 28,
  kProbeLatency = 29,
  kReadHistory = 31,
  kReadFinalLog = 42,
  kReadLevelOutcome = 47,
  kRelayMessage = 49,
  kExchangeRecords = 60,
  kPingNode = 61,
  kReadHeartbeat = 62,
  kCreateWitness = 80,
  kDescribeVoter = 81,
  kReportVoter = 82,
  kFindVoter = 83,
  kFindMatch = 84,
  kConfirmStall = 85,
  kStoreOutcome = 86,
  kCompareSpec = 100,
  kReadEventTypes = 101,
  kOfferHistory = 110,
  kReadArchivedHistory = 111,
  kVerifyRetainedResult = 112,
  kListUnreportedMatches = 113,
  kRecordAcknowledgement = 114,
  kReadOutboxFile = 115,
  kServeRequest = 120,
  kHoldRecord = 121,
  kListHeldRecords = 122,
  kListSegments = 140,
  kReadSegmentPart = 141,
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
