// The part of a node that is off the tick threads: the backend's requests, the list of nodes,
// outcome recovery and the outbox.
#pragma once

#include <memory>

#include "node/broadcast/broadcast_segment.h"
#include "node/services/control.h"
#include "node/services/service_io.h"
#include "node/services/worker_options.h"
#include "tickwire/game.h"

namespace tickwire {

class NodeRecordPool;

struct ControlPlaneStats {
  std::size_t outbox_file_count = 0;
  std::size_t pending_upload_count = 0;  // Outbox files whose data the store may lack.
  // While uploads are pending: when the store last accepted a part of one, or when a stopping node
  // was last empty.
  TimePoint last_upload_time = TimePoint::min();
  // During a drain: the results that a restore of the store would need from this disk.
  std::size_t unacknowledged_result_count = 0;
  bool has_unreadable_data = false;
  // During a drain or cordon: the matches whose outcome depends on this node's disk.
  std::size_t required_vote_count = 0;
  bool is_empty = false;  // A drain or cordon waits for nothing but requests.
  // The node is draining, and the cluster has nodes of another build or protocol version.
  bool is_upgrading = false;
};

// Performs no I/O and reads no clock. `now` must not decrease between calls. Not thread-safe.
//
// The driver repeats: deliver what has arrived; call `run_next_task` and send what it produced;
// wait for `get_next_deadline` or an arrival if it returned false.
class ControlPlane {
 public:
  using ResponseCallback = std::function<void(ControlResponse)>;

  // `options.endpoint` has an id and a peer address of its own. `workers` are the endpoints of the
  // node's workers, by index. `game`, `io` and any `record_pool` must outlive the control plane.
  ControlPlane(WorkerOptions options, const std::vector<WorkerEndpoint>& workers,
               const GameDefinition& game, ServiceIo& io, TimePoint now,
               NodeRecordPool* record_pool = nullptr);
  ~ControlPlane();

  // May overwrite the datagram's bytes.
  void handle_peer_datagram(const Address& source, std::span<std::byte> datagram, TimePoint now);
  void handle_store_response(std::uint64_t request_id, Result<StoreResponse> response,
                             TimePoint now);
  void handle_archive_completion(std::uint64_t task_id, TimePoint now);
  void handle_local_message(const LocalMessage& message, TimePoint now);
  // Calls `respond` exactly once, possibly before returning: within 5 s, except for a creation
  // whose game is loading. `respond` must not call the control plane.
  void handle_control_request(ControlRequest request, ResponseCallback respond, TimePoint now);
  // The same, for a segment of a broadcast. The caller has verified the credential.
  void handle_segment_request(SegmentRequest request, std::function<void(SegmentResponse)> respond,
                              TimePoint now);

  // Runs one timer that is due. Returns false if none was.
  bool run_next_task(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // The driver makes each of these three calls on every worker too.
  void set_keyring(std::shared_ptr<const Keyring> keyring, TimePoint now);
  void start_cordon(TimePoint now);
  // Returns false, and changes nothing, during a drain or once the node has begun to exit.
  bool end_cordon(TimePoint now);
  void start_drain(TimePoint now);
  // A drain or cordon answers requests until `time` at least.
  void set_min_stop_time(TimePoint time);

  // True while the node knows its peers and has their keys, until a drain or cordon.
  [[nodiscard]] bool is_ready() const;
  // True once a drain or cordon is complete: all workers have stopped, the store has the data of
  // every outbox file, no outcome depends on this disk, and no request is in progress. The node may
  // then exit.
  [[nodiscard]] bool is_stopped() const;
  [[nodiscard]] ControlPlaneStats get_stats() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
