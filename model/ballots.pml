// Rules P1 to P9 of docs/replication.md: Voter, Proposer and ConfigChannel.
//
// A request stays in `requests` forever, so it can arrive late, repeatedly or never. Its reply is
// counted at once or lost. A late reply equals a proposer that acts late, which is also possible.

#ifndef STANDBYS
#define STANDBYS 1  // In record 1.
#endif
#ifndef WITNESSES
#define WITNESSES 1  // In record 1.
#endif
#ifndef DECISIONS
#define DECISIONS 1
#endif
#ifndef BALLOTS
#define BALLOTS 3  // In total, from 2 to 4.
#endif
#ifndef CRASHES
#define CRASHES 0  // Only P1 and P7 can tell a crash from a voter that takes no more steps.
#endif

#define LEARNER (1 + STANDBYS + WITNESSES)
#define VOTER_COUNT (LEARNER + 1)
#include "voter_sets.pml"

typedef Record {
  byte proposer;  // Stands for attempt_id.
  byte primary;
  byte replicas;
  byte witnesses
}
typedef Request {
  byte revision;  // 0 in an unused slot.
  byte ballot;
  byte proposer;
  byte value = NONE  // The replica whose proposal it is, or NONE while the ballot is prepared.
}
typedef Voter {
  byte revision = 1;
  byte promised_ballot;
  byte accepted_ballot;
  byte accepted_value;
  // Its Proposer.
  byte slot = NONE;
  byte replied;
  byte value_ballot;
  byte value
}

Record records[DECISIONS + 2];
Record proposals[(DECISIONS + 1) * VOTER_COUNT];
Request requests[BALLOTS];
Voter voters[VOTER_COUNT];
byte request_count;
byte gone;
byte crash_count;
hidden byte loop_index, clean_voters, handled_slot;

#define own voters[_pid]
#define learner voters[LEARNER]
#define current records[own.revision]
#define PROPOSAL(revision, replica) proposals[(revision) * VOTER_COUNT + (replica)]
#define VOTERS(record) (record.replicas | record.witnesses)
#define IS_LIVE (records[1].replicas != 0 && !HAS(gone, _pid))
#define MAY_PROPOSE (IS_LIVE && own.revision <= DECISIONS && HAS(current.replicas, _pid))
#define HAS_PROPOSAL (PROPOSAL(own.revision, _pid).replicas != 0)
#define GET_ROUND(ballot) ((ballot) / 8)

#ifdef OMIT_P4_UNIQUE_BALLOT
#define MAKE_BALLOT(round) ((round) * 8 + 1)
#else
#define MAKE_BALLOT(round) ((round) * 8 + 1 + _pid)
#endif

#ifdef OMIT_P6_MAJORITY
#define IS_MAJORITY(record, set) (2 * COUNT(set & VOTERS(record)) >= COUNT(VOTERS(record)))
#else
#define IS_MAJORITY(record, set) (2 * COUNT(set & VOTERS(record)) > COUNT(VOTERS(record)))
#endif
#ifdef OMIT_P6_ALL_REPLICAS
#define HAS_ALL_REPLICAS(record, set) (2 * COUNT(set & record.replicas) > COUNT(record.replicas))
#else
#define HAS_ALL_REPLICAS(record, set) ((set & record.replicas) == record.replicas)
#endif
#ifdef OMIT_P7_PROOF
#define PROVEN_GONE 255
#else
#define PROVEN_GONE gone
#endif
#ifdef OMIT_P7_TWO_VOTERS
#define HAS_TWO_VOTERS(record) true
#else
#define HAS_TWO_VOTERS(record) (COUNT(VOTERS(record)) == 2)
#endif
// VoterMonitor::has_quorum of `replica`.
#define IS_QUORUM(record, set, replica) \
  (HAS_ALL_REPLICAS(record, set) || ((set & record.replicas) && IS_MAJORITY(record, set)) || \
   (HAS(set, replica) && HAS_TWO_VOTERS(record) && (VOTERS(record) & ~BIT(replica) & PROVEN_GONE)))
#ifdef OMIT_P6_CURRENT_VOTERS
#define HAS_QUORUM IS_QUORUM(PROPOSAL(own.revision, _pid), own.replied, _pid)
#else
#define HAS_QUORUM IS_QUORUM(current, own.replied, _pid)
#endif

inline clear_ballots() {
  own.promised_ballot = 0; own.accepted_ballot = 0; own.accepted_value = 0;
  own.slot = NONE; own.replied = 0; own.value_ballot = 0; own.value = 0
}

inline adopt_record(new_revision) {
  own.revision = new_revision;
  clear_ballots()
}

