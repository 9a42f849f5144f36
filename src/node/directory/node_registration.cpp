#include "node/directory/node_registration.h"

#include "node/directory/key_monitor.h"

namespace tickwire {
namespace {

// These two bound the store's load. journal/node-directory.md has the figures.
constexpr double kMaxCyclesPerSecond = 50;
constexpr double kMaxRowsPerSecond = 25'000;  // For changes of load, and again for full lists.
constexpr Duration kMinCycleInterval = 1s;
constexpr Duration kMaxCycleInterval = 20s;
constexpr int kMaxRequestedCyclesPerInterval = 10;
// A full list repairs what the incremental ones have missed.
constexpr Duration kMinFullListInterval = 30s;
constexpr Duration kSilenceBeforeRemoval = 10min;
// The time that the other nodes get for a heartbeat after an outage of the store.
constexpr Duration kRegistrationGracePeriod = 1min;
constexpr Duration kMinTimeToLive = 10s;
constexpr int kCyclesPerTimeToLive = 4;
// An owner that has answered before keeps its name through a short pause.
constexpr Duration kKnownOwnerProbeTimeout = 5s;

}  // namespace

Duration get_broadcast_interval(std::size_t node_count) {
  return from_seconds(static_cast<double>(node_count * node_count) / kMaxRowsPerSecond);
}

Duration get_cycle_interval(std::size_t node_count) {
  return std::clamp(from_seconds(static_cast<double>(node_count) / kMaxCyclesPerSecond),
                    kMinCycleInterval, kMaxCycleInterval);
}

NodeRegistration::NodeRegistration(ServiceContext& context, const NodeRecord& own_record,
                                   NodeTable& table, std::function<void()> handle_progress)
    : context_(context),
      own_record_(own_record),
      table_(table),
      handle_progress_(std::move(handle_progress)),
      cycle_interval_(kMinCycleInterval),
      last_full_list_time_(context.get_now()),
      last_failure_time_(context.get_now()) {
  request_cycle();
}

void NodeRegistration::request_cycle() {
  if (is_cycle_running_) {
    is_cycle_requested_ = true;
  } else {
    schedule_cycle(cycle_start_time_ + cycle_interval_ / kMaxRequestedCyclesPerInterval);
  }
}

void NodeRegistration::schedule_cycle(TimePoint time) {
  time = std::max(time, context_.get_now());
  if (time < next_cycle_time_) {
    next_cycle_time_ = time;
    context_.scheduler.run_at(time, [this, time] {
      if (time == next_cycle_time_) {
        start_cycle();
      }
    });
  }
}

void NodeRegistration::start_cycle() {
  is_cycle_running_ = true;
  next_cycle_time_ = kNever;
  cycle_start_time_ = context_.get_now();
  cycle_interval_ = get_cycle_interval(context_.nodes->get_nodes().size());
  const bool is_full_list = cycle_start_time_ >= next_full_list_time_;
  context_.store.submit(StoreListNodes{is_full_list ? WallTime() : cursor_},
                        [this, is_full_list](const Result<StoredNodes>& rows) {
                          rows.is_ok() ? handle_rows(*rows, is_full_list)
                                       : finish_cycle(rows.get_status());
                        });
}

void NodeRegistration::handle_rows(const StoredNodes& rows, bool is_full_list) {
  cursor_ = rows.next_cursor;
  std::optional<NodeRecord> owner = name_owner_;
  for (const StoredNode& row : rows.nodes) {
    Result<NodeRecord> record = decode_node_record(row.record);
    if (!record.is_ok() || (row.age > kSilenceBeforeRemoval && !table_.contains_node(row.node))) {
      continue;
    }
    if (row.state == RegistrationState::kDeregistered) {
      record->state = MembershipState::kDeregistered;
      ++record->sequence;
    }
    if (record->get_name() != own_record_.get_name()) {
      table_.merge_record(*std::move(record), cycle_start_time_ - row.age,
                          row.state == RegistrationState::kExpired);
    } else if (row.state != RegistrationState::kDeregistered &&
               record->control_plane.peer_address != own_record_.control_plane.peer_address) {
      owner = *std::move(record);  // A process that had this node's address has exited.
    }
  }
  if (is_full_list) {
    // Counts from the previous list, because this one may be of a store that has just been emptied.
    if (cycle_start_time_ - last_failure_time_ > kRegistrationGracePeriod) {
      table_.remove_nodes_silent_since(last_full_list_time_ - kSilenceBeforeRemoval);
    }
    last_full_list_time_ = cycle_start_time_;
    const std::size_t node_count = std::max(rows.nodes.size(), context_.nodes->get_nodes().size());
    next_full_list_time_ =
        cycle_start_time_ +
        context_.draw_delay(std::max(kMinFullListInterval, get_broadcast_interval(node_count)));
  }
  is_registered_ = stored_sequence_ != 0;
  handle_progress_();
  owner ? probe_name_owner(*owner) : write_record();
}

void NodeRegistration::probe_name_owner(const NodeRecord& owner) {
  context_.rpc.call(owner.control_plane, PingNodeRequest{},
                    {name_owner_ ? kKnownOwnerProbeTimeout : kDirectoryCallTimeout},
                    [this, owner](const Result<std::monostate>& answer) {
                      // At the start, a silent owner is this node's previous run on another
                      // machine.
                      if (!name_owner_ && (answer.is_ok() || is_registered_)) {
                        context_.io.report_event(
                            {.kind = NodeEventKind::kDuplicateNodeName,
                             .time = context_.get_now(),
                             .detail = fmt::format(
                                 R"(the node at {} on machine "{}" also has the name "{}", and )"
                                 "only one of the two gets matches; give each node its own name",
                                 to_string(owner.control_plane.peer_address), owner.get_machine(),
                                 owner.get_name())});
                      }
                      if (answer.is_ok()) {
                        name_owner_ = owner;
                        stored_sequence_ = 0;
                        is_registered_ = false;
                        table_.merge_record(owner, context_.get_now());
                        finish_cycle({});
                      } else {
                        name_owner_.reset();
                        write_record();
                      }
                    });
}

void NodeRegistration::write_record() {
  const auto finish = [this, sequence = own_record_.sequence](const auto& outcome) {
    stored_sequence_ = outcome.is_ok() ? sequence : stored_sequence_;
    finish_cycle(outcome.get_status());
  };
  const WorkerId run_id = own_record_.control_plane.id;
  if (own_record_.state != MembershipState::kDeregistered) {
    context_.store.submit(
        StoreHeartbeat{own_record_.get_name(), run_id, encode_node_record(own_record_),
                       std::max(kMinTimeToLive, kCyclesPerTimeToLive * cycle_interval_),
                       context_.last_heartbeat},
        [this, run_id, finish,
         checked_time = context_.last_heartbeat.time](const Result<HeartbeatReceipt>& receipt) {
          if (receipt.is_ok()) {
            heartbeats_.handle_confirmation(
                {own_record_.get_name(), run_id, receipt->heartbeat_time}, checked_time);
            context_.messages.handle_message(*receipt);
          }
          finish(receipt);
        });
  } else if (stored_sequence_ != own_record_.sequence) {
    context_.store.submit(StoreDeregisterNode{own_record_.get_name(), run_id}, finish);
  } else {
    finish_cycle({});
  }
}

void NodeRegistration::finish_cycle(const Status& status) {
  const TimePoint now = context_.get_now();
  if (!status.is_ok()) {
    last_failure_time_ = now;
    heartbeats_.handle_failure();
    if (is_store_available_.value_or(true)) {
      context_.io.report_event({.kind = NodeEventKind::kStoreError,
                                .time = now,
                                .detail = "the heartbeat failed: " + status.get_message()});
    }
  }
  is_store_available_ = status.is_ok();
  is_cycle_running_ = false;
  const bool is_first_heartbeat = status.is_ok() && stored_sequence_ != 0 && !is_registered_;
  const Duration retry_interval =
      std::max(kMinCycleInterval, cycle_interval_ / kMaxRequestedCyclesPerInterval);
  schedule_cycle(is_first_heartbeat ? now
                                    : now + context_.draw_delay(status.is_ok() ? cycle_interval_
                                                                               : retry_interval));
  if (std::exchange(is_cycle_requested_, false)) {
    request_cycle();
  }
  handle_progress_();
}

}  // namespace tickwire
