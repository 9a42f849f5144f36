#include "scenario/simulation/simulated_worker.h"

#include <algorithm>

#include "runtime/worker_network.h"

namespace tickwire {
namespace {

// The wall time at EventQueue::kStartTime: 2030-01-01.
constexpr WallTime kStartWallTime{1'893'456'000s};
constexpr Duration kApiLatency = 200us;

}  // namespace

SimulatedWorker::SimulatedWorker(SimulationEnvironment& environment, ProcessContext& process,
                                 WorkerOptions options)
    : environment_(environment),
      process_(process),
      worker_index_(options.worker_index),
      entropy_(environment.random.draw_bits()),
      timer_(environment.queue, [this] { run(); }),
      client_socket_(environment.network, options.endpoint.client_address,
                     [this](TimePoint time) { timer_.schedule(get_client_poll_time(time)); }),
      peer_socket_(environment.network, options.endpoint.peer_address,
                   [this](TimePoint time) { timer_.schedule(time); }),
      cpu_time_(environment.queue.get_time()) {
  options.endpoint.id = entropy_.draw_id();
  options.crash_hook = [this] { handle_game_crash(); };
  WorkerIo& io = *this;
  worker_ = std::make_unique<Worker>(std::move(options), environment.game, io, get_local_time());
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
  messages_.push_back(std::move(message));
  resume();
}

void SimulatedWorker::submit_control_request(ControlRequest request, ControlCallback callback) {
  const std::uint64_t request_id = ++last_control_request_id_;
  control_callbacks_[request_id] = std::move(callback);
  post_message([request_id, request = std::move(request)](Worker& worker, TimePoint now) mutable {
    worker.handle_control_request(request_id, std::move(request), now);
  });
}

void SimulatedWorker::run() {
  const TimePoint now = environment_.queue.get_time();
  if (process_.conditions.is_paused || process_.has_crashed) {
    return;
  }
  if (now < cpu_time_) {
    timer_.schedule(cpu_time_);
    return;
  }
  const CpuCosts& costs = environment_.options.costs;
  cpu_time_ = now + costs.task + (now > cpu_time_ ? costs.wakeup : Duration{});
  deliver_arrivals();
  worker_->run_next_task(get_local_time());
  send_datagrams();
  worker_->record_busy_time(cpu_time_ - now);
  if (worker_->is_stopped()) {
    process_.request_exit();
  }
  const TimePoint deadline = std::min(
      {process_.clock.to_global(worker_->get_next_deadline()), peer_socket_.get_next_arrival_time(),
       get_client_poll_time(client_socket_.get_next_arrival_time())});
  timer_.schedule(std::max(deadline, cpu_time_));
}

// As in the runtime, client datagrams wake a worker at most once per interval.
TimePoint SimulatedWorker::get_client_poll_time(TimePoint arrival_time) const {
  return std::max(arrival_time, cpu_time_ + kClientPollInterval);
}

void SimulatedWorker::deliver_arrivals() {
  const TimePoint now = environment_.queue.get_time();
  const Duration receive_cost = environment_.options.costs.datagram_receive;
  while (peer_socket_.get_next_arrival_time() <= now) {
    SimulatedDatagram datagram = peer_socket_.take_datagram();
    if (!process_.conditions.blocks_cluster_input) {
      cpu_time_ += receive_cost;
      worker_->handle_peer_datagram(datagram.source, datagram.payload, get_local_time());
    }
  }
  for (; !messages_.empty(); messages_.pop_front()) {
    messages_.front()(*worker_, get_local_time());
  }
  while (client_socket_.get_next_arrival_time() <= now) {
    SimulatedDatagram datagram = client_socket_.take_datagram();
    if (!process_.conditions.blocks_client_input) {
      cpu_time_ += receive_cost;
      const ReceivedDatagram received{datagram.source, datagram.payload,
                                      process_.clock.to_local(datagram.arrival_time)};
      worker_->handle_client_datagrams(std::span(&received, 1), get_local_time());
    }
  }
}

void SimulatedWorker::send_datagrams() {
  send_from_sink(peer_sink_, peer_socket_, environment_.peer_path,
                 process_.conditions.blocks_cluster_output);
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
    if (!is_blocked && !process_.has_crashed) {
      environment_.network.send_datagram(socket.get_address(), destination, std::move(payload),
                                         cpu_time_, path);
    }
  }
  sink.datagrams.clear();
}

// Does what the runtime's signal handler does. The call then returns into the worker, whose
// remaining output is discarded.
void SimulatedWorker::handle_game_crash() {
  if (!process_.has_crashed) {
    worker_->send_crash_notice();
    send_datagrams();
    process_.has_crashed = true;
    process_.request_exit();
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
  if (process_.conditions.blocks_cluster_output || process_.has_crashed) {
    respond_with_timeout();
    return;
  }
  environment_.store.submit_attempt(
      std::move(attempt), cpu_time_,
      [&conditions = process_.conditions, respond, respond_with_timeout](StoreResponse response) {
        if (conditions.blocks_cluster_input) {
          respond_with_timeout();
        } else {
          respond(std::move(response));
        }
      });
}

void SimulatedWorker::append_journal_record(ByteSpan record, bool /*is_urgent*/) {
  if (!process_.has_crashed) {
    process_.journal->append_record(worker_index_, record, cpu_time_);
  }
}

void SimulatedWorker::start_journal_commit() {
  if (!process_.has_crashed) {
    process_.journal->request_commit(cpu_time_);
  }
}

void SimulatedWorker::submit_archive_task(std::uint64_t task_id, ArchiveTask task) {
  if (process_.has_crashed) {
    return;
  }
  process_.journal->submit_archive_task(
      [this, task_id, task = std::move(task)](ArchiveStore& store) {
        task(store);
        post_message([task_id](Worker& worker, TimePoint now) {
          worker.handle_archive_completion(task_id, now);
        });
      },
      cpu_time_);
}

void SimulatedWorker::complete_control_request(std::uint64_t request_id, ControlResponse response) {
  if (process_.has_crashed) {
    return;
  }
  auto entry = control_callbacks_.extract(request_id);
  check(!entry.empty(), "the worker has answered a control request twice");
  environment_.queue.post(cpu_time_ + kApiLatency,
                          [callback = std::move(entry.mapped()), response = std::move(response)] {
                            callback(response);
                          });
}

void SimulatedWorker::report_event(const NodeEvent& event) {
  if (process_.has_crashed || !environment_.observer.handle_event) {
    return;
  }
  NodeEvent converted = event;
  converted.time = process_.clock.to_global(event.time);
  environment_.queue.post(
      cpu_time_, [&observer = environment_.observer, node_index = process_.node_index, converted] {
        observer.handle_event(node_index, converted);
      });
}

void SimulatedWorker::record_tick_start_delay(Duration delay) {
  if (environment_.observer.record_tick_start_delay) {
    environment_.observer.record_tick_start_delay(delay);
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
