// Rules D1 to D4 of docs/replication.md: frames, takeover, reconfiguration and handover.
//
// ballots.pml shows that one proposal is decided per revision, so a decision is one step here.
// Frames arrive late or never. A log is a byte, with the term of each of two ticks in four bits.

#ifndef STANDBYS
#define STANDBYS 2  // In record 1.
#endif
#ifndef DECISIONS
#define DECISIONS 2
#endif
#ifndef TICKS
#define TICKS 1  // 1 or 2.
#endif

#ifndef TOLERANCE
#define TOLERANCE 1  // The match's failure_tolerance.
#endif

#define LEARNER (1 + STANDBYS)
#define REPLICA_COUNT (LEARNER + 1)
#define MAX_TERM (DECISIONS + 1)
#include "voter_sets.pml"

#define LENGTH(log) (((log) > 0) + ((log) > 15))
#define REACHES(log, length) ((log) >= BIT(4 * (length)) / 16)
#define PREFIX(log, length) ((log) & (BIT(4 * (length)) - 1))
#define IS_PREFIX(a, b) ((a) == PREFIX(b, LENGTH(a)))

typedef Record {
  byte term;  // 0 if there is no such record or proposal.
  byte primary;
  byte standbys;
  byte min_tick
}
typedef Replica {
  byte revision;
  byte log;
  byte sealed_term;
  byte replicated_tick;
  byte fetched_log;  // Of its takeover.
  Record proposal
}

Record records[DECISIONS + 2];
Replica replicas[REPLICA_COUNT];
byte newest_revision;
byte seeder = NONE;  // The replica that may list the learner. REPLICA_COUNT once none may.
byte started_terms;
byte term_logs[MAX_TERM + 1];  // The log of each term's primary.
byte acknowledgers[(MAX_TERM + 1) * 4];  // A set for each term and tick.
byte released_logs[MAX_TERM + 1];
hidden byte loop_index, tick, previous_term, standbys_to_list;

#define own replicas[_pid]
#define current records[own.revision]
#define peer replicas[COUNT(PEERS - 1)]  // PEERS has at most one element.
#define PEERS (current.standbys & ~BIT(_pid))
#define MEMBERS(record) (record.standbys | BIT(record.primary))
#define IS_LIVE (own.revision != 0)
#define IS_PRIMARY (IS_LIVE && current.primary == _pid)
#define IS_STANDBY (IS_LIVE && HAS(current.standbys, _pid))
#define IS_SEALED(replica) (replica.sealed_term >= current.term)
#define MAY_PROPOSE (own.proposal.term == 0 && own.revision <= DECISIONS)
#define HAS_LEARNER (seeder == _pid)
#define ACKNOWLEDGERS(t) acknowledgers[current.term * 4 + (t)]
#define HAS_ACK(set, t) (ACKNOWLEDGERS(t) & (set))

// The old primary is a standby of its handover, and has every tick.
#define HAS_ALL_ACKS(set, t) (((ACKNOWLEDGERS(t) | BIT(_pid)) & (set)) == (set) && HAS_ACK(set | current.standbys, t))
#if TOLERANCE == 2 && !defined(OMIT_D4_LISTED_ACKS)
#define HAS_REQUIRED_ACKS(set, t) HAS_ALL_ACKS(set, t)
#else
#define HAS_REQUIRED_ACKS(set, t) HAS_ACK(set, t)
#endif
#ifdef OMIT_D1_JOINT_ACK
#define HAS_PROPOSED_ACK(t) true
#elif TOLERANCE == 2 && !defined(OMIT_D4_PROPOSED_ACKS)
#define HAS_PROPOSED_ACK(t) (own.proposal.term == 0 || HAS_ALL_ACKS(own.proposal.standbys, t))
#else
#define HAS_PROPOSED_ACK(t) (own.proposal.term == 0 || HAS_ACK(own.proposal.standbys, t))
#endif
#ifdef OMIT_D4_UNLIST_PEER
#define RETAINED_PEERS PEERS
#else
#define RETAINED_PEERS 0
#endif
#ifdef OMIT_D1_LISTED_ACK
#define HAS_LISTED_ACK(t) HAS_ACK((own.proposal.term -> own.proposal.standbys : current.standbys), t)
#else
#define HAS_LISTED_ACK(t) HAS_REQUIRED_ACKS(current.standbys, t)
#endif
#ifdef OMIT_D2_REFUSE_FRAMES
#define ACCEPTS_FRAMES true
#else
#define ACCEPTS_FRAMES (!IS_SEALED(own))
#endif
#if defined(OMIT_D2_SEAL_ALL)
#define HAS_SEALED_PEER true
#elif defined(OMIT_D2_SAME_REVISION)
#define HAS_SEALED_PEER (peer.sealed_term > 0)
#else
#define HAS_SEALED_PEER (IS_SEALED(peer) && peer.revision == own.revision)
#endif
#ifdef OMIT_D2_MIN_TICK
#define MIN_TICK 0
#else
#define MIN_TICK current.min_tick
#endif
#ifdef OMIT_D3_STOP_TICKS
#define IS_HANDING_OVER false
#else
#define IS_HANDING_OVER (own.proposal.term != 0 && own.proposal.primary != _pid)
#endif
#define LONGEST_LOG (PEERS && peer.log > own.log -> peer.log : own.log)

