#include "runtime/network/worker_network.h"

#include <poll.h>

namespace tickwire {

WorkerNetwork::WorkerNetwork(UdpSocket client_socket, UdpSocket peer_socket,
                             std::unique_ptr<PeerInputFilter> peer_filter)
    : client_{std::move(client_socket)},
      peer_{std::move(peer_socket)},
      peer_filter_(std::move(peer_filter)) {
  // A frame takes two datagrams, and a seed hundreds.
  peer_.socket.enable_gro();
  // Crash notices leave from a signal handler: five to each standby of a worker's primaries.
  constexpr std::size_t kMaxNoticeCount = 2048;
  peer_.output.reserve(kMaxNoticeCount);
}

std::span<const ReceivedDatagram> WorkerNetwork::receive_from_peers(TimePoint now) {
  const std::span<const ReceivedDatagram> datagrams = peer_input_.receive(peer_.socket);
  peer_.received_count += datagrams.size();
  return peer_filter_ ? peer_filter_->filter_datagrams(datagrams, faults_, now) : datagrams;
}

std::span<const ReceivedDatagram> WorkerNetwork::receive_from_clients(TimePoint now) {
  const std::span<const ReceivedDatagram> datagrams = client_input_.receive(client_.socket);
  client_.received_count += datagrams.size();
  last_client_poll_time_ = now;
  if (!datagrams.empty()) {
    last_client_input_time_ = now;
  }
  return faults_.blocks_client_input ? std::span<const ReceivedDatagram>() : datagrams;
}

void WorkerNetwork::flush_output() {
  flush_peer_output();
  client_.flush(faults_.blocks_client_output);
}

void WorkerNetwork::flush_peer_output() { peer_.flush(faults_.blocks_cluster_output); }

WorkerNetwork::Readiness WorkerNetwork::wait_for_input(TimePoint now, TimePoint deadline,
                                                       const WakeupEvent& wakeup) {
  const bool is_polling_clients = now < last_client_input_time_ + kClientPollInterval;
  const TimePoint client_poll_time =
      is_polling_clients ? last_client_poll_time_ + kClientPollInterval : kNever;
  const TimePoint release_time = peer_filter_ ? peer_filter_->get_release_time() : kNever;
  std::array<pollfd, 3> entries{{{peer_.socket.get_descriptor(), POLLIN},
                                 {wakeup.get_descriptor(), POLLIN},
                                 {client_.socket.get_descriptor(), POLLIN}}};
  const timespec timeout = to_timespec(std::min({deadline, client_poll_time, release_time}) - now);
  ppoll(entries.data(), entries.size() - (is_polling_clients ? 1 : 0), &timeout, nullptr);
  if (entries[1].revents != 0) {
    wakeup.reset();
  }
  const TimePoint wakeup_time = read_monotonic_clock();
  return {.has_peer_input = entries[0].revents != 0 || wakeup_time >= release_time,
          .has_client_input = entries[2].revents != 0 || wakeup_time >= client_poll_time};
}

}  // namespace tickwire
