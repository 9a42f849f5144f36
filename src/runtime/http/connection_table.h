// Decides which connection a full HTTP server closes, so that it always accepts a new one.
#pragma once

#include <array>
#include <list>
#include <unordered_map>

namespace tickwire {

// Holds the connections that are waiting for their client to send or to read. Authenticated and
// unauthenticated connections have separate limits. Not thread-safe.
class ConnectionTable {
 public:
  static constexpr unsigned kMaxWaitingCount = 1024;  // Of each kind.

  // Makes `socket` the newest of its kind. Above kMaxWaitingCount, shuts the oldest down, which its
  // owner then sees as an error and closes.
  void add_connection(int socket, bool is_authenticated);
  // Call it before `socket` is closed. Ignores an unknown one.
  void remove_connection(int socket);

 private:
  using Queue = std::list<int>;

  std::array<Queue, 2> queues_;
  std::unordered_map<int, std::pair<Queue*, Queue::iterator>> positions_;
};

}  // namespace tickwire