inline propose(term_increment, new_primary, new_standbys, new_min_tick) {
  own.proposal.term = current.term + term_increment;
  own.proposal.primary = new_primary;
  own.proposal.standbys = new_standbys;
  own.proposal.min_tick = new_min_tick
}

inline clear_proposal() {
  own.proposal.term = 0; own.proposal.primary = 0;
  own.proposal.standbys = 0; own.proposal.min_tick = 0
}

// With an increment of 1, the primary re-elects itself.
inline propose_standbys(increment) {
  tick = MAX(current.min_tick, own.replicated_tick);
  propose(increment, _pid, standbys_to_list, tick)
}

inline propose_takeover() {
  tick = LENGTH(own.fetched_log);
  propose(1, _pid, standbys_to_list, tick)
}

// Each term's log has the ticks that earlier terms have released.
inline check_released_ticks() {
  for (loop_index : 1 .. MAX_TERM) {
    for (tick : 1 .. loop_index) {
      CHECK(released_tick, !HAS(started_terms, loop_index) || IS_PREFIX(released_logs[tick], term_logs[loop_index]))
    }
  }
}

inline adopt_record(new_revision) {
  previous_term = current.term;
  own.revision = new_revision;
  own.sealed_term = MAX(own.sealed_term, current.term - 1);
  if
  :: current.primary == _pid && current.term != previous_term ->
    own.log = (own.proposal.term == current.term && own.fetched_log -> own.fetched_log : own.log);
    term_logs[current.term] = own.log;
    started_terms = started_terms | BIT(current.term);
    check_released_ticks()
  :: else
  fi;
  seeder = (seeder == _pid && (current.primary != _pid || HAS(MEMBERS(current), LEARNER)) -> REPLICA_COUNT : seeder);
  own.fetched_log = 0;
  clear_proposal()
}

#define PROPOSE_STANDBYS(set) \
  :: d_step { IS_PRIMARY && MAY_PROPOSE && (set) != 0 && (set) != current.standbys -> \
       standbys_to_list = set; propose_standbys(0) } \
  :: d_step { IS_PRIMARY && MAY_PROPOSE && (set) != 0 -> standbys_to_list = set; propose_standbys(1) }
#define FIRST_STANDBY (current.standbys & -current.standbys)
#define OTHER_STANDBY (current.standbys & ~FIRST_STANDBY)
#define OWN_LEARNER (HAS_LEARNER << LEARNER)
#define HAND_OVER(set) \
  :: d_step { IS_PRIMARY && MAY_PROPOSE && (set) != 0 && (own.log == 0 || HAS_ACK(set, LENGTH(own.log))) -> \
       loop_index = GET_FIRST(set); standbys_to_list = current.standbys & ~(set) | BIT(_pid); \
       tick = LENGTH(own.log); propose(1, loop_index, standbys_to_list, tick) }

