#include "runtime/network/worker_network.h"

#include <poll.h>

namespace tickwire {

WorkerNetwork::WorkerNetwork(UdpSocket client_socket, UdpSocket peer_socket, std::uint64_t seed)
    : client_{std::move(client_socket)}, peer_{std::move(peer_socket)}, random_(seed) {
  // A frame takes two datagrams, and a seed hundreds.
  peer_.socket.enable_gro();
  // Crash notices leave from a signal handler: five to each standby of a worker's primaries.
  constexpr std::size_t kMaxNoticeCount = 2048;
  peer_.output.reserve(kMaxNoticeCount);
}

std::span<const ReceivedDatagram> WorkerNetwork::receive_from_peers(TimePoint now) {
  std::span<const ReceivedDatagram> datagrams = peer_input_.receive(peer_.socket);
  peer_.received_count += datagrams.size();
  if (faults_.blocks_cluster_input) {
    datagrams = {};
  }
  const bool has_link_faults =
      faults_.peer_delay > Duration::zero() || faults_.peer_input_loss > 0 || !delayed_.empty();
  return has_link_faults ? apply_link_faults(datagrams, now) : datagrams;
}

std::span<const ReceivedDatagram> WorkerNetwork::apply_link_faults(
    std::span<const ReceivedDatagram> datagrams, TimePoint now) {
  delayed_.erase(delayed_.begin(), delayed_.begin() + std::ssize(released_));
  released_.clear();
  for (const ReceivedDatagram& datagram : datagrams) {
    if (!random_.draw_bool(faults_.peer_input_loss)) {
      delayed_.push_back({datagram.receive_time + faults_.peer_delay, datagram.source,
                          Bytes(datagram.bytes.begin(), datagram.bytes.end())});
    }
  }
  for (auto next = delayed_.begin(); next != delayed_.end() && next->release_time <= now; ++next) {
    released_.push_back({next->source, next->bytes, next->release_time});
  }
  return released_;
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
  const TimePoint release_time =
      delayed_.size() > released_.size() ? delayed_[released_.size()].release_time : kNever;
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
