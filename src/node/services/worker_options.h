#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/endpoints.h"
#include "common/time.h"

namespace tickwire {

class Keyring;

// Also the options of a node's control plane, whose `worker_index` is `worker_count`.
struct WorkerOptions {
  // `id` is random. The addresses are the advertised ones.
  WorkerEndpoint endpoint;
  std::size_t worker_index = 0;  // With the node's name, it identifies the worker across restarts.
  std::size_t worker_count = 1;  // Of the node.
  std::string cluster_name = "tickwire";
  std::shared_ptr<const Keyring> keyring;
  Duration failure_timeout = 100ms;  // The silence after which a replica counts as lost.
  bool is_standalone = false;        // Matches get no standby.
  bool is_witness_only = false;      // The node hosts no replica.
  // An outbox file stays for this long after its upload, so that it outlives a restore of the
  // store.
  Duration outbox_retention = 24h;
  // A replica keeps at least this many bytes of its newest events in memory and in the checkpoints
  // that it sends to new standbys.
  std::size_t min_resident_event_bytes = std::size_t{256} << 10;
  // For worker 0: JournalWriter::get_voter_entries at the start of the node.
  std::map<ReplicaId, Bytes> recovered_voter_entries{};
  bool allows_fault_injection = false;
  Duration game_tick_timeout = 1s;  // A longer tick counts as a crash. 0 sets no limit.
  // After it has sent a tick, a worker leaves its core to the game for up to this long, and then
  // continues with other work. See journal/game-processes.md.
  Duration max_game_wait = 4ms;
  // Optional. Returns why the node takes no new matches, or "". Must not wait for I/O.
  std::function<std::string()> get_unready_reason;
};

}  // namespace tickwire
