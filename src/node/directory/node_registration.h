// Keeps this node's record in the store, and reads the records that have changed there.
#pragma once

#include "node/directory/heartbeat_tracker.h"
#include "node/directory/node_table.h"
#include "node/services/service_context.h"

namespace tickwire {

// Returns the time in which each of `node_count` nodes may cause one read of a record by all.
[[nodiscard]] Duration get_broadcast_interval(std::size_t node_count);
// Returns the mean time between two heartbeats of one of `node_count` nodes.
[[nodiscard]] Duration get_cycle_interval(std::size_t node_count);

// Each cycle reads the changes, checks that no other process has the node's name, and then writes
// a heartbeat. The first registration, a restart and a restored store need nothing else. The
// control plane's subscribers get each HeartbeatReceipt.
class NodeRegistration {
 public:
  // The references must outlive the registration. `handle_progress` is called when `table` or a
  // result of the functions below may have changed.
  NodeRegistration(ServiceContext& context, const NodeRecord& own_record, NodeTable& table,
                   std::function<void()> handle_progress);

  // Starts a cycle soon.
  void request_cycle();

  // True once the list has been read after the first heartbeat. So of two nodes that start
  // together, at least one has then found the other.
  [[nodiscard]] bool is_registered() const { return is_registered_; }
  [[nodiscard]] bool is_name_taken() const { return name_owner_.has_value(); }
  // The outcome of the last cycle, or nullopt before the first.
  [[nodiscard]] std::optional<bool> is_store_available() const { return is_store_available_; }

 private:
  void schedule_cycle(TimePoint time);
  void start_cycle();
  void handle_rows(const StoredNodes& rows, bool is_full_list);
  void probe_name_owner(const NodeRecord& owner);
  void write_record();
  void finish_cycle(const Status& status);

  ServiceContext& context_;
  const NodeRecord& own_record_;
  NodeTable& table_;
  std::function<void()> handle_progress_;
  HeartbeatTracker heartbeats_{context_};
  std::optional<NodeRecord> name_owner_;  // Another process that has this name, and answers.
  WallTime cursor_{};
  std::uint64_t stored_sequence_ = 0;
  Duration cycle_interval_;  // Fixed for one cycle, because its heartbeat's expiry depends on it.
  TimePoint cycle_start_time_ = TimePoint::min();
  TimePoint next_cycle_time_ = kNever;
  TimePoint last_full_list_time_;
  TimePoint next_full_list_time_ = TimePoint::min();
  TimePoint last_failure_time_;  // Or the start of the process.
  std::optional<bool> is_store_available_;
  bool is_cycle_running_ = false;
  bool is_cycle_requested_ = false;  // During the running one.
  bool is_registered_ = false;
};

}  // namespace tickwire
