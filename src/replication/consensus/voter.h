// The acceptor of one replica or witness. See docs/replication.md.
#pragma once

#include <string>

#include "replication/consensus/voter_messages.h"

namespace tickwire {

// How long a voter that is not listed keeps answering, unless it is dismissed.
inline constexpr Duration kDismissalTimeout = 10s;

// The first and the last revision whose records are known to list a voter, or 0.
struct ListedRevisions {
  Revision first = 0;
  Revision last = 0;

  TICKWIRE_FIELDS(first, last)
};

class Voter;

// Implemented by the owner of a worker's voters. No function blocks, destroys a Voter, or calls a
// function of one that is not const.
class VoterHost {
 public:
  virtual ~VoterHost() = default;

  // Sends `message` to Voter::handle_message of `message.receiver`. It may be lost, duplicated or
  // reordered. Only `id` and `peer_address` of `destination` are set in every call.
  virtual void send_voter_message(const WorkerEndpoint& destination,
                                  const VoterMessage& message) = 0;
  // Appends the record that `voter` has just adopted to the journal, and calls
  // Voter::set_durable_revision after the fsync.
  virtual void store_record(const Voter& voter) = 0;
};

// The replica of a voter, which registers itself.
class VoterListener {
 public:
  virtual ~VoterListener() = default;

  // The voter's record, durable revision or stopped state may have changed. `message` is what the
  // voter has just handled, or nullptr.
  virtual void handle_voter_update(const VoterMessage* message, TimePoint now) = 0;
};

// Ballots are only in memory, so only `restore` may give an id to a second Voter. Destroying one
// counts as its crash, and is always safe once its Replica is destroyed. Performs no I/O and reads
// no clock. Not thread-safe.
//
// A call that is not const may drive the voter's Replica, which then calls
// ReplicaHost::schedule_poll.
class Voter {
 public:
  // Starts at revision 0. `host` must outlive the voter.
  Voter(std::string match_id, Incarnation incarnation, VoterId id, VoterHost& host, TimePoint now);
  Voter(const Voter&) = delete;
  Voter& operator=(const Voter&) = delete;

  // Continues a voter of an earlier run from its journal entry, which must not have been stopped.
  // It never votes, but stores later records, and so can link them (rule O2). Call it first.
  void restore(const MatchRecord& record, ListedRevisions listed_revisions);

  // Answers a request, or passes a reply to the replica. `sender` is the authenticated worker, of
  // which only `id` and `peer_address` are read. Ignores a message of another incarnation.
  void handle_message(const WorkerEndpoint& sender, const VoterMessage& message, TimePoint now);
  // Requires that `record` is decided. Ignores it unless it is newer and of this incarnation.
  void adopt_record(const MatchRecord& record, TimePoint now);
  // The same for a record that someone has published, and that so needs no further fsync.
  void adopt_published_record(const MatchRecord& record, TimePoint now);
  // Answers VoterHost::store_record.
  void set_durable_revision(Revision revision, TimePoint now);
  // If the voter has been removed or restored, passes its linked revision to the replicas, whose
  // queries no longer reach it. Call it periodically, since the messages may be lost.
  void announce_link(TimePoint now);
  // Suspends kDismissalTimeout until the next record. An accepted value may list a new witness, and
  // be decided much later.
  void await_next_record() { dismissal_time_ = kNever; }
  // Asks the primary to replace this witness.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  // Freezes the record for outcome recovery: the replica is discarded, and requests get VoterGone.
  // Does nothing if the record is final, since that cannot change either. The record may be
  // reported once it is on disk, together with the stop if the owner restores voters.
  void stop(TimePoint now);

