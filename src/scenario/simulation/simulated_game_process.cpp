#include "scenario/simulation/simulated_game_process.h"

#include "common/error.h"
#include "match/crash_key.h"

namespace tickwire {

SimulatedGameProcess::SimulatedGameProcess(Host host)
    : host_(std::move(host)), server_(host_.game, executing_player_, [this](GameFault fault) {
        fault_ = fault;
        fault_player_ = fault == GameFault::kCrashOnOtherThread
                            ? make_suspect_key(executing_player_)
                            : executing_player_.load();
      }) {
  // The worker charges the game's own time. A nonzero duration only marks a tick as timed.
  server_.set_clock([time = TimePoint()]() mutable { return time += 1ns; });
  server_.set_level_load_starter(
      [this](const std::string& /*name*/, const std::function<LoadedLevel()>& load) -> LevelLoad {
        return [this, load, end_time = host_.worker_time + host_.conditions.extra_load_cost](
                   bool waits) -> std::optional<LoadedLevel> {
          if (!waits && host_.worker_time < end_time) {
            return std::nullopt;
          }
          level_wait_end_time_ = std::max(level_wait_end_time_, end_time);
          if (host_.conditions.fails_game_load) {
            return Status(StatusCode::kInternal, "an injected failure");
          }
          return load();
        };
      });
}

Duration SimulatedGameProcess::get_delay(const GameRequest& request) const {
  const CpuCosts& costs = host_.costs;
  if (std::holds_alternative<LoadGameRequest>(request)) {
    return costs.background_task + costs.game_load + host_.conditions.extra_load_cost;
  }
  if (std::holds_alternative<RestoreGameRequest>(request)) {
    return costs.background_task + costs.game_restore;
  }
  return costs.game_round_trip + host_.conditions.game_response_delay;
}

void SimulatedGameProcess::send_request(ByteSpan request, bool /*is_awaited*/) {
  if (fault_) {
    return;
  }
  GameRequest decoded;
  check(deserialize(request, decoded), "the worker has sent a malformed game request");
  const bool is_load = std::holds_alternative<LoadGameRequest>(decoded);
  const bool is_restore = std::holds_alternative<RestoreGameRequest>(decoded);
  response_.clear();
  if ((is_load && host_.conditions.crashes_game_load) ||
      (is_restore && host_.conditions.crashes_game_restore)) {
    fault_ = GameFault::kCrash;
  } else {
    for (const ByteSpan part : server_.handle_request(decoded)) {
      ByteWriter(response_).write_bytes(part);
    }
  }
  due_time_ = fault_ == GameFault::kHang
                  ? kNever
                  : std::max(host_.worker_time, level_wait_end_time_) + get_delay(decoded);
  const auto* const level_request = std::get_if<LoadLevelRequest>(&decoded);
  // A worker polls at once after any other request, which saves the event if the response is due.
  is_activity_scheduled_ = is_load || is_restore ||
                           std::holds_alternative<StartGameRequest>(decoded) ||
                           (level_request != nullptr && level_request->waits);
  if (is_activity_scheduled_) {
    host_.schedule_activity(due_time_);
  }
}

std::optional<Result<ByteSpan>> SimulatedGameProcess::poll_response(Duration max_wait) {
  TimePoint& time = host_.worker_time;
  time = std::clamp(due_time_, time, time + max_wait);
  if (time < due_time_) {
    if (due_time_ != kNever && !std::exchange(is_activity_scheduled_, true)) {
      host_.schedule_activity(due_time_);
    }
    return std::nullopt;
  }
  if (fault_ && fault_ != GameFault::kHang) {
    return make_error(StatusCode::kInternal, "the game's process was ended by {}",
                      fault_ == GameFault::kKill ? "SIGKILL" : "SIGSEGV");
  }
  due_time_ = kNever;
  return ByteSpan(response_);
}

void SimulatedGameProcess::kill() {
  fault_ = GameFault::kKill;
  due_time_ = host_.worker_time;
  host_.schedule_activity(due_time_);
}

}  // namespace tickwire