active [REPLICA_COUNT] proctype run_replica() {
  do
  :: d_step { newest_revision == 0 ->
       newest_revision = 1;
       records[1].term = 1;
       records[1].standbys = BIT(LEARNER) - 2;
       started_terms = BIT(1);
       for (loop_index : 0 .. LEARNER - 1) { replicas[loop_index].revision = 1 }; skip }
  :: d_step { IS_PRIMARY && LENGTH(own.log) < TICKS && !IS_HANDING_OVER ->
       own.log = own.log | current.term << 4 * LENGTH(own.log);
       term_logs[current.term] = own.log }
  // A standby or a learner acknowledges its log, after it has received one more frame or none.
  :: d_step { IS_LIVE && current.primary != _pid && ACCEPTS_FRAMES && HAS(started_terms, current.term) &&
              (IS_STANDBY || (_pid == LEARNER && seeder == current.primary)) ->
       CHECK(standby_prefix, IS_PREFIX(own.log, term_logs[current.term]));
       tick = LENGTH(own.log);
       tick = tick + (tick == 0 || HAS(ACKNOWLEDGERS(tick), _pid));
       own.log = PREFIX(term_logs[current.term], tick);
       for (tick : 1 .. LENGTH(own.log)) { ACKNOWLEDGERS(tick) = ACKNOWLEDGERS(tick) | BIT(_pid) }; skip }
  :: d_step { IS_PRIMARY && HAS_LISTED_ACK(own.replicated_tick + 1) &&
              HAS_PROPOSED_ACK(own.replicated_tick + 1) ->
       own.replicated_tick++;
       released_logs[current.term] = PREFIX(own.log, own.replicated_tick);
       check_released_ticks(); skip }
  :: d_step { (IS_PRIMARY || (IS_STANDBY && IS_SEALED(own))) && seeder == NONE ->
       seeder = _pid;
       replicas[LEARNER].revision = own.revision;
       replicas[LEARNER].sealed_term = (IS_PRIMARY -> 0 : current.term);
       replicas[LEARNER].log = own.log }
  PROPOSE_STANDBYS(current.standbys)
  PROPOSE_STANDBYS(FIRST_STANDBY | OWN_LEARNER)
  PROPOSE_STANDBYS(OTHER_STANDBY | OWN_LEARNER)
  PROPOSE_STANDBYS(OWN_LEARNER)
  HAND_OVER(FIRST_STANDBY)
  HAND_OVER(OTHER_STANDBY)
  :: d_step { IS_STANDBY && !IS_SEALED(own) && own.revision <= DECISIONS -> own.sealed_term = current.term }
  :: d_step { IS_STANDBY && IS_SEALED(own) && MAY_PROPOSE && (PEERS || HAS_LEARNER) &&
              (!PEERS || HAS_SEALED_PEER) && REACHES(LONGEST_LOG, MIN_TICK) ->
       own.fetched_log = LONGEST_LOG; standbys_to_list = PEERS | OWN_LEARNER; propose_takeover() }
#if TOLERANCE == 2
  // A takeover without the other standby, whose log may be longer. It needs no learner here, so
  // that the only learner can make one.
  :: d_step { IS_STANDBY && IS_SEALED(own) && MAY_PROPOSE && PEERS && REACHES(own.log, MIN_TICK) ->
       own.fetched_log = own.log; standbys_to_list = RETAINED_PEERS | OWN_LEARNER; propose_takeover() }
#endif
  // Another proposer can complete the proposal of a replica that has crashed or been rejected.
  :: d_step { own.proposal.term != 0 && own.revision == newest_revision ->
       newest_revision++;
       records[newest_revision].term = own.proposal.term;
       records[newest_revision].primary = own.proposal.primary;
       records[newest_revision].standbys = own.proposal.standbys;
       records[newest_revision].min_tick = own.proposal.min_tick;
#ifdef OMIT_D1_KEEP_PENDING
       if
       :: IS_PRIMARY -> clear_proposal()
       :: else
       fi
#endif
     }
  :: d_step { IS_LIVE && own.revision < newest_revision -> adopt_record(own.revision + 1) }
  :: d_step { IS_LIVE && own.revision + 1 < newest_revision -> adopt_record(newest_revision) }
  od
}
