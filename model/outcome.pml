// Rules O1 to O7 of docs/replication.md: the voters' disks, the end, and outcome recovery.
//
// The model allows more than the code does. A decision is one step and needs no quorum, any voter
// can learn any decided record, and a linked revision reaches all voters at once. It has no ballots,
// so a restored voter counts as live.

#ifndef VOTER_COUNT
#define VOTER_COUNT 3  // Of all records together, from 2 to 4.
#endif
#ifndef DECISIONS
#define DECISIONS 3
#endif
#ifndef DISK_FAULTS
#define DISK_FAULTS 0  // Wiped disks and corrupt entries.
#endif

#include "voter_sets.pml"

// `stopping` is stopped only in memory, and `stopped` also on disk. `missing` has no entry.
mtype = { running, ended, aborted, live, stopping, stopped, missing };

typedef Voter {
  mtype state = live;
  byte revision;
  byte last_listed_revision;
  byte disk_revision = NONE;  // NONE without an entry.
  byte disk_last_listed_revision;
  bool has_id_range = true;   // The disk has the VoterIdRange of the voter's worker.
  bool is_id_counted          // That range counts the voter's id as used.
}

Voter voters[VOTER_COUNT];
byte listed_voters[DECISIONS + 2];
byte first_revisions[VOTER_COUNT];
mtype phases[DECISIONS + 2] = running;
byte newest_revision;
byte linked_revision = 1;
mtype outcome = running;  // As published.
bool has_synced_outcome;  // Some disk has had a final record.
byte disk_fault_count;
hidden byte loop_index;

#define own voters[_pid]
#define newest_voters listed_voters[newest_revision]

inline publish_outcome(phase) {
  CHECK(single_outcome, outcome == running || outcome == phase);
  CHECK(durable_outcome, has_synced_outcome);
  outcome = phase
}

inline lose_entry() {
  own.state = missing; own.revision = 0; own.last_listed_revision = 0;
  own.disk_revision = NONE; own.disk_last_listed_revision = 0
}

inline decide_record(voter_set, phase) {
  listed_voters[newest_revision + 1] = voter_set;
  newest_revision++;
  phases[newest_revision] = phase;
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    first_revisions[loop_index] = (HAS(newest_voters, loop_index) && !HAS(listed_voters[newest_revision - 1], loop_index)
                              -> newest_revision : first_revisions[loop_index])
  }
  skip  // A d_step cannot end with a loop.
}

#ifdef OMIT_O1_FINAL_IS_LAST
#define MAY_DECIDE (newest_revision > 0 && newest_revision <= DECISIONS)
#else
#define MAY_DECIDE (newest_revision > 0 && newest_revision <= DECISIONS && phases[newest_revision] == running)
#endif
#ifdef OMIT_O1_SAME_VOTERS
#define FINAL_VOTERS (newest_voters | BIT(_pid))
#else
#define FINAL_VOTERS newest_voters
#endif
#ifdef OMIT_O2_LINK
#define IS_LINKED true
#else
#define IS_LINKED (linked_revision >= newest_revision)
#endif
#ifdef OMIT_O2_FIRST_REVISION
#define CONTINUES_CHAIN true
#else
#define CONTINUES_CHAIN (first_revisions[_pid] <= linked_revision)
#endif
#if defined(OMIT_O2_LAST_REVISION)
#define LINK own.disk_revision
#elif defined(OMIT_O2_FSYNC)
#define LINK MIN(own.revision, own.last_listed_revision + 1)
#else
#define LINK MIN(own.disk_revision, own.last_listed_revision + 1)
#endif
#ifdef OMIT_O3_LISTED_VOTER
#define MAY_STORE(r) true
#else
#define MAY_STORE(r) (phases[r] == running || HAS(listed_voters[r], _pid) || outcome == phases[r])
#endif

#if defined(OMIT_O5_STOP)
#define IS_FROZEN(v) (voters[v].state == missing || voters[v].disk_revision == voters[v].revision)
#elif defined(OMIT_O5_DURABLE_STOP)
#define IS_FROZEN(v) (voters[v].state == missing || \
                      (voters[v].state != live && voters[v].disk_revision == voters[v].revision))
#else
#define IS_FROZEN(v) (voters[v].state == missing || voters[v].state == stopped)
#endif
#if defined(OMIT_O7_UNUSED_ID)
#define IS_UNWRITTEN(v) false
#elif defined(OMIT_O7_ID_RANGE)
#define IS_UNWRITTEN(v) (!voters[v].is_id_counted)
#else
#define IS_UNWRITTEN(v) (voters[v].has_id_range && !voters[v].is_id_counted)
#endif
#define HAS_ENTRY(v) (voters[v].disk_revision != NONE || IS_UNWRITTEN(v))
#define CAN_REPORT(v) (IS_FROZEN(v) && HAS_ENTRY(v))
#define REPORTS_NO_SUCCESSOR(v, r) (v < VOTER_COUNT && CAN_REPORT(v % VOTER_COUNT) && \
    (voters[v % VOTER_COUNT].disk_revision == NONE || voters[v % VOTER_COUNT].disk_revision <= r))
