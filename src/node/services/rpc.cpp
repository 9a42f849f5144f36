#include "node/services/rpc.h"

#include <algorithm>
#include <vector>

namespace tickwire {
namespace {

constexpr Duration kFirstRetransmissionInterval = 20ms;
constexpr Duration kMaxRetransmissionInterval = 160ms;
// Far longer than any call's timeout, so that no retransmission arrives afterwards.
constexpr Duration kResponseRetention = 60s;

}  // namespace

void Rpc::start_call(const WorkerEndpoint& server, RpcMethod method, Bytes body,
                     CallOptions options, Callback<const Result<ByteSpan>&> callback) {
  calls_.emplace(
      ++last_call_id_,
      Call{to_peer(server), method, std::move(body), options.is_idempotent,
           scheduler_.get_now() + std::max(options.timeout, Duration(1ms)), std::move(callback)});
  transmit_request(last_call_id_, kFirstRetransmissionInterval);
}

void Rpc::transmit_request(std::uint64_t call_id, Duration interval) {
  const auto entry = calls_.find(call_id);
  if (entry == calls_.end()) {
    return;
  }
  const Call& call = entry->second;
  const Duration remaining = call.deadline - scheduler_.get_now();
  if (remaining <= 0s) {
    finish_call(call_id, make_error(StatusCode::kUnavailable, "the worker at {} did not answer",
                                    to_string(call.server.address)));
    return;
  }
  sender_.send(call.server, RpcRequestMessage{call_id, call.method, call.is_idempotent, call.body});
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

bool Rpc::handle_request(const Peer& client, const RpcRequestMessage& request) {
  const auto handler = handlers_.find(request.method);
  if (handler == handlers_.end()) {
    return false;
  }
  const ExecutionKey key{client.id, request.call_id};
  if (const auto [execution, is_new] = executions_.try_emplace(key); !is_new) {
    if (execution->second) {
      send_response(client, request.call_id, *execution->second);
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
  send_response(client, call_id, response);
  const ExecutionKey key{client.id, call_id};
  if (is_idempotent) {
    executions_.erase(key);
    return;
  }
  executions_[key] = std::move(response);
  scheduler_.run_after(kResponseRetention, [this, key] { executions_.erase(key); });
}

void Rpc::send_response(const Peer& client, std::uint64_t call_id, ByteSpan response) {
  if ((call_id & kAcceptsShardsFlag) == 0 || response.size() <= kMaxResponseShardBytes) {
    sender_.send(client, RpcResponseMessage{call_id, response});
    return;
  }
  for (const Bytes& shard : split_response(response)) {
    sender_.send(client, RpcResponseMessage{call_id | kShardFlag, shard});
  }
}

}  // namespace tickwire
