#include "scenario/bots/tcp_path.h"

#include <algorithm>
#include <cstring>

namespace tickwire {
namespace {

// TCP's header with timestamps, less UDP's, which the link model adds.
constexpr std::size_t kExtraHeaderBytes = 24;
constexpr std::size_t kFramingBytes = TcpPath::kOverheadBytes - kExtraHeaderBytes;
// Each side sends this many before the first datagram: for TCP's handshake and for the upgrade.
constexpr int kHandshakeMessageCount = 2;
// A stream has no receive timestamps, so a later read would delay its datagrams.
constexpr Duration kReadInterval = 2ms;
constexpr Duration kCloseTimeout = 2s;

}  // namespace

struct TcpPath::Packet {
  TimePoint send_time;
  std::uint32_t connection_id = 0;
  std::uint32_t sequence = 0;
  std::uint32_t end_sequence = 0;
  std::uint32_t is_acknowledgement = 0;
};

struct TcpPath::Connection {
  Address server;
  std::unique_ptr<PlayerSocket> socket;
  TcpFlow uplink;
  TcpFlow downlink;
  int server_handshake_count = 0;  // The handshake messages that each side has received.
  int client_handshake_count = 0;
  std::optional<Bytes> waiting_datagram{};
  std::deque<Bytes> received_datagrams{};
};

class TcpPath::Stream final : public DatagramStream {
 public:
  Stream(TcpPath& path, std::uint64_t id) : path_(path), id_(id) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() override { path_.connections_.erase(id_); }

  [[nodiscard]] bool is_open() const override {
    return !has_failed() && get_connection().client_handshake_count == kHandshakeMessageCount;
  }
  [[nodiscard]] bool has_failed() const override { return !path_.connections_.contains(id_); }

  void send(ByteSpan payload) override {
    if (is_open()) {
      get_connection().uplink.send_message(payload, kFramingBytes, path_.now_);
    } else if (!has_failed()) {
      get_connection().waiting_datagram.emplace(payload.begin(), payload.end());
    }
  }

  std::optional<ByteSpan> receive() override {
    if (has_failed() || get_connection().received_datagrams.empty()) {
      return std::nullopt;
    }
    datagram_ = std::move(get_connection().received_datagrams.front());
    get_connection().received_datagrams.pop_front();
    return datagram_;
  }

 private:
  [[nodiscard]] Connection& get_connection() const { return *path_.connections_.at(id_); }

