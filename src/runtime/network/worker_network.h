// The two channels of a worker, the wait for them, and the network faults of the fault layer.
#pragma once

#include "runtime/network/datagram_channel.h"
#include "runtime/network/traffic_counters.h"
#include "runtime/system/fault_injector.h"

namespace tickwire {

// While client datagrams arrive, they do not wake the worker, and it reads them at least this
// often.
inline constexpr Duration kClientPollInterval = 4ms;

class WorkerNetwork {
 public:
  // `client_channel` is null for the control plane, which must then call no function that sends to
  // or receives from clients. `peer_filter` is null without fault injection.
  WorkerNetwork(std::unique_ptr<DatagramChannel> client_channel, UdpSocket peer_socket,
                std::unique_ptr<PeerInputFilter> peer_filter);

  DatagramSink& get_client_sink() { return client_->get_sink(); }
  DatagramSink& get_peer_sink() { return peer_.get_sink(); }
  void set_faults(const NodeConditions& faults) { faults_ = faults; }

  // Both return one batch, which is valid until the next call.
  std::span<const ReceivedDatagram> receive_from_peers(TimePoint now);
  std::span<const ReceivedDatagram> receive_from_clients(TimePoint now);
  [[nodiscard]] bool has_more_peer_input() const { return peer_.has_more_input(); }
  [[nodiscard]] bool has_more_client_input() const { return client_->has_more_input(); }
  [[nodiscard]] bool is_client_poll_due(TimePoint now) const {
    return now >= last_client_poll_time_ + kClientPollInterval;
  }

  // Peers come first, because their acknowledgements hold back what the clients wait for.
  void flush_output();
  void flush_peer_output();

  struct Readiness {
    bool has_peer_input = true;
    bool has_client_input = true;
    bool has_game_activity = false;
  };
  // Waits for input, for `deadline`, or for a notification of `wakeup`, which it consumes. If
  // `defers_client_input`, client datagrams do not end the wait.
  Readiness wait_for_input(TimePoint now, TimePoint deadline, const WakeupEvent& wakeup,
                           bool defers_client_input = false, int game_descriptor = -1);

  [[nodiscard]] TrafficCounters get_client_traffic() const;
  [[nodiscard]] TrafficCounters get_peer_traffic() const;

 private:
  static constexpr std::size_t kPeerBatchCapacity = 32;

  std::unique_ptr<DatagramChannel> client_;
  SocketChannel peer_;
  std::uint64_t client_datagram_count_ = 0;
  std::uint64_t peer_datagram_count_ = 0;
  TimePoint last_client_poll_time_;
  TimePoint last_client_input_time_;

  NodeConditions faults_;
  std::unique_ptr<PeerInputFilter> peer_filter_;
};

}  // namespace tickwire
