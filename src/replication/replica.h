// The replication protocol for one replica of one match. See docs/replication.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"
#include "replication/game_readiness.h"
#include "replication/handover_reason.h"
#include "replication/match_config.h"
#include "replication/replica_host.h"

namespace tickwire {

class Voter;

namespace replication {
class FrameLog;
}  // namespace replication

enum class ReplicaRole : std::uint8_t {
  kEmpty,     // Loads the game, and waits for its initial checkpoint.
  kCreating,  // Loads the game, finds the first standbys and witnesses, and registers the match.
  kStandby,   // Seeded, whether or not it is listed yet. A primary becomes one by a handover.
  kPrimary,
  // The last two are final: the replica has no deadline, and the host may destroy it.
  kFinished,   // The outcome in get_config is decided, and may be published.
  kDiscarded,  // The match goes on without this replica, was not created, or is unresolved.
};

struct ReplicaOptions {
  std::string match_id;
  ReplicaEndpoint endpoint;
  int tick_rate = 60;
  Duration failure_timeout = 100ms;  // The silence after which a replica counts as lost.
  int failure_tolerance = 1;         // See MatchSpec. All replicas of a match must agree on it.
};

struct FrameFlags {
  bool has_events = false;  // Its fsync is urgent, and standbys report it at once.
  bool is_last = false;     // The match ends once this frame is saved.
};

// A standby to which the primary could hand over now.
struct Successor {
  ReplicaEndpoint endpoint;
  StandbyRank rank;  // What it last passed to Replica::set_rank.
};

// Frames, hints and initial checkpoints are opaque bytes. Performs no I/O and reads no clock;
// `now` must not decrease between calls. Not thread-safe. It may be destroyed while callbacks are
// outstanding, but not from inside one of its calls.
//
// After each call that is not const, and after ReplicaHost::schedule_poll, the host
//   1. compares get_role, get_term and get_revision with what it last saw;
//   2. simulates and journals the frames after its simulated tick, up to get_last_tick, in every
//      role: a new primary starts with such frames. It sends pending messages first, because they
//      hold the acknowledgement;
//   3. as primary, releases output up to get_replicated_tick and get_saved_tick, and runs a due
//   tick
//      only if can_append_frame;
//   4. reads get_next_deadline.
class Replica {
 public:
  // Starts in kEmpty. `host` and `voter`, which has the replica's id, must outlive the replica.
  Replica(ReplicaOptions options, ReplicaHost& host, Voter& voter, TimePoint now);
  ~Replica();

  // Makes this the first primary of a new match. Requires kEmpty. The incarnation must be
  // the voter's. If there are too few machines, the match starts with fewer
  // standbys, but at least one; if they only lack capacity, it is refused. The role stays
  // kCreating until ReplicaHost::register_match has answered. Standbys are placed after
  // `finish_game_load`, or during a slow load; see `record_game_load_start`.
  void create_match(const RecordIdentity& identity, TimePoint now, const Bytes& extension = {});

  // In kCreating. If the load does not end soon, the standbys are placed and load meanwhile. So a
  // level that fails at once costs one attempt, and a slow one costs one load time.
  void record_game_load_start(TimePoint now);
  // Reports that the host has an instance of the game, which in kCreating is at tick 0. An initial
  // checkpoint waits for that, unless the match has no other standby. After an error the replica
  // ends in kDiscarded; one that has its initial checkpoint needs `set_game_failed` as well.
  void finish_game_load(Status status, TimePoint now);
  // Answers ReplicaHost::create_initial_checkpoint.
  void provide_initial_checkpoint(ReplicaId learner_id, Bytes checkpoint, TimePoint now);
  // Answers ReplicaHost::load_initial_checkpoint, and requires kEmpty. On success the simulated
  // tick is that of the initial checkpoint; on failure the replica is discarded.
  void finish_checkpoint_load(Status status, TimePoint now);

  // Returns false, and changes nothing, if `message` is malformed. `sender` is the worker that sent
  // it, of which only `id` and `peer_address` are read, to address a reply.
  bool handle_message(const WorkerEndpoint& sender, ByteSpan message, TimePoint now);
  // Both are hints that speed up a repair, and are ignored unless they concern this match.
  void handle_replica_gone(ReplicaId id, TimePoint now);
  void handle_worker_gone(WorkerId id, TimePoint now);
  // Reports the authenticated answer of `successor` that it owns the address of worker `id`. If its
  // `node`, `machine` and `peer_address` are those of that worker, this proves the worker's voters
  // gone, which lets the last of two voters decide alone. Never call it on weaker evidence.
  void handle_worker_successor(WorkerId id, const WorkerEndpoint& successor, TimePoint now);

