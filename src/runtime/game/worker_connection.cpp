#include "runtime/game/worker_connection.h"

#include <unistd.h>

#include "common/error.h"
#include "match/game_exception.h"

namespace tickwire {

Result<WorkerConnection> WorkerConnection::attach(FileDescriptor socket,
                                                  const FileDescriptor& memory_file) {
  Result<GameMemory::Mapping> memory = GameMemory::map_file(memory_file);
  TICKWIRE_RETURN_IF_ERROR(memory);
  if ((*memory)->protocol_version != kGameProtocolVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the node has game protocol version {}, but this process has {}",
                      (*memory)->protocol_version, kGameProtocolVersion);
  }
  return WorkerConnection(std::move(socket), *std::move(memory));
}

Result<std::optional<GameRequest>> WorkerConnection::wait_for_request(Duration timeout) {
  memory_->core_binding.register_thread();
  const std::optional<GameNotice> notice =
      receiver_.receive_notice(memory_->request_signal, socket_, timeout);
  if (!notice) {
    return std::optional<GameRequest>();
  }
  memory_->core_binding.release_thread();
  if (notice->kind != GameNotice::Kind::kMessage) {
    return Status(StatusCode::kUnavailable, "the worker has ended this game instance");
  }
  GameRequest request;
  if (!deserialize(ByteSpan(memory_->message).first(notice->value), request)) {
    return Status(StatusCode::kDataLoss, "the worker's request is malformed");
  }
  return std::optional(std::move(request));
}

void WorkerConnection::send_response(const GameResponseParts& parts) {
  std::size_t size = 0;
  for (const ByteSpan part : parts) {
    if (part.size() > kMaxGameMessageBytes - size) {
      const Bytes error = serialize(GameResponseHeader{make_error(
          StatusCode::kInternal, "the game's state exceeds {} bytes", kMaxGameMessageBytes)});
      send_response({error});
      return;
    }
    std::copy_n(part.data(), part.size(), &memory_->message[size]);
    size += part.size();
  }
  memory_->response_signal.post_message(socket_, size);
}

void WorkerConnection::exit_out_of_memory() {
  memory_->is_out_of_memory = 1;
  _exit(EXIT_FAILURE);
}

void WorkerConnection::exit_if_allocation_failed(const GameServer& server) {
  if (has_allocation_failed.exchange(false) && server.has_request_failed()) {
    exit_out_of_memory();
  }
}

}  // namespace tickwire
