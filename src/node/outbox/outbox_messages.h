// The calls and in-process messages of the outbox.
#pragma once

#include "journal/outbox_file.h"
#include "node/services/peer_messages.h"
#include "node/voting/published_record.h"
#include "store/stored_result.h"

namespace tickwire {

// The limit of `byte_count` in a request for a match's older events.
inline constexpr std::size_t kMaxHistoryBatchBytes = 32768;

// To a match's replica. `holder` is a control plane whose outbox has a file of the match. The
// response is the end of the older events that the replica still lacks, or 0.
struct OfferHistoryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kOfferHistory;
  using Response = EventSequence;

  ReplicaId replica_id = 0;
  WorkerEndpoint holder;
  TICKWIRE_FIELDS(replica_id, holder)
};

// To the holder of an OfferHistoryRequest. The response is from EventLog::save, and has no value
// unless a file is known to have the match's event `first`.
struct ReadArchivedHistoryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadArchivedHistory;
  using Response = std::optional<Bytes>;

  std::string match_id;
  Incarnation incarnation = 0;
  Term history_term = 0;  // Of the caller's checkpoint.
  EventSequence first = 0;
  EventSequence end = 0;
  std::size_t byte_count = 0;
  TICKWIRE_FIELDS(match_id, incarnation, history_term, first, end, byte_count)
};

// To a control plane. The response is true if its node is not stopping, and retains the whole
// result, or all that the caller's `copies` of an incomplete one contribute. If only the copies are
// missing, the node fetches `file_names` from `holder`, so that a later call succeeds.
struct VerifyRetainedResultRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kVerifyRetainedResult;
  using Response = bool;

  Incarnation incarnation = 0;
  std::vector<ResultCopy> copies;
  WorkerEndpoint holder;
  std::vector<std::string> file_names;
  TICKWIRE_FIELDS(incarnation, copies, holder, file_names)
};

// To the holder of a VerifyRetainedResultRequest. The response has the file's next bytes, or no
// value if it cannot be read.
struct ReadOutboxFileRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadOutboxFile;
  using Response = std::optional<Bytes>;

  std::string file_name;
  std::uint64_t offset = 0;
  TICKWIRE_FIELDS(file_name, offset)
};

// The version of an incomplete result that the backend has acknowledged. No value stands for the
// complete result.
using AcknowledgedVersion = std::optional<ResultHash>;

// To a control plane, once the store has confirmed the acknowledgement of a finished match. The
// response is true if the node retains the match, and so repeats that after a restore of the store.
// It follows the fsync of the node's acknowledgement file.
struct RecordAcknowledgementRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kRecordAcknowledgement;
  using Response = bool;

  Incarnation incarnation = 0;
  AcknowledgedVersion version;
  TICKWIRE_FIELDS(incarnation, version)
};

inline constexpr std::size_t kMaxUnreportedMatchesPerResponse = 32;

// To a control plane. The response has its matches with a generated id for which the store has
// confirmed no row to it, in the order of their incarnations.
struct ListUnreportedMatchesRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kListUnreportedMatches;
  using Response = std::vector<PublishedRecord>;

  Incarnation after_incarnation = 0;
  TICKWIRE_FIELDS(after_incarnation)
};

// From a worker to its control plane, when a closed replica's files are durable.
struct OutboxFilesWritten {
  std::vector<OutboxFile> files;  // At least one.
  MatchRecord record;
};

// From a worker to its control plane, when the free seats of its primaries have changed.
struct FreeSeatCounts {
  std::size_t worker_index = 0;
  std::map<Incarnation, std::size_t> counts;
};

// From a control plane to worker 0, when the logs that earlier runs left open have outbox files.
struct OpenLogsRecovered {};

}  // namespace tickwire
