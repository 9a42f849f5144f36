// One worker's share of a node: its match replicas, their clients, and its voters.
#pragma once

#include <memory>

#include "common/received_datagram.h"
#include "node/services/worker_io.h"
#include "node/services/worker_options.h"
#include "node/services/worker_stats.h"
#include "tickwire/game.h"

namespace tickwire {

// Performs no I/O and reads no clock. `now` must not decrease between calls. Not thread-safe.
//
// The driver repeats: deliver what has arrived, peer datagrams first; call `run_next_task` and send
// what it produced; wait for `get_next_deadline` or an arrival if it returned false. Client
// datagrams need not wake the driver, but must be delivered before a task if `is_tick_due`.
class Worker {
 public:
  // `game` and `io` must outlive the worker.
  Worker(WorkerOptions options, const GameDefinition& game, WorkerIo& io, TimePoint now);
  ~Worker();

  // Both may overwrite the datagrams' bytes.
  void handle_client_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now);
  void handle_peer_datagram(const Address& source, std::span<std::byte> datagram, TimePoint now);
  void handle_store_response(std::uint64_t request_id, Result<StoreResponse> response,
                             TimePoint now);
  // Delivers a message of this node's control plane.
  void handle_local_message(const LocalMessage& message, TimePoint now);
  void handle_journal_progress(const JournalProgress& progress, TimePoint now);
  void handle_archive_completion(std::uint64_t task_id, TimePoint now);
  void handle_background_completion(std::uint64_t task_id, TimePoint now);
  // Call when the process that WorkerIo::start_game_process has started as `id` may have answered
  // or ended.
  void handle_game_activity(std::uint64_t id, TimePoint now);

  // Runs the most urgent task that is due, such as one match tick. Returns false if none was due.
  bool run_next_task(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool is_tick_due(TimePoint now) const;
  // True if client datagrams can wait until something else wakes the driver. The worker then has
  // only standbys, which all their clients have reached, and every frame wakes it.
  [[nodiscard]] bool can_defer_client_input() const;
  // True if a driver that has read client datagrams for `read_time` must serve peers and due tasks
  // before it continues, because a flood would otherwise make this machine look slow.
  [[nodiscard]] bool must_pause_client_input(Duration read_time) const;
  // Reports time that the driver spent not waiting. It is the measure of the worker's load.
  // `client_input_time` is the part of it in which client datagrams were read and handled.
  void record_busy_time(Duration duration, Duration client_input_time);

  void set_keyring(std::shared_ptr<const Keyring> keyring, TimePoint now);
  // Takes no new matches, and stops when the last has ended.
  void start_cordon(TimePoint now);
  // Call it after each successful ControlPlane::end_cordon, and before any later cordon or drain.
  void end_cordon(TimePoint now);
  // Moves every replica to other nodes, and then stops.
  void start_drain(TimePoint now);
  // True once a drain or cordon has left this worker without replicas and voters. It still
  // answers its peers and may get a WorkerReopening, so keep driving it until the node exits.
  [[nodiscard]] bool is_stopped() const;

  [[nodiscard]] WorkerStats get_stats() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
