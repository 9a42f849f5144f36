// UDP between simulated sockets. The players' link model sits in front of their sockets.
#pragma once

#include <deque>
#include <functional>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "common/time.h"
#include "tickwire/address.h"
#include "tickwire/random.h"

namespace tickwire {

struct SimulatedDatagram {
  TimePoint arrival_time;
  Address source;
  Bytes payload;
};

// One way. Jitter is drawn per datagram, so it also reorders.
struct PathOptions {
  Duration delay{};
  Duration jitter{};
  double loss_share = 0;
};

class SimulatedSocket;

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(std::uint64_t seed) : random_(seed) {}

  // A datagram to an address without a socket is lost.
  void send_datagram(const Address& source, const Address& destination, Bytes payload,
                     TimePoint send_time, const PathOptions& path);
  // Datagrams between a partitioned address and one that is not are lost.
  void set_partitioned(const Address& address, bool is_partitioned);
  // From now on, datagrams from `source` to `destination` are lost.
  void block_path(const Address& source, const Address& destination);

 private:
  friend class SimulatedSocket;

  // Simulated addresses are IPv4.
  static std::uint64_t make_key(const Address& address);

  Random random_;
  std::unordered_map<std::uint64_t, SimulatedSocket*> sockets_;  // Never iterated.
  std::unordered_set<std::uint64_t> partitioned_keys_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> blocked_paths_;
};

class SimulatedSocket {
 public:
  // Called when a datagram is sent, with the time at which it will arrive.
  using ArrivalCallback = std::function<void(TimePoint arrival_time)>;

  // `network` must outlive the socket.
  SimulatedSocket(SimulatedNetwork& network, const Address& address, ArrivalCallback callback = {});
  SimulatedSocket(const SimulatedSocket&) = delete;
  SimulatedSocket& operator=(const SimulatedSocket&) = delete;
  ~SimulatedSocket();

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] TimePoint get_next_arrival_time() const {
    return datagrams_.empty() ? kNever : datagrams_.front().arrival_time;
  }
  // Requires a datagram.
  SimulatedDatagram take_datagram();

 private:
  friend class SimulatedNetwork;

  void enqueue_datagram(SimulatedDatagram datagram);

  SimulatedNetwork& network_;
  Address address_;
  ArrivalCallback callback_;
  std::deque<SimulatedDatagram> datagrams_;  // By arrival time.
};

}  // namespace tickwire
