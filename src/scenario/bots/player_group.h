// The bot players of one thread, each with its own client, link and recording.
#pragma once

#include <functional>
#include <memory>

#include "common/entropy.h"
#include "scenario/bots/player_messages.h"
#include "scenario/runner/run_record.h"
#include "scenario/scenario.h"
#include "tickwire/server.h"

namespace tickwire {

// A client's socket, on the server's side of the link model.
class PlayerSocket {
 public:
  using Receiver =
      std::function<void(const Address& source, ByteSpan datagram, TimePoint receive_time)>;

  virtual ~PlayerSocket() = default;
  virtual void send_datagram(const Address& destination, ByteSpan datagram) = 0;
  // Passes on every datagram that has arrived since the last call. The player calls it at each
  // frame, so an arrival need not wake anything.
  virtual void receive_datagrams(const Receiver& receiver) = 0;
  // Tells whether the client's session lacks snapshots or acknowledgements.
  virtual void set_stalled(bool /*is_stalled*/) {}
  // Takes a new source port. Returns false if the caller must open another socket instead.
  [[nodiscard]] virtual bool change_port() { return false; }
  // Only a stream can fail.
  [[nodiscard]] virtual bool has_failed() const { return false; }
};

class PlayerHost {
 public:
  virtual ~PlayerHost() = default;
  // Each socket has a new source address.
  virtual Result<std::unique_ptr<PlayerSocket>> open_socket() = 0;
  // Returns the transport of UdpClient. Without real sockets, a plain socket stands for it.
  virtual Result<std::unique_ptr<PlayerSocket>> open_transport() { return open_socket(); }
  // Returns a connection to the WebSocket gateway at `server`. Without real nodes, a socket stands
  // for the gateway's relay.
  virtual Result<std::unique_ptr<PlayerSocket>> open_stream(const Address& /*server*/) {
    return open_socket();
  }
  virtual EntropySource& get_entropy() = 0;
  // Delivered to Director::handle_player_notice.
  virtual void send_notice(PlayerNotice notice) = 0;
};

struct PlayerOptions {
  // Someone other than the director injects faults. Every primary change then counts as a fault
  // that began after the client's last view from the old primary.
  bool has_external_faults = false;
};

// Performs no I/O and reads no clock. `now` must not decrease between calls. Not thread-safe.
class PlayerGroup {
 public:
  // `start_time` is the director's. The references must outlive the group.
  PlayerGroup(const Scenario& scenario, const Application& application, PlayerHost& host,
              TimePoint start_time, PlayerOptions options = {});
  ~PlayerGroup();

  void handle_command(const PlayerCommand& command, TimePoint now);
  // Runs one client frame or sends one client's due datagrams. Returns false if nothing was due.
  bool run_next_task(TimePoint now);
  // Returns when the next send is due, or the next frame is `frame_slack` late.
  [[nodiscard]] TimePoint get_next_deadline(Duration frame_slack = {}) const;
  [[nodiscard]] const std::vector<TimelineBin>& get_timeline() const;

  // Stops the remaining clients, and adds what all clients recorded to `record`.
  void finish(TimePoint now, PlayerRecord& record);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