  TcpPath& path_;
  std::uint64_t id_;
  Bytes datagram_;
};

TcpPath::TcpPath(LinkModel& link, std::size_t mtu, PlayerHost& host, LinkMonitor& monitor,
                 PlayerSocket::Receiver observe_downlink, TimePoint now)
    : link_(link),
      mtu_(mtu),
      host_(host),
      monitor_(monitor),
      observe_downlink_(std::move(observe_downlink)),
      now_(now),
      fallback_(std::bind_front(&TcpPath::open_stream, this)) {}

TcpPath::~TcpPath() = default;

void TcpPath::advance_to(TimePoint now) {
  read_sockets(now);
  while (get_next_event_time() <= now) {
    run_next_event();
  }
  now_ = now;
}

void TcpPath::send(const Address& destination, ByteSpan payload) {
  std::ignore = fallback_.send(destination, payload, now_);
}

std::optional<StreamFallback::Datagram> TcpPath::receive(bool is_stalled) {
  fallback_.set_stalled(is_stalled);
  return fallback_.receive(now_);
}

void TcpPath::reset_connections() { connections_.clear(); }

void TcpPath::close() { close_time_ = now_; }

TimePoint TcpPath::get_next_time() const {
  const bool has_output = std::ranges::any_of(
      connections_, [](const auto& entry) { return !entry.second->uplink.is_acknowledged(); });
  if (close_time_ && (!has_output || now_ >= *close_time_ + kCloseTimeout)) {
    return kNever;
  }
  return std::min(get_next_event_time(), now_ + kReadInterval);
}

std::unique_ptr<DatagramStream> TcpPath::open_stream(const Address& destination) {
  const auto id = static_cast<std::uint32_t>(++last_connection_id_);
  const auto create_flow = [&](bool is_uplink) {
    return TcpFlow(mtu_ - get_ip_packet_size(destination, kExtraHeaderBytes),
                   [=, this](const TcpFlow::Transmission& transmission, std::size_t size) {
                     push_packet(is_uplink, destination,
                                 {transmission.send_time, id,
                                  static_cast<std::uint32_t>(transmission.sequence)},
                                 size);
                   });
  };
  if (Result<std::unique_ptr<PlayerSocket>> socket = host_.open_stream(destination);
      socket.is_ok()) {
    auto& connection = connections_[id] = std::make_unique<Connection>(
        destination, *std::move(socket), create_flow(true), create_flow(false));
    connection->uplink.send_message({}, 0, now_);
  }
  return std::make_unique<Stream>(*this, id);
}

void TcpPath::read_sockets(TimePoint now) {
  for (const auto& [id, connection] : connections_) {
    connection->socket->receive_datagrams(
        [&, connection_id = id](const Address& source, ByteSpan datagram, TimePoint time) {
          if (!close_time_) {
            observe_downlink_(source, datagram, time);
            arrivals_.push_back(
                {std::min(time, now), connection_id, Bytes(datagram.begin(), datagram.end())});
          }
        });
  }
  std::ranges::stable_sort(arrivals_, {}, &Arrival::time);
  std::erase_if(connections_, [](const auto& entry) { return entry.second->socket->has_failed(); });
}

TimePoint TcpPath::get_next_event_time() const {
  TimePoint time = std::min({link_.get_next_uplink_time(), link_.get_next_downlink_time(),
                             arrivals_.empty() ? kNever : arrivals_.front().time});
  for (const auto& [id, connection] : connections_) {
    time = std::min(
        {time, connection->uplink.get_timeout_time(), connection->downlink.get_timeout_time()});
  }
  return time;
}

// Each event runs at its own time, because a kernel does not wait for the game's next frame.
void TcpPath::run_next_event() {
  now_ = std::max(now_, get_next_event_time());
  if (const std::optional<LinkDatagram> packet = link_.poll_uplink(now_)) {
    monitor_.record_uplink_exit();
    handle_packet(/*is_uplink=*/true, packet->bytes);
  }
  if (const std::optional<LinkDatagram> packet = link_.poll_downlink(now_)) {
    handle_packet(/*is_uplink=*/false, packet->bytes);
  }
  for (; !arrivals_.empty() && arrivals_.front().time <= now_; arrivals_.pop_front()) {
    if (const auto entry = connections_.find(arrivals_.front().connection_id);
        entry != connections_.end()) {
      entry->second->downlink.send_message(arrivals_.front().datagram, kFramingBytes, now_);
    }
  }
  for (const auto& [id, connection] : connections_) {
    for (TcpFlow* const flow : {&connection->uplink, &connection->downlink}) {
      if (flow->get_timeout_time() <= now_) {
        flow->handle_timeout(now_);
      }
    }
  }
}

void TcpPath::push_packet(bool is_uplink, const Address& server, const Packet& packet,
                          std::size_t size) {
  static_assert(sizeof packet == kExtraHeaderBytes);
  Bytes bytes(sizeof packet + size);
  std::memcpy(bytes.data(), &packet, sizeof packet);
  if (is_uplink) {
    monitor_.record_uplink_entry(now_);
    link_.push_uplink(server, bytes, now_);
  } else {
    link_.push_downlink(server, bytes, now_);
  }
}

void TcpPath::handle_packet(bool is_uplink, ByteSpan bytes) {
  Packet packet;
  std::ranges::copy(bytes.first(sizeof packet),
                    std::as_writable_bytes(std::span(&packet, 1)).begin());
  const auto entry = connections_.find(packet.connection_id);
  if (entry == connections_.end()) {
    return;
  }
  Connection& connection = *entry->second;
  const TcpFlow::Transmission transmission{packet.sequence, packet.send_time};
  if (packet.is_acknowledgement != 0) {
    (is_uplink ? connection.downlink : connection.uplink)
        .handle_acknowledgement({transmission, packet.end_sequence}, now_);
    return;
  }
  std::deque<Bytes> messages;
  TcpFlow& flow = is_uplink ? connection.uplink : connection.downlink;
  packet.end_sequence =
      static_cast<std::uint32_t>(flow.handle_segment(transmission, messages).end_sequence);
  packet.is_acknowledgement = 1;
  push_packet(!is_uplink, connection.server, packet, 0);
  is_uplink ? handle_client_messages(connection, messages)
            : handle_server_messages(connection, messages);
}

void TcpPath::handle_client_messages(Connection& connection, std::deque<Bytes>& messages) const {
  for (const Bytes& message : messages) {
    if (connection.server_handshake_count < kHandshakeMessageCount) {
      ++connection.server_handshake_count;
      connection.downlink.send_message({}, 0, now_);
    } else {
      connection.socket->send_datagram(connection.server, message);
    }
  }
}

void TcpPath::handle_server_messages(Connection& connection, std::deque<Bytes>& messages) const {
  for (Bytes& message : messages) {
    if (connection.client_handshake_count == kHandshakeMessageCount) {
      connection.received_datagrams.push_back(std::move(message));
    } else if (++connection.client_handshake_count < kHandshakeMessageCount) {
      connection.uplink.send_message({}, 0, now_);
    } else if (connection.waiting_datagram) {
      connection.uplink.send_message(*connection.waiting_datagram, kFramingBytes, now_);
    }
  }
}

}  // namespace tickwire
