#include "runtime/process/node_threads.h"

#include "common/error.h"
#include "runtime/network/xdp/xdp_channel.h"
#include "runtime/process/api_server_options.h"

namespace tickwire {
namespace {

struct BoundListener {
  UdpSocket socket;
  Address advertised_address;
  std::optional<Address> alternate_address;
};

Result<BoundListener> bind_listener(const UdpListenerConfig& config, std::size_t worker_index) {
  const auto add_index = [&](Address address) {
    address.port += address.port == 0 ? 0 : worker_index;
    return address;
  };
  Result<UdpSocket> socket = UdpSocket::open(add_index(config.bind_address));
  TICKWIRE_RETURN_IF_ERROR(socket);
  const std::vector<Address>& addresses = config.advertised_addresses;
  const Address first = addresses.empty() ? socket->get_local_address() : add_index(addresses[0]);
  return BoundListener{
      std::move(*socket), first,
      addresses.size() > 1 ? std::optional(add_index(addresses[1])) : std::nullopt};
}

// Returns null if the node uses UDP sockets.
Result<std::shared_ptr<XdpProgram>> attach_xdp_program(const NodeConfig& config) {
  if (config.client_xdp_device.empty()) {
    return std::shared_ptr<XdpProgram>();
  }
  TICKWIRE_RETURN_IF_ERROR(check_xdp_support(config.client_xdp_device, config.thread_count));
  return XdpProgram::attach(config.client_xdp_device);
}

Result<std::unique_ptr<DatagramChannel>> open_client_channel(
    const std::shared_ptr<XdpProgram>& program, std::size_t worker_index, UdpSocket socket) {
  if (program) {
    return open_xdp_channel(program, worker_index, std::move(socket));
  }
  return {std::make_unique<SocketChannel>(std::move(socket))};
}

}  // namespace

Status NodeThreads::start(const NodeConfig& config, WorkerOptions options, NodeServices services,
                          JournalThread& journal) {
  services.send_local_message = [this](std::size_t destination_index, LocalMessage message) {
    if (destination_index == workers_.size()) {
      control_->post_local_message(std::move(message));
    } else {
      workers_.at(destination_index)->post_local_message(std::move(message));
    }
  };
  const Result<std::shared_ptr<XdpProgram>> xdp_program = attach_xdp_program(config);
  TICKWIRE_RETURN_IF_ERROR(xdp_program);
  options.worker_count = config.thread_count;
  std::vector<Address> client_addresses;
  for (std::size_t index = 0; index < config.thread_count; ++index) {
    Result<BoundListener> client = bind_listener(config.client, index);
    TICKWIRE_RETURN_IF_ERROR(client);
    client_addresses.push_back(client->socket.get_local_address());
    Result<BoundListener> peer = bind_listener(config.peer, index);
    TICKWIRE_RETURN_IF_ERROR(peer);
    Result<std::unique_ptr<DatagramChannel>> channel =
        open_client_channel(*xdp_program, index, std::move(client->socket));
    TICKWIRE_RETURN_IF_ERROR(channel);
    options.worker_index = index;
    options.endpoint = {SystemEntropy().draw_id(),
                        peer->advertised_address,
                        client->advertised_address,
                        config.name,
                        config.machine,
                        config.zone,
                        client->alternate_address};
    worker_endpoints_.push_back(options.endpoint);
    workers_.push_back(std::make_unique<WorkerThread>(
        options, std::move(*channel), std::move(peer->socket), services, journal.get_queue(index)));
    options.recovered_voter_entries.clear();
  }
  // The number of a UDP port that the kernel has chosen may be taken in TCP.
  if (config.accepts_websockets && config.client.bind_address.port != 0) {
    const Result<TlsIdentity> tls = load_client_tls_identity(config);
    TICKWIRE_RETURN_IF_ERROR(tls);
    Result<std::unique_ptr<WebSocketGateway>> gateway =
        WebSocketGateway::start(client_addresses, {}, *tls);
    TICKWIRE_RETURN_IF_ERROR(gateway);
    gateway_ = *std::move(gateway);
  }
  Result<BoundListener> peer = bind_listener(config.peer, config.thread_count);
  TICKWIRE_RETURN_IF_ERROR(peer);
  options.worker_index = config.thread_count;
  options.endpoint = {.id = SystemEntropy().draw_id(),
                      .peer_address = peer->advertised_address,
                      .node = config.name,
                      .machine = config.machine,
                      .zone = config.zone};
  control_ = std::make_unique<ControlThread>(std::move(options), std::move(peer->socket), services,
                                             control_wakeup_);
  for (const auto& worker : workers_) {
    worker->start();
  }
  control_->start(worker_endpoints_);
  return {};
}

void NodeThreads::stop() {
  for (const auto& worker : workers_) {
    worker->stop();
  }
  if (control_) {
    control_->stop();
  }
}

}  // namespace tickwire
