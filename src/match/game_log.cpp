#include "match/game_log.h"

#include <fmt/format.h>

#include <utility>

#include "common/time.h"

namespace tickwire {

void GameLog::set_handler(GameLogHandler handler) {
  handler_ = std::move(handler);
  for (GameLogMessage& message : std::exchange(pending_messages_, {})) {
    deliver_message(std::move(message));
  }
}

void GameLog::write_message(LogLevel level, Tick tick, std::string_view text) {
  if (!limiter_.try_acquire(TimePoint(get_tick_offset(tick, tick_rate_)))) {
    ++dropped_count_;
    return;
  }
  deliver_message({level, tick, std::string(text.substr(0, kMaxLogMessageBytes))});
}

void GameLog::finish_tick(Tick tick, bool is_last) {
  if (dropped_count_ > 0 && (is_last || tick % static_cast<Tick>(tick_rate_) == 0)) {
    deliver_message({LogLevel::kWarning, tick,
                     fmt::format("dropped {} log messages above the limit of {} per second",
                                 std::exchange(dropped_count_, 0), kMaxLogMessagesPerSecond)});
  }
}

void GameLog::deliver_message(GameLogMessage message) {
  if (handler_) {
    handler_(std::move(message));
  } else if (std::ssize(pending_messages_) < kBurstMessageCount) {
    pending_messages_.push_back(std::move(message));
  }
}

}  // namespace tickwire
