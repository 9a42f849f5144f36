// The thread that drives one Worker with real sockets, clocks, journal and store.
#pragma once

#include "runtime/disk/journal_thread.h"
#include "runtime/process/game_watchdog.h"
#include "runtime/process/service_thread.h"
#include "runtime/system/background_threads.h"

namespace tickwire {

// The public functions are thread-safe.
class WorkerThread final : public ServiceThread<Worker, WorkerIo> {
 public:
  // `journal` must outlive this object.
  WorkerThread(WorkerOptions options, std::unique_ptr<DatagramChannel> client_channel,
               UdpSocket peer_socket, const NodeServices& services, JournalQueue& journal);
  // Requires that the StoreClient and the ArchiveThread hold no callback of this worker.
  ~WorkerThread() override;

  void start();
  // Returns when the thread has published its last report and ended. Later tasks do not run.
  void stop();
  // True once the worker's drain or cordon is complete.
  [[nodiscard]] bool is_drained() const { return is_drained_; }

 private:
  DatagramSink& get_client_sink() override { return network_.get_client_sink(); }
  void flush_peer_output() override { network_.flush_peer_output(); }
  void append_journal_record(ByteSpan record, bool is_urgent) override;
  void start_journal_commit() override { needs_journal_commit_ = true; }
  void submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                              std::function<void()> task) override;
  Duration read_background_cpu_wait(std::uint64_t task_id) override {
    return background_.read_cpu_wait(task_id);
  }
  void record_tick_delay(TickStage stage, Duration delay) override;
  void record_work(WorkKind kind, std::size_t count) override;

  void run_loop();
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

  WorkerOptions options_;
  JournalQueue& journal_;
  std::atomic<bool> is_drained_ = false;
  std::atomic<bool> is_stopping_ = false;
  // Set by a level load that has crashed, whose thread may outlive this object.
  std::shared_ptr<std::atomic<std::uint64_t>> crashed_task_id_ =
      std::make_shared<std::atomic<std::uint64_t>>();

  // Used only on the worker's thread.
  BackgroundThreads background_{wakeup_};
  std::optional<Worker> worker_;
  std::optional<GameWatchdog> watchdog_;
  JournalProgress journal_progress_;
  bool needs_journal_commit_ = false;
  bool is_peer_socket_flooded_ = false;
  bool is_client_socket_flooded_ = false;
  Duration cpu_time_at_report_{};
  Duration client_input_time_{};               // In this iteration of the loop.
  std::atomic<bool> is_running_task_ = false;  // Read by the crash handler.

  std::thread thread_;
};

}  // namespace tickwire
