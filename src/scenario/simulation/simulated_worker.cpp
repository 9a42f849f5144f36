#include "scenario/simulation/simulated_worker.h"

#include <algorithm>

#include "node/services/peer_messages.h"
#include "runtime/network/worker_network.h"

namespace tickwire {

SimulatedWorker::SimulatedWorker(SimulationEnvironment& environment, ProcessContext& process,
                                 WorkerOptions options)
    : SimulatedThread(environment, process, options.endpoint.peer_address),
      game_(environment.game),
      id_(options.endpoint.id),
      worker_index_(options.worker_index),
      client_socket_(environment.network, options.endpoint.client_address,
                     [this](TimePoint time) { timer_.schedule(get_client_poll_time(time)); }) {
  game_.create_match = [this](const MatchInfo& info) -> Result<MatchSetup> {
    if (process_.conditions.fails_game_load) {
      return Status(StatusCode::kNotFound, kInjectedLoadError);
    }
    return environment_.game.create_match(info);
  };
  WorkerIo& io = *this;
  service_ = std::make_unique<Worker>(std::move(options), game_, io, get_local_time());
}

SimulatedWorker::~SimulatedWorker() { service_.reset(); }

TimePoint SimulatedWorker::run_task(TimePoint now) {
  competing_work_ -= std::min(competing_work_, std::max(now - step_end_time_, Duration::zero()));
  const Duration client_input_time = deliver_client_datagrams(now);
  service_->run_next_task(get_local_time());
  send_datagrams();
  share_core(now);
  service_->record_busy_time(cpu_time_ - now, client_input_time);
  const TimePoint arrival_time = client_socket_.get_next_arrival_time();
  return arrival_time <= now ? arrival_time : get_client_poll_time(arrival_time);
}

// The competing work runs while the worker waits, and otherwise leaves it a quarter of the core.
void SimulatedWorker::share_core(TimePoint step_start_time) {
  constexpr int kCompetitorCount = 3;
  const Duration delay =
      std::min(competing_work_, kCompetitorCount * (cpu_time_ - step_start_time));
  competing_work_ -= delay;
  step_end_time_ = cpu_time_ += delay;
}

// As in the runtime, client datagrams wake a worker at most once per interval.
TimePoint SimulatedWorker::get_client_poll_time(TimePoint arrival_time) const {
  return service_->can_defer_client_input()
             ? kNever
             : std::max(arrival_time, cpu_time_ + kClientPollInterval);
}

Duration SimulatedWorker::deliver_client_datagrams(TimePoint now) {
  const Duration receive_cost = environment_.options.costs.datagram_receive;
  const TimePoint start_time = cpu_time_;
  while (client_socket_.get_next_arrival_time() <= now &&
         !service_->must_pause_client_input(cpu_time_ - start_time)) {
    SimulatedDatagram datagram = client_socket_.take_datagram();
    if (!process_.conditions.blocks_client_input) {
      cpu_time_ += receive_cost;
      const ReceivedDatagram received{datagram.source, datagram.payload,
                                      process_.clock.to_local(datagram.arrival_time)};
      service_->handle_client_datagrams(std::span(&received, 1), get_local_time());
    }
  }
  return cpu_time_ - start_time;
}

void SimulatedWorker::send_datagrams() {
  send_peer_datagrams();
  send_from_sink(client_sink_, client_socket_, environment_.client_path,
                 process_.conditions.blocks_client_output);
}

std::unique_ptr<GameProcess> SimulatedWorker::start_game_process(std::uint64_t id) {
  const auto schedule_activity = [this, id](TimePoint time) {
    post_own_callback(std::max(time, environment_.queue.get_time()), [this, id] {
      post_message([id](Worker& worker, TimePoint now) { worker.handle_game_activity(id, now); });
    });
  };
  const auto handle_exit = [this, id] {
    games_.erase(id);
    competing_work_ += environment_.options.costs.game_process_exit;
  };
  competing_work_ += environment_.options.costs.game_process_start;
  auto process = std::make_unique<SimulatedGameProcess>(
      SimulatedGameProcess::Host{game_, environment_.options.costs, process_.conditions, cpu_time_,
                                 schedule_activity, handle_exit});
  games_[id] = process.get();
  return process;
}

void SimulatedWorker::kill_games() {
  for (const auto& [id, game] : games_) {
    game->kill();
  }
}

void SimulatedWorker::stop_games() {
  for (const auto& [id, game] : games_) {
    game->stop();
  }
}

void SimulatedWorker::append_journal_record(ByteSpan record, bool /*is_urgent*/) {
  apply_effect([this, bytes = Bytes(record.begin(), record.end()), time = cpu_time_] {
    environment_.monitor.handle_journal_record(process_.node_index, bytes);
    process_.journal->append_record(worker_index_, bytes, time);
  });
}

void SimulatedWorker::start_journal_commit() {
  apply_effect([this, time = cpu_time_] { process_.journal->request_commit(time); });
}

// A background thread has a core of its own. Its task runs now, and completes after its cost.
void SimulatedWorker::submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                                             std::function<void()> task) {
  task();
  if (kind == BackgroundWork::kDestruction) {
    return;
  }
  // The cost of a load includes the start of its match.
  const Duration cost =
      kind == BackgroundWork::kMatchStart ? 0s : environment_.options.costs.background_task;
  post_own_callback(cpu_time_ + cost, [this, task_id] {
    post_message([task_id](Worker& worker, TimePoint now) {
      worker.handle_background_completion(task_id, now);
    });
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
