// A client of a SimulatedCluster on a perfect link by default, for tests that need one without a
// scenario.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "scenario/simulation/simulated_cluster.h"
#include "tickwire/client.h"
#include "tickwire/link_model.h"

namespace tickwire::test {

// Runs a frame every 4 ms of the cluster's time. Destroy it before the cluster.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedCluster& cluster, ClientOptions options, const std::string& token)
      : cluster_(cluster),
        socket_(cluster.open_socket()),
        client_(*Client::connect(add_entropy_seed(std::move(options), token), token,
                                 cluster.get_time())),
        timer_(cluster.get_queue(), [this] { run_frame(); }) {
    timer_.schedule(cluster.get_time());
  }

  // Without it, the client submits no input.
  void set_input_source(std::function<Input()> source) { input_source_ = std::move(source); }
  void set_link(const LinkOptions& options) {
    link_.emplace(options, /*seed=*/1, cluster_.get_time());
  }
  // Drops the datagrams from `server`, and also those to it if `blocks_uplink`.
  void block_route(std::optional<Address> server, bool blocks_uplink = false) {
    blocked_source_ = server;
    blocked_destination_ = blocks_uplink ? server : std::nullopt;
  }
  Client& get_client() { return client_; }
  [[nodiscard]] const std::vector<Event>& get_events() const { return events_; }

 private:
  static ClientOptions add_entropy_seed(ClientOptions options, const std::string& token) {
    options.entropy_seed = std::hash<std::string>()(token);
    return options;
  }

  void run_frame() {
    const TimePoint now = cluster_.get_time();
    socket_->receive_datagrams([&](const Address& source, ByteSpan datagram, TimePoint /*time*/) {
      if (source == blocked_source_) {
        return;
      }
      link_ ? link_->push_downlink(source, datagram, now)
            : void(client_.handle_datagram(source, datagram, now));
    });
    while (const auto datagram = link_ ? link_->poll_downlink(now) : std::nullopt) {
      client_.handle_datagram(datagram->address, datagram->bytes, now);
    }
    while (input_source_ && client_.is_input_due(now) &&
           client_.submit_input(input_source_(), now).is_ok()) {
    }
    while (const auto datagram = client_.poll_datagram(now)) {
      if (datagram->destination == blocked_destination_) {
        continue;
      }
      link_ ? link_->push_uplink(datagram->destination, datagram->payload, now)
            : socket_->send_datagram(datagram->destination, datagram->payload);
    }
    while (const auto datagram = link_ ? link_->poll_uplink(now) : std::nullopt) {
      socket_->send_datagram(datagram->address, datagram->bytes);
    }
    while (auto event = client_.poll_event()) {
      events_.push_back(std::move(*event));
    }
    timer_.schedule(now + 4ms);
  }

  SimulatedCluster& cluster_;
  std::unique_ptr<PlayerSocket> socket_;
  Client client_;
  Timer timer_;
  std::optional<LinkModel> link_;
  std::optional<Address> blocked_source_;
  std::optional<Address> blocked_destination_;
  std::function<Input()> input_source_;
  std::vector<Event> events_;
};

}  // namespace tickwire::test
