#include "runtime/http/connection_table.h"

#include <sys/socket.h>

namespace tickwire {

void ConnectionTable::add_connection(int socket, const IpAddress& source, ConnectionKind kind) {
  remove_connection(socket);
  Pool& pool = pools_.at(static_cast<std::size_t>(kind));
  Sockets& sockets = pool.sockets_by_source[source];
  if (!sockets.empty()) {
    pool.eviction_order.erase(make_eviction_key(sockets));
  }
  sockets.emplace(++last_sequence_, socket);
  pool.eviction_order.insert(make_eviction_key(sockets));
  positions_[socket] = {&pool, source, last_sequence_};
  if (++pool.connection_count > pool.max_count) {
    const int evicted_socket = std::get<int>(*pool.eviction_order.begin());
    shutdown(evicted_socket, SHUT_RDWR);
    remove_connection(evicted_socket);
  }
}

void ConnectionTable::remove_connection(int socket) {
  const auto entry = positions_.extract(socket);
  if (entry.empty()) {
    return;
  }
  const auto& [pool, source, sequence] = entry.mapped();
  Sockets& sockets = pool->sockets_by_source.at(source);
  pool->eviction_order.erase(make_eviction_key(sockets));
  sockets.erase(sequence);
  --pool->connection_count;
  if (sockets.empty()) {
    pool->sockets_by_source.erase(source);
  } else {
    pool->eviction_order.insert(make_eviction_key(sockets));
  }
}

ConnectionTable::EvictionKey ConnectionTable::make_eviction_key(const Sockets& sockets) {
  return {-std::ssize(sockets), sockets.begin()->first, sockets.begin()->second};
}

}  // namespace tickwire
