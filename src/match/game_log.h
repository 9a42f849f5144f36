// Limits the size and rate of the messages that one match's game writes to the node's log.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/rate_limiter.h"
#include "common/serialization.h"
#include "tickwire/game.h"

namespace tickwire {

struct GameLogMessage {
  LogLevel level = LogLevel::kInfo;
  Tick tick = 0;
  std::string text;

  TICKWIRE_FIELDS(level, tick, text)
  bool operator==(const GameLogMessage&) const = default;
};

// Must not block.
using GameLogHandler = std::function<void(GameLogMessage message)>;

// The rate is measured in ticks, so this class reads no clock.
class GameLog {
 public:
  static constexpr int kBurstMessageCount = 200;

  explicit GameLog(int tick_rate) : tick_rate_(tick_rate) {}

  // First passes the messages that were written without a handler, such as those of Game::start.
  void set_handler(GameLogHandler handler);
  void write_message(LogLevel level, Tick tick, std::string_view text);
  // Call after each tick. Reports the count of dropped messages once a second, and if `is_last`.
  void finish_tick(Tick tick, bool is_last);

 private:
  void deliver_message(GameLogMessage message);

  int tick_rate_;
  RateLimiter<kMaxLogMessagesPerSecond, kBurstMessageCount> limiter_;
  std::uint64_t dropped_count_ = 0;
  GameLogHandler handler_;
  std::vector<GameLogMessage> pending_messages_;  // At most kBurstMessageCount.
};

}  // namespace tickwire
