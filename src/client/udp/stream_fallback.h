// Decides when a client's datagrams go over streams instead of UDP. docs/websocket.md has the
// rules.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "client/udp/datagram_stream.h"
#include "common/time.h"
#include "tickwire/address.h"

namespace tickwire {

// Performs no I/O except through the streams, and reads no clock.
class StreamFallback {
 public:
  using StreamFactory = std::function<std::unique_ptr<DatagramStream>(const Address&)>;
  struct Route {
    Address destination;
    std::unique_ptr<DatagramStream> stream;
    TimePoint open_time;
    TimePoint send_time;
    // The first send after the last arrival. Only a stalled client gets answers from every replica.
    TimePoint stalled_send_time = kNever;
  };
  // What the caller must send to the same destination over UDP.
  struct UdpOutput {
    bool includes_payload = false;
    std::optional<ByteSpan> probe{};
  };
  struct Datagram {
    Address source;
    ByteSpan payload;  // Valid until the next call.
  };

  explicit StreamFallback(StreamFactory open_stream) : open_stream_(std::move(open_stream)) {}

  // Tells whether the session lacks snapshots or acknowledgements.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  [[nodiscard]] UdpOutput send(const Address& destination, ByteSpan payload, TimePoint now);
  // The client gets every datagram too, because a search for replicas also needs Challenges.
  void handle_udp_datagram(ByteSpan payload, TimePoint now);
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now);

  // True if the last datagram has arrived over a stream, and UDP is still silent.
  [[nodiscard]] bool is_using_stream() const { return is_using_stream_; }
  [[nodiscard]] const std::list<Route>& get_routes() const { return routes_; }

 private:
  [[nodiscard]] bool is_udp_silent(TimePoint now) const;
  // Returns true if the route's stream is open.
  bool send_over_stream(const Address& destination, ByteSpan payload, TimePoint now);

  StreamFactory open_stream_;
  std::list<Route> routes_;
  // Both are the time of the first send after the last arrival.
  TimePoint udp_unanswered_time_ = kNever;
  TimePoint stream_unanswered_time_ = kNever;
  bool is_using_stream_ = false;
  bool is_stalled_ = false;
  Bytes hello_;  // A worker answers it at any time, and changes no state.
  TimePoint probe_time_;
  Duration probe_interval_ = 500ms;
};

}  // namespace tickwire
