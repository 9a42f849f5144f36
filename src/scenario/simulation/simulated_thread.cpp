#include "scenario/simulation/simulated_thread.h"

#include <algorithm>

#include "node/control_plane/control_plane.h"
#include "node/worker/worker.h"
#include "store/store_id_file.h"

namespace tickwire {
namespace {

constexpr Duration kMaxEgressQueueDelay = 40ms;

}  // namespace

template <class Service, class Io>
SimulatedThread<Service, Io>::SimulatedThread(SimulationEnvironment& environment,
                                              ProcessContext& process, const Address& peer_address)
    : environment_(environment),
      process_(process),
      timer_(environment.queue, [this] { wake(); }),
      cpu_time_(environment.queue.get_time()),
      entropy_(environment.random.draw_bits()),
      peer_socket_(environment.network, peer_address,
                   [this](TimePoint time) { timer_.schedule(time); }) {
  resume();
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::post_message(Message message) {
  messages_.emplace_back(environment_.queue.get_time(), std::move(message));
  resume();
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::post_local_message(LocalMessage message) {
  post_message([message = std::move(message)](Service& service, TimePoint now) {
    service.handle_local_message(message, now);
  });
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::wake() {
  const TimePoint now = environment_.queue.get_time();
  if (!environment_.batch_runner) {
    timer_.schedule(run_step(now));
  } else if (!batched_step_time_) {
    batched_step_time_ = now;
    BatchTask* const task = this;
    environment_.batch_runner->add_task(std::shared_ptr<BatchTask>(lifetime_, task));
  }
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::run_until(TimePoint end_time) {
  while (*batched_step_time_ <= end_time) {
    batched_step_time_ = run_step(*batched_step_time_);
  }
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::apply_effects() {
  timer_.schedule(*std::exchange(batched_step_time_, std::nullopt));
  for (const std::function<void()>& effect : effects_) {
    effect();
  }
  effects_.clear();
}

template <class Service, class Io>
TimePoint SimulatedThread<Service, Io>::run_step(TimePoint now) {
  if (process_.conditions.is_paused) {
    return kNever;
  }
  if (now < cpu_time_) {
    return cpu_time_;
  }
  const CpuCosts& costs = environment_.options.costs;
  cpu_time_ = now + costs.task + (now > cpu_time_ ? costs.wakeup : Duration{});
  while (peer_socket_.get_next_arrival_time() <= now) {
    SimulatedDatagram datagram = peer_socket_.take_datagram();
    const double loss = process_.conditions.peer_input_loss;
    if (!process_.conditions.blocks_cluster_input &&
        !(loss > 0 && Random(entropy_.draw_id()).draw_bool(loss))) {
      cpu_time_ += costs.datagram_receive + costs.peer_byte * std::ssize(datagram.payload);
      service_->handle_peer_datagram(datagram.source, datagram.payload, get_local_time());
    }
  }
  for (; !messages_.empty() && messages_.front().first <= now; messages_.pop_front()) {
    messages_.front().second(*service_, get_local_time());
  }
  const TimePoint input_time = run_task(now);
  const TimePoint deadline = std::min({process_.clock.to_global(service_->get_next_deadline()),
                                       peer_socket_.get_next_arrival_time(), input_time,
                                       messages_.empty() ? kNever : messages_.front().first});
  return std::max(deadline, cpu_time_);
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::send_peer_datagrams() {
  PathOptions path = environment_.peer_path;
  path.delay += process_.conditions.peer_delay;
  send_from_sink(peer_sink_, peer_socket_, path, process_.conditions.blocks_cluster_output);
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::send_from_sink(Sink& sink, const SimulatedSocket& socket,
                                                  const PathOptions& path, bool is_blocked) {
  const CpuCosts& costs = environment_.options.costs;
  const Address* previous_destination = nullptr;
  for (auto& [destination, payload] : sink.datagrams) {
    const bool continues_batch =
        previous_destination != nullptr && *previous_destination == destination;
    previous_destination = &destination;
    cpu_time_ += costs.datagram_send + (continues_batch ? Duration{} : costs.send_batch);
    if (!is_blocked && enter_egress_queue(payload.size())) {
      apply_effect([this, &socket, path, address = destination, bytes = std::move(payload),
                    time = std::max(cpu_time_, egress_end_time_)]() mutable {
        environment_.network.send_datagram(socket.get_address(), address, std::move(bytes), time,
                                           path);
      });
    }
  }
  sink.datagrams.clear();
}

template <class Service, class Io>
bool SimulatedThread<Service, Io>::enter_egress_queue(std::size_t payload_size) {
  if (egress_end_time_ > cpu_time_ + kMaxEgressQueueDelay) {
    return false;
  }
  if (const double kbit_s = process_.conditions.egress_kbit_s; kbit_s > 0) {
    egress_end_time_ = std::max(egress_end_time_, cpu_time_) +
                       from_milliseconds(8.0 * static_cast<double>(payload_size) / kbit_s);
  }
  return true;
}

template <class Service, class Io>
WallTime SimulatedThread<Service, Io>::get_wall_time() {
  return to_wall_time(cpu_time_) + process_.conditions.wall_clock_offset;
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::submit_store_request(std::uint64_t request_id,
                                                        StoreRequest request,
                                                        Duration max_queue_time) {
  const NodeConditions& conditions = process_.conditions;
  const bool is_blocked =
      conditions.blocks_cluster_output || conditions.is_partitioned || conditions.blocks_store;
  const auto respond = [this, lifetime = std::weak_ptr(lifetime_),
                        request_id](Result<StoreResponse> response) {
    if (lifetime.expired()) {
      return;
    }
    if (FileSystem*& files = process_.unwritten_store_id_files;
        files != nullptr && response.is_ok() &&
        write_store_id_file(*files, *process_.store_id).is_ok()) {
      files = nullptr;
    }
    post_message(
        [request_id, response = std::move(response)](Service& service, TimePoint now) mutable {
          service.handle_store_response(request_id, std::move(response), now);
        });
  };
  const auto receive = [this, lifetime = std::weak_ptr(lifetime_),
                        respond](Result<StoreResponse> response) {
    if (!lifetime.expired() && process_.conditions.blocks_cluster_input &&
        response.get_status().get_code() != StatusCode::kUnavailable) {
      environment_.store.time_out_request(respond);
    } else {
      respond(std::move(response));
    }
  };
  apply_effect([=, this, request = std::move(request), time = cpu_time_]() mutable {
    if (is_blocked) {
      environment_.store.time_out_request(respond);
      return;
    }
    environment_.monitor.handle_store_request(process_.node_index, request);
    environment_.store.submit_request(process_.node_index, std::move(request), time, receive,
                                      process_.store_id, max_queue_time);
  });
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::submit_archive_task(std::uint64_t task_id, ArchiveTask task) {
  const auto run_task = [this, task_id, task = std::move(task)](ArchiveStore& store) {
    task(store);
    post_message([task_id](Service& service, TimePoint now) {
      service.handle_archive_completion(task_id, now);
    });
  };
  apply_effect([this, run_task, time = cpu_time_] {
    process_.journal->submit_archive_task(run_task, time);
  });
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::send_local_message(std::size_t destination_index,
                                                      LocalMessage message) {
  post_own_callback(cpu_time_, [this, destination_index, message = std::move(message)]() mutable {
    process_.deliver_local_message(destination_index, std::move(message));
  });
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::report_event(const NodeEvent& event) {
  if (!environment_.observer.handle_event) {
    return;
  }
  NodeEvent converted = event;
  converted.time = process_.clock.to_global(event.time);
  post_callback(cpu_time_, [&observer = environment_.observer, node_index = process_.node_index,
                            converted] { observer.handle_event(node_index, converted); });
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::post_callback(TimePoint time, EventQueue::Callback callback) {
  apply_effect([this, time, callback = std::move(callback)]() mutable {
    environment_.queue.post(time, std::move(callback));
  });
}

template <class Service, class Io>
void SimulatedThread<Service, Io>::post_own_callback(TimePoint time,
                                                     EventQueue::Callback callback) {
  post_callback(time, [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)] {
    if (!lifetime.expired()) {
      callback();
    }
  });
}

template class SimulatedThread<Worker, WorkerIo>;
template class SimulatedThread<ControlPlane, ServiceIo>;

}  // namespace tickwire
