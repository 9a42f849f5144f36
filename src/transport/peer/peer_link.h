// Messages between workers: unreliable, unordered, encrypted, and delivered at most once.
#pragma once

#include <memory>

#include "common/datagram_sink.h"
#include "common/endpoints.h"
#include "transport/keyring.h"

namespace tickwire {

inline constexpr std::size_t kMaxPeerMessageBytes = 256 * 1024;
// A message of at most this size travels in one datagram.
inline constexpr std::size_t kMaxUnfragmentedPeerMessageBytes = 1132;

// A worker, and the peer address that it advertises.
struct Peer {
  WorkerId id = 0;
  Address address;
  TICKWIRE_FIELDS(id, address)
  bool operator==(const Peer&) const = default;
};

// All functions may call PeerLink::send and PeerLink::flush.
class PeerReceiver {
 public:
  virtual ~PeerReceiver() = default;

  // Both members of `source` are authenticated. `message` is valid during the call.
  virtual void handle_peer_message(const Peer& source, ByteSpan message) = 0;
  // Another worker now owns the address of `peer`. Repeats while messages are sent to it. `peer`
  // may still run, if its address was reassigned: see PeerLink::is_proven_gone.
  virtual void handle_peer_gone(const Peer& peer) = 0;
  // Precedes each `handle_peer_gone`. `successor` is the worker that owns the address.
  virtual void handle_peer_successor(const Peer& /*peer*/, WorkerId /*successor*/) {}
};

struct PeerLinkStats {
  std::uint64_t malformed_datagram_count = 0;
  std::uint64_t forged_datagram_count = 0;  // Includes unknown key ids.
  std::uint64_t replayed_datagram_count = 0;
};

// One per worker. Performs no I/O and needs no timer. `now` must not decrease. Not thread-safe.
class PeerLink {
 public:
  // `self.id` must be random and must never have been used by another PeerLink: it is what makes
  // this link's keys unique. Without `node` and `machine`, its replies prove nothing.
  PeerLink(const Peer& self, std::shared_ptr<const Keyring> keyring, std::string_view node = {},
           std::string_view machine = {});
  ~PeerLink();

  // Queues a copy of `message`, of at most kMaxPeerMessageBytes. Small messages to one peer share
  // datagrams; a large one arrives whole or not at all. `destination` may be this worker.
  // A small message to a peer that has had one before allocates and frees nothing, here or in
  // `flush`, so a signal handler can send it.
  void send(const Peer& destination, ByteSpan message, TimePoint now);
  // Seals everything that is queued into `sink`. Call it after `handle_datagram` too, which may
  // queue a reply. Cheap if nothing is queued.
  void flush(DatagramSink& sink);

  // Decrypts `datagram` in place. An invalid datagram is counted and changes no other state.
  void handle_datagram(std::span<std::byte> datagram, TimePoint now, PeerReceiver& receiver);

  // True once a later worker with the node, machine and address of `worker` has answered in its
  // place. Two live processes never share all three, so `worker` has stopped.
  [[nodiscard]] bool is_proven_gone(const WorkerEndpoint& worker) const;

  // Drops the state of the peers that have been idle for 2 s, or for a minute if they are gone.
  // Cheap; call it often.
  void expire_peers(TimePoint now);
  void set_keyring(std::shared_ptr<const Keyring> keyring);
  [[nodiscard]] const PeerLinkStats& get_stats() const;
  // Returns the number of peers with cipher and reassembly state.
  [[nodiscard]] std::size_t count_active_peers() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