#define GET_REPORTERS(r) (listed_voters[r] & (REPORTS_NO_SUCCESSOR(0, r) | REPORTS_NO_SUCCESSOR(1, r) << 1 | \
                          REPORTS_NO_SUCCESSOR(2, r) << 2 | REPORTS_NO_SUCCESSOR(3, r) << 3))
#ifdef OMIT_O4_ALL_REPORTS
#define HAS_REPORTS(r) (2 * COUNT(GET_REPORTERS(r)) > COUNT(listed_voters[r]))
#else
#define HAS_REPORTS(r) (GET_REPORTERS(r) == listed_voters[r])
#endif

// The write to a stopped entry is one step with the publication, because no report depends on it.
#ifdef OMIT_O4_STORE_OUTCOME
#define STORE_RECOVERED_OUTCOME skip
#else
#define STORE_RECOVERED_OUTCOME has_synced_outcome = true
#endif

#define IS_UNUSED(v) (first_revisions[v] == 0)
// Recovery follows a later record by starting again, so only its last record matters.
#define FOR_REVISION(r) \
  :: d_step { r <= newest_revision && own.state == live && own.revision < r && MAY_STORE(r) && \
              phases[own.revision] == running -> \
       own.revision = r; \
       own.last_listed_revision = (HAS(listed_voters[r], _pid) -> r : own.last_listed_revision) } \
  :: d_step { _pid == 0 && r <= newest_revision && phases[r] == running && HAS_REPORTS(r) -> \
       STORE_RECOVERED_OUTCOME; publish_outcome(aborted) }

active [VOTER_COUNT] proctype run_voter() {
  do
  :: d_step { newest_revision == 0 && VOTER_COUNT > 2 -> decide_record(BIT(VOTER_COUNT - 2) - 1, running) }
#ifndef ONLY_SWAPS
  :: d_step { newest_revision == 0 -> decide_record(BIT(VOTER_COUNT - 1) - 1, running) }
  // The next record keeps the voters, adds this one, or removes it.
  :: d_step { MAY_DECIDE && (IS_UNUSED(_pid) || HAS(newest_voters, _pid)) ->
       decide_record(newest_voters | BIT(_pid), running) }
  :: d_step { MAY_DECIDE && (newest_voters & ~BIT(_pid)) -> decide_record(newest_voters & ~BIT(_pid), running) }
#endif
  // This voter replaces another.
  :: d_step { MAY_DECIDE && IS_UNUSED(_pid) -> decide_record(newest_voters & (newest_voters - 1) | BIT(_pid), running) }
  :: d_step { MAY_DECIDE && IS_LINKED -> decide_record(FINAL_VOTERS, ended) }
  :: d_step { MAY_DECIDE -> decide_record(FINAL_VOTERS, aborted) }
#ifdef OMIT_O3_ABORT_FSYNC
  :: d_step { phases[own.revision] == aborted -> publish_outcome(aborted) }
#endif
  FOR_REVISION(1)
  FOR_REVISION(2)
  FOR_REVISION(3)
#if DECISIONS > 2
  FOR_REVISION(4)
#endif
#if DECISIONS > 3
  FOR_REVISION(5)
#endif
  :: d_step { own.state == live || own.state == stopping ->
       own.disk_revision = own.revision; own.disk_last_listed_revision = own.last_listed_revision;
       has_synced_outcome = has_synced_outcome || phases[own.revision] != running;
       own.state = (own.state == stopping -> stopped : live) }
  // Voter::raise_linked_revision.
  :: d_step { own.state == live && own.disk_revision != NONE && own.last_listed_revision > 0 &&
              CONTINUES_CHAIN && LINK > linked_revision -> linked_revision = LINK }
#ifdef OMIT_O3_FSYNC
  :: d_step { phases[own.revision] == ended -> has_synced_outcome = true; publish_outcome(ended) }
#endif
  :: d_step { own.disk_revision != NONE && phases[own.disk_revision] != running ->
       publish_outcome(phases[own.disk_revision]) }
  :: d_step { own.state == live && phases[own.revision] == running -> own.state = stopping }
  // A restart, and VoterTable::restore_entry.
  :: d_step { own.state == live || own.state == stopping ->
       own.state = (own.disk_revision == NONE -> missing : live);
       own.revision = (own.disk_revision == NONE -> 0 : own.disk_revision);
       own.last_listed_revision = own.disk_last_listed_revision;
       CHECK(reports_possible, HAS_ENTRY(_pid)) }
  // The entry is deleted when the store has the outcome, or expires without a record.
  :: d_step { own.disk_revision != NONE && (outcome != running || own.disk_revision == 0) ->
       lose_entry();
#ifndef OMIT_O7_COUNT_BEFORE_DELETION
       own.is_id_counted = true
#endif
     }
  // Damage drops every earlier journal record, so also each range that does not count the id.
  :: d_step { disk_fault_count < DISK_FAULTS ->
       disk_fault_count++; lose_entry(); own.has_id_range = false; own.is_id_counted = false }
  od
}
