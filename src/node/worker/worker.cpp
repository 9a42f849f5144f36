#include "node/worker/worker.h"

#include "node/archive/copy_service.h"
#include "node/control/key_monitor.h"
#include "node/control/worker_health.h"
#include "node/worker/primary_service.h"
#include "node/worker/request_router.h"

namespace tickwire {
namespace {

// Nothing can retransmit the notices of a process that crashes.
constexpr int kFinalNoticeCopyCount = 5;

}  // namespace

class Worker::Implementation final : private PeerReceiver {
 public:
  Implementation(WorkerOptions options, const GameDefinition& game, WorkerIo& io, TimePoint now)
      : context(std::move(options), game, io, now),
        registration(context, WorkerKeyRange::of_build(game.build), kVerificationInterval,
                     [this] {
                       verifier.handle_registration();
                       check_keys_once();
                     }),
        machine_traffic(context),
        directory(context),
        key_monitor(context, registration, directory),
        archives(context, directory, key_monitor),
        copy_service(context, archives),
        matches(context, directory, archives, machine_traffic),
        verifier(context, matches, archives, directory, registration, machine_traffic),
        sweeper(context, registration, directory, key_monitor, matches, verifier),
        router(context, directory, matches, archives, sweeper) {
    serve_primary_requests(context, directory, matches);
    matches.get_gateway().set_match_locator(std::bind_front(&RequestRouter::locate_match, &router));
  }

  // Runs `function` as one call from the driver at `now`.
  void run_call(TimePoint now, const auto& function) {
    context.scheduler.set_now(now);
    matches.finish_task_measurement();
    function();
    context.link.flush(context.io.get_peer_sink());
    context.link.expire_peers(now);
    if (context.commit_pacer.poll_commit(now)) {
      context.io.start_journal_commit();
    }
  }

  void handle_client_datagrams(std::span<const ReceivedDatagram> datagrams) {
    const GatewayStats& stats = matches.get_gateway().get_stats();
    const std::uint64_t previous_count = stats.session_datagram_count;
    matches.get_gateway().handle_datagrams(datagrams, context.get_now());
    const std::uint64_t accepted_count = stats.session_datagram_count - previous_count;
    matches.get_cost_model().record_datagrams(datagrams.size(), datagrams.size() - accepted_count);
  }

  void handle_peer_datagram(const Address& source, std::span<std::byte> datagram) {
    const PeerLinkStats& stats = context.link.get_stats();
    const std::uint64_t forged_count = stats.forged_datagram_count;
    const auto count_rejections = [&] {
      return stats.forged_datagram_count + stats.malformed_datagram_count +
             stats.replayed_datagram_count;
    };
    const std::uint64_t rejected_count = count_rejections();
    context.link.handle_datagram(datagram, context.get_now(), *this);
    matches.get_cost_model().record_datagrams(1, count_rejections() - rejected_count);
    if (stats.forged_datagram_count != forged_count) {
      key_monitor.handle_forged_datagram(source, datagram);
    }
  }

  // Timers and match tasks alternate by due time, so that a burst of requests cannot delay ticks,
  // and an overloaded worker still answers requests.
  bool run_next_task() {
    const TimePoint timer_deadline = context.scheduler.get_next_deadline();
    const bool is_timer_due = timer_deadline <= context.get_now();
    const bool prefers_timer = is_timer_due && timer_deadline + kTimerSlack <= context.get_now() &&
                               !std::exchange(was_last_task_timer_, false);
    if (!prefers_timer && matches.run_next_task()) {
      return true;
    }
    if (is_timer_due) {
      was_last_task_timer_ = true;
      matches.get_cost_model().record_control_event();
      context.scheduler.run_next_timer();
    }
    return is_timer_due;
  }

  void send_notices(void (HostedMatch::*send_notice)(), int copy_count) {
    for (int copy = 0; copy < copy_count; ++copy) {
      for (const auto& match : matches.get_matches()) {
        ((*match).*send_notice)();
      }
      context.link.flush(context.io.get_peer_sink());
    }
  }

  void update_hosting_policy() {
    archives.set_accepting(is_disk_healthy && !is_draining && !is_cordoned);
    if (is_exiting || !is_disk_healthy) {
      matches.set_hosting_policy(HostingPolicy::kNone);
    } else if (is_draining) {
      matches.set_hosting_policy(HostingPolicy::kStalledMatchesOnly);
    } else {
      matches.set_hosting_policy(is_cordoned ? HostingPolicy::kRunningMatchesOnly
                                             : HostingPolicy::kAll);
    }
  }

  // Starts a drain or a cordon, according to `flag`.
  void start_stopping(bool& flag) {
    const bool was_stopping = is_cordoned || is_draining;
    flag = true;
    update_hosting_policy();
    if (!was_stopping) {
      stop_when_empty();
    }
  }

