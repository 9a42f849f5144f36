// What the threads of a worker and of the control plane have in common.
#pragma once

#include <functional>

#include "node/services/service_io.h"
#include "runtime/disk/archive_thread.h"
#include "runtime/network/worker_network.h"
#include "runtime/process/report_file.h"
#include "runtime/sql/store_client.h"
#include "transport/aead.h"

namespace tickwire {

class ForkServer;

// All of these outlive the threads that use them.
struct NodeServices {
  const GameDefinition& game;
  const ForkServer& fork_server;
  std::uint64_t game_memory_limit_bytes = 0;
  StoreClient& store;
  ArchiveThread& archive;
  // Thread-safe. See ServiceIo::send_local_message.
  std::function<void(std::size_t destination_index, LocalMessage message)> send_local_message;
  // Notified when a report holds an event other than a refusal, and when a thread's state changes.
  const WakeupEvent& supervisor_wakeup;
  const FaultInjector* faults = nullptr;
};

// Implements ServiceIo for the thread that drives one `Service`. The public functions are
// thread-safe, except that one thread calls `take_reports`.
template <class Service, class Io>
class ServiceThread : protected Io {
 public:
  using Task = std::function<void(Service& service, TimePoint now)>;

  void post_task(Task task) {
    tasks_.push(std::move(task));
    wakeup_.notify();
  }

  void post_local_message(LocalMessage message) {
    post_task([message = std::move(message)](Service& service, TimePoint now) {
      service.handle_local_message(message, now);
    });
  }

  // Returns the reports since the previous call, as append_worker_report encodes them.
  Bytes take_reports() {
    Bytes& buffer = reports_.swap_buffers();
    Bytes reports = buffer;
    buffer.clear();
    return reports;
  }

 protected:
  // `wakeup` ends the thread's wait, and must outlive this object.
  ServiceThread(WorkerId id, std::unique_ptr<DatagramChannel> client_channel, UdpSocket peer_socket,
                const NodeServices& services, const WakeupEvent& wakeup)
      : services_(services),
        wakeup_(wakeup),
        network_(
            std::move(client_channel), std::move(peer_socket),
            services.faults == nullptr ? nullptr : services.faults->create_peer_input_filter(id)),
        report_{.worker_id = id} {}

  DatagramSink& get_peer_sink() final { return network_.get_peer_sink(); }
  EntropySource& get_entropy() final { return entropy_; }
  WallTime get_wall_time() final { return read_wall_clock() + faults_.wall_clock_offset; }
  TimePoint read_clock() final { return read_monotonic_clock(); }

  void submit_store_request(std::uint64_t request_id, StoreRequest request,
                            Duration max_queue_time) final {
    services_.store.submit(
        std::move(request),
        [this, request_id](Result<StoreResponse> response) {
          post_task([request_id, response = std::move(response)](Service& service,
                                                                 TimePoint now) mutable {
            service.handle_store_response(request_id, std::move(response), now);
          });
        },
        max_queue_time);
  }

  void submit_archive_task(std::uint64_t task_id, ArchiveTask task) final {
    services_.archive.submit([this, task_id, task = std::move(task)](ArchiveStore& store) {
      task(store);
      post_task([task_id](Service& service, TimePoint now) {
        service.handle_archive_completion(task_id, now);
      });
    });
  }

  void send_local_message(std::size_t destination_index, LocalMessage message) final {
    services_.send_local_message(destination_index, std::move(message));
  }

  // An overloaded worker cannot afford a report and a wake-up of the supervisor for each refusal.
  void report_event(const NodeEvent& event) final {
    report_.events.push_back(event);
    has_urgent_event_ |=
        event.kind != NodeEventKind::kMatchRefused && event.kind != NodeEventKind::kJoinRefused;
  }

  void update_faults() {
    faults_ = load_faults(services_.faults);
    network_.set_faults(faults_);
  }

  void deliver_peer_batch(Service& service) {
    const auto datagrams = network_.receive_from_peers(read_monotonic_clock());
    const TimePoint now = read_monotonic_clock();
    for (const ReceivedDatagram& datagram : datagrams) {
      service.handle_peer_datagram(datagram.source, datagram.bytes, now);
    }
  }

  void run_posted_tasks(Service& service) {
    for (const Task& task : tasks_.take_all()) {
      task(service, read_monotonic_clock());
    }
  }

  // Makes `report_` available to `take_reports`, and starts the next one.
  void flush_report(TimePoint now) {
    report_.time = now;
    report_.client_traffic = network_.get_client_traffic();
    report_.peer_traffic = network_.get_peer_traffic();
    reports_.produce([&](Bytes& output) { append_worker_report(report_, output); });
    report_.events.clear();
    report_.tick_start_delays.clear();
    report_.tick_replication_delays.clear();
    report_.tick_release_delays.clear();
    report_.player_links.clear();
    report_.session_ends.clear();
  }

  NodeServices services_;
  const WakeupEvent& wakeup_;
  // Used only on the service's thread.
  WorkerNetwork network_;
  NodeConditions faults_;
  WorkerReport report_;
  bool has_urgent_event_ = false;

 private:
  SystemEntropy entropy_;
  Mailbox<Task> tasks_;
  DoubleBuffer<Bytes> reports_;
};

}  // namespace tickwire
