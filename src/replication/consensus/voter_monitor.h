// What a replica knows about the other voters of its match, and the queries by which it learns it.
#pragma once

#include <algorithm>
#include <vector>

#include "replication/consensus/voter.h"
#include "replication/peer_liveness.h"

namespace tickwire::replication {

// The longest round trip to a witness that works with any failure timeout.
inline constexpr Duration kMaxWitnessRoundTrip = 300ms;

class VoterMonitor {
 public:
  // Another voter of the newest record.
  struct Peer {
    VoterEndpoint endpoint;
    Revision known_revision = 0;
    Revision linked_revision = 0;
    bool is_terminated = false;              // A hint, which no quorum depends on.
    bool is_proven_gone = false;             // See rule P7.
    TimePoint send_time = TimePoint::min();  // Of the last query.
    std::optional<TimePoint> unanswered_since{};
    // Its last answer at the newest revision, and when that was requested.
    std::optional<VoterStatus> status{};
    TimePoint query_time = TimePoint::min();
    std::optional<Duration> round_trip{};  // Of its last answer, and at most kMaxWitnessRoundTrip.
  };

  // `voter` is the replica's own, and must outlive the monitor.
  VoterMonitor(Voter& voter, Duration failure_timeout)
      : voter_(voter), failure_timeout_(failure_timeout) {}

  // Call when the voter has adopted a record.
  void handle_record(TimePoint now);
  void handle_message(const VoterMessage& message, TimePoint now);
  // `successor` is nullptr if it is unknown. See Replica::handle_worker_successor.
  void handle_worker_gone(WorkerId id, const WorkerEndpoint* successor);

  // Queries the voters until a quorum has answered, but for at most a second.
  void start_read(TimePoint now);
  // Prolongs the running read, or else starts one.
  void continue_read(TimePoint now);
  // Makes the next queries of the running read, if any, due at `now`.
  void repeat_read(TimePoint now);
  void update(TimePoint now);
  // Sends the routine queries of a primary, and dismisses removed voters. It has no deadline: call
  // it at least once per heartbeat interval.
  void send_periodic_messages(bool is_releasing, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return read_ ? read_->send_time : kNever; }

  // True if the peers that match `predicate`, and the own voter if `counts_self`, are a quorum.
  template <class Predicate>
  [[nodiscard]] bool has_quorum(bool counts_self, Predicate predicate) const {
    const MatchConfig& config = voter_.get_record().config;
    const bool has_own_vote = counts_self && config.has_member(voter_.get_id());
    std::size_t replica_count = has_own_vote ? 1 : 0;
    std::size_t witness_count = 0;
    for (const Peer& peer : peers_) {
      (config.has_member(peer.endpoint.id) ? replica_count : witness_count) +=
          predicate(peer) ? 1 : 0;
    }
    return config.is_quorum(replica_count, witness_count) ||
           (has_own_vote && peers_.size() == 1 && peers_.front().is_proven_gone);
  }
  // See Replica::is_confirmed_since.
  [[nodiscard]] bool is_confirmed_since(TimePoint time) const;
  // True if a quorum has just answered that it has not heard of a release for `min_age`, and no
  // voter that it has.
  [[nodiscard]] bool is_release_older_than(Duration min_age, TimePoint now) const;

  [[nodiscard]] const std::vector<Peer>& get_peers() const { return peers_; }
  // Returns nullptr unless `id` is another voter of the newest record.
  [[nodiscard]] const Peer* find_peer(VoterId id) const;
  // kOverdue means only that the last query has not been answered yet.
  [[nodiscard]] PeerLiveness get_liveness(VoterId id, TimePoint now) const;
  // When the last read was completed, and the round trip of the answer that completed it.
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_; }
  // Returns when to repeat a request that is sent at `now`, and was first sent at `start_time`.
  // Unless `is_urgent`, that takes more than a round trip.
  [[nodiscard]] TimePoint get_retry_time(TimePoint start_time, TimePoint now,
                                         bool is_urgent = false) const;

 private:
  struct Read {
    TimePoint start_time;
    TimePoint send_time;  // Of the next queries.
    TimePoint end_time;
  };

  struct RemovedVoter {
    VoterEndpoint endpoint;
    TimePoint send_time;  // Of the next dismissal.
    TimePoint end_time;
  };

  void handle_status(Peer& peer, const VoterStatus& status, Revision revision, TimePoint now);
  // Returns whether it has completed the running read.
  bool complete_read(TimePoint now);
  void send_query(Peer& peer, bool is_releasing, TimePoint now);
  [[nodiscard]] TimePoint get_periodic_query_time(const Peer& peer) const;
  void dismiss_removed_voters(TimePoint now);

  Voter& voter_;
  Duration failure_timeout_;
  std::vector<Peer> peers_;
  std::vector<RemovedVoter> removed_voters_;
  TimePoint record_time_;  // When the newest record was adopted.
  std::optional<Read> read_;
  TimePoint answer_time_ = TimePoint::min();
  Duration round_trip_{};
};

}  // namespace tickwire::replication