  void stop_when_empty() {
    // A drain may time out, so its copies do not wait for its replicas.
    if (is_draining || matches.get_matches().empty()) {
      archives.start_evacuation();
    }
    is_stopping = matches.is_empty_past_referral_period() && archives.is_evacuated();
    if (is_stopping && is_draining) {
      router.stop_waiting_for_loads();
    }
    if (is_stopping && router.is_idle() && copy_service.is_idle()) {
      is_exiting = true;  // No further replica may arrive.
      start_stopping(is_draining);
      archives.report_remaining_copies();
      machine_traffic.deregister(
          [this] { registration.deregister([this] { is_stopped = true; }); });
    } else {
      context.scheduler.run_after(kStopCheckInterval, [this] { stop_when_empty(); });
    }
  }

  WorkerContext context;
  WorkerRegistration registration;
  MachineTraffic machine_traffic;
  WorkerDirectory directory;
  KeyMonitor key_monitor;
  ArchiveManager archives;
  CopyService copy_service;
  MatchTable matches;
  RecordVerifier verifier;
  MatchSweeper sweeper;
  RequestRouter router;
  bool is_cordoned = false;
  bool is_draining = false;
  bool is_stopping = false;
  bool is_exiting = false;
  bool is_stopped = false;
  bool is_disk_healthy = true;
  std::uint64_t malformed_message_count = 0;

 private:
  static constexpr Duration kTimerSlack = 5ms;
  static constexpr Duration kVerificationInterval = 60s;
  static constexpr Duration kStopCheckInterval = 50ms;

  // After the registration, so that of two workers that start together one finds the other.
  void check_keys_once() {
    if (!std::exchange(has_checked_keys_, true)) {
      key_monitor.request_check();
    }
  }

  void handle_peer_message(const Peer& source, ByteSpan bytes) override {
    PeerMessage message;
    const bool is_valid =
        deserialize(bytes, message) &&
        std::visit([&](const auto& content) { return handle_message(source, content); }, message);
    malformed_message_count += is_valid ? 0 : 1;
  }

  void handle_peer_successor(const Peer& peer, WorkerId successor) override {
    context.rpc.record_successor(peer.id, successor);
  }

  void handle_peer_gone(const Peer& peer) override {
    context.rpc.handle_peer_gone(peer);
    for (const auto& match : matches.get_matches()) {
      match->handle_worker_gone(peer.id);
    }
  }

  bool handle_message(const Peer& source, const ReplicaMessage& message) {
    HostedMatch* const match = matches.find_replica(message.destination);
    if (match != nullptr) {
      const bool is_refused =
          match->get_replica().get_role() == ReplicaRole::kEmpty &&
          send_later_record(source, message, match->get_spec().identity.incarnation);
      return is_refused || match->handle_message(source, message.body);
    }
    if (!send_later_record(source, message, message.destination)) {
      context.sender.send(source, ReplicaGoneMessage{message.destination, message.source});
    }
    return true;
  }

  // Answers `message` with the record of the replica or incarnation `id`. Returns false unless that
  // is newer than the sender's.
  bool send_later_record(const Peer& source, const ReplicaMessage& message, std::uint64_t id) {
    const std::optional<Bytes> notice =
        archives.get_closed_records().make_notice(id, message.destination, message.body);
    if (notice) {
      context.sender.send(source, ReplicaMessage{message.destination, message.source, *notice});
    }
    return notice.has_value();
  }

  bool handle_message(const Peer& /*source*/, const ReplicaGoneMessage& message) const {
    if (HostedMatch* const match = matches.find_replica(message.destination)) {
      match->handle_replica_gone(message.gone);
    }
    return true;
  }

  bool handle_message(const Peer& source, const RpcRequestMessage& message) {
    matches.get_cost_model().record_control_event();
    if (context.options.ignores_rpc_method && context.options.ignores_rpc_method(message.method)) {
      return true;
    }
    return context.rpc.handle_request(source, message);
  }

  bool handle_message(const Peer& source, const RpcResponseMessage& message) {
    context.rpc.handle_response(source, message);
    return true;
  }

  bool was_last_task_timer_ = false;
  bool has_checked_keys_ = false;
};

Worker::Worker(WorkerOptions options, const GameDefinition& game, WorkerIo& io, TimePoint now)
    : implementation_(std::make_unique<Implementation>(std::move(options), game, io, now)) {
  serve_health_requests(implementation_->context,
                        [this] { return WorkerHealth{is_ready(), get_stats()}; });
}

Worker::~Worker() = default;

void Worker::handle_client_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now) {
  implementation_->run_call(now, [&] { implementation_->handle_client_datagrams(datagrams); });
}