  // For the replica; none of these calls it back. `listener` may be nullptr.
  void set_listener(VoterListener* listener) { listener_ = listener; }
  void store_if_newer(const MatchConfig& config, Revision revision, TimePoint now);
  void set_publishable_revision(Revision revision) {
    publishable_revision_ = std::max(publishable_revision_, revision);
  }
  void dismiss(TimePoint now) { dismissal_time_ = now; }
  void record_release(TimePoint time) { release_time_ = std::max(release_time_, time); }
  // Both return the reply to a request at the voter's own revision.
  VoterMessageBody handle_prepare(const PrepareRequest& request);
  VoterMessageBody handle_accept(const AcceptRequest& request);
  // Attaches the record if it is newer than `known_revision`, the destination's.
  void send(const VoterEndpoint& destination, VoterMessageBody body, Revision known_revision);

  [[nodiscard]] const std::string& get_match_id() const { return match_id_; }
  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  [[nodiscard]] VoterId get_id() const { return id_; }
  // The newest decided record that the voter knows. See is_publishable.
  [[nodiscard]] const MatchRecord& get_record() const { return record_; }
  [[nodiscard]] Revision get_durable_revision() const { return durable_revision_; }
  // Rule O2: each earlier revision has a voter with a later record on disk. Every message carries
  // it, so that it outlives those voters. It may exceed the revision of this voter's record.
  [[nodiscard]] Revision get_linked_revision() const { return linked_revision_; }
  [[nodiscard]] ListedRevisions get_listed_revisions() const { return listed_revisions_; }
  [[nodiscard]] Ballot get_promised_ballot() const { return promised_ballot_; }
  [[nodiscard]] Ballot get_accepted_ballot() const { return accepted_ballot_; }
  [[nodiscard]] bool has_accepted_value() const { return accepted_value_.has_value(); }
  [[nodiscard]] VoterStatus get_status(TimePoint now) const;
  // When the voter last had a request from another voter, or else when it was constructed.
  [[nodiscard]] TimePoint get_request_time() const { return request_time_; }
  // False while the record is final, and no listed voter is known to have fsynced it. It
  // must not reach a client, the backend, an archive file or the store until then.
  [[nodiscard]] bool is_publishable() const;
  [[nodiscard]] bool is_listed() const { return record_.config.find_voter(id_) != nullptr; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] bool is_restored() const { return is_restored_; }
  [[nodiscard]] bool can_vote() const { return !is_stopped_ && !is_restored_; }
  // True if the voter has been removed, and no listed voter has confirmed that its last revision is
  // linked.
  [[nodiscard]] bool may_supply_link() const;
  // True if the owner should destroy the voter once its Replica, if any, is destroyed: it is not
  // listed, has been dismissed or has waited 10 s for that, and no link depends on it. The owner
  // decides when to release a listed voter.
  [[nodiscard]] bool is_dismissed(TimePoint now) const;

 private:
  void answer_request(const VoterEndpoint& sender, const VoterMessage& request, TimePoint now);
  void raise_linked_revision(Revision revision);
  void notify_listener(const VoterMessage* message, TimePoint now);

  std::string match_id_;
  Incarnation incarnation_;
  VoterId id_;
  VoterHost& host_;
  VoterListener* listener_ = nullptr;

  MatchRecord record_;
  Revision durable_revision_ = 0;
  Revision linked_revision_ = 0;
  Revision confirmed_link_ = 0;  // The highest linked revision that another listed voter has had.
  ListedRevisions listed_revisions_;
  Revision publishable_revision_ = 0;  // As another voter has reported.
  // For the record after `record_`.
  Ballot promised_ballot_;
  Ballot accepted_ballot_;
  std::optional<MatchConfig> accepted_value_;

  TimePoint release_time_;
  TimePoint request_time_;
  TimePoint dismissal_time_;     // Applies while the voter is not listed.
  TimePoint sync_time_;          // Of the last fsync of a record.
  TimePoint announcement_time_;  // The earliest for `announce_link`.
  bool is_draining_ = false;
  bool is_restored_ = false;
  bool is_stopped_ = false;
};

}  // namespace tickwire
