// In poll mode, libmicrohttpd accepts one connection per pass over all connections. Beside many
// busy ones, a new connection would then wait for seconds in the listen queue.
#pragma once

#include <cstddef>
#include <unordered_set>

struct MHD_Daemon;

namespace tickwire {

// Accepts further waiting connections whenever the library has accepted one. Runs on the daemon's
// thread.
class BatchAcceptor {
 public:
  // `listener` must be non-blocking. `max_connection_count` is the daemon's limit.
  BatchAcceptor(int listener, std::size_t max_connection_count)
      : listener_(listener), max_connection_count_(max_connection_count) {}

  void handle_connection_start(MHD_Daemon* daemon, int socket);
  void handle_connection_close() { --connection_count_; }

 private:
  int listener_;
  std::size_t max_connection_count_;
  std::size_t connection_count_ = 0;
  std::unordered_set<int> added_sockets_;  // The library starts them in its next pass.
};

}  // namespace tickwire
