// The thread that drives one Worker with real sockets, clocks, journal and store.
#pragma once

#include "runtime/disk/journal_thread.h"
#include "runtime/game/game_process_set.h"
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
  void append_journal_record(ByteSpan record, bool is_urgent) override;
  void append_large_journal_record(ByteSpan prefix, Bytes body) override;
  void start_journal_commit() override { needs_journal_commit_ = true; }
  void submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                              std::function<void()> task) override;
  std::unique_ptr<GameProcess> start_game_process(std::uint64_t id) override;
  void record_tick_delay(TickStage stage, Duration delay) override;
  void record_player_link(const PlayerLink& link) override { report_.player_links.push_back(link); }
  void record_session_end(const SessionEnd& end) override { report_.session_ends.push_back(end); }
  void record_work(WorkKind kind, std::size_t count) override;

  void run_loop();
  [[nodiscard]] bool can_read_batch(int batch_count, bool is_flooded) const;
  [[nodiscard]] bool can_exit_loop() const;
  void deliver_peer_input();
  void deliver_client_input();
  void deliver_notifications(TimePoint now);
  void deliver_game_activity();
  void run_task();
  void record_busy_time(Duration duration);
  void publish_state(TimePoint now);
  void publish_report(TimePoint now);

  WorkerOptions options_;
  JournalQueue& journal_;
  std::atomic<bool> is_drained_ = false;
  std::atomic<bool> is_stopping_ = false;

  // Used only on the worker's thread.
  BackgroundThreads background_{wakeup_};
  GameProcessSet games_{services_.fork_server};
  std::optional<Worker> worker_;
  JournalProgress journal_progress_;
  bool needs_journal_commit_ = false;
  bool is_peer_socket_flooded_ = false;
  bool is_client_socket_flooded_ = false;
  Duration cpu_time_at_report_{};
  Duration client_input_time_{};  // In this iteration of the loop.

  std::thread thread_;
};

}  // namespace tickwire
