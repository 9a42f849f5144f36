#include "runtime/network/worker_network.h"

#include <poll.h>

namespace tickwire {

WorkerNetwork::WorkerNetwork(std::unique_ptr<DatagramChannel> client_channel, UdpSocket peer_socket,
                             std::unique_ptr<PeerInputFilter> peer_filter)
    : client_(std::move(client_channel)),
      // With GRO, because a frame takes two datagrams, and an initial checkpoint hundreds.
      peer_(std::move(peer_socket), kPeerBatchCapacity),
      peer_filter_(std::move(peer_filter)) {}

std::span<const ReceivedDatagram> WorkerNetwork::receive_from_peers(TimePoint now) {
  const std::span<const ReceivedDatagram> datagrams = peer_.receive();
  peer_datagram_count_ += datagrams.size();
  return peer_filter_ ? peer_filter_->filter_datagrams(datagrams, faults_, now) : datagrams;
}

std::span<const ReceivedDatagram> WorkerNetwork::receive_from_clients(TimePoint now) {
  const std::span<const ReceivedDatagram> datagrams = client_->receive();
  client_datagram_count_ += datagrams.size();
  last_client_poll_time_ = now;
  if (!datagrams.empty()) {
    last_client_input_time_ = now;
  }
  return faults_.blocks_client_input ? std::span<const ReceivedDatagram>() : datagrams;
}

void WorkerNetwork::flush_output() {
  flush_peer_output();
  faults_.blocks_client_output ? client_->discard_output() : client_->flush();
}

void WorkerNetwork::flush_peer_output() {
  faults_.blocks_cluster_output ? peer_.discard_output() : peer_.flush();
}

TrafficCounters WorkerNetwork::get_client_traffic() const {
  if (!client_) {
    return {};
  }
  return {client_datagram_count_, client_->get_send_counters(), client_->is_gso_enabled(),
          client_->read_xdp_counters()};
}

TrafficCounters WorkerNetwork::get_peer_traffic() const {
  return {peer_datagram_count_, peer_.get_send_counters(), peer_.is_gso_enabled()};
}

WorkerNetwork::Readiness WorkerNetwork::wait_for_input(TimePoint now, TimePoint deadline,
                                                       const WakeupEvent& wakeup,
                                                       bool defers_client_input,
                                                       int game_descriptor) {
  const bool is_polling_clients =
      defers_client_input || now < last_client_input_time_ + kClientPollInterval;
  const TimePoint client_poll_time =
      is_polling_clients ? last_client_poll_time_ + kClientPollInterval : kNever;
  const TimePoint release_time = peer_filter_ ? peer_filter_->get_release_time() : kNever;
  const std::array<int, 2> client_descriptors =
      client_ ? client_->get_descriptors() : std::array{-1, -1};
  std::array<pollfd, 5> entries{{{peer_.get_descriptors()[0], POLLIN},
                                 {wakeup.get_descriptor(), POLLIN},
                                 {game_descriptor, POLLIN},
                                 {client_descriptors[0], POLLIN},
                                 {client_descriptors[1], POLLIN}}};
  const timespec timeout = to_timespec(
      std::min({deadline, defers_client_input ? kNever : client_poll_time, release_time}) - now);
  ppoll(entries.data(), entries.size() - (is_polling_clients ? client_descriptors.size() : 0),
        &timeout, nullptr);
  if (entries[1].revents != 0) {
    wakeup.reset();
  }
  const TimePoint wakeup_time = read_monotonic_clock();
  return {.has_peer_input = entries[0].revents != 0 || wakeup_time >= release_time,
          .has_client_input =
              entries[3].revents != 0 || entries[4].revents != 0 || wakeup_time >= client_poll_time,
          .has_game_activity = entries[2].revents != 0};
}

}  // namespace tickwire
