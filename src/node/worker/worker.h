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
  // Moves every replica to other nodes, and then stops.
  void start_drain(TimePoint now);
  // True once a drain or cordon has left this worker without replicas and voters. It accepts no
  // further one, but still answers its peers, so keep driving it until the node exits.
  [[nodiscard]] bool is_stopped() const;

  // Call these on this worker's thread, from a signal handler that has interrupted the game inside
  // `run_next_task`, and then send the peer output. The first tells the standbys which match and
  // player were executing when the game crashed or was given up. The second keeps that match from
  // failing over before then.
  void send_crash_notice();
  void send_stall_notice();
  // Call on each worker's thread when the process crashes, send the peer output, and never pass
  // this worker another datagram. It lets each match survive the loss of one more replica. It
  // allocates for a peer that this worker has not sent to.
  void send_exit_notice();
  // Call when a task of BackgroundWork::kGameLoad or kGameRestore has crashed, some milliseconds
  // before the process ends. Fails the creation of that match, or has the next primary abort it, so
  // that no other node crashes.
  void handle_background_crash(std::uint64_t task_id);

  [[nodiscard]] WorkerStats get_stats() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
