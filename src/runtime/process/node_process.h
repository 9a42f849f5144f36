#pragma once

#include "runtime/disk/disk_file_system.h"
#include "runtime/game/fork_server.h"
#include "runtime/http/api_router.h"
#include "runtime/http/response_budget.h"
#include "runtime/http/response_encoder.h"
#include "runtime/process/drain_timer.h"
#include "runtime/process/node_monitor.h"
#include "runtime/process/node_threads.h"
#include "runtime/system/heap_maintainer.h"
#include "runtime/system/signals.h"

namespace tickwire {

struct NodeState {
  std::string name;
  std::string unready_reason;  // Empty while the node is ready.
};

struct NodeKeys {
  Keyring keyring;
  ApiCredentials credentials;
};

// Owns the threads of a node. Its own thread, the supervisor, handles signals, collects the
// threads' reports and encodes the API's responses.
class NodeProcess {
 public:
  NodeProcess(NodeConfig config, const GameDefinition& game, const ForkServer& fork_server)
      : config_(std::move(config)),
        game_(game),
        fork_server_(fork_server),
        monitor_(config_, game) {}
  NodeProcess(const NodeProcess&) = delete;
  NodeProcess& operator=(const NodeProcess&) = delete;
  ~NodeProcess();

  Status start();
  Status supervise();
  // Call it after `supervise`. Returns kUnavailable if the bucket may lack a log of this node.
  Status finish_replay_uploads();
  [[nodiscard]] const Logger& get_logger() const { return monitor_.get_logger(); }
  [[nodiscard]] bool has_stalled() const { return !monitor_.get_stall_error().is_ok(); }

 private:
  Status lock_data_directory();
  Status load_initial_keys();
  void set_keys(NodeKeys keys);
  Status start_fault_injection();
  Status start_journal();
  Status start_replay_uploader(SegmentIndex last_earlier_index);
  Status start_store();
  Status start_api();
  void add_node_routes();
  Status start_threads();
  void wait_until_ready();

  void submit_control_request(ControlRequest request, HttpResponder responder);
  void submit_segment_request(const HttpRequest& http_request, HttpResponder responder);
  void change_mode(NodeMode mode);
  Status uncordon_node();
  Status reload_secrets();
  void collect_output();
  [[nodiscard]] ControlState get_control_state() const {
    return threads_.find_control_thread()->get_state();
  }
  [[nodiscard]] bool are_all_workers_stopped_or_silent(TimePoint now) const;
  // Ignores whether the workers have started, so their threads may call it.
  [[nodiscard]] NodeState get_process_state() const;
  [[nodiscard]] NodeState get_state() const;
  [[nodiscard]] MatchSlots count_match_slots() const {
    return get_state().unready_reason.empty() ? monitor_.count_match_slots() : MatchSlots();
  }
  [[nodiscard]] Json describe_node() const;

  // First, so that no signal ends the process while it starts.
  SignalReceiver signals_{SIGTERM, SIGINT, SIGHUP, SIGPIPE};
  HeapMaintainer heap_maintainer_;
  NodeConfig config_;
  const GameDefinition& game_;
  const ForkServer& fork_server_;
  NodeMonitor monitor_;
  WakeupEvent wakeup_;
  ResponseEncoder response_encoder_;
  ResponseBudget response_budget_;
  std::mutex mode_mutex_;  // Makes all threads see the changes of `mode_` in one order.
  std::atomic<NodeMode> mode_ = NodeMode::kServing;
  // Until then, a load balancer that has seen /readyz succeed may still send requests.
  std::atomic<TimePoint> min_stop_time_ = TimePoint();
  DrainTimer drain_timer_{config_.drain_timeout, config_.upgrade_timeout};
  bool is_interrupted_ = false;  // By SIGINT.

  std::unique_ptr<JournalGuard> journal_guard_;
  mutable std::mutex keyring_mutex_;  // The HTTP server's thread reads `keyring_`.
  std::shared_ptr<const Keyring> keyring_;
  ApiCredentials credentials_;
  std::unique_ptr<DiskFileSystem> journal_files_;
  std::unique_ptr<ReplayUploader> replay_uploader_;  // Null without replay.bucket_url.
  std::unique_ptr<JournalThread> journal_;
  std::map<ReplicaId, Bytes> recovered_voter_entries_;  // Until the threads start.
  NodeThreads threads_;
  std::unique_ptr<ArchiveThread> archive_;
  std::unique_ptr<StoreClient> store_;
  std::unique_ptr<ApiRouter> router_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace tickwire
