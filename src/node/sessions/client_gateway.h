// The first stop of every client datagram on a worker. It keeps no state for a client until that
// client has answered a challenge and proved that it holds a token.
#pragma once

#include <memory>

#include "common/received_datagram.h"
#include "node/services/match_location.h"
#include "node/services/worker_io.h"
#include "tickwire/connection_status.h"
#include "tickwire/game.h"
#include "transport/keyring.h"

namespace tickwire {

struct GatewayStats {
  std::uint64_t session_datagram_count = 0;  // Those that a session has accepted.
  std::uint64_t malformed_datagram_count = 0;
  std::uint64_t forged_datagram_count = 0;  // Includes unknown connection ids.
  std::uint64_t replayed_datagram_count = 0;
  std::uint64_t rate_limited_datagram_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t empty_baseline_count = 0;  // After the client's first acknowledgement.
};

// Called once for each new seat, just before it is reserved; kNone admits the client. A player that
// has a seat can always return to it.
using JoinFilter = std::function<DisconnectReason(bool is_spectator)>;

// Calls `respond` exactly once while the gateway exists, with nullopt if the location is unknown.
using LocationLookup =
    std::function<void(const std::string& match_id, Incarnation incarnation,
                       std::function<void(std::optional<MatchLocation>, TimePoint now)> respond)>;

struct GatewayState;

// One per worker. Needs no timer. Uses the client sink, entropy, wall time and `report_event` (for
// kJoinRefused, with the reason's name as the detail) of `io`. Not thread-safe.
class ClientGateway {
 public:
  // `game` and `io` must outlive the gateway, and the gateway every MatchSessions that uses it.
  ClientGateway(const GameDefinition& game, std::shared_ptr<const Keyring> keyring, WorkerIo& io);
  ~ClientGateway();

  // Decrypts `datagram` in place. An invalid datagram is counted and changes no other state.
  // Replies leave from `local_ip`.
  void handle_datagram(const Address& source, std::span<std::byte> datagram, TimePoint receive_time,
                       TimePoint now, const IpAddress& local_ip = {});
  // The same for each of `datagrams`, with the cache misses overlapped.
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now);

  // A send to each client costs as much as a third of a match tick. So while the worker is highly
  // loaded or its network is congested, saved events wait for the next tick's datagrams.
  void set_highly_loaded(bool is_highly_loaded);
  [[nodiscard]] bool is_highly_loaded() const;
  // While the machine's network is congested, clients are asked to send fewer datagrams.
  void set_congested(bool is_congested);
  void set_keyring(std::shared_ptr<const Keyring> keyring);
  void set_join_filter(JoinFilter filter);
  // Lets the gateway refer clients to matches that have no replica on this worker.
  void set_location_lookup(LocationLookup lookup);

  // Includes the counters of every MatchSessions, past and present.
  [[nodiscard]] const GatewayStats& get_stats() const;
  // When the last valid datagram of any session was handled, or the distant past.
  [[nodiscard]] TimePoint get_session_receive_time() const;
  // When a client last acknowledged a new snapshot of any primary, or the distant past.
  [[nodiscard]] TimePoint get_snapshot_acknowledgement_time() const;
  // True while most of the latest datagrams belong to no session.
  [[nodiscard]] bool is_flooded() const;

 private:
  friend class MatchSessions;
  std::unique_ptr<GatewayState> state_;
};

}  // namespace tickwire
