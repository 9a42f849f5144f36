#include "runtime/process/worker_thread.h"

namespace tickwire {
namespace {

// Bounds the time for which a flood of datagrams delays a tick.
constexpr int kMaxBatchesPerDelivery = 32;
// A longer iteration of the loop may contain a pause of the process, which is not load.
constexpr Duration kMaxValidBusyTime = 50ms;
// A worker that is awake this long before its next report is due saves the wake-up for it.
constexpr Duration kReportLead = 20ms;

}  // namespace

WorkerThread::WorkerThread(WorkerOptions options, std::unique_ptr<DatagramChannel> client_channel,
                           UdpSocket peer_socket, const NodeServices& services,
                           JournalQueue& journal)
    : ServiceThread(options.endpoint.id, std::move(client_channel), std::move(peer_socket),
                    services, journal.get_worker_wakeup()),
      options_(std::move(options)),
      journal_(journal) {}

WorkerThread::~WorkerThread() { stop(); }

void WorkerThread::start() { thread_ = std::thread(&WorkerThread::run_loop, this); }

void WorkerThread::stop() {
  if (!is_stopping_.exchange(true) && thread_.joinable()) {
    wakeup_.notify();
    thread_.join();
  }
}

void WorkerThread::append_journal_record(ByteSpan record, bool is_urgent) {
  journal_.append_record(record, is_urgent);
}

void WorkerThread::append_large_journal_record(ByteSpan prefix, Bytes body) {
  journal_.append_large_record(prefix, std::move(body));
}

void WorkerThread::submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                                          std::function<void()> task) {
  // The match's players may be waiting for the checkpoint of its only standby.
  background_.start_task(task_id, std::move(task),
                         /*keeps_priority=*/kind != BackgroundWork::kDestruction);
}

std::unique_ptr<GameProcess> WorkerThread::start_game_process(std::uint64_t id) {
  return games_.start_process(id, {services_.game_memory_limit_bytes, faults_.extra_load_cost});
}

void WorkerThread::record_tick_delay(TickStage stage, Duration delay) {
  const std::array lists{&report_.tick_start_delays, &report_.tick_replication_delays,
                         &report_.tick_release_delays};
  lists.at(static_cast<std::size_t>(stage))->push_back(delay);
}

void WorkerThread::record_work(WorkKind kind, std::size_t count) {
  if (kind == WorkKind::kMatchTick && faults_.extra_tick_cost > Duration::zero()) {
    consume_cpu_time(faults_.extra_tick_cost * static_cast<std::int64_t>(count));
  }
}

// The recovery takes a log without a tick and without a record for an interrupted creation, so a
// created match must journal tick 1 first. That tick is due within two tick periods.
bool WorkerThread::can_exit_loop() const {
  return is_stopping_ && worker_->get_stats().unstarted_match_count == 0;
}

// An iteration makes a system call only for a socket that is known to be readable, or before a
// task.
void WorkerThread::run_loop() {
  set_thread_name("worker-" + std::to_string(options_.worker_index));
  minimize_timer_slack();
  update_faults();
  worker_.emplace(std::move(options_), services_.game, static_cast<WorkerIo&>(*this),
                  read_monotonic_clock());
  WorkerNetwork::Readiness readiness;
  for (TimePoint start_time = read_monotonic_clock(); !can_exit_loop();) {
    update_faults();
    if (readiness.has_peer_input || worker_->get_next_deadline() <= start_time) {
      deliver_peer_input();
    }
    deliver_notifications(start_time);
    if (readiness.has_game_activity || games_.has_unanswered_request()) {
      deliver_game_activity();
    }
    network_.flush_output();
    if (worker_->get_next_deadline() <= read_monotonic_clock()) {
      run_task();
    } else if (readiness.has_client_input) {
      deliver_client_input();
    }
    network_.flush_output();

    const TimePoint now = read_monotonic_clock();
    record_busy_time(now - std::exchange(start_time, now));
    publish_state(now);
    // Not earlier, or the journal thread could preempt the worker in the middle of a tick.
    if (std::exchange(needs_journal_commit_, false)) {
      journal_.start_commit();
    }
    readiness = {.has_peer_input = false, .has_client_input = false};
    if (const TimePoint deadline = worker_->get_next_deadline();
        deadline > now && !games_.has_failed_process()) {
      const TimePoint wakeup_time = is_client_socket_flooded_
                                        ? now
                                        : std::min(deadline, report_.time + kWorkerReportInterval);
      readiness = network_.wait_for_input(
          now, wakeup_time, wakeup_, worker_->can_defer_client_input(), games_.get_descriptor());
      readiness.has_client_input |= is_client_socket_flooded_;
      ++report_.wakeup_count;
      start_time = read_monotonic_clock();
    }
  }
  publish_report(read_monotonic_clock());
  worker_.reset();
}

