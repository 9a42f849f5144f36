#include "node/control_plane/control_plane.h"

#include "node/directory/node_directory.h"
#include "node/outbox/outbox.h"
#include "node/requests/broadcast_service.h"
#include "node/requests/request_router.h"
#include "node/services/worker_stopped.h"
#include "node/voting/match_locator.h"
#include "node/voting/outcome_recovery.h"
#include "node/voting/required_votes.h"

namespace tickwire {

class ControlPlane::Implementation final : private PeerReceiver {
 public:
  Implementation(WorkerOptions options, const std::vector<WorkerEndpoint>& workers,
                 const GameDefinition& game, ServiceIo& io, TimePoint now,
                 NodeRecordPool* record_pool)
      : context(std::move(options), game, io, now), directory(context, workers, record_pool) {
    context.messages.subscribe<WorkerStopped>([this](const WorkerStopped& message) {
      stopped_worker_count_ += message.uncordon_count == uncordon_count_ ? 1 : 0;
    });
  }

  // Runs `function` as one call from the driver at `now`.
  void run_call(TimePoint now, const auto& function) {
    context.scheduler.set_now(now);
    function();
    context.link.flush(context.io.get_peer_sink());
    context.link.expire_peers(now);
  }

  void handle_peer_datagram(const Address& source, std::span<std::byte> datagram) {
    const std::uint64_t forged_count = context.link.get_stats().forged_datagram_count;
    context.link.handle_datagram(datagram, context.get_now(), *this);
    if (context.link.get_stats().forged_datagram_count != forged_count) {
      directory.handle_forged_datagram(source, datagram);
    }
  }

  void start_stopping(MembershipState state) {
    directory.set_state(state);
    is_draining_ |= state == MembershipState::kDraining;
    if (!std::exchange(has_started_stopping_, true)) {
      outbox.start_drain();
      stop_when_empty();
    }
  }

  bool end_cordon() {
    if (is_draining_ || is_deregistering_) {
      return false;
    }
    ++uncordon_count_;
    stopped_worker_count_ = 0;
    are_workers_reopened_ = false;
    has_started_stopping_ = false;
    outbox.cancel_drain();
    directory.set_state(MembershipState::kActive);
    return true;
  }

  [[nodiscard]] bool is_upgrading() const {
    return is_draining_ && context.nodes->has_incompatible_node(context.game.build);
  }

  [[nodiscard]] std::size_t count_required_votes() const {
    return has_started_stopping_ ? required_votes.count_matches() : 0;
  }

  [[nodiscard]] bool is_empty() const {
    return stopped_worker_count_ == context.options.worker_count && outbox.is_drained() &&
           required_votes.count_matches() == 0;
  }

  [[nodiscard]] ControlPlaneStats get_stats() const {
    return final_stats_.value_or(ControlPlaneStats{
        .outbox_file_count = outbox.get_file_count(),
        .pending_upload_count = outbox.get_pending_count(),
        .last_upload_time = std::max(outbox.get_last_upload_time(), last_empty_time_),
        .unacknowledged_result_count = outbox.get_unacknowledged_count(),
        .has_unreadable_data = outbox.has_unreadable_data(),
        .required_vote_count = count_required_votes(),
        .is_empty = is_empty(),
        .is_upgrading = is_upgrading()});
  }

  // Otherwise, overlapping requests could keep a drained node from ever becoming idle.
  [[nodiscard]] bool refuses_requests(TimePoint now) const {
    return is_deregistering_ || (has_started_stopping_ && is_empty() &&
                                 now >= std::max(min_stop_time, broadcasts.get_min_stop_time()));
  }

  ServiceContext context;
  NodeDirectory directory;
  VoterRegistry voters{context};
  MatchLocator locator{context, voters};
  OutcomeRecovery recovery{context, voters, locator};
  RequiredVotes required_votes{context, voters};
  Outbox outbox{context, voters};
  RequestRouter router{context, locator};
  BroadcastService broadcasts{context, locator};
  TimePoint min_stop_time = TimePoint::min();
  bool is_stopped = false;

 private:
  static constexpr Duration kStopCheckInterval = 50ms;

  // A reopened worker counts as stopped only after its next WorkerStopped, so the node cannot exit
  // with a standby that it has just accepted.
  void update_worker_reopening() {
    const bool has_required_vote = required_votes.count_matches() > 0;
    if (std::exchange(are_workers_reopened_, has_required_vote) != has_required_vote) {
      stopped_worker_count_ = 0;
      context.messages.broadcast_to_workers(WorkerReopening{has_required_vote, uncordon_count_});
    }
  }

