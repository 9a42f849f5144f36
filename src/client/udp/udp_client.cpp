#include "tickwire/udp_client.h"

#include <algorithm>

#include "client/udp/closing_sender.h"
#include "common/error.h"
#include "transport/connect_token.h"

namespace tickwire {
namespace {

// Keeps a flood of datagrams from stalling the caller's frame.
constexpr int kMaxDatagramsPerReceive = 2048;
// After a longer pause of the caller, what waits in the socket has already passed the added link.
constexpr Duration kMaxReceiveInterval = 1s;

TimePoint read_clock() { return std::chrono::steady_clock::now(); }

}  // namespace

class UdpClient::Implementation {
 public:
  explicit Implementation(Client connecting_client) : client(std::move(connecting_client)) {}

  // Bypasses the link models, whose queues nobody would drain.
  ~Implementation() {
    links.clear();
    if (client.get_state() != ConnectionState::kDisconnected) {
      client.disconnect();
    }
    send(read_clock());
    std::vector<ScheduledDatagram> later_datagrams;
    for (TimePoint time = read_clock(); time != kNever;
         time = std::max(time, client.get_next_deadline())) {
      while (const auto datagram = client.poll_datagram(time)) {
        later_datagrams.push_back({time, datagram->destination,
                                   Bytes(datagram->payload.begin(), datagram->payload.end()),
                                   datagram->path_index});
      }
    }
    send_in_background(std::move(transport), std::move(later_datagrams));
  }

  void send(TimePoint now) {
    while (const auto datagram = client.poll_datagram(now)) {
      if (links.empty()) {
        transport->send(*datagram, now);
      } else {
        links[datagram->path_index].push_uplink(datagram->destination, datagram->payload, now);
      }
    }
    for (std::size_t index = 0; index < links.size(); ++index) {
      while (const auto datagram = links[index].poll_uplink(now)) {
        transport->send({datagram->address, datagram->bytes, index}, now);
      }
    }
  }

  // After a pause since `receive`, the socket may hold datagrams that would prevent a timeout. So
  // one call is skipped.
  void send_unless_paused() {
    const TimePoint now = read_clock();
    has_skipped_send = !has_skipped_send && now - receive_time > kMaxReceiveInterval;
    if (!has_skipped_send) {
      send(now);
    }
  }

  TimePoint receive() {
    TimePoint now = read_clock();
    const TimePoint arrival_time = now - receive_time > kMaxReceiveInterval ? receive_time : now;
    receive_time = now;
    for (int count = 0; count < kMaxDatagramsPerReceive; ++count) {
      const auto datagram =
          transport->receive(now, client.get_state() == ConnectionState::kReconnecting);
      if (!datagram) {
        break;
      }
      if (!links.empty()) {
        links[datagram->path_index].push_downlink(datagram->source, datagram->payload,
                                                  arrival_time);
      } else {
        client.handle_datagram(datagram->source, datagram->payload, now);
        // After a long callback, the remaining datagrams are much newer than `now`.
        if (const TimePoint time = read_clock(); time - now > kMaxReceiveInterval) {
          now = receive_time = time;
        }
      }
    }
    for (LinkModel& link : links) {
      while (const auto datagram = link.poll_downlink(now)) {
        client.handle_datagram(datagram->address, datagram->bytes, now);
      }
    }
    return now;
  }

  Client client;
  std::unique_ptr<ClientTransport> transport = std::make_unique<ClientTransport>();
  Address first_address;         // Of the token.
  std::vector<LinkModel> links;  // The added link of each path, or none.
  TimePoint receive_time = read_clock();
  bool has_skipped_send = false;
};

Result<UdpClient> UdpClient::connect(ClientOptions options, std::string_view token,
                                     const std::optional<LinkOptions>& added_link) {
  TICKWIRE_RETURN_IF_ERROR(added_link ? validate_link_options(*added_link) : Status());
  const TimePoint now = read_clock();
  Result<Client> client = Client::connect(std::move(options), token, now);
  TICKWIRE_RETURN_IF_ERROR(client);
  auto implementation = std::make_unique<Implementation>(std::move(*client));
  implementation->first_address = parse_connect_token(token)->addresses.front();
  TICKWIRE_RETURN_IF_ERROR(implementation->transport->open(implementation->first_address));
  while (added_link && implementation->links.size() < 2) {
    implementation->links.emplace_back(*added_link, SystemEntropy().draw_id(), now);
  }
  return UdpClient(std::move(implementation));
}

UdpClient::UdpClient(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
UdpClient::~UdpClient() = default;
UdpClient::UdpClient(UdpClient&&) noexcept = default;
UdpClient& UdpClient::operator=(UdpClient&&) noexcept = default;

Client& UdpClient::get_client() { return implementation_->client; }
const Client& UdpClient::get_client() const { return implementation_->client; }

bool UdpClient::is_using_websocket() const {
  return implementation_->transport->is_using_websocket();
}

Status UdpClient::set_second_interface(std::string_view name) {
  TICKWIRE_RETURN_IF_ERROR(implementation_->transport->set_second_interface(
      std::string(name), implementation_->first_address));
  implementation_->client.set_second_path_enabled(!name.empty());
  return {};
}

TimePoint UdpClient::receive() { return implementation_->receive(); }

void UdpClient::send() { implementation_->send_unless_paused(); }

void UdpClient::wait(Duration timeout) {
  const Client& client = implementation_->client;
  TimePoint deadline = std::min({read_clock() + std::clamp<Duration>(timeout, 0s, 1h),
                                 client.get_next_deadline(), client.get_next_input_time()});
  for (const LinkModel& link : implementation_->links) {
    deadline = std::min({deadline, link.get_next_uplink_time(), link.get_next_downlink_time()});
  }
  // The client uses TimePoint::min() for "at once", which would overflow in a subtraction.
  const TimePoint now = read_clock();
  implementation_->transport->wait_for_input(std::max(deadline, now) - now);
}

}  // namespace tickwire
