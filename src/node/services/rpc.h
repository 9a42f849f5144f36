// Calls between workers, with retransmission and at-most-once execution.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/error.h"
#include "node/services/peer_messages.h"
#include "node/services/rpc_shards.h"

namespace tickwire {

template <class Value>
using Callback = std::function<void(Value)>;

// The timeouts of calls that their server answers at once. A probe goes to several workers, and the
// caller needs only one answer. No request of a player or a backend waits for a directory call.
inline constexpr Duration kProbeCallTimeout = 150ms;
inline constexpr Duration kPeerCallTimeout = 200ms;
inline constexpr Duration kDirectoryCallTimeout = 300ms;

struct CallOptions {
  Duration timeout{};
  // Lets the server execute a retransmitted request again instead of retaining the response.
  bool is_idempotent = true;
  // If the server is silent, each retransmission also goes through the next of these workers.
  // Rpc::call copies the list.
  std::span<const Peer> relays{};
  // The server may take this long on purpose, so the first retransmission is that much later.
  Duration hold_time{};
};

// A request type has TICKWIRE_FIELDS, `static constexpr RpcMethod kMethod` and `using Response`.
class Rpc {
 public:
  Rpc(PeerSender& sender, Scheduler& scheduler) : sender_(sender), scheduler_(scheduler) {}

  // Calls `callback` once, after returning: with the response, with kUnavailable after the timeout,
  // or with kNotFound if `server` has restarted. After an error the request may have been executed.
  template <class Request>
  void call(const WorkerEndpoint& server, const Request& request, CallOptions options,
            Callback<Result<typename Request::Response>> callback) {
    start_call(server, Request::kMethod, serialize(request), options,
               [callback = std::move(callback)](const Result<ByteSpan>& body) {
                 typename Request::Response response{};
                 if (!body.is_ok()) {
                   callback(body.get_status());
                 } else if (!deserialize(*body, response)) {
                   callback(Status(StatusCode::kDataLoss, "a worker sent a malformed response"));
                 } else {
                   callback(std::move(response));
                 }
               });
  }

  // `handler` must call the callback that it is given exactly once, at any time.
  template <class Request>
  void serve(std::function<void(const Request&, Callback<typename Request::Response>)> handler) {
    handlers_[Request::kMethod] = [handler = std::move(handler)](ByteSpan body,
                                                                 Callback<Bytes> respond) {
      Request request{};
      if (!deserialize(body, request)) {
        return false;
      }
      handler(request, [respond = std::move(respond)](const Request::Response& response) {
        respond(serialize(response));
      });
      return true;
    };
  }

  // Returns false if the request is malformed or has an unknown method.
  bool handle_request(const Peer& client, const RpcRequestMessage& request);
  void handle_response(const Peer& server, const RpcResponseMessage& response);
  void handle_peer_gone(const Peer& server);
  void record_successor(WorkerId worker, WorkerId successor);
  // Returns the id of the last known owner of the address of `worker`, which may be `worker`.
  [[nodiscard]] WorkerId resolve_worker_id(WorkerId worker) const;

 private:
  struct Call {
    Peer server;
    RpcMethod method{};
    Bytes body;
    bool is_idempotent = false;
    TimePoint deadline;
    Callback<const Result<ByteSpan>&> callback;
    std::vector<Peer> relays;
    std::optional<ResponseAssembler> assembler{};
  };
  // How a request has arrived. Its response takes the same routes.
  struct Routes {
    bool is_direct = false;
    std::optional<Peer> relay{};
  };
  struct Execution {
    Routes routes;
    std::optional<Bytes> response{};
  };
  using ExecutionKey = std::pair<WorkerId, std::uint64_t>;

  void start_call(const WorkerEndpoint& server, RpcMethod method, Bytes body, CallOptions options,
                  Callback<const Result<ByteSpan>&> callback);
  void transmit_request(std::uint64_t call_id, Duration interval);
  void finish_call(std::uint64_t call_id, const Result<ByteSpan>& outcome);
  bool handle_relay_envelope(const Peer& source, ByteSpan body);
  void answer_challenge(const Peer& relay, const Peer& server, std::uint64_t call_id,
                        TimePoint server_time);
  bool execute_request(const Peer& client, const Routes& routes, const RpcRequestMessage& request);
  void finish_execution(const Peer& client, std::uint64_t call_id, bool is_idempotent,
                        Bytes response);
  void send_response(const Peer& client, const Routes& routes, std::uint64_t call_id,
                     ByteSpan response);

  // Added to the call id of a response whose body is one shard.
  static constexpr std::uint64_t kShardFlag = std::uint64_t{1} << 48;

  PeerSender& sender_;
  Scheduler& scheduler_;
  std::uint64_t last_call_id_ = 0;
  std::map<std::uint64_t, Call> calls_;
  std::map<WorkerId, WorkerId> successor_ids_;
  std::map<RpcMethod, std::function<bool(ByteSpan, Callback<Bytes>)>> handlers_;
  // Requests in progress, and the retained responses of those that are not idempotent.
  std::map<ExecutionKey, Execution> executions_;
};

}  // namespace tickwire
