#include "tickwire/udp_client.h"

#include <algorithm>

#include "client/udp/client_transport.h"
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

  // Bypasses the link model, whose queue nobody would drain. Sends all rounds of closing datagrams
  // at once, because it must not block.
  ~Implementation() {
    link.reset();
    if (client.get_state() != ConnectionState::kDisconnected) {
      client.disconnect();
    }
    for (TimePoint now = read_clock(); now != kNever;
         now = std::max(now, client.get_next_deadline())) {
      send(now);
    }
  }

  void send(TimePoint now) {
    while (const auto datagram = client.poll_datagram(now)) {
      if (link) {
        link->push_uplink(datagram->destination, datagram->payload, now);
      } else {
        socket.send(datagram->destination, datagram->payload, now);
      }
    }
    while (const auto datagram = link ? link->poll_uplink(now) : std::nullopt) {
      socket.send(datagram->address, datagram->bytes, now);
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
          socket.receive(now, client.get_state() == ConnectionState::kReconnecting);
      if (!datagram) {
        break;
      }
      if (link) {
        link->push_downlink(datagram->source, datagram->payload, arrival_time);
      } else {
        client.handle_datagram(datagram->source, datagram->payload, now);
        // After a long callback, the remaining datagrams are much newer than `now`.
        if (const TimePoint time = read_clock(); time - now > kMaxReceiveInterval) {
          now = receive_time = time;
        }
      }
    }
    while (const auto datagram = link ? link->poll_downlink(now) : std::nullopt) {
      client.handle_datagram(datagram->address, datagram->bytes, now);
    }
    return now;
  }

  Client client;
  ClientTransport socket;
  std::optional<LinkModel> link;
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
  TICKWIRE_RETURN_IF_ERROR(
      implementation->socket.open(parse_connect_token(token)->addresses.front()));
  if (added_link) {
    implementation->link.emplace(*added_link, SystemEntropy().draw_id(), now);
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

bool UdpClient::is_using_websocket() const { return implementation_->socket.is_using_websocket(); }

TimePoint UdpClient::receive() { return implementation_->receive(); }

void UdpClient::send() { implementation_->send_unless_paused(); }

void UdpClient::wait(Duration timeout) {
  const Client& client = implementation_->client;
  TimePoint deadline = std::min({read_clock() + std::clamp<Duration>(timeout, 0s, 1h),
                                 client.get_next_deadline(), client.get_next_input_time()});
  if (const std::optional<LinkModel>& link = implementation_->link) {
    deadline = std::min({deadline, link->get_next_uplink_time(), link->get_next_downlink_time()});
  }
  // The client uses TimePoint::min() for "at once", which would overflow in a subtraction.
  const TimePoint now = read_clock();
  implementation_->socket.wait_for_input(std::max(deadline, now) - now);
}

}  // namespace tickwire
