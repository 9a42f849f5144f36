// The process of one game instance, as a worker sees it. The runtime starts a child process, and
// the simulator runs the game in its own.
#pragma once

#include <memory>
#include <optional>

#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

// Nothing that it returns is trusted. Destroying it ends the process.
class GameProcess {
 public:
  virtual ~GameProcess() = default;

  // Sends an encoded GameRequest. Requires that the previous one has been answered. If
  // `is_awaited`, the caller must call `poll_response` next.
  virtual void send_request(ByteSpan request, bool is_awaited) = 0;
  // Returns a response once, valid until the next request; an error that says why the process has
  // ended; or nullopt if there is neither after `max_wait`. Worker::handle_game_activity reports
  // when there may be either.
  virtual std::optional<Result<ByteSpan>> poll_response(Duration max_wait) = 0;
  // The player whose join, input or command the game is handling, or was when its process ended.
  // For a request of the backend, it is that request's make_crash_key. It is the make_suspect_key
  // of either if another thread, SIGKILL or the memory limit has ended the process.
  [[nodiscard]] virtual PlayerIndex get_executing_player() const = 0;

  // Returns the kMaxGameMessageBytes that hold each request and response, or null if there is no
  // such memory. They stay valid after the process's end, so another thread may use them while no
  // request is unanswered. `send_request` does not copy a request that starts there.
  [[nodiscard]] virtual std::shared_ptr<std::byte> share_message_buffer() { return nullptr; }

  // Leaves the game about a tenth of a busy core until it has answered. Call it periodically until
  // then, because each further call takes a sample for `read_cpu_wait`.
  virtual void lower_priority() {}
  [[nodiscard]] virtual Duration read_cpu_time() const { return {}; }
  // Returns the time for which the game has been runnable but not running: since `lower_priority`
  // if the current request has had that call, and otherwise since its start.
  [[nodiscard]] virtual Duration read_cpu_wait() const { return {}; }
};

}  // namespace tickwire
