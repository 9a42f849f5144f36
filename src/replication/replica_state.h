// What a replica keeps across its roles.
#pragma once

#include <functional>
#include <optional>

#include "replication/crash_budget.h"
#include "replication/detection.h"
#include "replication/execution_trace.h"
#include "replication/messages.h"
#include "replication/store/config_channel.h"

namespace tickwire::replication {

// As `known_revision`: never attach the configuration.
inline constexpr Revision kAnyRevision = ~Revision{0};

class ReplicaState {
 public:
  ReplicaState(ReplicaOptions replica_options, ReplicaHost& replica_host, StoreClient& store_client,
               ConfigChannel::Listener store_listener, TimePoint now);

  // Attaches the configuration if it is newer than `known_revision`, the destination's.
  void send(const ReplicaEndpoint& destination, const MessageBody& body, Revision known_revision);
  // Gives `proposal` an attempt id and submits it.
  void propose(MatchConfig proposal, TimePoint now);
  // Proposes the final configuration.
  void propose_finish(MatchPhase phase, std::string reason, TimePoint now);
  // Refuses the frames of `term` and of all earlier terms from now on.
  void seal(Term term);
  // Does nothing unless `tick` is past replicated_tick.
  void advance_replicated_tick(Tick tick, TimePoint now);
  // Sets crash_notice, unless this is a further copy of the last one.
  void record_crash_notice(ReplicaId sender, ByteSpan notice);
  // Drops the frames that neither the host nor, by `trim_tick`, another replica needs.
  void trim_log();

  [[nodiscard]] ReplicaId get_id() const { return options.endpoint.id; }
  [[nodiscard]] bool is_sealed() const { return revision != 0 && sealed_term >= config.term; }
  [[nodiscard]] Duration get_heartbeat_interval() const { return options.failure_timeout / 4; }
  // The newest tick whose fsync something waits for. The seed holds events too.
  [[nodiscard]] Tick get_last_event_tick() const {
    return std::max(log.get_last_event_tick(), seed_tick);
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
  ConfigChannel store;
  PauseDetector pause_detector;
  ProbeBackoff probe_backoff;
  CrashBudget crash_budget;
  ExecutionTrace execution_trace;

  MatchConfig config;
  Revision revision = 0;
  // The value at `revision`, if this replica has finished without a record and has edited `config`.
  std::optional<MatchConfig> committed_config;
  Term sealed_term = 0;
  // Of a takeover that may have committed before the record was deleted. It is never adopted.
  std::optional<std::uint64_t> withdrawn_attempt_id;

  FrameLog log;
  Tick simulated_tick = 0;
  Tick durable_tick = 0;
  Tick replicated_tick = 0;
  TimePoint release_time;  // When replicated_tick last advanced.
  Tick saved_tick = 0;
  Tick trim_tick = 0;
  Tick seed_tick = 0;
  TimePoint seed_sync_deadline = TimePoint::min();  // Until then, a pending fsync is not lag.
  Tick unrecoverable_tick = 0;                      // See Replica::refuse_full_state.
  EventBacklog unsaved_events;                      // Against saved_tick.
  EventBacklog unsynced_events;                     // Against durable_tick.

  TimePoint start_time;
  std::uint64_t schedule_version = 0;

  bool has_loaded_game = false;
  bool has_load_failed = false;   // See Replica::set_game_failed.
  bool has_load_crashed = false;  // See Replica::set_load_crashed.
  bool is_diverged = false;
  bool awaits_full_state = false;  // The divergence ends with a frame that has the full state.
  std::string divergence_detail;
  bool is_game_outdated = false;
  EventSequence first_event = 1;  // See Replica::set_first_event.
  bool is_leaving = false;
  bool has_taken_over_while_leaving = false;  // At the request of a primary.
  bool requests_takeover = false;             // As a primary: see StreamMessage.
  bool is_probed_by_clients = false;
  bool is_missing_clients = false;
  StandbyRank rank;
  std::optional<Bytes> crash_notice;
  std::vector<std::string> load_crash_reports;

 private:
  Bytes message_buffer_;
  ReplicaId crashed_replica_id_ = 0;
};

}  // namespace tickwire::replication
