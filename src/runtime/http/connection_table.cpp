#include "runtime/http/connection_table.h"

#include <sys/socket.h>

namespace tickwire {

void ConnectionTable::add_connection(int socket, bool is_authenticated) {
  remove_connection(socket);
  Queue& queue = queues_.at(is_authenticated ? 1 : 0);
  positions_[socket] = {&queue, queue.insert(queue.end(), socket)};
  if (queue.size() > kMaxWaitingCount) {
    shutdown(queue.front(), SHUT_RDWR);
    remove_connection(queue.front());
  }
}

void ConnectionTable::remove_connection(int socket) {
  if (const auto entry = positions_.extract(socket); !entry.empty()) {
    entry.mapped().first->erase(entry.mapped().second);
  }
}

}  // namespace tickwire
