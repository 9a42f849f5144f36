// Drives a Worker or a ControlPlane as its thread would, and charges it virtual CPU time.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "scenario/simulation/environment.h"
#include "scenario/simulation/machine_clock.h"
#include "scenario/simulation/simulated_journal.h"

namespace tickwire {

// What the threads of one node process share. It outlives them.
struct ProcessContext {
  int node_index = 0;
  MachineClock clock;
  NodeConditions conditions;
  std::unique_ptr<SimulatedJournal> journal;
  std::shared_ptr<std::uint64_t> store_id;  // As in `execute_sql_request`.
  FileSystem* unwritten_store_id_files = nullptr;
  // Called when the node has stopped. It must not destroy the caller.
  std::function<void()> request_exit;
  std::function<void(std::size_t destination_index, LocalMessage)> deliver_local_message;
};

// `Io` is the interface through which `Service` reaches its environment.
template <class Service, class Io>
class SimulatedThread : protected Io, private BatchTask {
 public:
  SimulatedThread(const SimulatedThread&) = delete;
  SimulatedThread& operator=(const SimulatedThread&) = delete;

  using Message = std::function<void(Service&, TimePoint local_now)>;
  // Runs `message` as soon as the thread is neither busy nor paused.
  void post_message(Message message);
  void post_local_message(LocalMessage message);
  // Call after a change of the conditions.
  void resume() { timer_.schedule(environment_.queue.get_time()); }

  [[nodiscard]] const Service& get_service() const { return *service_; }

 protected:
  class Sink final : public DatagramSink {
   public:
    std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
      return datagrams.emplace_back(destination, Bytes(size)).second;
    }
    std::vector<std::pair<Address, Bytes>> datagrams;
  };

  // The derived class constructs `service_`, and destroys it before its own members.
  SimulatedThread(SimulationEnvironment& environment, ProcessContext& process,
                  const Address& peer_address);

  // Runs after the peer datagrams and messages up to `now` are delivered. Returns when the derived
  // class has further input.
  virtual TimePoint run_task(TimePoint now) = 0;

  // Runs `effect`, which may change what threads share, at once or after the batch.
  template <class Effect>
  void apply_effect(Effect effect) {
    if (batched_step_time_) {
      effects_.emplace_back(std::move(effect));
    } else {
      effect();
    }
  }
  void post_callback(TimePoint time, EventQueue::Callback callback);
  // The same, but `callback` does not run after the process has ended.
  void post_own_callback(TimePoint time, EventQueue::Callback callback);
  void send_peer_datagrams();
  void send_from_sink(Sink& sink, const SimulatedSocket& socket, const PathOptions& path,
                      bool is_blocked);
  [[nodiscard]] TimePoint get_local_time() const { return process_.clock.to_local(cpu_time_); }

  SimulationEnvironment& environment_;
  ProcessContext& process_;
  Timer timer_;
  // The simulation time up to which the thread is busy. It runs ahead of the event queue by the
  // cost of the current task.
  TimePoint cpu_time_;
  std::unique_ptr<Service> service_;

 private:
  DatagramSink& get_peer_sink() override { return peer_sink_; }
  EntropySource& get_entropy() override { return entropy_; }
  WallTime get_wall_time() override;
  TimePoint read_clock() override { return get_local_time(); }
  void submit_store_request(std::uint64_t request_id, StoreRequest request,
                            Duration max_queue_time) override;
  void submit_archive_task(std::uint64_t task_id, ArchiveTask task) override;
  void send_local_message(std::size_t destination_index, LocalMessage message) override;
  void report_event(const NodeEvent& event) override;

  void run_until(TimePoint end_time) override;
  void apply_effects() override;

  void wake();
  // Returns the time of the next step.
  TimePoint run_step(TimePoint now);
  // Returns false if the queue is full, which drops the datagram.
  bool enter_egress_queue(std::size_t payload_size);

  SeededEntropy entropy_;
  SimulatedSocket peer_socket_;
  Sink peer_sink_;
  std::deque<std::pair<TimePoint, Message>> messages_;
  TimePoint egress_end_time_ = TimePoint::min();  // When the last queued datagram has left.
  std::optional<TimePoint> batched_step_time_;    // Set while this thread is part of a batch.
  std::vector<std::function<void()>> effects_;
  // Lets a callback that outlives the thread notice that it has.
  std::shared_ptr<std::monostate> lifetime_ = std::make_shared<std::monostate>();
};

}  // namespace tickwire
