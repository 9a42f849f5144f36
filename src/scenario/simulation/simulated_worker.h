// Drives one production Worker as its thread would, and charges it virtual CPU time.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "node/worker/worker.h"
#include "scenario/simulation/environment.h"
#include "scenario/simulation/machine_clock.h"
#include "scenario/simulation/simulated_journal.h"

namespace tickwire {

// The error of create_match under NodeConditions::fails_game_load.
inline constexpr const char* kInjectedLoadError = "the map file is missing";

using ControlCallback = std::function<void(const ControlResponse&)>;

// What the workers of one node process share. It outlives them.
struct ProcessContext {
  int node_index = 0;
  MachineClock clock;
  NodeConditions conditions;
  std::unique_ptr<SimulatedJournal> journal;
  bool has_crashed = false;
  // Called when the game has crashed or a worker has stopped. It must not destroy the worker.
  std::function<void()> request_exit;
};

class SimulatedWorker final : private WorkerIo, private BatchTask {
 public:
  // `options.endpoint` needs no id.
  SimulatedWorker(SimulationEnvironment& environment, ProcessContext& process,
                  WorkerOptions options);
  SimulatedWorker(const SimulatedWorker&) = delete;
  SimulatedWorker& operator=(const SimulatedWorker&) = delete;
  // Answers the open control requests with kUnavailable.
  ~SimulatedWorker() override;

  using Message = std::function<void(Worker&, TimePoint local_now)>;
  // Runs `message` as soon as the worker is neither busy nor paused.
  void post_message(Message message);
  void submit_control_request(ControlRequest request, ControlCallback callback);
  // Call after a change of the conditions.
  void resume() { timer_.schedule(environment_.queue.get_time()); }

  // Call just before the process ends, if the game has crashed on any of its workers.
  void handle_process_crash();

  [[nodiscard]] const Worker& get_worker() const { return *worker_; }

 private:
  class Sink final : public DatagramSink {
   public:
    std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
      return datagrams.emplace_back(destination, Bytes(size)).second;
    }
    std::vector<std::pair<Address, Bytes>> datagrams;
  };

  DatagramSink& get_client_sink() override { return client_sink_; }
  DatagramSink& get_peer_sink() override { return peer_sink_; }
  void flush_peer_output() override { send_datagrams(); }
  EntropySource& get_entropy() override { return entropy_; }
  WallTime get_wall_time() override;
  TimePoint read_clock() override { return get_local_time(); }
  void submit_store_attempt(std::uint64_t attempt_id, StoreAttempt attempt) override;
  void append_journal_record(ByteSpan record, bool is_urgent) override;
  void start_journal_commit() override;
  void submit_archive_task(std::uint64_t task_id, ArchiveTask task) override;
  void submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                              std::function<void()> task) override;
  void complete_control_request(std::uint64_t request_id, ControlResponse response) override;
  void report_event(const NodeEvent& event) override;
  void record_tick_delay(TickStage stage, Duration delay) override;
  void record_work(WorkKind kind, std::size_t count) override;

  void run_until(TimePoint end_time) override;
  void apply_effects() override;

  void wake();
  // Returns the time of the next step.
  TimePoint run_step(TimePoint now);
  // Runs `effect`, which may change what workers share, at once or after the batch.
  template <class Effect>
  void apply_effect(Effect effect);
  void post_callback(TimePoint time, EventQueue::Callback callback);
  [[nodiscard]] bool has_crashed() const { return has_game_crashed_ || process_.has_crashed; }
  [[nodiscard]] TimePoint get_client_poll_time(TimePoint arrival_time) const;
  void deliver_arrivals(TimePoint now);  // From all but clients.
  // Returns the CPU time that it has charged.
  Duration deliver_client_datagrams(TimePoint now);
  void send_datagrams();
  void send_from_sink(Sink& sink, const SimulatedSocket& socket, const PathOptions& path,
                      bool is_blocked);
  // Returns false if the queue is full, which drops the datagram.
  bool enter_egress_queue(std::size_t payload_size);
  void handle_game_crash();
  void crash_background_task(std::uint64_t task_id);
  [[nodiscard]] TimePoint get_local_time() const { return process_.clock.to_local(cpu_time_); }

  SimulationEnvironment& environment_;
  ProcessContext& process_;
  GameDefinition game_;  // That of the environment, with injected load failures.
  std::size_t worker_index_;
  SeededEntropy entropy_;
  Timer timer_;
  SimulatedSocket client_socket_;
  SimulatedSocket peer_socket_;
  Sink client_sink_;
  Sink peer_sink_;
  std::deque<std::pair<TimePoint, Message>> messages_;
  std::map<std::uint64_t, ControlCallback> control_callbacks_;
  std::uint64_t last_control_request_id_ = 0;
  // The simulation time up to which the worker is busy. It runs ahead of the event queue by the
  // cost of the current task.
  TimePoint cpu_time_;
  TimePoint egress_end_time_ = TimePoint::min();  // When the last queued datagram has left.
  std::optional<TimePoint> batched_step_time_;    // Set while this worker is part of a batch.
  std::vector<std::function<void()>> effects_;
  bool has_game_crashed_ = false;
  // Lets a callback that outlives the worker notice that it has.
  std::shared_ptr<SimulatedWorker*> self_ = std::make_shared<SimulatedWorker*>(this);
  std::unique_ptr<Worker> worker_;
};

}  // namespace tickwire
