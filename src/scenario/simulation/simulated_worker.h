// The thread of one production Worker, with its client socket, journal and background tasks.
#pragma once

#include "node/worker/worker.h"
#include "scenario/simulation/simulated_game_process.h"
#include "scenario/simulation/simulated_thread.h"

namespace tickwire {

// The error of create_match under NodeConditions::fails_game_load.
inline constexpr const char* kInjectedLoadError = "the map file is missing";

extern template class SimulatedThread<Worker, WorkerIo>;

class SimulatedWorker final : public SimulatedThread<Worker, WorkerIo> {
 public:
  SimulatedWorker(SimulationEnvironment& environment, ProcessContext& process,
                  WorkerOptions options);
  ~SimulatedWorker() override;

  [[nodiscard]] WorkerId get_id() const { return id_; }
  void kill_games();
  void stop_games();

 private:
  DatagramSink& get_client_sink() override { return client_sink_; }
  void append_journal_record(ByteSpan record, bool is_urgent) override;
  void start_journal_commit() override;
  void submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                              std::function<void()> task) override;
  std::unique_ptr<GameProcess> start_game_process(std::uint64_t id) override;
  void record_tick_delay(TickStage stage, Duration delay) override;
  void record_work(WorkKind kind, std::size_t count) override;

  TimePoint run_task(TimePoint now) override;
  [[nodiscard]] TimePoint get_client_poll_time(TimePoint arrival_time) const;
  // Returns the CPU time that it has charged.
  Duration deliver_client_datagrams(TimePoint now);
  void send_datagrams();
  void share_core(TimePoint step_start_time);

  GameDefinition game_;  // That of the environment, with injected load failures.
  WorkerId id_;
  std::size_t worker_index_;
  SimulatedSocket client_socket_;
  Sink client_sink_;
  std::map<std::uint64_t, SimulatedGameProcess*> games_;  // By id.
  Duration competing_work_{};  // Of other processes on this core. See CpuCosts.
  TimePoint step_end_time_;
};

}  // namespace tickwire
