// What a replica keeps across its roles.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "replication/consensus/config_channel.h"
#include "replication/detection.h"
#include "replication/messages.h"
#include "replication/outcome_monitor.h"

namespace tickwire::replication {

// As `known_revision`: never attach the configuration.
inline constexpr Revision kAnyRevision = ~Revision{0};

struct AbortRequest {
  AbortCause cause = AbortCause::kNone;
  std::string reason;
};

class ReplicaState {
 public:
  ReplicaState(ReplicaOptions replica_options, ReplicaHost& replica_host, Voter& replica_voter,
               std::function<void(TimePoint now)> resume_replica, TimePoint now);

  // Attaches the configuration if it is newer than `known_revision`, the destination's.
  void send(const ReplicaEndpoint& destination, const MessageBody& body, Revision known_revision);
  // Requires is_end_saved, and that no proposal is pending. Proposes `ended` once rule O2 allows
  // it. If that takes long, it follows an `abort_request` of the backend.
  void propose_end_when_linked(const std::optional<AbortRequest>& abort_request, TimePoint now);
  // A standby that has sealed all standbys passes the last tick of their longest log.
  void propose_abort(const AbortRequest& request, TimePoint now,
                     std::optional<Tick> sealed_tick = std::nullopt);
  // Adopts `first_config` as revision 1 once the host has registered it, or sets
  // `registration_status`. Only the first call has an effect.
  void register_match(const MatchConfig& first_config);
  // If `proposal` has two voters while this primary's link loses messages, lists a silent voter of
  // the current record as its witness. The standby could otherwise not take over without this link.
  void retain_third_voter(MatchConfig& proposal, TimePoint now);
  // Refuses the frames of `term` and of all earlier terms from now on.
  void seal(Term term);
  // Does nothing unless `tick` is past replicated_tick.
  void advance_replicated_tick(Tick tick, TimePoint now);
  // Drops the frames that neither the host nor, by `trim_tick`, another replica needs.
  void trim_log();

  [[nodiscard]] TakeoverBid make_bid(TakeoverBid::Decision decision) const;
  [[nodiscard]] ReplicaId get_id() const { return options.endpoint.id; }
  [[nodiscard]] bool is_sealed() const { return revision != 0 && sealed_term >= config.term; }
  // If frames suffice as heartbeats, one replaces a late frame before PrimaryMonitor counts it as
  // late. The limit keeps a long failure timeout from starving the fixed timeouts.
  [[nodiscard]] Duration get_heartbeat_interval() const {
    const Duration interval = options.failure_timeout / 5;
    return std::min(kMaxLag / 4, config.standby_count > 1 && count_ticks(interval) > 0
                                     ? interval
                                     : options.failure_timeout / 4);
  }
  [[nodiscard]] Duration get_unreachable_timeout() const {
    return std::max(kUnreachableTimeout, 2 * options.failure_timeout);
  }
  // Rule D4: each listed standby has every released tick.
  [[nodiscard]] bool requires_all_standbys() const { return options.failure_tolerance > 1; }
  [[nodiscard]] bool is_end_saved() const {
    return log.get_last_position().is_final && saved_tick == log.get_last_tick();
  }
  // False if no load can give this replica a game for the last tick of its log.
  [[nodiscard]] bool has_usable_state() const {
    return !is_diverged &&
           (game_readiness != GameReadiness::kLost || simulated_tick < log.get_last_tick());
  }
  [[nodiscard]] bool is_registering() const { return revision == 0 && self_ != nullptr; }
  // The newest tick whose fsync something waits for. The initial checkpoint holds events too.
  [[nodiscard]] Tick get_last_event_tick() const {
    return std::max(log.get_last_event_tick(), initial_tick);
  }
  // The ticks in `duration`.
  [[nodiscard]] Tick count_ticks(Duration duration) const {
    return duration * options.tick_rate / 1s;
  }
  // Returns the size of the frames of `duration` at the recent mean size, but at least `min_bytes`.
  [[nodiscard]] std::size_t scale_byte_limit(std::size_t min_bytes, Duration duration) const {
    return std::max<std::size_t>(min_bytes, log.get_mean_frame_bytes() * count_ticks(duration));
  }

  const ReplicaOptions options;
  ReplicaHost& host;
  Voter& voter;
  // Runs the replica after a callback of the host. It may destroy the current role.
  const std::function<void(TimePoint now)> resume;
  ConfigChannel channel;
  PauseDetector pause_detector;
  OutcomeMonitor outcome_monitor;

  MatchConfig config;
  Revision revision = 0;
  Status registration_status;
  Term sealed_term = 0;

  FrameLog log;
  Tick simulated_tick = 0;
  Tick durable_tick = 0;
  Tick replicated_tick = 0;
  TimePoint release_time;                         // When replicated_tick last advanced.
  TimePoint stream_loss_time = TimePoint::min();  // When a receiver last skipped an answer.
  Tick saved_tick = 0;
  Tick inherited_tick = 0;  // As a primary: no earlier primary has released a later tick.
  Tick trim_tick = 0;
  Tick initial_tick = 0;
  TimePoint checkpoint_sync_deadline = TimePoint::min();  // Until then, a pending fsync is not lag.
  Tick unrecoverable_tick = 0;                            // See Replica::refuse_full_state.
  EventBacklog unsaved_events;                            // Against saved_tick.
  EventBacklog unsynced_events;                           // Against durable_tick.

  TimePoint start_time;
  std::uint64_t schedule_version = 0;

  bool has_loaded_game = false;
  TimePoint game_load_start_time = kNever;  // Only in kCreating.
  bool has_load_failed = false;             // See Replica::set_game_failed.
  bool is_diverged = false;
  bool awaits_full_state = false;  // The divergence ends with a frame that has the full state.
  std::string divergence_detail;
  GameReadiness game_readiness = GameReadiness::kUnused;
  ReplicaId restoring_standby_id = 0;     // As a primary: see StallNotice.
  std::pair<Term, Tick> restore_request;  // As a standby: of the last notice that has named it.
  bool needs_restore = false;             // See Replica::set_needs_restore.
  bool is_tick_running = false;
  EventSequence first_event = 1;  // See Replica::set_first_event.
  bool is_draining = false;
  bool requests_takeover = false;                  // As a primary: see StreamMessage.
  std::uint8_t probing_percent = 0;                // See StandbyHealth.
  TimePoint transfer_end_time = TimePoint::min();  // See Primary::announce_transfer.
  bool is_missing_clients = false;
  StandbyRank rank;
  // A primary sends it to the standby that it names. A standby has only one that names itself.
  SuccessorAssignment successor;

 private:
  void propose_outcome(MatchOutcome outcome, TimePoint now);

  // Set by `register_match`, whose callback holds a weak reference.
  std::shared_ptr<ReplicaState*> self_;
  TimePoint link_wait_start_ = kNever;
};

}  // namespace tickwire::replication
