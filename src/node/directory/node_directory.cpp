#include "node/directory/node_directory.h"

#include "journal/archive_store.h"
#include "node/directory/key_monitor.h"
#include "node/directory/machine_traffic.h"
#include "node/directory/node_announcer.h"
#include "node/directory/node_health.h"
#include "node/directory/node_list_file.h"
#include "node/directory/node_registration.h"

namespace tickwire {
namespace {

constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kMinLoadUpdateInterval = 500ms;
// A worker at its limit gains and loses room all the time.
constexpr Duration kMinRoomAnnouncementInterval = 5s;
constexpr Duration kOutageAnnouncementInterval = 2s;
// Building and saving a list take time in proportion to its size.
constexpr Duration kPublicationIntervalPerNode = 20us;
constexpr Duration kSaveIntervalPerNode = 5ms;
constexpr Duration kSaveRetryDelay = 10s;

NodeRecord make_own_record(const ServiceContext& context,
                           const std::vector<WorkerEndpoint>& workers) {
  NodeRecord record{
      context.options.endpoint, 1, context.game.build, {}, context.options.is_witness_only};
  for (const WorkerEndpoint& worker : workers) {
    record.workers.push_back({worker});
  }
  return record;
}

bool has_room(const std::vector<WorkerRecord>& workers) {
  return std::ranges::any_of(
      workers, [](const WorkerRecord& worker) { return worker.load < LoadLevel::kFull; });
}

}  // namespace

class NodeDirectory::Implementation {
 public:
  Implementation(ServiceContext& context, const std::vector<WorkerEndpoint>& workers,
                 NodeRecordPool* record_pool)
      : context_(context),
        own_record_(make_own_record(context, workers)),
        current_workers_(own_record_.workers),
        table_(record_pool),
        registration_(context, own_record_, table_, [this] { handle_registration_progress(); }),
        announcer_(context, own_record_, std::bind_front(&Implementation::merge_peer_record, this)),
        key_monitor_(context,
                     [this](bool are_keys_accepted) {
                       has_key_mismatch_ = !are_keys_accepted;
                       is_unlisted_ |= has_key_mismatch_;
                       set_state(state_);
                     }),
        machine_traffic_(context) {
    serve_health_requests(context, [this] { return is_ready(); });
    subscribe_to_workers();
    table_.merge_record(own_record_, context.get_now());
    publish_list();
    load_saved_list();
    context.scheduler.run_after(kMaintenanceInterval, [this] { run_maintenance(); });
  }

  KeyMonitor& get_key_monitor() { return key_monitor_; }

  [[nodiscard]] bool is_ready() const {
    return has_joined_ && !is_unlisted_ && own_record_.is_active() &&
           !registration_.is_name_taken() && key_monitor_.are_keys_accepted();
  }

  void set_state(MembershipState state) {
    state_ = state_ == MembershipState::kCordoned ? state : std::max(state_, state);
    if (change_own_state(has_key_mismatch_ ? MembershipState::kDeregistered : state_)) {
      send_own_record();
    }
  }

  void deregister(std::function<void()> callback) {
    state_ = MembershipState::kDeregistered;
    change_own_state(state_);
    // Does not wait for a heartbeat in progress: the store ignores one that arrives later.
    announce_record([this, callback = std::move(callback)] {
      context_.store.submit(
          StoreDeregisterNode{own_record_.get_name(), own_record_.control_plane.id},
          [callback](const Result<std::monostate>& /*response*/) { callback(); });
    });
  }

 private:
  void subscribe_to_workers() {
    context_.messages.subscribe<WorkerLoadChanged>([this](const WorkerLoadChanged& message) {
      current_workers_.at(message.worker_index).load = message.load;
      update_own_load();
    });
    context_.messages.subscribe<KeyCheckRequested>(
        [this](const KeyCheckRequested&) { key_monitor_.request_check(); });
    context_.messages.subscribe<NodeListRefreshRequested>(
        [this](const NodeListRefreshRequested& request) {
          if (const NodeRecord* const node = context_.nodes->find_node(request.restarted_node);
              node != nullptr && has_joined_) {
            announcer_.query_node(*node);
          }
          if (is_store_available_) {
            registration_.request_cycle();
          }
        });
  }

  // Returns false if the record has `state` already.
  bool change_own_state(MembershipState state) {
    if (std::exchange(own_record_.state, state) == state) {
      return false;
    }
    ++own_record_.sequence;
    update_list();
    return true;
  }

  // A change travels with the next heartbeat, unless it ends the refusal of creations.
  void update_own_load() {
    const TimePoint now = context_.get_now();
    if (now < next_load_update_time_ || current_workers_ == own_record_.workers) {
      return;
    }
    next_load_update_time_ =
        now + std::max(kMinLoadUpdateInterval, get_broadcast_interval(get_node_count()));
    const bool has_gained_room = !has_room(own_record_.workers) && has_room(current_workers_);
    own_record_.workers = current_workers_;
    ++own_record_.sequence;
    update_list();
    if (has_gained_room && now >= next_room_announcement_time_) {
      next_room_announcement_time_ = now + kMinRoomAnnouncementInterval;
      send_own_record();
    }
  }

  void send_own_record() {
    registration_.request_cycle();
    announce_record([this] { is_unlisted_ = has_key_mismatch_; });
  }

  void announce_record(std::function<void()> finish) {
    has_joined_ && !registration_.is_name_taken() ? announcer_.announce_record(std::move(finish))
                                                  : finish();
  }

  void join_cluster() {
    has_joined_ = true;
    publish_list();
    announce_record([] {});
    key_monitor_.start_checks();
  }