inline propose(new_primary, new_replicas) {
  PROPOSAL(own.revision, _pid).primary = new_primary;
  PROPOSAL(own.revision, _pid).replicas = new_replicas;
  own.value = _pid
}

// No quorum read at the old revision may succeed after a decision.
inline check_quorum_reads() {
  clean_voters = 0;
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    clean_voters = clean_voters | (!HAS(gone, loop_index) && voters[loop_index].revision <= own.revision &&
        (voters[loop_index].revision < own.revision || voters[loop_index].accepted_ballot == 0)) << loop_index
  }
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    CHECK(quorum_read, !HAS(current.replicas, loop_index) || !IS_QUORUM(current, clean_voters, loop_index))
  }
}

inline decide(decided_value) {
  if
  :: records[own.revision + 1].replicas == 0 ->
    records[own.revision + 1].proposer = decided_value;
    records[own.revision + 1].primary = PROPOSAL(own.revision, decided_value).primary;
    records[own.revision + 1].replicas = PROPOSAL(own.revision, decided_value).replicas;
    records[own.revision + 1].witnesses = current.witnesses
  :: else -> CHECK(agreement, records[own.revision + 1].proposer == decided_value)
  fi;
#ifdef READS
  check_quorum_reads();
#endif
  adopt_record(own.revision + 1)
}

// The request that is being handled.
#define request requests[handled_slot]
#define sender voters[request.proposer]

#ifdef OMIT_P4_REPLY_BALLOT
#define IS_AWAITED (sender.slot != NONE && sender.revision == request.revision)
#else
#define IS_AWAITED (sender.slot == handled_slot)
#endif
#ifdef OMIT_P4_REPLY_PHASE
#define IS_PREPARING true
#else
#define IS_PREPARING (requests[sender.slot].value == NONE)
#endif
#if defined(OMIT_P5_ADOPT_VALUE)
#define REPLACES_VALUE false
#elif defined(OMIT_P5_HIGHEST_VALUE)
#define REPLACES_VALUE (own.accepted_ballot > 0)
#else
#define REPLACES_VALUE (own.accepted_ballot > sender.value_ballot)
#endif

inline handle_prepare(request_slot, is_reply_delivered) {
  handled_slot = request_slot;
  own.promised_ballot = request.ballot;
  if
  :: is_reply_delivered && IS_AWAITED && IS_PREPARING ->
    sender.replied = sender.replied | BIT(_pid);
    if
    :: REPLACES_VALUE && requests[sender.slot].value == NONE ->
      sender.value_ballot = own.accepted_ballot; sender.value = own.accepted_value
    :: else
    fi
  :: else
  fi
}

inline handle_accept(request_slot, is_reply_delivered) {
  handled_slot = request_slot;
#ifndef OMIT_P3_ACCEPT_PROMISES
  own.promised_ballot = request.ballot;
#endif
  own.accepted_ballot = request.ballot;
  own.accepted_value = request.value;
  if
  :: is_reply_delivered && IS_AWAITED && requests[sender.slot].value != NONE ->
    sender.replied = sender.replied | BIT(_pid)
  :: else
  fi
}

inline add_request(round) {
  own.slot = request_count;
  request_count++;
  own.replied = 0;
  requests[own.slot].revision = own.revision;
  requests[own.slot].ballot = MAKE_BALLOT(round);
  requests[own.slot].proposer = _pid
}

inline start_accept_phase() {
  own.replied = 0;
  requests[own.slot].value = own.value;
#ifndef OMIT_P4_OWN_VOTER_FIRST
  handle_accept(own.slot, true)
#endif
}

#ifdef OMIT_P2_REVISION
#define IS_AT_REVISION(s) (requests[s].revision != 0 && own.revision >= requests[s].revision)
#else
#define IS_AT_REVISION(s) (requests[s].revision != 0 && own.revision == requests[s].revision)
#endif
#ifdef OMIT_P3_PROMISE
#define IS_ALLOWED(s) true
#else
#define IS_ALLOWED(s) (requests[s].ballot >= own.promised_ballot)
#endif
#define MAY_HANDLE(s) (IS_LIVE && requests[s].proposer != _pid && \
                       IS_AT_REVISION(s) && IS_ALLOWED(s) && IS_ADDRESSED(s))
#ifdef OMIT_P6_CURRENT_VOTERS
#define IS_ADDRESSED(s) true
#else
#define IS_ADDRESSED(s) HAS(VOTERS(records[requests[s].revision]), _pid)
#endif
#ifdef OMIT_P8_PRIMARY
#define OWNS_ROUND_ZERO true
#else
#define OWNS_ROUND_ZERO (current.primary == _pid)
#endif
#ifdef OMIT_P9_QUORUM
#define COMPLETES_QUORUM true
#else
#define COMPLETES_QUORUM IS_QUORUM(current, (BIT(_pid) | BIT(request.proposer)), _pid)
#endif

