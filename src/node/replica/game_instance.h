// One instance of the game in its own process: sends it a request at a time, and ends it if the
// response is overdue.
#pragma once

#include "match/game_protocol.h"
#include "match/state_section.h"
#include "node/replica/level_loads.h"
#include "node/services/worker_context.h"

namespace tickwire {

class GameInstance {
 public:
  // Starts the process. `context` must outlive the instance.
  GameInstance(WorkerContext& context, std::string match_id);
  GameInstance(const GameInstance&) = delete;
  GameInstance& operator=(const GameInstance&) = delete;
  ~GameInstance();

  // `handler` runs when a response has arrived or the game has crashed, but never inside a call of
  // this class. It may destroy the instance.
  void set_handler(std::function<void()> handler) { handler_ = std::move(handler); }

  // Both require that there is no unanswered request. The first is for a load, start or restore,
  // which may take kMaxGameLoadTime. The second leaves the core to the game until it answers, but
  // for at most WorkerOptions::max_game_wait.
  void start_slow_request(const GameRequest& request);
  void start_request(const GameRequest& request);
  // A slow request. A large `section` is encoded on another thread.
  void start_restore_request(Tick tick, StateSection section, bool requires_equal_bytes);
  // Starts the request of LevelLoads::make_request, which is slow if it waits.
  void start_level_request(const LevelState& levels, Tick tick);
  [[nodiscard]] bool has_response() const { return response_.has_value(); }
  // Returns the body, valid until the next request, or the game's error. Reports the game's log
  // messages as events of `term`.
  Result<ByteSpan> take_response(Term term);
  // Keeps that body valid for another thread, even after this instance's end.
  [[nodiscard]] std::shared_ptr<std::byte> share_message_buffer();
  // The CPU time that the game has used for its last request while the worker was not waiting for
  // it.
  [[nodiscard]] Duration get_concurrent_time() const { return concurrent_time_; }

  // Not OK once the process has ended, or was ended for a timeout.
  [[nodiscard]] const Status& get_crash() const { return crash_; }
  // GameProcess::get_executing_player at the crash. After a timeout, it is a suspect key unless
  // that player has used half of the time.
  [[nodiscard]] PlayerIndex get_crash_player() const { return crash_player_; }

  // Set by GameLoader.
  GameTraits traits;
  LevelLoads level_loads;

 private:
  struct PendingRequest {
    TimePoint start_time;
    std::optional<Duration> start_cpu_time{};  // Only for `start_request`.
    PlayerIndex player = kNoPlayer;            // The executing one at the last check.
    Duration player_start{};  // The request's duration at the first check with that player.
  };

  ByteSpan encode_request(const GameRequest& request);
  void send_request(ByteSpan request, bool is_awaited);
  void send_slow_request(ByteSpan request);
  // Returns true if it has recorded a response or a crash.
  bool poll_process(Duration max_wait);
  void record_crash(Status cause);
  // Runs `check` after `delay`, unless the pending request is answered by then.
  void schedule_check(Duration delay, std::function<void()> check);
  void check_load_timeout();
  void check_tick_timeout(Duration elapsed);
  void notify_owner() const;
  void end_process();

  WorkerContext& context_;
  std::string match_id_;
  std::uint64_t id_;
  std::unique_ptr<GameProcess> process_;     // Null after a crash.
  std::shared_ptr<std::byte> large_buffer_;  // The process's, once it has held a large message.
  BackgroundHandle encode_handle_;
  std::shared_ptr<PendingRequest>
      pending_;  // Set while its timers run, which hold a weak reference.
  bool is_awaiting_response_ = false;
  std::optional<ByteSpan> response_;
  std::function<void()> handler_;
  Status crash_;
  PlayerIndex crash_player_ = kNoPlayer;
  Duration concurrent_time_{};
  // Above the limit that the process applies itself, in ticks, which run faster after a failover.
  RateLimiter<10 * kMaxLogMessagesPerSecond, 2 * GameLog::kBurstMessageCount> log_limiter_;
};

}  // namespace tickwire