void Worker::handle_peer_datagram(const Address& source, std::span<std::byte> datagram,
                                  TimePoint now) {
  implementation_->run_call(now, [&] { implementation_->handle_peer_datagram(source, datagram); });
}

void Worker::handle_store_response(std::uint64_t attempt_id, const StoreResponse& response,
                                   TimePoint now) {
  implementation_->run_call(
      now, [&] { implementation_->context.store.handle_response(attempt_id, response); });
}

void Worker::handle_journal_progress(const JournalProgress& progress, TimePoint now) {
  implementation_->run_call(now, [&] {
    implementation_->context.journal_progress = progress;
    implementation_->is_disk_healthy = progress.is_healthy;
    implementation_->update_hosting_policy();
    for (const auto& match : implementation_->matches.get_matches()) {
      match->handle_durable_records(progress.durable_record_count);
    }
  });
}

void Worker::handle_archive_completion(std::uint64_t task_id, TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->context.archive.handle_completion(task_id); });
}

void Worker::handle_background_completion(std::uint64_t task_id, TimePoint now) {
  implementation_->run_call(
      now, [&] { implementation_->context.background.handle_completion(task_id); });
}

void Worker::handle_control_request(std::uint64_t request_id, ControlRequest request,
                                    TimePoint now) {
  implementation_->run_call(
      now, [&] { implementation_->router.handle_request(request_id, std::move(request)); });
}

bool Worker::run_next_task(TimePoint now) {
  bool has_run = false;
  implementation_->run_call(now, [&] { has_run = implementation_->run_next_task(); });
  return has_run;
}

TimePoint Worker::get_next_deadline() const {
  return std::min({implementation_->context.scheduler.get_next_deadline(),
                   implementation_->context.commit_pacer.get_next_deadline(),
                   implementation_->matches.get_next_deadline()});
}

bool Worker::is_tick_due(TimePoint now) const { return implementation_->matches.is_tick_due(now); }

bool Worker::can_defer_client_input() const {
  return implementation_->matches.can_defer_client_input();
}

void Worker::record_busy_time(Duration duration, Duration client_input_time) {
  CostModel& costs = implementation_->matches.get_cost_model();
  costs.record_busy_time(duration);
  costs.record_activity(Activity::kClientInput, client_input_time, 0);
}

void Worker::set_keyring(std::shared_ptr<const Keyring> keyring, TimePoint now) {
  implementation_->context.link.set_keyring(keyring);
  implementation_->matches.get_gateway().set_keyring(keyring);
  implementation_->context.options.keyring = std::move(keyring);
  if (implementation_->registration.is_registered()) {
    implementation_->run_call(now, [&] {
      implementation_->key_monitor.request_check();
      implementation_->archives.refresh_store_identity();
    });
  }
}

void Worker::start_cordon(TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->start_stopping(implementation_->is_cordoned); });
}

void Worker::start_drain(TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->start_stopping(implementation_->is_draining); });
}

bool Worker::is_ready() const {
  // The store of a standalone node starts empty, and gets its records back from the disk.
  const bool has_records =
      !implementation_->context.options.is_standalone || implementation_->archives.is_recovered();
  return has_records && implementation_->registration.is_registered() &&
         implementation_->key_monitor.are_keys_accepted() && !implementation_->is_cordoned &&
         !implementation_->is_draining;
}

bool Worker::is_stopping() const { return implementation_->is_stopping; }

bool Worker::is_stopped() const { return implementation_->is_stopped; }

void Worker::send_crash_notice() {
  implementation_->send_notices(&HostedMatch::send_crash_notice, kFinalNoticeCopyCount);
}

void Worker::send_stall_notice() {
  implementation_->send_notices(&HostedMatch::send_stall_notice, 1);
}

void Worker::send_exit_notice() {
  implementation_->send_notices(&HostedMatch::send_exit_notice, kFinalNoticeCopyCount);
}

void Worker::handle_background_crash(std::uint64_t task_id) {
  for (const auto& match : implementation_->matches.get_matches()) {
    match->handle_background_crash(task_id);
  }
  send_crash_notice();
}

WorkerStats Worker::get_stats() const {
  WorkerStats stats = implementation_->matches.get_stats();
  stats.archive_copy_count = implementation_->archives.get_copy_count();
  stats.remaining_copy_count = implementation_->archives.count_remaining_copies();
  stats.is_stopping = is_stopping();
  const PeerLinkStats& link = implementation_->context.link.get_stats();
  stats.malformed_datagram_count +=
      link.malformed_datagram_count + implementation_->malformed_message_count;
  stats.forged_datagram_count += link.forged_datagram_count;
  stats.replayed_datagram_count += link.replayed_datagram_count;
  return stats;
}

}  // namespace tickwire