  void handle_registration_progress() {
    update_list();
    if (!std::exchange(was_registered_, registration_.is_registered()) && was_registered_) {
      join_cluster();
    }
    if (const bool is_available = registration_.is_store_available().value_or(true);
        std::exchange(is_store_available_, is_available) != is_available) {
      context_.messages.broadcast_to_workers(StoreAvailabilityChanged{is_available});
    }
  }

  // Without the store, the saved list names the peers, and only announcements reach them. After the
  // loss of its disk, a node knows the peers that have called it.
  void run_maintenance() {
    update_own_load();
    if (!has_joined_ && (has_saved_list_ || announcer_.is_known_to_peers()) &&
        !registration_.is_name_taken()) {
      join_cluster();
    } else if (!is_store_available_ && context_.get_now() >= next_outage_announcement_time_) {
      next_outage_announcement_time_ = context_.get_now() + kOutageAnnouncementInterval;
      announce_record([] {});
    }
    context_.scheduler.run_after(kMaintenanceInterval, [this] { run_maintenance(); });
  }

  void merge_peer_record(NodeRecord record) {
    if (record.get_name() != own_record_.get_name()) {
      table_.merge_record(std::move(record), context_.get_now());
      update_list();
    }
  }

  void update_list() {
    if (!registration_.is_name_taken()) {
      table_.merge_record(own_record_, context_.get_now());
    }
    if (table_.has_changed() && !std::exchange(is_publication_scheduled_, true)) {
      context_.scheduler.run_at(std::max(context_.get_now(), next_publication_time_), [this] {
        is_publication_scheduled_ = false;
        publish_list();
      });
    }
  }

  void publish_list() {
    if (table_.has_changed()) {
      context_.nodes = table_.build_list();
      context_.messages.broadcast_to_workers(context_.nodes);
      next_publication_time_ = context_.get_now() + kPublicationIntervalPerNode * get_node_count();
      machine_traffic_.update_colocated_nodes();
      save_list();
    }
  }

  void load_saved_list() {
    context_.archive.submit(
        [](ArchiveStore& archive) { return read_node_list_file(archive.get_files()); },
        [this](Result<std::vector<NodeRecord>> records) {
          has_saved_list_ = records.is_ok();
          if (records.is_ok()) {
            for (NodeRecord& record : *records) {
              table_.merge_record(std::move(record), TimePoint::min());
            }
          } else if (records.get_status().get_code() == StatusCode::kDataLoss) {
            context_.io.report_event(
                {.kind = NodeEventKind::kArchiveError,
                 .time = context_.get_now(),
                 .detail = "ignoring the saved node list: " + records.get_status().get_message()});
          }
          publish_list();
          resume_saving_after(0s);
        });
  }

  void save_list() {
    const std::uint64_t version = table_.get_membership_version();
    if (is_saving_suspended_ || table_.has_changed() || version == saved_version_) {
      return;
    }
    is_saving_suspended_ = true;
    context_.archive.submit(
        [list = context_.nodes](ArchiveStore& archive) {
          return write_node_list_file(archive, *list);
        },
        [this, version](const Status& status) {
          saved_version_ = status.is_ok() ? version : saved_version_;
          resume_saving_after(status.is_ok() ? kSaveIntervalPerNode * get_node_count()
                                             : kSaveRetryDelay);
        });
  }

  void resume_saving_after(Duration delay) {
    context_.scheduler.run_after(delay, [this] {
      is_saving_suspended_ = false;
      save_list();
    });
  }

  [[nodiscard]] int get_node_count() const {
    return static_cast<int>(context_.nodes->get_nodes().size());
  }

  ServiceContext& context_;
  NodeRecord own_record_;
  std::vector<WorkerRecord> current_workers_;  // With loads that `own_record_` may lack.
  MembershipState state_ = MembershipState::kActive;
  NodeTable table_;
  NodeRegistration registration_;
  NodeAnnouncer announcer_;
  KeyMonitor key_monitor_;
  MachineTraffic machine_traffic_;
  // The first version has only this node. Saving it would let a restart be ready without peers.
  std::uint64_t saved_version_ = 1;
  TimePoint next_load_update_time_ = TimePoint::min();
  TimePoint next_room_announcement_time_ = TimePoint::min();
  TimePoint next_outage_announcement_time_ = TimePoint::min();
  TimePoint next_publication_time_ = TimePoint::min();
  bool has_joined_ = false;
  bool has_saved_list_ = false;
  bool has_key_mismatch_ = false;
  bool is_unlisted_ = false;  // From a key mismatch until its end has been announced.
  bool was_registered_ = false;
  bool is_store_available_ = true;  // As the workers know it.
  bool is_publication_scheduled_ = false;
  bool is_saving_suspended_ = true;  // While the file is read or written, and shortly afterwards.
};

NodeDirectory::NodeDirectory(ServiceContext& context, const std::vector<WorkerEndpoint>& workers,
                             NodeRecordPool* record_pool)
    : implementation_(std::make_unique<Implementation>(context, workers, record_pool)) {}

NodeDirectory::~NodeDirectory() = default;

void NodeDirectory::handle_forged_datagram(const Address& source, ByteSpan datagram) {
  implementation_->get_key_monitor().handle_forged_datagram(source, datagram);
}

void NodeDirectory::handle_keyring_change() { implementation_->get_key_monitor().request_check(); }

void NodeDirectory::set_state(MembershipState state) { implementation_->set_state(state); }

void NodeDirectory::deregister(std::function<void()> callback) {
  implementation_->deregister(std::move(callback));
}

bool NodeDirectory::is_ready() const { return implementation_->is_ready(); }

}  // namespace tickwire
