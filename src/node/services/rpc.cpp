#include "node/services/rpc.h"

#include <algorithm>
#include <vector>

#include "common/overloaded.h"
#include "node/services/rpc_relay.h"

namespace tickwire {
namespace {

constexpr Duration kFirstRetransmissionInterval = 20ms;
constexpr Duration kMaxRetransmissionInterval = 160ms;
// Relays are used from the third transmission on, so one lost datagram does not involve them.
constexpr Duration kFirstRelayedInterval = 4 * kFirstRetransmissionInterval;
// Far longer than any call's timeout, so that no retransmission arrives afterwards.
constexpr Duration kResponseRetention = 60s;
constexpr std::size_t kMaxSuccessorCount = 256;

}  // namespace

void Rpc::start_call(const WorkerEndpoint& server, RpcMethod method, Bytes body,
                     CallOptions options, Callback<const Result<ByteSpan>&> callback) {
  calls_.emplace(
      ++last_call_id_,
      Call{to_peer(server), method, std::move(body), options.is_idempotent,
           scheduler_.get_now() + std::max(options.timeout, Duration(1ms)), std::move(callback),
           std::vector(options.relays.begin(), options.relays.end())});
  transmit_request(last_call_id_, options.hold_time + kFirstRetransmissionInterval);
}

void Rpc::transmit_request(std::uint64_t call_id, Duration interval) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) {
    return;
  }
  Call& call = entry->second;
  const Duration remaining = call.deadline - scheduler_.get_now();
  if (remaining <= 0s) {
    finish_call(call_id, make_error(StatusCode::kUnavailable, "the worker at {} did not answer",
                                    to_string(call.server.address)));
    return;
  }
  const RpcRequestMessage request{call_id, call.method, call.is_idempotent, call.body};
  sender_.send(call.server, request);
  if (interval >= kFirstRelayedInterval && !call.relays.empty()) {
    send_through_relay(sender_, call.relays.front(), call.server, RelayedRequest{request});
    std::ranges::rotate(call.relays, call.relays.begin() + 1);
  }
  scheduler_.run_after(std::min(interval, remaining), [this, call_id, interval] {
    transmit_request(call_id, std::min(2 * interval, kMaxRetransmissionInterval));
  });
}

void Rpc::finish_call(std::uint64_t call_id, const Result<ByteSpan>& outcome) {
  calls_.extract(call_id).mapped().callback(outcome);
}

void Rpc::handle_response(const Peer& server, const RpcResponseMessage& response) {
  const auto entry = calls_.find(response.call_id & ~kShardFlag);
  if (entry == calls_.end() || entry->second.server.id != server.id) {
    return;
  }
  std::optional<ByteSpan> body = response.body;
  if ((response.call_id & kShardFlag) != 0) {
    std::optional<ResponseAssembler>& assembler = entry->second.assembler;
    body = (assembler ? *assembler : assembler.emplace()).add_shard(response.body);
  }
  if (body) {
    finish_call(entry->first, *body);
  }
}

void Rpc::handle_peer_gone(const Peer& server) {
  std::vector<std::uint64_t> call_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call.server.id == server.id) {
      call_ids.push_back(call_id);
    }
  }
  for (const std::uint64_t call_id : call_ids) {
    finish_call(call_id, make_error(StatusCode::kNotFound, "the worker at {} has restarted",
                                    to_string(server.address)));
  }
}

void Rpc::record_successor(WorkerId worker, WorkerId successor) {
  if (successor_ids_.size() >= kMaxSuccessorCount) {
    successor_ids_.clear();
  }
  for (auto& [id, known_successor] : successor_ids_) {
    known_successor = known_successor == worker ? successor : known_successor;
  }
  successor_ids_[worker] = successor;
}

WorkerId Rpc::resolve_worker_id(WorkerId worker) const {
  const auto entry = successor_ids_.find(worker);
  return entry == successor_ids_.end() ? worker : entry->second;
}

bool Rpc::handle_request(const Peer& client, const RpcRequestMessage& request) {
  return request.method == RpcMethod::kRelayMessage
             ? handle_relay_envelope(client, request.body)
             : execute_request(client, {.is_direct = true}, request);
}

bool Rpc::handle_relay_envelope(const Peer& source, ByteSpan body) {
  RelayEnvelope envelope;
  if (!deserialize(body, envelope)) {
    return false;
  }
  if (!envelope.is_forwarded) {
    forward_envelope(sender_, source, envelope);
    return true;
  }
  const Peer origin{envelope.peer_id, envelope.peer_address};
  const TimePoint now = scheduler_.get_now();
  bool is_valid = true;
  std::visit(
      Overloaded{[&](const RelayedRequest& relayed) {
                   if (needs_challenge(relayed, now)) {
                     send_through_relay(sender_, source, origin,
                                        RelayChallenge{relayed.request.call_id, now});
                   } else {
                     is_valid = execute_request(origin, {.relay = source}, relayed.request);
                   }
                 },
                 [&](const RelayChallenge& challenge) {
                   answer_challenge(source, origin, challenge.call_id, challenge.server_time);
                 },
                 [&](const RpcResponseMessage& response) { handle_response(origin, response); }},
      envelope.payload);
  return is_valid;
}

void Rpc::answer_challenge(const Peer& relay, const Peer& server, std::uint64_t call_id,
                           TimePoint server_time) {
  if (const auto entry = calls_.find(call_id);
      entry != calls_.end() && entry->second.server.id == server.id) {
    const Call& call = entry->second;
    send_through_relay(
        sender_, relay, server,
        RelayedRequest{{call_id, call.method, call.is_idempotent, call.body}, server_time});
  }
}

bool Rpc::execute_request(const Peer& client, const Routes& routes,
                          const RpcRequestMessage& request) {
  const auto handler = handlers_.find(request.method);
  if (handler == handlers_.end()) {
    return false;
  }
  const ExecutionKey key{client.id, request.call_id};
  if (const auto [entry, is_new] = executions_.try_emplace(key, Execution{routes}); !is_new) {
    Execution& execution = entry->second;
    if (execution.response) {
      send_response(client, routes, request.call_id, *execution.response);
    } else if (routes.relay) {
      execution.routes.relay = routes.relay;
    } else {
      execution.routes.is_direct = true;
    }
    return true;
  }
  const bool is_valid =
      handler->second(request.body, [this, client, call_id = request.call_id,
                                     is_idempotent = request.is_idempotent](Bytes response) {
        finish_execution(client, call_id, is_idempotent, std::move(response));
      });
  if (!is_valid) {
    executions_.erase(key);
  }
  return is_valid;
}

void Rpc::finish_execution(const Peer& client, std::uint64_t call_id, bool is_idempotent,
                           Bytes response) {
  const ExecutionKey key{client.id, call_id};
  Execution& execution = executions_[key];
  send_response(client, execution.routes, call_id, response);
  if (is_idempotent) {
    executions_.erase(key);
    return;
  }
  execution.response = std::move(response);
  scheduler_.run_after(kResponseRetention, [this, key] { executions_.erase(key); });
}

void Rpc::send_response(const Peer& client, const Routes& routes, std::uint64_t call_id,
                        ByteSpan response) {
  const auto send_message = [&](const RpcResponseMessage& message) {
    if (routes.is_direct) {
      sender_.send(client, message);
    }
    if (routes.relay) {
      send_through_relay(sender_, *routes.relay, client, message);
    }
  };
  if (response.size() <= kMaxResponseShardBytes) {
    send_message({call_id, response});
    return;
  }
  for (const Bytes& shard : split_response(response)) {
    send_message({call_id | kShardFlag, shard});
  }
}

}  // namespace tickwire
