// The clients of one match replica. A standby has the same sessions as its primary, derived from
// the replicated seat table, so that it can send deltas as soon as it is promoted.
#pragma once

#include <memory>
#include <span>

#include "common/endpoints.h"
#include "node/services/player_link.h"
#include "node/sessions/client_gateway.h"

namespace tickwire {

class TickHistory;

class Match;
struct SessionIdentity;
struct Frame;

// How long a disconnected player keeps its seat.
inline constexpr Duration kSeatGracePeriod = std::chrono::seconds(30);

// Owns the tick history and the snapshot encoder. Not thread-safe.
//
// A primary's tick: `fill_frame`; simulate; `record_tick`; `write_hints`; send the frame;
// `encode_snapshots`; and `release` whenever a watermark moves. A standby's tick: simulate;
// `record_tick`; `apply_hints`.
class MatchSessions {
 public:
  // Starts as a standby, records the current tick of `match`, and registers with `gateway`. Both
  // must outlive this object. A `replica_id` must never be used for a second MatchSessions, because
  // it is what makes the traffic keys unique.
  MatchSessions(ClientGateway& gateway, const Match& match, ReplicaId replica_id, TimePoint now);
  ~MatchSessions();

  // Call when the match has simulated the whole log. `start_time` is the scheduled time of tick 0.
  // Restarts the session timeouts if this replica was a standby. Call it again if `term` or
  // `start_time` changes.
  void become_primary(Term term, TimePoint start_time, TimePoint now);
  // Stops sending, and drops unreleased snapshots and the inputs and joins that are in no frame.
  void become_standby();
  // Sets the replicas that clients keep a path to, including this one. Cheap if nothing changed.
  void set_replicas(std::span<const ReplicaEndpoint> replicas);

  // Primary: adds the seat changes and the players' inputs and commands to `frame`, whose `tick` is
  // set to the match's next tick. The match must simulate that frame next.
  void fill_frame(Frame& frame, TimePoint now);
  // Call these just before and after every simulated tick, on every replica, with no other match's
  // tick in between. `record_tick` alone, as after loading a checkpoint, discards all baselines.
  void prepare_tick();
  [[nodiscard]] TickHistory& get_history();
  // While the relevance rule lacks results, the final snapshot of a match is not repeated.
  void set_encoding_paused(bool is_paused);
  void record_tick(TimePoint now);
  // Primary: encodes the newest recorded tick for each client that is due, and returns their count.
  // An error is an exception of the relevance rule, and the caller aborts the match.
  Result<std::size_t> encode_snapshots(TimePoint now);
  // Primary: sends the snapshots, input acknowledgements, admissions and disconnects of ticks up to
  // `replicated_tick`, and the events of ticks up to `saved_tick`. Cheap if nothing is new.
  void release(Tick replicated_tick, Tick saved_tick, TimePoint now);

  // Standby: call regularly, so that a promotion does not restart the age of event backlogs.
  void record_saved_tick(Tick saved_tick);

  // Primary: appends what a standby needs to continue each session; about 2 bytes per client.
  void write_hints(Bytes& output) const;
  // Standby: takes hints at any time. Lost, late or invalid hints cost only bytes after a failover.
  void apply_hints(ByteSpan hints);
  // On a standby, updates the sessions from the newest hints before it becomes the primary.
  void assume_hinted_progress();

  // Usually kNever: the ticks drive all periodic work.
  [[nodiscard]] TimePoint get_next_deadline() const;
  void handle_timeout(TimePoint now);

  // Limits each client to `snapshots_per_second`, which is raised to 20 if it is lower.
  void set_snapshot_rate_limit(int snapshots_per_second);
  // Call before a primary's tick. Returns false if that limit leaves it without snapshots.
  bool may_next_tick_have_snapshots(TimePoint now);
  // The custom relevance rule has not run for the newest tick, so no client gets its snapshot.
  void skip_snapshots();

  // For a join that the caller has removed from a frame: its client gets `reason`.
  void refuse_join(const SessionIdentity& identity, DisconnectReason reason);
  // Refuses joins, delivers the events that `release` has reported as saved, and then disconnects
  // each client with `reason`: kMatchEnded, kMatchAborted or kMatchFailed. Works in either role.
  // Afterwards, only the timer functions need to be called.
  void close(DisconnectReason reason, TimePoint now);
  // Refuses joins with `reason`, and leaves it to the other replicas to tell the clients.
  void close_without_notice(DisconnectReason reason);
  // True once every client has confirmed the `close`, or has stopped making progress.
  [[nodiscard]] bool is_closed() const;

  // Standby: returns the share of sessions whose clients have had no new tick for 300 ms and say so
  // to this replica. A client whose join the primary has not received counts as one of them.
  [[nodiscard]] double get_probing_share(TimePoint now) const;
  // Standby: true if this replica has no validated address for some connected client, or has heard
  // no client for longer than their keep-alive interval.
  [[nodiscard]] bool is_missing_clients(TimePoint now) const;
  // A standby reaches a client that reports its replies on time. A primary reaches a
  // client until a report is overdue.
  [[nodiscard]] bool reaches_most_clients(TimePoint now) const;
  // Primary: has no value for a seat without a session.
  [[nodiscard]] std::optional<PlayerLink> describe_link(PlayerIndex player, TimePoint now) const;
  [[nodiscard]] bool has_had_sessions() const;
  [[nodiscard]] std::size_t get_session_count() const;
  [[nodiscard]] std::size_t count_spectator_sessions() const;
  // Returns a sequence number before which every client has acknowledged the events of its
  // audience.
  [[nodiscard]] EventSequence find_acknowledged_end() const;
  // The same, without the clients that have been silent for longer than their keep-alive interval.
  [[nodiscard]] EventSequence find_live_acknowledged_end(TimePoint now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
