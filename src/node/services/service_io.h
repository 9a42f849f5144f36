// What both a Worker and the ControlPlane ask of their environment: the runtime, or the simulator.
#pragma once

#include <any>
#include <functional>

#include "common/datagram_sink.h"
#include "common/entropy.h"
#include "node/services/node_event.h"
#include "store/store.h"

namespace tickwire {

class ArchiveStore;
using ArchiveTask = std::function<void(ArchiveStore&)>;

// A message between the threads of one node. See MessageBus.
using LocalMessage = std::any;

// No function blocks or calls back into its caller.
class ServiceIo {
 public:
  virtual ~ServiceIo() = default;

  virtual DatagramSink& get_peer_sink() = 0;
  virtual EntropySource& get_entropy() = 0;
  virtual WallTime get_wall_time() = 0;
  // Reads the clock that supplies the `now` argument of the caller's functions.
  virtual TimePoint read_clock() = 0;

  // Answered once, through `handle_store_response`. The request fails without running if it has
  // waited `max_queue_time` for a connection. With 0, it is then dropped without an answer.
  virtual void submit_store_request(std::uint64_t request_id, StoreRequest request,
                                    Duration max_queue_time) = 0;
  // Runs `task` on the node's archive thread, after the node's earlier tasks. Answered through
  // `handle_archive_completion`.
  virtual void submit_archive_task(std::uint64_t task_id, ArchiveTask task) = 0;
  // Delivers `message`, after the sender's earlier ones, to `handle_local_message` of the worker
  // with `destination_index`, or of the control plane if that index is the node's worker count.
  virtual void send_local_message(std::size_t destination_index, LocalMessage message) = 0;

  virtual void report_event(const NodeEvent& event) = 0;
};

}  // namespace tickwire
