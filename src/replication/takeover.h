// How a standby that has lost the primary replaces it, or aborts a match that cannot be recovered.
#pragma once

#include "replication/candidate_selection.h"
#include "replication/stream_set.h"

namespace tickwire::replication {

// One attempt, at one revision of the configuration:
//   1. Query the voters, and ask the other standby whether it has lost the primary too. Until it
//      and a quorum have answered nothing is sealed, so a false suspicion costs the match nothing.
//   2. Seal both standbys, and fetch the frames that this one lacks.
//   3. Propose this replica, with a standby that holds the longest log.
// Under rule D4, a standby that does not answer is left out of all three steps.
// The fetched frames join the log only after the proposal has won.
class Takeover {
 public:
  // Both references must outlive the attempt.
  Takeover(ReplicaState& state, StreamSet& learners, TimePoint now);

  void update(const PrimaryMonitor& primary, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return query_time_; }

  // Both require a message of this revision. A query shows that its sender has lost the primary.
  void handle_query(ReplicaId sender, const TakeoverQuery& query);
  void handle_reply(ReplicaId sender, const TakeoverReply& reply, TimePoint now);
  void handle_replica_gone(ReplicaId id);
  void request_abort(AbortRequest request) { abort_request_ = std::move(request); }

  [[nodiscard]] TakeoverBid::Decision get_decision() const { return selection_.get_decision(); }
  // True if this replica has claimed the match or has proposed itself.
  [[nodiscard]] bool is_candidate() const;
  // True if the other standby has a longer log, or has yet to report its log.
  [[nodiscard]] bool may_lack_frames() const;

  // Requires that this replica's proposal has won.
  void append_fetched_frames();

 private:
  // The final state of the other standby's log in this term.
  struct SealedLog {
    LogOffset start_offset = 0;
    LogPosition last_position;
    bool is_diverged = false;
  };

  struct Peer {
    ReplicaEndpoint endpoint;
    // Only an answer is a sign of life, because a standby that receives nothing still sends
    // queries.
    TimePoint answer_time;
    TimePoint unanswered_since = kNever;  // The send time of the first query after that answer.
    bool has_lost_primary = false;
    bool is_terminated = false;
    bool is_game_outdated = false;
    EventSequence first_event = 1;
    std::optional<SealedLog> log;
  };

  // Returns false if `sender` is not the other standby.
  bool record_peer_answer(ReplicaId sender, TimePoint now);
  std::optional<Peer>& get_other_standby() { return peer_ ? peer_ : excluded_peer_; }
  void update_peer_exclusion(TimePoint now);
  [[nodiscard]] bool is_peer_answering(TimePoint now) const;
  [[nodiscard]] bool can_seal(TimePoint now) const;
  void start_sealing(TimePoint now);
  void update_selection(TimePoint now);
  void send_queries(TimePoint now);
  void propose_if_ready(const PrimaryMonitor& primary, TimePoint now);
  [[nodiscard]] const ReplicationStream* prepare_learner(TimePoint now);
  [[nodiscard]] bool has_sealed_all() const;
  [[nodiscard]] Tick get_longest_tick() const;
  [[nodiscard]] bool can_lead() const;
  [[nodiscard]] bool can_peer_lead() const;
  [[nodiscard]] bool is_peer_preferred() const;
  // Returns why the match cannot be recovered, if it cannot.
  [[nodiscard]] std::optional<AbortRequest> find_abort_reason(const PrimaryMonitor& primary,
                                                              TimePoint now) const;
  [[nodiscard]] bool has_play_stopped(const PrimaryMonitor& primary, TimePoint now) const;
  [[nodiscard]] bool is_unreachable(TimePoint message_time, TimePoint now) const;

  ReplicaState& state_;
  StreamSet& learners_;
  std::optional<Peer> peer_;
  std::optional<Peer> excluded_peer_;  // At most one of the two is set.
  CandidateSelection selection_;
  std::optional<AbortRequest> abort_request_;
  TimePoint start_time_;
  TimePoint query_time_;
  TimePoint update_time_;
  LogOffset fetch_end_offset_ = 0;  // Where the answer to the last query ends at most.
  // Since this time, this replica has reached a quorum without interruption. Its own pauses move
  // it.
  TimePoint observation_start_;
  std::optional<FrameLog> fetched_frames_;  // Set once sealing has started.
  std::optional<TimePoint> sealed_all_time_;
  std::optional<TimePoint> learner_deadline_;
};

}  // namespace tickwire::replication
