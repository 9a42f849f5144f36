// The thread that drives one Worker with real sockets, clocks, journal and configuration store.
#pragma once

#include <functional>
#include <map>

#include "runtime/disk/archive_thread.h"
#include "runtime/disk/journal_thread.h"
#include "runtime/etcd/etcd_client.h"
#include "runtime/network/worker_network.h"
#include "runtime/process/game_watchdog.h"
#include "runtime/system/background_threads.h"
#include "transport/aead.h"

namespace tickwire {

// All of these outlive the WorkerThread.
struct WorkerServices {
  const GameDefinition& game;
  StoreService& store;
  JournalQueue& journal;
  ArchiveThread& archive;
  // Notified when a report holds an event other than a refusal, and when the state changes.
  const WakeupEvent& supervisor_wakeup;
  const FaultInjector* faults = nullptr;
};

enum class WorkerState : std::uint8_t { kNotReady, kReady, kStopped };

// The public functions are thread-safe, except that one thread calls `take_reports`.
class WorkerThread final : private WorkerIo {
 public:
  using Task = std::function<void(Worker& worker, TimePoint now)>;
  // Runs on the worker's thread, and must return quickly.
  using ControlCallback = std::function<void(ControlResponse)>;

  WorkerThread(WorkerOptions options, std::unique_ptr<DatagramChannel> client_channel,
               UdpSocket peer_socket, const WorkerServices& services);
  // Requires that the StoreService and the ArchiveThread hold no callback of this worker.
  ~WorkerThread() override;

  // Returns when the thread has published its last report and ended. Later tasks do not run.
  void stop();
  void post_task(Task task);
  void submit_control_request(ControlRequest request, ControlCallback callback);

  [[nodiscard]] WorkerState get_state() const { return state_; }
  // Returns the reports since the previous call, as append_worker_report encodes them.
  Bytes take_reports();
  // Returns the time of the last `record_transfer_progress`, or the minimum.
  [[nodiscard]] TimePoint get_last_transfer_time() const { return last_transfer_time_; }

 private:
  void record_transfer_progress() override { last_transfer_time_ = read_monotonic_clock(); }
  DatagramSink& get_client_sink() override { return network_.get_client_sink(); }
  DatagramSink& get_peer_sink() override { return network_.get_peer_sink(); }
  void flush_peer_output() override { network_.flush_peer_output(); }
  EntropySource& get_entropy() override { return entropy_; }
  WallTime get_wall_time() override { return read_wall_clock() + faults_.wall_clock_offset; }
  TimePoint read_clock() override { return read_monotonic_clock(); }
  void submit_store_attempt(std::uint64_t attempt_id, StoreAttempt attempt) override;
  void append_journal_record(ByteSpan record, bool is_urgent) override;
  void start_journal_commit() override { needs_journal_commit_ = true; }
  void submit_archive_task(std::uint64_t task_id, ArchiveTask task) override;
  void submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                              std::function<void()> task) override;
  Duration read_background_cpu_wait(std::uint64_t task_id) override {
    return background_.read_cpu_wait(task_id);
  }
  void complete_control_request(std::uint64_t request_id, ControlResponse response) override;
  void report_event(const NodeEvent& event) override;
  void record_tick_delay(TickStage stage, Duration delay) override;
  void record_work(WorkKind kind, std::size_t count) override;

  void run_loop(WorkerOptions options);
  [[nodiscard]] bool can_read_batch(int batch_count, bool is_flooded) const;
  [[nodiscard]] bool can_exit_loop() const;
  void deliver_peer_input();
  void deliver_client_input();
  void deliver_notifications();
  void run_task();
  void record_busy_time(Duration duration);
  void publish_state(TimePoint now);
  void publish_report(TimePoint now);
  void handle_crash();
  void send_notice(void (Worker::*send)());

  WorkerServices services_;
  Mailbox<Task> tasks_;
  DoubleBuffer<Bytes> reports_;
  std::atomic<WorkerState> state_ = WorkerState::kNotReady;
  std::atomic<TimePoint> last_transfer_time_ = TimePoint::min();
  std::atomic<bool> is_stopping_ = false;
  // Set by a level load that has crashed, whose thread may outlive this object.
  std::shared_ptr<std::atomic<std::uint64_t>> crashed_task_id_ =
      std::make_shared<std::atomic<std::uint64_t>>();

  // Used only on the worker's thread.
  SystemEntropy entropy_;
  WorkerNetwork network_;
  NodeConditions faults_;
  BackgroundThreads background_{services_.journal.get_worker_wakeup()};
  std::optional<Worker> worker_;
  std::optional<GameWatchdog> watchdog_;
  JournalProgress journal_progress_;
  bool needs_journal_commit_ = false;
  bool has_urgent_event_ = false;
  bool is_peer_socket_flooded_ = false;
  bool is_client_socket_flooded_ = false;
  std::map<std::uint64_t, ControlCallback> control_callbacks_;
  std::uint64_t last_control_request_id_ = 0;
  WorkerReport report_;
  Duration cpu_time_at_report_{};
  Duration client_input_time_{};               // In this iteration of the loop.
  std::atomic<bool> is_running_task_ = false;  // Read by the crash handler.

  std::thread thread_;
};

}  // namespace tickwire
