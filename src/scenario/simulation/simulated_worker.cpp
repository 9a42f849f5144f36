#include "scenario/simulation/simulated_worker.h"

#include <algorithm>

#include "node/services/peer_messages.h"
#include "runtime/network/worker_network.h"

namespace tickwire {
namespace {

// The wall time at EventQueue::kStartTime: 2030-01-01.
constexpr WallTime kStartWallTime{1'893'456'000s};
constexpr Duration kApiLatency = 200us;
constexpr Duration kMaxEgressQueueDelay = 40ms;
constexpr Duration kLoadCrashReportTime = 300ms;

}  // namespace

SimulatedWorker::SimulatedWorker(SimulationEnvironment& environment, ProcessContext& process,
                                 WorkerOptions options)
    : environment_(environment),
      process_(process),
      game_(environment.game),
      worker_index_(options.worker_index),
      entropy_(environment.random.draw_bits()),
      timer_(environment.queue, [this] { wake(); }),
      client_socket_(environment.network, options.endpoint.client_address,
                     [this](TimePoint time) { timer_.schedule(get_client_poll_time(time)); }),
      peer_socket_(environment.network, options.endpoint.peer_address,
                   [this](TimePoint time) { timer_.schedule(time); }),
      cpu_time_(environment.queue.get_time()) {
  options.endpoint.id = entropy_.draw_id();
  options.crash_hook = [this] { handle_game_crash(); };
  options.ignores_rpc_method = [this](RpcMethod method) {
    return process_.conditions.emulates_older_release &&
           (method >= RpcMethod::kCheckCopyWithText || method == RpcMethod::kFindPrimary);
  };
  game_.create_match = [this](const MatchInfo& info) -> Result<MatchSetup> {
    if (process_.conditions.fails_game_load) {
      return Status(StatusCode::kNotFound, kInjectedLoadError);
    }
    return environment_.game.create_match(info);
  };
  WorkerIo& io = *this;
  worker_ = std::make_unique<Worker>(std::move(options), game_, io, get_local_time());
  resume();
}

SimulatedWorker::~SimulatedWorker() {
  worker_.reset();
  for (auto& entry : control_callbacks_) {
    environment_.queue.post(environment_.queue.get_time(), [callback = std::move(entry.second)] {
      callback({.status = {StatusCode::kUnavailable, "the node has closed the connection"}});
    });
  }
}

void SimulatedWorker::post_message(Message message) {
  messages_.emplace_back(environment_.queue.get_time(), std::move(message));
  resume();
}

void SimulatedWorker::submit_control_request(ControlRequest request, ControlCallback callback) {
  const std::uint64_t request_id = ++last_control_request_id_;
  control_callbacks_[request_id] = std::move(callback);
  post_message([request_id, request = std::move(request)](Worker& worker, TimePoint now) mutable {
    worker.handle_control_request(request_id, std::move(request), now);
  });
}

void SimulatedWorker::wake() {
  const TimePoint now = environment_.queue.get_time();
  if (!environment_.batch_runner) {
    timer_.schedule(run_step(now));
  } else if (!batched_step_time_) {
    batched_step_time_ = now;
    BatchTask* const task = this;
    environment_.batch_runner->add_task(std::shared_ptr<BatchTask>(self_, task));
  }
}

void SimulatedWorker::run_until(TimePoint end_time) {
  while (*batched_step_time_ <= end_time) {
    batched_step_time_ = run_step(*batched_step_time_);
  }
}

void SimulatedWorker::apply_effects() {
  timer_.schedule(*std::exchange(batched_step_time_, std::nullopt));
  for (const std::function<void()>& effect : effects_) {
    effect();
  }
  effects_.clear();
}

template <class Effect>
void SimulatedWorker::apply_effect(Effect effect) {
  if (batched_step_time_) {
    effects_.emplace_back(std::move(effect));
  } else {
    effect();
  }
}

TimePoint SimulatedWorker::run_step(TimePoint now) {
  if (process_.conditions.is_paused || has_crashed()) {
    return kNever;
  }
  if (now < cpu_time_) {
    return cpu_time_;
  }
  const CpuCosts& costs = environment_.options.costs;
  cpu_time_ = now + costs.task + (now > cpu_time_ ? costs.wakeup : Duration{});
  deliver_arrivals(now);
  const Duration client_input_time = deliver_client_datagrams(now);
  worker_->run_next_task(get_local_time());
  send_datagrams();
  worker_->record_busy_time(cpu_time_ - now, client_input_time);
  if (worker_->is_stopped()) {
    apply_effect(process_.request_exit);
  }
  const TimePoint deadline = std::min({process_.clock.to_global(worker_->get_next_deadline()),
                                       peer_socket_.get_next_arrival_time(),
                                       get_client_poll_time(client_socket_.get_next_arrival_time()),
                                       messages_.empty() ? kNever : messages_.front().first});
  return std::max(deadline, cpu_time_);
}

// As in the runtime, client datagrams wake a worker at most once per interval.
TimePoint SimulatedWorker::get_client_poll_time(TimePoint arrival_time) const {
  return worker_->can_defer_client_input()
             ? kNever
             : std::max(arrival_time, cpu_time_ + kClientPollInterval);
}

void SimulatedWorker::deliver_arrivals(TimePoint now) {
  const Duration receive_cost = environment_.options.costs.datagram_receive;
  while (peer_socket_.get_next_arrival_time() <= now) {
    SimulatedDatagram datagram = peer_socket_.take_datagram();
    if (!process_.conditions.blocks_cluster_input) {
      cpu_time_ += receive_cost;
      worker_->handle_peer_datagram(datagram.source, datagram.payload, get_local_time());
    }
  }
  for (; !messages_.empty() && messages_.front().first <= now; messages_.pop_front()) {
    messages_.front().second(*worker_, get_local_time());
  }
}

Duration SimulatedWorker::deliver_client_datagrams(TimePoint now) {
  const Duration receive_cost = environment_.options.costs.datagram_receive;
  const TimePoint start_time = cpu_time_;
  while (client_socket_.get_next_arrival_time() <= now) {
    SimulatedDatagram datagram = client_socket_.take_datagram();
    if (!process_.conditions.blocks_client_input) {
      cpu_time_ += receive_cost;
      const ReceivedDatagram received{datagram.source, datagram.payload,
                                      process_.clock.to_local(datagram.arrival_time)};
      worker_->handle_client_datagrams(std::span(&received, 1), get_local_time());
    }
  }
  return cpu_time_ - start_time;
}

void SimulatedWorker::send_datagrams() {
  PathOptions peer_path = environment_.peer_path;
  peer_path.delay += process_.conditions.peer_delay;
  send_from_sink(peer_sink_, peer_socket_, peer_path, process_.conditions.blocks_cluster_output);
  send_from_sink(client_sink_, client_socket_, environment_.client_path,
                 process_.conditions.blocks_client_output);
}

void SimulatedWorker::send_from_sink(Sink& sink, const SimulatedSocket& socket,
                                     const PathOptions& path, bool is_blocked) {
  const CpuCosts& costs = environment_.options.costs;
  const Address* previous_destination = nullptr;
  for (auto& [destination, payload] : sink.datagrams) {
    const bool continues_batch =
        previous_destination != nullptr && *previous_destination == destination;
    previous_destination = &destination;
    cpu_time_ += costs.datagram_send + (continues_batch ? Duration{} : costs.send_batch);
    if (!is_blocked && !has_game_crashed_ && enter_egress_queue(payload.size())) {
      apply_effect([this, &socket, path, address = destination, bytes = std::move(payload),
                    time = std::max(cpu_time_, egress_end_time_)]() mutable {
        environment_.network.send_datagram(socket.get_address(), address, std::move(bytes), time,
                                           path);
      });
    }
  }
  sink.datagrams.clear();
}

bool SimulatedWorker::enter_egress_queue(std::size_t payload_size) {
  if (egress_end_time_ > cpu_time_ + kMaxEgressQueueDelay) {
    return false;
  }
  if (const double kbit_s = process_.conditions.egress_kbit_s; kbit_s > 0) {
    egress_end_time_ = std::max(egress_end_time_, cpu_time_) +
                       from_milliseconds(8.0 * static_cast<double>(payload_size) / kbit_s);
  }
  return true;
}

// Does what the runtime's signal handler does. The call then returns into the worker, whose
// remaining output is discarded.
void SimulatedWorker::handle_game_crash() {
  if (!has_crashed()) {
    if (!process_.conditions.omits_crash_notices) {
      worker_->send_crash_notice();
      worker_->send_exit_notice();
      send_datagrams();
    }
    has_game_crashed_ = true;
    apply_effect([this] {
      process_.has_crashed = true;
      process_.request_exit();
    });
  }
}

void SimulatedWorker::handle_process_crash() {
  if (!has_game_crashed_ && !process_.conditions.omits_crash_notices) {
    cpu_time_ = std::max(cpu_time_, environment_.queue.get_time());
    worker_->send_exit_notice();
    send_datagrams();
  }
}

WallTime SimulatedWorker::get_wall_time() {
  return kStartWallTime + (cpu_time_ - EventQueue::kStartTime) +
         process_.conditions.wall_clock_offset;
}

void SimulatedWorker::submit_store_attempt(std::uint64_t attempt_id, StoreAttempt attempt) {
  const auto respond = [self = std::weak_ptr(self_), attempt_id](StoreResponse response) {
    if (const auto driver = self.lock()) {
      (*driver)->post_message(
          [attempt_id, response = std::move(response)](Worker& worker, TimePoint now) {
            worker.handle_store_response(attempt_id, response, now);
          });
    }
  };
  const TimePoint timeout_time = cpu_time_ + attempt.timeout;
  const auto respond_with_timeout = [&queue = environment_.queue, respond, timeout_time] {
    queue.post(timeout_time, [respond] { respond({}); });
  };
  if (process_.conditions.blocks_cluster_output || process_.conditions.is_partitioned ||
      process_.conditions.blocks_store || has_crashed()) {
    apply_effect(respond_with_timeout);
    return;
  }
  const auto handle_response = [&conditions = process_.conditions, respond,
                                respond_with_timeout](StoreResponse response) {
    if (conditions.blocks_cluster_input) {
      respond_with_timeout();
    } else {
      respond(std::move(response));
    }
  };
  apply_effect([this, attempt = std::move(attempt), handle_response, time = cpu_time_]() mutable {
    environment_.store.submit_attempt(std::move(attempt), time, handle_response);
  });
}

void SimulatedWorker::append_journal_record(ByteSpan record, bool /*is_urgent*/) {
  if (!has_crashed()) {
    apply_effect([this, bytes = Bytes(record.begin(), record.end()), time = cpu_time_] {
      process_.journal->append_record(worker_index_, bytes, time);
    });
  }
}

void SimulatedWorker::start_journal_commit() {
  if (!has_crashed()) {
    apply_effect([this, time = cpu_time_] { process_.journal->request_commit(time); });
  }
}

void SimulatedWorker::submit_archive_task(std::uint64_t task_id, ArchiveTask task) {
  if (has_crashed()) {
    return;
  }
  const auto run_task = [this, task_id, task = std::move(task)](ArchiveStore& store) {
    task(store);
    post_message([task_id](Worker& worker, TimePoint now) {
      worker.handle_archive_completion(task_id, now);
    });
  };
  apply_effect([this, run_task, time = cpu_time_] {
    process_.journal->submit_archive_task(run_task, time);
  });
}

// A background thread has a core of its own. Its task runs now, and completes after its cost.
void SimulatedWorker::submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                                             std::function<void()> task) {
  task();
  if (kind == BackgroundWork::kDestruction) {
    return;
  }
  const CpuCosts& costs = environment_.options.costs;
  Duration cost = costs.background_task;
  if (kind == BackgroundWork::kGameLoad) {
    cost += costs.game_load + process_.conditions.extra_load_cost;
  } else if (kind == BackgroundWork::kGameRestore) {
    cost += costs.game_restore;
  }
  if ((kind == BackgroundWork::kGameLoad && process_.conditions.crashes_game_load) ||
      (kind == BackgroundWork::kGameRestore && process_.conditions.crashes_game_restore)) {
    crash_background_task(task_id);
    return;
  }
  post_callback(cpu_time_ + cost, [self = std::weak_ptr(self_), task_id] {
    if (const auto driver = self.lock()) {
      (*driver)->post_message([task_id](Worker& worker, TimePoint now) {
        worker.handle_background_completion(task_id, now);
      });
    }
  });
}

// As in the runtime, the workers run on for kLoadCrashReportTime.
void SimulatedWorker::crash_background_task(std::uint64_t task_id) {
  const TimePoint crash_time = cpu_time_ + process_.conditions.extra_load_cost;
  post_callback(crash_time, [self = std::weak_ptr(self_), task_id] {
    if (const auto driver = self.lock();
        driver && !(*driver)->process_.conditions.omits_crash_notices) {
      (*driver)->post_message([task_id](Worker& worker, TimePoint /*now*/) {
        worker.handle_background_crash(task_id);
      });
    }
  });
  post_callback(crash_time + kLoadCrashReportTime, [self = std::weak_ptr(self_)] {
    if (const auto driver = self.lock()) {
      (*driver)->process_.has_crashed = true;
      (*driver)->process_.request_exit();
    }
  });
}

void SimulatedWorker::complete_control_request(std::uint64_t request_id, ControlResponse response) {
  if (has_crashed()) {
    return;
  }
  auto entry = control_callbacks_.extract(request_id);
  check(!entry.empty(), "the worker has answered a control request twice");
  post_callback(cpu_time_ + kApiLatency, [callback = std::move(entry.mapped()),
                                          response = std::move(response)] { callback(response); });
}

void SimulatedWorker::report_event(const NodeEvent& event) {
  if (has_crashed() || !environment_.observer.handle_event) {
    return;
  }
  NodeEvent converted = event;
  converted.time = process_.clock.to_global(event.time);
  post_callback(cpu_time_, [&observer = environment_.observer, node_index = process_.node_index,
                            converted] { observer.handle_event(node_index, converted); });
}

void SimulatedWorker::post_callback(TimePoint time, EventQueue::Callback callback) {
  apply_effect([this, time, callback = std::move(callback)]() mutable {
    environment_.queue.post(time, std::move(callback));
  });
}

void SimulatedWorker::record_tick_delay(TickStage stage, Duration delay) {
  if (stage == TickStage::kStarted && environment_.observer.record_tick_start_delay) {
    apply_effect([this, delay] { environment_.observer.record_tick_start_delay(delay); });
  }
}

void SimulatedWorker::record_work(WorkKind kind, std::size_t count) {
  const SimulatedClusterOptions& options = environment_.options;
  Duration cost{};
  switch (kind) {
    case WorkKind::kMatchTick:
      cost =
          options.costs.match_tick + options.extra_tick_cost + process_.conditions.extra_tick_cost;
      break;
    case WorkKind::kStateFrame:
      cost = options.costs.state_frame;
      break;
    case WorkKind::kStateDeltaByte:
      cost = options.costs.state_delta_byte;
      break;
    case WorkKind::kSnapshotEncode:
      cost = options.costs.snapshot_encode;
      break;
    case WorkKind::kCheckpoint:
      cost = options.costs.checkpoint;
      break;
  }
  cpu_time_ += cost * static_cast<std::int64_t>(count);
}

}  // namespace tickwire
