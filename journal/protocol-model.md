# The model of the protocol, and mutation tests

Model-written, by a model that did not write the consensus code.

**Problem.** The design was model-checked, but the code departed from it: all replicas are a quorum, the primary has round 0,
a successor or a spare learns a decision from acceptances, every voter passes on the linked revision, and a restarted node
announces its link. Nothing had checked these rules, or that a test fails when a rule is removed.

## Three models

The design's single model had searches of 26 to 64 million states, which took minutes. `model/` has one model per layer. The
log and the outcome assume what the ballots prove, so their decisions are one step. The cost is that no search finds a bug
between layers. Counts are from Spin 6.5.2, exhaustive, without partial order reduction or hash compaction.

| Set | Model | Bounds | States |
| --- | --- | --- | --- |
| quick | ballots | 2 replicas, 1 witness, 3 ballots | 271,307 |
| quick | ballots | 3 replicas, 2 ballots, 1 crash | 112,211 |
| quick | ballots | 2 replicas, 3 ballots, 2 decisions, 1 crash | 116,193 |
| quick | ballots | 2 replicas, 3 witnesses, 2 ballots | 1,518,501 |
| quick | log | 2 standbys, 2 decisions, 1 tick | 4,969,064 |
| quick | log | 2 standbys, 1 decision, 2 ticks | 555,401 |
| quick | outcome | 3 voters, 2 decisions, 1 lost disk | 4,757,060 |
| quick | outcome | 2 voters, 4 decisions, 1 lost disk | 514,133 |
| quick | outcome | 3 voters, 3 decisions, only swaps of one voter | 674,903 |
| full | ballots | 2 replicas, 1 witness, 4 ballots, 1 crash | 11,495,790 |
| full | ballots | 3 replicas, 3 ballots | 1,207,360 |
| full | ballots | 3 replicas, 1 or 2 witnesses, 2 ballots | 497,469 and 7,441,491 |
| full | ballots | 2 replicas, 1 witness, 3 ballots, 2 decisions | 914,189 |
| full | log | 1 standby, 3 decisions, 1 tick | 1,468,362 |
| full | log | 1 standby, 2 decisions, 2 ticks | 761,165 |

The ballots and the log also have one spare. No search has an error, and each of the 36 mutants has a counterexample. The
quick set with the mutants took 74 s on two cores of a loaded machine (measured). The log then also had exit notices, which
the product has since lost. A search with one of them, 2 standbys and 2 decisions was stopped after 21 million states.

## The safety bug

Rule O3 said that *some* voter must fsync `ended`, and the code took that literally. Reading the code found this schedule,
and the mutant `OMIT_O3_LISTED_VOTER` confirms it:

1. Record 2 removes voter X. Record 3, `ended`, is decided in memory.
2. X queries a replica, to pass on its link. The answer carries record 3. X fsyncs and publishes it.
3. The listed voters lose power before their fsync, and X is unreachable. Recovery from record 2 has all reports, and aborts.

A spare could do the same. An unlisted voter now ignores `ended` until it is publishable. Merely not publishing it would not
do, because a restart publishes whatever is on disk. The other departures gave no counterexample.

## Mutants of the C++

`scripts/check_mutants.sh` has 48. Of those that existed at the first run, 19 survived `replication_test`, or for `src/node`
the tests of outcome recovery. The other node tests and the sweep were not tried on them. Each now has a test that fails.

| Survivors | New tests |
| --- | --- |
| P2 clears the value; P3 an acceptance is a promise; O1, both halves; O2 last listed revision; O5 a stopped voter, both halves | `VoterTest` |
| P4 ballot of an acceptance; P5 highest value; P9 same ballot; the quorum read | `BallotTest` |
| D2 same revision | `SealTest` |
| O2 recovered link; O3 publication, live and after a restart; O4 all reports, and a later record; O5 stop, and fsync | `VoterTableTest` |

The test of competing proposers missed three Paxos rules of the first two rows although it runs 1.5 million steps: they need
three ballots in one order. `ReplicaConfiguration::is_quorum` has no mutant, because its header is included widely.
`AnyTwoQuorumsShareAVoter` enumerates it.

## A voter that loses power before its first fsync

It has no entry, so its match stayed `unresolved`.

| Option | Verdict |
| --- | --- |
| Count a missing entry as an empty report | Unsafe: the mutant `OMIT_O5_ENTRY`. A released voter looks the same. |
| Only voters that are not new in a record prove its successor, so a new one need not report | Rejected by reasoning. A voter can be listed in several records before its first fsync. And after a swap on two machines only the primary could prove the successor, so its crash would make every later end an abort. |
| Take voter ids from a sequence per worker, and journal the count of used ids at the start and before a deletion | An id beyond the count, without an entry, has never had a durable one. The model finds no error (5,228,828 states), and the test passes. Chosen, as rule O7. |

The new ids change every simulated history. One of the eight seeds of
`ThrottledStandbyGetsNoPrimaryAfterTheThirdMachineHasRestarted` then meets a known issue: at 10% loss, the slow machine is
detected after 2.3 s. Of 150 seeds of that scenario, 1 meets a known issue without the change and 4 with it (simulated).

## Failures and wrong guesses

- Two searches with one standby had counterexamples. Both were a bug of the model: the value for "no seeder" was the spare's
  own index, so the spare could list itself. The searches with two standbys had not reached it.
- The mutant of O2's last listed revision needs three voters and three decisions. The depth-first search took 21 million
  states to find it, and 45,082 with `ONLY_SWAPS`. A breadth-first search does not support hidden variables.
- Spin crashed on a long conditional expression as an argument of an inline. The models pass variables.
