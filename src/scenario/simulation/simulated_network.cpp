#include "scenario/simulation/simulated_network.h"

#include <cstring>

#include "scenario/simulation/random_duration.h"

namespace tickwire {
namespace {

// What a receive buffer of 8 MiB holds, with the kernel's overhead per datagram.
constexpr std::size_t kMaxQueuedDatagramCount = 8192;

}  // namespace

void SimulatedNetwork::send_datagram(const Address& source, const Address& destination,
                                     Bytes payload, TimePoint send_time, const PathOptions& path) {
  const auto socket = sockets_.find(make_key(destination));
  if (socket == sockets_.end() ||
      partitioned_keys_.contains(make_key(source)) != partitioned_keys_.contains(socket->first) ||
      blocked_paths_.contains({make_key(source), socket->first}) ||
      random_.draw_bool(path.loss_share)) {
    return;
  }
  socket->second->enqueue_datagram(
      {.arrival_time = send_time + draw_duration(random_, path.delay, path.delay + path.jitter),
       .source = source,
       .payload = std::move(payload)});
}

void SimulatedNetwork::set_partitioned(const Address& address, bool is_partitioned) {
  if (is_partitioned) {
    partitioned_keys_.insert(make_key(address));
  } else {
    partitioned_keys_.erase(make_key(address));
  }
}

void SimulatedNetwork::block_path(const Address& source, const Address& destination) {
  blocked_paths_.emplace(make_key(source), make_key(destination));
}

std::uint64_t SimulatedNetwork::make_key(const Address& address) {
  std::uint32_t ipv4 = 0;
  std::memcpy(&ipv4, &address.ip[12], sizeof ipv4);
  return std::uint64_t{ipv4} << 16 | address.port;
}

SimulatedSocket::SimulatedSocket(SimulatedNetwork& network, const Address& address,
                                 ArrivalCallback callback)
    : network_(network), address_(address), callback_(std::move(callback)) {
  check(network.sockets_.emplace(SimulatedNetwork::make_key(address), this).second,
        "the simulated address is in use");
}

SimulatedSocket::~SimulatedSocket() {
  network_.sockets_.erase(SimulatedNetwork::make_key(address_));
}

SimulatedDatagram SimulatedSocket::take_datagram() {
  SimulatedDatagram datagram = std::move(datagrams_.front());
  datagrams_.pop_front();
  return datagram;
}

void SimulatedSocket::enqueue_datagram(SimulatedDatagram datagram) {
  if (datagrams_.size() >= kMaxQueuedDatagramCount) {
    return;
  }
  if (callback_) {
    callback_(datagram.arrival_time);
  }
  auto position = datagrams_.end();
  while (position != datagrams_.begin() &&
         std::prev(position)->arrival_time > datagram.arrival_time) {
    --position;
  }
  datagrams_.insert(position, std::move(datagram));
}

}  // namespace tickwire