// A backlog is read completely before timers run, so that no timeout fires for a message that has
// arrived. A socket that kMaxBatchesPerDelivery batches do not empty counts as flooded; until it is
// empty, only one batch is read before each due task.
bool WorkerThread::can_read_batch(int batch_count, bool is_flooded) const {
  return batch_count < kMaxBatchesPerDelivery &&
         (!is_flooded || worker_->get_next_deadline() > read_monotonic_clock());
}

void WorkerThread::deliver_peer_input() {
  int batch_count = 0;
  do {
    deliver_peer_batch(*worker_);
  } while (network_.has_more_peer_input() &&
           can_read_batch(++batch_count, is_peer_socket_flooded_));
  is_peer_socket_flooded_ = network_.has_more_peer_input();
}

void WorkerThread::deliver_client_input() {
  const TimePoint start_time = read_monotonic_clock();
  int batch_count = 0;
  do {
    const auto datagrams = network_.receive_from_clients(read_monotonic_clock());
    worker_->handle_client_datagrams(datagrams, read_monotonic_clock());
  } while (network_.has_more_client_input() &&
           !worker_->must_pause_client_input(read_monotonic_clock() - start_time) &&
           can_read_batch(++batch_count, is_client_socket_flooded_));
  is_client_socket_flooded_ = network_.has_more_client_input();
  client_input_time_ += read_monotonic_clock() - start_time;
}

void WorkerThread::deliver_notifications(TimePoint now) {
  const JournalProgress progress = journal_.get_progress(now);
  if (progress != journal_progress_) {
    journal_progress_ = progress;
    worker_->handle_journal_progress(progress, read_monotonic_clock());
  }
  // During a stop, each store response could complete another creation and prolong the loop.
  if (!is_stopping_) {
    run_posted_tasks(*worker_);
  }
  for (const std::uint64_t task_id : background_.poll_tasks()) {
    worker_->handle_background_completion(task_id, read_monotonic_clock());
  }
}

void WorkerThread::deliver_game_activity() {
  for (const std::uint64_t id : games_.list_active_ids()) {
    worker_->handle_game_activity(id, read_monotonic_clock());
  }
}

void WorkerThread::run_task() {
  TimePoint now = read_monotonic_clock();
  if (worker_->is_tick_due(now) || network_.is_client_poll_due(now)) {
    deliver_client_input();
    now = read_monotonic_clock();
  }
  worker_->run_next_task(now);
}

// Elapsed time, not CPU time: a worker that shares its core has that much less capacity.
void WorkerThread::record_busy_time(Duration duration) {
  if (duration > kMaxValidBusyTime) {
    duration = std::min(duration, read_thread_cpu_time() - cpu_time_at_report_);
  }
  report_.busy_time += duration;
  worker_->record_busy_time(duration, std::exchange(client_input_time_, {}));
}

void WorkerThread::publish_state(TimePoint now) {
  const bool is_drained = worker_->is_stopped();
  const bool is_urgent = std::exchange(has_urgent_event_, false) || is_drained != is_drained_;
  if (is_urgent || now >= report_.time + kWorkerReportInterval - kReportLead) {
    publish_report(now);
  }
  if (is_urgent) {
    is_drained_ = is_drained;
    services_.supervisor_wakeup.notify();
  }
}

void WorkerThread::publish_report(TimePoint now) {
  report_.stats = worker_->get_stats();
  flush_report(now);
  cpu_time_at_report_ = read_thread_cpu_time();
}

}  // namespace tickwire
