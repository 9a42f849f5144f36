// The ballots of one replica for one revision: single-decree Paxos.
#pragma once

#include <set>

#include "common/entropy.h"
#include "replication/consensus/voter_monitor.h"

namespace tickwire::replication {

// Must be destroyed when the voter adopts another record. All references must outlive it.
class Proposer {
 public:
  Proposer(Voter& voter, const VoterMonitor& monitor, EntropySource& entropy, MatchConfig proposal,
           TimePoint now);

  void handle_message(const VoterMessage& message, TimePoint now);
  // Returns the decided value, which may be another replica's proposal, or nullptr.
  const MatchConfig* poll_decision(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return send_time_; }

 private:
  enum class Phase : std::uint8_t { kBackoff, kPrepare, kAccept };

  void start_phase(Phase phase, TimePoint now);
  void start_accept_phase(TimePoint now);
  void handle_reply(VoterId sender, const VoterMessageBody& reply, TimePoint now);
  void start_backoff(TimePoint now);
  void send_requests(TimePoint now);
  [[nodiscard]] bool has_quorum() const;

  Voter& voter_;
  const VoterMonitor& monitor_;
  EntropySource& entropy_;
  // The own proposal, until a promise reports an accepted value with a ballot above
  // `value_ballot_`.
  MatchConfig value_;
  Ballot value_ballot_;
  Ballot ballot_;
  std::uint64_t highest_round_ = 0;  // Of all rejections.
  int rejection_count_ = 0;
  Phase phase_ = Phase::kBackoff;
  std::set<VoterId> replied_ids_;  // In this phase of `ballot_`.
  TimePoint phase_start_time_;
  TimePoint send_time_;  // Of the next requests.
};

}  // namespace tickwire::replication
