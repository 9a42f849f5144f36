// The two sockets of a worker, the wait for them, and the network faults of the fault layer.
#pragma once

#include "runtime/process/fault_injector.h"
#include "runtime/process/worker_report.h"

namespace tickwire {

// While client datagrams arrive, they do not wake the worker, and it reads them at least this
// often.
inline constexpr Duration kClientPollInterval = 4ms;

class WorkerNetwork {
 public:
  // `peer_filter` is null without fault injection.
  WorkerNetwork(UdpSocket client_socket, UdpSocket peer_socket,
                std::unique_ptr<PeerInputFilter> peer_filter);

  DatagramSink& get_client_sink() { return client_.output; }
  DatagramSink& get_peer_sink() { return peer_.output; }
  void set_faults(const NodeConditions& faults) { faults_ = faults; }

  // Both return one batch, which is valid until the next call.
  std::span<const ReceivedDatagram> receive_from_peers(TimePoint now);
  std::span<const ReceivedDatagram> receive_from_clients(TimePoint now);
  [[nodiscard]] bool has_more_peer_input() const { return peer_input_.is_full(); }
  [[nodiscard]] bool has_more_client_input() const { return client_input_.is_full(); }
  [[nodiscard]] bool is_client_poll_due(TimePoint now) const {
    return now >= last_client_poll_time_ + kClientPollInterval;
  }

  // Peers come first, because their acknowledgements hold back what the clients wait for.
  void flush_output();
  void flush_peer_output();

  struct Readiness {
    bool has_peer_input = true;
    bool has_client_input = true;
  };
  // Waits for input, for `deadline`, or for a notification of `wakeup`, which it consumes.
  Readiness wait_for_input(TimePoint now, TimePoint deadline, const WakeupEvent& wakeup);

  [[nodiscard]] TrafficCounters get_client_traffic() const { return client_.get_traffic(); }
  [[nodiscard]] TrafficCounters get_peer_traffic() const { return peer_.get_traffic(); }

 private:
  static constexpr std::size_t kPeerBatchCapacity = 32;

  struct Channel {
    UdpSocket socket;
    SendBatch output;
    std::uint64_t received_count = 0;

    void flush(bool is_dropped) { is_dropped ? output.clear() : output.flush(socket); }
    [[nodiscard]] TrafficCounters get_traffic() const {
      return {received_count, output.get_counters(), output.is_gso_enabled()};
    }
  };

  Channel client_;
  Channel peer_;
  ReceiveBatch client_input_;
  ReceiveBatch peer_input_{kPeerBatchCapacity, kMaxGroMessageBytes};
  TimePoint last_client_poll_time_;
  TimePoint last_client_input_time_;

  NodeConditions faults_;
  std::unique_ptr<PeerInputFilter> peer_filter_;
};

}  // namespace tickwire
