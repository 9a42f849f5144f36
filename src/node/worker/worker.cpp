#include "node/worker/worker.h"

#include "node/services/worker_stopped.h"
#include "node/worker/primary_service.h"

namespace tickwire {

class Worker::Implementation final : private PeerReceiver {
 public:
  Implementation(WorkerOptions options, const GameDefinition& game, WorkerIo& io, TimePoint now)
      : context(std::move(options), game, io, now),
        directory(context, [this] { return get_stats(); }) {
    serve_primary_requests(context, matches);
    matches.get_gateway().set_location_lookup(std::bind_front(&Implementation::locate_match, this));
    context.messages.subscribe<MatchLocationResponse>(
        [this](const MatchLocationResponse& response) {
          location_callbacks_.extract(response.lookup_id)
              .mapped()(response.location, context.get_now());
        });
    context.messages.subscribe<WorkerReopening>(
        std::bind_front(&Implementation::handle_reopening, this));
  }

  // Runs `function` as one call from the driver at `now`.
  void run_call(TimePoint now, const auto& function) {
    // A worker with running matches is called at least four times per failure timeout.
    if (now - context.get_now() > context.options.failure_timeout * 2 / 5 &&
        matches.has_running_match()) {
      context.peer_delay.record_stall(now);
      if (now - context.get_now() > context.options.failure_timeout) {
        context.peer_delay.record_long_stall(now);
      }
      context.stall_meter.record_stall(now - context.get_now(), now);
    }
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

  void handle_peer_datagram(std::span<std::byte> datagram) {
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
      directory.report_forged_datagram();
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

  void update_hosting_policy() {
    if ((is_stopped && !is_reopened_) || !is_disk_healthy) {
      matches.set_hosting_policy(HostingPolicy::kNone);
    } else if (is_draining || is_reopened_) {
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

  void end_cordon() {
    ++uncordon_count_;
    is_cordoned = false;
    is_stopped = false;
    is_reopened_ = false;
    voters.set_draining(false);
    update_hosting_policy();
  }

  void handle_reopening(const WorkerReopening& message) {
    if (message.uncordon_count != uncordon_count_) {
      return;
    }
    is_stopped = is_reopened_ = message.is_open;
    update_hosting_policy();
    if (!message.is_open) {
      stop_when_empty();
    }
  }

  void stop_when_empty() {
    voters.set_draining(is_draining || matches.get_matches().empty());
    if (matches.is_empty_past_referral_period() && voters.is_drained() && outbox.is_idle()) {
      is_stopped = true;
      update_hosting_policy();
      context.messages.send_to_control_plane(
          WorkerStopped{context.options.worker_index, uncordon_count_});
    } else {
      context.scheduler.run_after(kStopCheckInterval, [this, count = uncordon_count_] {
        if (count == uncordon_count_) {
          stop_when_empty();
        }
      });
    }
  }

  [[nodiscard]] WorkerStats get_stats() const {
    WorkerStats stats = matches.get_stats();
    stats.witness_count = voters.count_witnesses();
    const PeerLinkStats& link = context.link.get_stats();
    stats.malformed_datagram_count += link.malformed_datagram_count + malformed_message_count;
    stats.forged_datagram_count += link.forged_datagram_count;
    stats.replayed_datagram_count += link.replayed_datagram_count;
    return stats;
  }

  WorkerContext context;
  DirectoryClient directory;
  VoterTable voters{context};
  OutboxWriter outbox{context};
  MatchTable matches{context, directory, voters, outbox};
  bool is_cordoned = false;
  bool is_draining = false;
  bool is_stopped = false;
  bool is_disk_healthy = true;
  std::uint64_t malformed_message_count = 0;

 private:
  static constexpr Duration kTimerSlack = 5ms;
  static constexpr Duration kStopCheckInterval = 50ms;

  using LocationCallback = std::function<void(std::optional<MatchLocation>, TimePoint)>;

  void locate_match(const std::string& match_id, Incarnation incarnation,
                    LocationCallback respond) {
    if (const MatchConfig* const config = voters.find_running_config(incarnation)) {
      respond(MatchLocation{.replicas = get_members(*config)}, context.get_now());
      return;
    }
    location_callbacks_[++last_lookup_id_] = std::move(respond);
    context.messages.send_to_control_plane(
        MatchLocationRequest{context.options.worker_index, last_lookup_id_, match_id, incarnation});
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
    for (const auto& match : matches.get_matches()) {
      match->handle_worker_gone(peer.id, successor);
    }
  }

  void handle_peer_gone(const Peer& peer) override { context.rpc.handle_peer_gone(peer); }

  bool handle_message(const Peer& source, const ReplicaMessage& message) {
    if (HostedMatch* const match = matches.find_replica(message.destination)) {
      return match->handle_message(source, message.body);
    }
    context.sender.send(source, ReplicaGoneMessage{message.destination, message.source});
    return true;
  }

  bool handle_message(const Peer& source, const VoterEnvelope& envelope) {
    return voters.handle_message(source, envelope);
  }

  bool handle_message(const Peer& /*source*/, const ReplicaGoneMessage& message) const {
    if (HostedMatch* const match = matches.find_replica(message.destination)) {
      match->handle_replica_gone(message.gone);
    }
    return true;
  }

  bool handle_message(const Peer& source, const RpcRequestMessage& message) {
    matches.get_cost_model().record_control_event();
    return context.rpc.handle_request(source, message);
  }

  bool handle_message(const Peer& source, const RpcResponseMessage& message) {
    context.rpc.handle_response(source, message);
    return true;
  }

  std::size_t uncordon_count_ = 0;
  bool is_reopened_ = false;  // See WorkerReopening.
  bool was_last_task_timer_ = false;
  std::uint64_t last_lookup_id_ = 0;
  std::map<std::uint64_t, LocationCallback> location_callbacks_;
};

Worker::Worker(WorkerOptions options, const GameDefinition& game, WorkerIo& io, TimePoint now)
    : implementation_(std::make_unique<Implementation>(std::move(options), game, io, now)) {}

Worker::~Worker() = default;

void Worker::handle_client_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now) {
  implementation_->run_call(now, [&] { implementation_->handle_client_datagrams(datagrams); });
}

void Worker::handle_peer_datagram(const Address& /*source*/, std::span<std::byte> datagram,
                                  TimePoint now) {
  implementation_->run_call(now, [&] { implementation_->handle_peer_datagram(datagram); });
}

void Worker::handle_store_response(std::uint64_t request_id, Result<StoreResponse> response,
                                   TimePoint now) {
  implementation_->run_call(now, [&] {
    implementation_->context.store.handle_response(request_id, std::move(response));
  });
}

void Worker::handle_local_message(const LocalMessage& message, TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->context.messages.handle_message(message); });
}

void Worker::handle_journal_progress(const JournalProgress& progress, TimePoint now) {
  implementation_->run_call(now, [&] {
    implementation_->context.journal_progress = progress;
    implementation_->is_disk_healthy = progress.is_healthy;
    implementation_->update_hosting_policy();
    implementation_->voters.handle_journal_progress();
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

void Worker::handle_game_activity(std::uint64_t id, TimePoint now) {
  implementation_->run_call(now, [&] {
    const auto& handlers = implementation_->context.game_handlers;
    if (const auto entry = handlers.find(id); entry != handlers.end()) {
      std::function{entry->second}();  // A copy, because it may remove its entry.
    }
  });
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

bool Worker::must_pause_client_input(Duration read_time) const {
  constexpr Duration kMaxFloodReadTime = 500us;
  return read_time >= kMaxFloodReadTime && implementation_->matches.get_gateway().is_flooded();
}

void Worker::record_busy_time(Duration duration, Duration client_input_time) {
  CostModel& costs = implementation_->matches.get_cost_model();
  costs.record_busy_time(duration);
  costs.record_activity(Activity::kClientInput, client_input_time, 0);
}

void Worker::set_keyring(std::shared_ptr<const Keyring> keyring, TimePoint /*now*/) {
  implementation_->context.link.set_keyring(keyring);
  implementation_->matches.get_gateway().set_keyring(keyring);
  implementation_->context.options.keyring = std::move(keyring);
}

void Worker::start_cordon(TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->start_stopping(implementation_->is_cordoned); });
}

void Worker::end_cordon(TimePoint now) {
  implementation_->run_call(now, [&] { implementation_->end_cordon(); });
}

void Worker::start_drain(TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->start_stopping(implementation_->is_draining); });
}

bool Worker::is_stopped() const {
  return implementation_->is_stopped && implementation_->matches.get_matches().empty();
}

WorkerStats Worker::get_stats() const { return implementation_->get_stats(); }

}  // namespace tickwire
