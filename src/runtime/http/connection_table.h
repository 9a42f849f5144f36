// Decides which connection a full HTTP server closes, so that it always accepts a new one.
#pragma once

#include <array>
#include <map>
#include <set>
#include <unordered_map>

#include "common/datagram_sink.h"

namespace tickwire {

enum class ConnectionKind : std::uint8_t {
  kNew,  // No request has been answered, so it may be a backend's.
  kUnauthenticated,
  kAuthenticated,  // Its last request had a credential.
};

// Holds the connections that are waiting for their client to send or to read. Each kind has its own
// limit. Not thread-safe.
class ConnectionTable {
 public:
  static constexpr unsigned kMaxWaitingCount = 1024;  // Of each kind.

  // The long polls of a node can all be answered at once, so their connections get further room.
  explicit ConnectionTable(std::size_t long_poll_count = 0) {
    pools_[static_cast<std::size_t>(ConnectionKind::kAuthenticated)].max_count += long_poll_count;
  }

  // Makes `socket` the newest of its kind. Above its limit, shuts down the oldest one of the
  // source that has the most, which its owner then sees as an error and closes.
  void add_connection(int socket, const IpAddress& source, ConnectionKind kind);
  // Call it before `socket` is closed. Ignores an unknown one.
  void remove_connection(int socket);

 private:
  using Sockets = std::map<std::uint64_t, int>;  // By their sequence.
  // The negated count of a source's connections, and the sequence and socket of its oldest.
  using EvictionKey = std::tuple<std::ptrdiff_t, std::uint64_t, int>;
  struct Pool {
    std::map<IpAddress, Sockets> sockets_by_source;
    std::set<EvictionKey> eviction_order;
    std::size_t connection_count = 0;
    std::size_t max_count = kMaxWaitingCount;
  };
  struct Position {
    Pool* pool = nullptr;
    IpAddress source{};
    std::uint64_t sequence = 0;
  };

  [[nodiscard]] static EvictionKey make_eviction_key(const Sockets& sockets);

  std::array<Pool, 3> pools_;
  std::unordered_map<int, Position> positions_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace tickwire