inline receive_accept(accept_slot, is_delivered) {
  handle_accept(accept_slot, is_delivered);
  if
  :: MAY_PROPOSE && PROPOSAL(own.revision, request.value).primary == _pid && COMPLETES_QUORUM ->
    decide(request.value)  // Rule P9.
  :: else
  fi
}

#define RECEIVE(s) \
  :: d_step { MAY_HANDLE(s) && GET_ROUND(requests[s].ballot) > 0 -> handle_prepare(s, true) } \
  :: d_step { MAY_HANDLE(s) && GET_ROUND(requests[s].ballot) > 0 -> handle_prepare(s, false) } \
  :: d_step { MAY_HANDLE(s) && requests[s].value != NONE -> receive_accept(s, true) } \
  :: d_step { MAY_HANDLE(s) && requests[s].value != NONE -> receive_accept(s, false) }
#define MAY_START (MAY_PROPOSE && request_count < BALLOTS)

inline start_prepare_phase(round) {
  add_request(round);
  handle_prepare(own.slot, true)
}

active [VOTER_COUNT] proctype run_voter() {
  do
  :: d_step { records[1].replicas == 0 ->
       records[1].replicas = BIT(1 + STANDBYS) - 1;
       records[1].witnesses = BIT(LEARNER) - BIT(1 + STANDBYS) }
  // A takeover, a handover, and the replacement of the standbys by a learner.
  :: d_step { MAY_START && !HAS_PROPOSAL && current.primary != _pid ->
       propose(_pid, current.replicas & ~BIT(current.primary)) }
  :: d_step { MAY_START && !HAS_PROPOSAL && current.primary == _pid && COUNT(current.replicas) > 1 ->
       propose(GET_FIRST(current.replicas & ~BIT(_pid)), current.replicas) }
  :: d_step { MAY_START && !HAS_PROPOSAL && current.primary == _pid ->
       propose(_pid, BIT(_pid) | BIT(LEARNER)) }
  // Rule P8.
  :: d_step { MAY_START && HAS_PROPOSAL && OWNS_ROUND_ZERO && own.promised_ballot == 0 ->
       add_request(0); start_accept_phase() }
  // A rejection can raise the round beyond the own voter's.
  :: d_step { MAY_START && HAS_PROPOSAL -> start_prepare_phase(GET_ROUND(own.promised_ballot) + 1) }
  :: d_step { MAY_START && HAS_PROPOSAL && own.slot != NONE ->
       start_prepare_phase(GET_ROUND(own.promised_ballot) + 2) }
  :: d_step { IS_LIVE && own.slot != NONE && requests[own.slot].value == NONE && HAS_QUORUM &&
#ifndef OMIT_P4_OWN_VOTER_FIRST
              IS_ALLOWED(own.slot) &&
#endif
              true -> start_accept_phase() }
  :: d_step { IS_LIVE && own.slot != NONE && requests[own.slot].value != NONE && HAS_QUORUM ->
       decide(requests[own.slot].value) }
  // Rule P9 for a learner, which collects the voters' answers about one ballot.
  :: d_step { IS_LIVE && own.accepted_ballot > 0 && learner.revision == own.revision &&
              HAS(PROPOSAL(own.revision, own.accepted_value).replicas & ~VOTERS(current), LEARNER) ->
       learner.replied = (learner.value_ballot == own.accepted_ballot -> learner.replied : 0) | BIT(_pid);
       learner.value_ballot = own.accepted_ballot;
       learner.value = own.accepted_value }
  :: d_step { _pid == LEARNER && !HAS(VOTERS(current), LEARNER) && own.replied != 0 &&
              IS_QUORUM(current, (own.replied | BIT(own.value_ballot % 8 - 1)), LEARNER) -> decide(own.value) }
  RECEIVE(0)
  RECEIVE(1)
#if BALLOTS > 2
  RECEIVE(2)
#endif
#if BALLOTS > 3
  RECEIVE(3)
#endif
  :: d_step { IS_LIVE && own.revision < DECISIONS && records[own.revision + 1].replicas != 0 ->
       adopt_record(own.revision + 1) }
  :: d_step { IS_LIVE && crash_count < CRASHES && _pid != LEARNER ->
       crash_count++;
#ifndef OMIT_P1_NEW_ID
       gone = gone | BIT(_pid);
#endif
       clear_ballots() }
  od
}