  // Queries the voters until is_confirmed_since(`now`), but for at most a second.
  void start_quorum_read(TimePoint now);
  // True if a quorum has shown that get_config was still the newest record at `time` or later.
  [[nodiscard]] bool is_confirmed_since(TimePoint time) const;

  // In steady state the deadline moves with every tick and is never reached. Deliver the messages
  // that have arrived before calling `handle_timeout`.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // True if this is a primary that has simulated its whole log and may run the next tick. False
  // during a handover, after the last frame, while half a second of ticks is unreplicated, and
  // while its standbys are sealed.
  [[nodiscard]] bool can_append_frame() const;
  // Sends the frame of tick get_last_tick() + 1, which the host has simulated. Requires
  // can_append_frame.
  void append_frame(ByteSpan frame, FrameFlags flags, ByteSpan hints, TimePoint now);

  [[nodiscard]] Tick get_last_tick() const;
  // Requires simulated tick < `tick` <= get_last_tick(). Valid until the next call that is not
  // const.
  [[nodiscard]] ByteSpan get_frame(Tick tick) const;
  [[nodiscard]] const replication::FrameLog& get_log() const;
  // Reports that the frames up to `tick` were simulated with matching hashes.
  void set_simulated_tick(Tick tick, TimePoint now);
  // Starts loading the state that each message uses into the cache.
  void prefetch_state() const;
  // Reports that the initial checkpoint and the frames up to `tick` are fsynced. Returns false if
  // nothing waited for that, and the host then need not poll the replica.
  bool set_durable_tick(Tick tick, TimePoint now);
  // Reports that a frame could not be reproduced. The host stops simulating and reading frames; the
  // replica is replaced and never runs a tick.
  void set_diverged(std::string_view detail, TimePoint now);
  // The same for a game that failed to load, which the host has reported already. The host goes
  // on reading frames.
  void set_game_failed(std::string_view detail, TimePoint now);
  // Undoes `set_game_failed` after a later load has succeeded. Requires no other divergence.
  void clear_game_failure(TimePoint now);
  // As `set_diverged` on a standby, but it keeps its frames and asks the primary for one with the
  // full state. It can lead again after a `set_simulated_tick` with a later tick.
  void request_full_state(std::string_view detail, TimePoint now);
  // Has tick 0 unless this is the primary.
  [[nodiscard]] FullStateRequest get_full_state_request() const;
  // Reports, on a primary, that the last frame should have had the full state, but that this is too
  // large. The standbys that wait for it are replaced.
  void refuse_full_state(TimePoint now);
  // While the game is outdated, a handover avoids this replica, and a takeover prefers the other
  // standby. A takeover does not wait for a lost game, and that counts as no divergence.
  void set_game_readiness(GameReadiness readiness);
  // Call before the host sends much data. For kMaxLag, the standbys of a primary then wait for the
  // whole failure timeout.
  void announce_transfer(TimePoint now);
  // Reports that a takeover would start with Game::restore of a game that is not deterministic.
  // Such games, as in an engine, tend to restore slowly, so a needless takeover is costly.
  void set_needs_restore(bool needs_restore);
  // Reports the event from which the host's journal has all, which is above 1 until it has fetched
  // those before its initial checkpoint. Meanwhile a replica that has more is preferred as primary,
  // and this one displaces no standby.
  void set_first_event(EventSequence first_event, TimePoint now);

  // Reports, on a standby, the share of the match's clients that probe it. See attribute_outcome.
  void set_probing_share(double share);
  // Reports, on a standby, whether some of the match's clients have not reached it. A handover
  // that can wait does so until they have.
  void set_missing_clients(bool is_missing);
  // Reports the rank of this worker. A handover prefers the standby with the lower rank, and a
  // loaded primary delays the replacement of a standby.
  void set_rank(StandbyRank rank);
  // Has this primary tell its standbys which of them should take over. It affects only liveness.
  void assign_successor(SuccessorAssignment assignment);
  // Moves this replica's duties elsewhere, for a drain or a full disk: a primary hands over, and a
  // standby is replaced. Ends in kDiscarded, unless the match has no other standby and no other
  // worker takes one. Passing false withdraws the request.
  void set_draining(bool is_draining, TimePoint now);
  // Has an eligible primary exchange roles with one standby. Does nothing in another role.
  void request_handover(const HandoverRequest& request, TimePoint now);
  // Replaces a standby by one on a worker with at most `max_load`, if a search finds one. Returns
  // false without a search unless this is a primary with all its standbys.
  bool search_lighter_worker(double max_load, TimePoint now);
  // Empty unless this is the primary.
  [[nodiscard]] std::vector<Successor> list_successors(TimePoint now) const;
  // Stops ticking and proposes to abort the match. Ends in kFinished, unless another replica
  // becomes primary first. Does nothing except on a primary, or a standby that has lost its
  // primary.
  void abort_match(AbortCause cause, std::string reason, TimePoint now);

