// A player's path that passes no UDP. The client library's fallback opens modelled TCP connections
// across the link, each of which continues as a stream of the host.
#pragma once

#include <map>

#include "client/udp/stream_fallback.h"
#include "scenario/bots/link_monitor.h"
#include "scenario/bots/player_group.h"
#include "scenario/bots/tcp_flow.h"

namespace tickwire {

class TcpPath {
 public:
  // What TCP and WebSocket add to a datagram, beyond the UDP header that they replace.
  static constexpr std::size_t kOverheadBytes = 30;

  // The references must outlive the path. `observe_downlink` sees each datagram of a server.
  TcpPath(LinkModel& link, std::size_t mtu, PlayerHost& host, LinkMonitor& monitor,
          PlayerSocket::Receiver observe_downlink, TimePoint now);
  TcpPath(const TcpPath&) = delete;
  TcpPath& operator=(const TcpPath&) = delete;
  ~TcpPath();

  // Moves the packets and runs the timers up to `now`. Call it before the next two.
  void advance_to(TimePoint now);
  void send(const Address& destination, ByteSpan payload);
  [[nodiscard]] std::optional<StreamFallback::Datagram> receive(bool is_stalled);
  // Makes every connection fail, as after a change of the player's address.
  void reset_connections();
  // The path then only delivers what the client has sent.
  void close();

  // For `advance_to`. Returns kNever once a closed path has nothing to deliver.
  [[nodiscard]] TimePoint get_next_time() const;

 private:
  struct Connection;
  class Stream;
  struct Packet;
  struct Arrival {
    TimePoint time;
    std::uint64_t connection_id = 0;
    Bytes datagram;
  };

  std::unique_ptr<DatagramStream> open_stream(const Address& destination);
  void read_sockets(TimePoint now);
  [[nodiscard]] TimePoint get_next_event_time() const;
  void run_next_event();
  void push_packet(bool is_uplink, const Address& server, const Packet& packet, std::size_t size);
  void handle_packet(bool is_uplink, ByteSpan bytes);
  void handle_server_messages(Connection& connection, std::deque<Bytes>& messages) const;
  void handle_client_messages(Connection& connection, std::deque<Bytes>& messages) const;

  LinkModel& link_;
  std::size_t mtu_;
  PlayerHost& host_;
  LinkMonitor& monitor_;
  PlayerSocket::Receiver observe_downlink_;
  TimePoint now_;
  std::optional<TimePoint> close_time_;
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  std::uint64_t last_connection_id_ = 0;
  std::deque<Arrival> arrivals_;  // By time.
  StreamFallback fallback_;       // Last, because its streams remove their connections.
};

}  // namespace tickwire