  void stop_when_empty() {
    if (stopped_worker_count_ == context.options.worker_count || are_workers_reopened_) {
      required_votes.refresh_matches();
      update_worker_reopening();
    }
    if (is_empty()) {
      last_empty_time_ = context.get_now();
    }
    const bool can_stop = refuses_requests(context.get_now());
    if (can_stop) {
      router.finish_waits();
    }
    if (can_stop && is_draining_) {
      router.start_drain();
    }
    if (can_stop && router.is_idle()) {
      final_stats_ = get_stats();
      is_deregistering_ = true;
      directory.deregister([this] { is_stopped = true; });
    } else {
      context.scheduler.run_after(kStopCheckInterval, [this, count = uncordon_count_] {
        if (count == uncordon_count_) {
          stop_when_empty();
        }
      });
    }
  }

  void handle_peer_message(const Peer& source, ByteSpan bytes) override {
    PeerMessage message;
    if (!deserialize(bytes, message)) {
      return;
    }
    if (const auto* const request = std::get_if<RpcRequestMessage>(&message)) {
      context.rpc.handle_request(source, *request);
    } else if (const auto* const response = std::get_if<RpcResponseMessage>(&message)) {
      context.rpc.handle_response(source, *response);
    }
  }

  void handle_peer_successor(const Peer& peer, WorkerId successor) override {
    context.rpc.record_successor(peer.id, successor);
  }

  void handle_peer_gone(const Peer& peer) override { context.rpc.handle_peer_gone(peer); }

  std::size_t stopped_worker_count_ = 0;
  std::size_t uncordon_count_ = 0;
  bool has_started_stopping_ = false;
  bool are_workers_reopened_ = false;
  bool is_draining_ = false;
  TimePoint last_empty_time_ = TimePoint::min();
  bool is_deregistering_ = false;
  // From the start of the deregistration. Later records come from other nodes, which report them.
  std::optional<ControlPlaneStats> final_stats_;
};

ControlPlane::ControlPlane(WorkerOptions options, const std::vector<WorkerEndpoint>& workers,
                           const GameDefinition& game, ServiceIo& io, TimePoint now,
                           NodeRecordPool* record_pool)
    : implementation_(std::make_unique<Implementation>(std::move(options), workers, game, io, now,
                                                       record_pool)) {}

ControlPlane::~ControlPlane() = default;

void ControlPlane::handle_peer_datagram(const Address& source, std::span<std::byte> datagram,
                                        TimePoint now) {
  implementation_->run_call(now, [&] { implementation_->handle_peer_datagram(source, datagram); });
}

void ControlPlane::handle_store_response(std::uint64_t request_id, Result<StoreResponse> response,
                                         TimePoint now) {
  implementation_->run_call(now, [&] {
    implementation_->context.store.handle_response(request_id, std::move(response));
  });
}

void ControlPlane::handle_archive_completion(std::uint64_t task_id, TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->context.archive.handle_completion(task_id); });
}

void ControlPlane::handle_local_message(const LocalMessage& message, TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->context.messages.handle_message(message); });
}

void ControlPlane::handle_control_request(ControlRequest request, ResponseCallback respond,
                                          TimePoint now) {
  if (implementation_->refuses_requests(now)) {
    respond({Status(StatusCode::kUnavailable, "the node is stopping; use another")});
    return;
  }
  implementation_->run_call(
      now, [&] { implementation_->router.handle_request(std::move(request), std::move(respond)); });
}

void ControlPlane::handle_segment_request(SegmentRequest request,
                                          std::function<void(SegmentResponse)> respond,
                                          TimePoint now) {
  implementation_->run_call(now, [&] {
    implementation_->broadcasts.handle_request(std::move(request), std::move(respond));
  });
}

bool ControlPlane::run_next_task(TimePoint now) {
  if (get_next_deadline() > now) {
    return false;
  }
  implementation_->run_call(now, [&] { implementation_->context.scheduler.run_next_timer(); });
  return true;
}

TimePoint ControlPlane::get_next_deadline() const {
  return implementation_->context.scheduler.get_next_deadline();
}

void ControlPlane::set_keyring(std::shared_ptr<const Keyring> keyring, TimePoint now) {
  implementation_->context.link.set_keyring(keyring);
  implementation_->context.options.keyring = std::move(keyring);
  implementation_->run_call(now, [&] { implementation_->directory.handle_keyring_change(); });
}

void ControlPlane::start_cordon(TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->start_stopping(MembershipState::kCordoned); });
}

bool ControlPlane::end_cordon(TimePoint now) {
  bool has_ended = false;
  implementation_->run_call(now, [&] { has_ended = implementation_->end_cordon(); });
  return has_ended;
}

void ControlPlane::start_drain(TimePoint now) {
  implementation_->run_call(now,
                            [&] { implementation_->start_stopping(MembershipState::kDraining); });
}

void ControlPlane::set_min_stop_time(TimePoint time) { implementation_->min_stop_time = time; }

bool ControlPlane::is_ready() const { return implementation_->directory.is_ready(); }

bool ControlPlane::is_stopped() const { return implementation_->is_stopped; }

ControlPlaneStats ControlPlane::get_stats() const { return implementation_->get_stats(); }

}  // namespace tickwire