  // Reports whether the game of this primary is running a tick. No handover starts meanwhile.
  void set_tick_running(bool is_running);
  // Reports that the game of this primary has crashed. Unless it appends another frame first, it
  // hands over, and the successor's record has `crashes`.
  void request_crash_handover(std::vector<GameCrash> crashes, TimePoint now);
  // Keeps the standbys from taking over for one failure timeout, while the host waits for its game.
  // Does nothing unless this is the primary.
  void send_stall_notice();
  // Reports whether the restore of this primary's game is overdue. Its stall notices then have one
  // ready standby restore its game too, which gets the match if it finishes first.
  void set_restore_overdue(bool is_overdue);
  // True on that standby, until the primary appends a frame or is replaced.
  [[nodiscard]] bool is_restore_requested() const;

  // The scheduled time of tick 0 on this machine's clock. It starts as the time at which the match
  // was created. A standby follows its primary's, and keeps it when it is promoted.
  [[nodiscard]] TimePoint get_start_time() const;
  // The scheduled time of `tick`.
  [[nodiscard]] TimePoint get_tick_time(Tick tick) const;
  // Staggers or re-anchors the schedule. Requires kPrimary.
  void set_start_time(TimePoint start_time);

  // Both never decrease, and 0 releases nothing. A standby has the values that it last heard. In
  // phase kEnded, both are the last tick of the log.
  [[nodiscard]] Tick get_replicated_tick() const;
  [[nodiscard]] Tick get_saved_tick() const;
  // When get_replicated_tick last advanced, or else when this replica was constructed.
  [[nodiscard]] TimePoint get_release_time() const;
  // The last tick that a standby has acknowledged to this primary in its term, or 0.
  [[nodiscard]] Tick get_acknowledged_tick(ReplicaId standby_id) const;
  // On a primary: the last tick that every listed and every proposed standby has acknowledged.
  [[nodiscard]] Tick get_common_tick() const;

  [[nodiscard]] ReplicaRole get_role() const;
  // True while this replica or one of its learners loads the game, or a learner receives its
  // initial checkpoint.
  [[nodiscard]] bool is_loading_game() const;
  // True while it waits for the outcome of ReplicaHost::register_match.
  [[nodiscard]] bool is_registering() const;
  // True on a standby that is about to take over.
  [[nodiscard]] bool is_candidate() const;
  // True on a primary, or a standby that has lost its primary, if the match has not run its last
  // tick and has released one within `max_stall`.
  [[nodiscard]] bool may_resume_match(Duration max_stall, TimePoint now) const;
  // True on a standby that has lost its primary, while the other standby may have further ticks.
  [[nodiscard]] bool may_lack_frames() const;
  // The term of get_config. It also rises when a primary re-elects itself.
  [[nodiscard]] Term get_term() const;
  // The newest publishable record that this replica knows, and its revision: 0 if it knows none.
  [[nodiscard]] const MatchConfig& get_config() const;
  [[nodiscard]] Revision get_revision() const;
  // Why the role is kDiscarded. A failed creation has kAlreadyExists, kResourceExhausted,
  // kUnavailable, or the error of `finish_game_load`.
  [[nodiscard]] const Status& get_discard_reason() const;
  // True if the role is kDiscarded because the voter was stopped, or because the replica had
  // neither a release nor a quorum for a minute. It may hold the last copy of saved events.
  [[nodiscard]] bool is_unresolved() const;
  // On a primary: the listed voters that answer, and the number that the cluster's layout allows.
  [[nodiscard]] int count_live_voters() const;
  [[nodiscard]] int get_desired_voter_count() const;
  // True on a primary whose match might not survive `failure_tolerance` failures now.
  [[nodiscard]] bool is_degraded() const;
  // True on a primary with a listed standby that could take over now: it answers, has not
  // diverged, and has its game.
  [[nodiscard]] bool has_promotable_standby() const;
  [[nodiscard]] std::vector<ReplicaEndpoint> list_promotable_standbys() const;
  // False on a primary if no other replica has the game's state, or can get it from the log.
  [[nodiscard]] bool has_possible_successor() const;
  // True for a primary whose standbys are sealed at its request, or because its frames do not reach
  // them. Its worker may then host the candidate's learner, whose frames go in the other direction.
  [[nodiscard]] bool is_stepping_down() const;
  // True on a standby that has diverged or lost its game's state. Its worker may then host its
  // replacement.
  [[nodiscard]] bool is_diverged_standby() const;
  // True on a primary if two members' disks have every saved event from `first_event` on.
  [[nodiscard]] bool has_durable_standby(EventSequence first_event) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
