// A game "process" in the simulator's own: the production GameServer, with virtual delays.
#pragma once

#include "match/game_server.h"
#include "node/services/game_process.h"
#include "runtime/system/node_conditions.h"
#include "scenario/simulation/cpu_costs.h"

namespace tickwire {

// It has a core of its own. The game runs when a request is sent, and its response is due later.
class SimulatedGameProcess final : public GameProcess {
 public:
  // The references must outlive the process.
  struct Host {
    const GameDefinition& game;
    const CpuCosts& costs;
    const NodeConditions& conditions;
    TimePoint& worker_time;  // A wait for the game advances it.
    std::function<void(TimePoint time)> schedule_activity;
    std::function<void()> handle_destruction;
  };

  explicit SimulatedGameProcess(Host host);
  SimulatedGameProcess(const SimulatedGameProcess&) = delete;
  SimulatedGameProcess& operator=(const SimulatedGameProcess&) = delete;
  ~SimulatedGameProcess() override { host_.handle_destruction(); }

  void send_request(ByteSpan request, bool is_awaited) override;
  std::optional<Result<ByteSpan>> poll_response(Duration max_wait) override;
  [[nodiscard]] PlayerIndex get_executing_player() const override { return fault_player_; }

  // Acts as a SIGKILL.
  void kill();
  // Acts as a SIGSTOP: no later request is answered.
  void stop() { fault_ = fault_.value_or(GameFault::kHang); }

 private:
  [[nodiscard]] Duration get_delay(const GameRequest& request) const;

  Host host_;
  std::atomic<PlayerIndex> executing_player_ = kNoPlayer;
  GameServer server_;
  Bytes response_;
  TimePoint level_wait_end_time_ = TimePoint::min();  // No response precedes it.
  TimePoint due_time_ = kNever;                       // Of the response or the fault.
  bool is_activity_scheduled_ = false;
  std::optional<GameFault> fault_;
  PlayerIndex fault_player_ = kNoPlayer;
};

}  // namespace tickwire
