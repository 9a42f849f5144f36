// The calls by which workers reach each other's copies of finished matches.
#pragma once

#include "node/services/control.h"
#include "node/services/rpc.h"
#include "replication/store/stored_config.h"

namespace tickwire {

struct CopyState {
  std::optional<LogPosition> position;  // Of the copy on the node's disk, if it has one.
  bool is_leaving = false;              // The node is about to stop.
  bool accepts_copies = false;
  EventSequence first_event = 1;  // Of that copy.
  TICKWIRE_FIELDS(position, is_leaving, accepts_copies, first_event)
};

inline bool holds_copy(const Result<CopyState>& state, LogPosition min_position) {
  return state.is_ok() && state->position >= min_position;
}

inline constexpr Duration kCopyProbeTimeout = 500ms;
inline constexpr Duration kCopyFetchTimeout = 30s;

// The form of `Request` for which only a copy with `incarnation` exists.
template <class Request>
struct IncarnationRequest {
  static constexpr RpcMethod kMethod = Request::kIncarnationMethod;
  using Response = Request::Response;
  Incarnation incarnation = 0;
  Request request;
  TICKWIRE_FIELDS(incarnation, request)
};

// `incarnation` is that of the match's record. If it is 0, `holder` may be of a release that knows
// only the plain form of `request`.
template <class Request>
void call_holder(Rpc& rpc, const WorkerEndpoint& holder, Incarnation incarnation,
                 const Request& request, CallOptions options,
                 const Callback<Result<typename Request::Response>>& callback) {
  if (incarnation == 0) {
    rpc.call(holder, request, options, callback);
  } else {
    rpc.call(holder, IncarnationRequest<Request>{incarnation, request}, options, callback);
  }
}

// Serves both forms of `Request` with `handler(request, incarnation, respond)`.
template <class Request, class Handler>
void serve_as_holder(Rpc& rpc, Handler handler) {
  using Respond = Callback<typename Request::Response>;
  rpc.serve<Request>(
      [handler](const Request& request, const Respond& respond) { handler(request, 0, respond); });
  rpc.serve<IncarnationRequest<Request>>(
      [handler](const IncarnationRequest<Request>& call, const Respond& respond) {
        handler(call.request, call.incarnation, respond);
      });
}

struct DescribeCopyRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kDescribeCopy;
  static constexpr RpcMethod kIncarnationMethod = RpcMethod::kDescribeIncarnation;
  using Response = CopyState;
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

// Sends a DescribeCopyRequest with call_holder.
void request_copy_state(Rpc& rpc, const WorkerEndpoint& holder, const std::string& match_id,
                        Incarnation incarnation, const Callback<Result<CopyState>>& callback);

// Answered with true after the holder has read its whole copy and found no damage.
struct VerifyCopyRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kVerifyCopy;
  using Response = bool;
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

// Like request_copy_state, which checks only a file's header and trailer, but a copy that its
// holder does not verify counts as absent. A holder of a release before 0.4.0 verifies none.
void request_verified_copy_state(Rpc& rpc, const WorkerEndpoint& holder,
                                 const std::string& match_id, Incarnation incarnation,
                                 const Callback<Result<CopyState>>& callback);

// Tells a holder the record that the caller has written, which spares it a read of the store.
struct CheckCopyRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kCheckCopyWithText;
  using Response = std::monostate;
  std::string match_id;
  std::string record;  // From format_match_config.
  Revision revision = 0;
  TICKWIRE_FIELDS(match_id, record, revision)
};

// Sends a CheckCopyRequest, and ignores the outcome.
void send_record(Rpc& rpc, const WorkerEndpoint& holder, const std::string& match_id,
                 const StoredConfig& record);

// Asks the last primary whether the write that lists the copies of all members is still to come.
struct IsListingCopiesRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kIsListingCopies;
  using Response = bool;
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

// Answered with true if the replica is a primary, and every saved event from `first_event` on is on
// the disks of two current members. Only then may a former member delete its own.
// `replica_id` must come from a record that is known to be of the caller's match. A primary that
// lacks older events fetches them from `holder`.
struct AreEventsDurableRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kAreEventsDurable;
  using Response = bool;
  ReplicaId replica_id = 0;
  WorkerEndpoint holder;
  EventSequence first_event = 1;
  TICKWIRE_FIELDS(replica_id, holder, first_event)
};

// Answered with about `byte_count` bytes of the copy's events from `first_sequence` on, as
// EventLog::save writes them, or with nothing if it has none that get_last_shared_tick permits.
struct ReadArchivedHistoryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadIncarnationHistory;
  using Response = std::optional<Bytes>;
  std::string match_id;
  Incarnation incarnation = 0;
  Term history_term = 0;
  EventSequence first_sequence = 0;
  EventSequence end_sequence = 0;
  std::size_t byte_count = 0;
  TICKWIRE_FIELDS(match_id, incarnation, history_term, first_sequence, end_sequence, byte_count)
};

// Asks a worker to fetch the copy of `source`. It answers true once its own copy is durable.
struct FetchCopyRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFetchCopy;
  using Response = bool;
  std::string match_id;
  ArchiveCopy source;
  TICKWIRE_FIELDS(match_id, source)
};

struct TransferState {
  std::string match_id;
  WorkerId source_id = 0;
  std::uint64_t offset = 0;  // Of the next chunk.
  TICKWIRE_FIELDS(match_id, source_id, offset)
};

// Answered with the transfers that the worker is receiving. Releases before 0.4.0 do not answer.
struct ListTransfersRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kListTransfers;
  using Response = std::vector<TransferState>;
};

inline constexpr std::size_t kCopyChunkBytes = 32768;

struct CopyChunk {
  Status status;
  Bytes bytes;  // Fewer than kCopyChunkBytes at the end of the file.
  TICKWIRE_FIELDS(status, bytes)
};

// Fails unless the copy is at `position`, so that the chunks of two versions are never mixed.
struct ReadCopyChunkRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadCopyChunk;
  using Response = CopyChunk;
  std::string match_id;
  LogPosition position;
  std::uint64_t offset = 0;
  TICKWIRE_FIELDS(match_id, position, offset)
};

// Answers from a copy that is at `min_position` or later. The result lacks the phase and reason.
struct ReadCopyRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadCopy;
  static constexpr RpcMethod kIncarnationMethod = RpcMethod::kReadIncarnation;
  using Response = ControlResponse;
  std::string match_id;
  LogPosition min_position;
  std::optional<ReadEventsRequest> events;  // Absent: read the result.
  TICKWIRE_FIELDS(match_id, min_position, events)
};

}  // namespace tickwire
