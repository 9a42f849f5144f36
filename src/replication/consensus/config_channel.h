// A replica's reads of its match's record, and its proposals for the next one.
#pragma once

#include "replication/consensus/proposer.h"
#include "replication/replica_host.h"

namespace tickwire::replication {

// The replica's revision can be behind its voter's: while it has no initial checkpoint, and while
// a final record is not publishable.
class ConfigChannel {
 public:
  // Both references must outlive the channel.
  ConfigChannel(Voter& voter, ReplicaHost& host, Duration failure_timeout)
      : voter_(voter), host_(host), monitor_(voter, failure_timeout) {}
  ConfigChannel(const ConfigChannel&) = delete;
  ConfigChannel& operator=(const ConfigChannel&) = delete;

  // Takes every message that the voter has handled.
  void handle_message(const VoterMessage& message, TimePoint now);
  // Sends the requests that are due. The voter may have a new record afterwards.
  void update(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Returns whether a quorum has answered within `max_age`, and queries the voters if not. The
  // caller repeats the call for as long as it needs the answer.
  bool poll_quorum(Duration max_age, TimePoint now);
  [[nodiscard]] bool has_answered_since(TimePoint time) const {
    return is_current() && monitor_.get_answer_time() >= time;
  }
  // See Replica::start_quorum_read.
  void start_confirmation(TimePoint now);
  [[nodiscard]] bool is_confirmed_since(TimePoint time) const {
    return is_current() && monitor_.is_confirmed_since(time);
  }
  // True if rule O2 allows the proposal of `ended`.
  [[nodiscard]] bool is_linked() const { return voter_.get_linked_revision() >= revision_; }

  // Requires that no proposal is pending. Sets the attempt id and the fields about voters, and may
  // remove witnesses. Another proposer can complete a rejected proposal, so it stays pending until
  // `set_revision`.
  void propose(MatchConfig proposal, TimePoint now);
  // Returns the pending proposal, or nullptr.
  [[nodiscard]] const MatchConfig* get_proposal() const {
    return proposal_ ? &*proposal_ : nullptr;
  }
  // Reports that the replica has adopted the voter's record.
  void set_revision(Revision revision);

  [[nodiscard]] VoterMonitor& get_monitor() { return monitor_; }

 private:
  [[nodiscard]] bool is_current() const {
    return revision_ == voter_.get_record().revision && !voter_.is_stopped();
  }
  void follow_voter(TimePoint now);
  // Returns the request in `message` if a quorum is known to have accepted it, or nullptr.
  [[nodiscard]] const AcceptRequest* find_decided_request(const VoterMessage& message) const;
  void remove_unresponsive_witnesses(MatchConfig& proposal, TimePoint now) const;
  void announce_decision(const MatchConfig& config, TimePoint now);

  Voter& voter_;
  ReplicaHost& host_;
  VoterMonitor monitor_;
  Revision monitored_revision_ = 0;  // Of `monitor_` and `proposer_`.
  Revision revision_ = 0;            // Of the replica and `proposal_`.
  std::optional<MatchConfig> proposal_;
  std::optional<Proposer> proposer_;
  std::optional<TimePoint> confirmation_start_time_;
};

}  // namespace tickwire::replication
