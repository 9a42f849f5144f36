# The sweep of per-match consensus

The replication tests and the model check the protocol's safety. Its liveness rules, and everything between the voters, the node
directory and the store, had no evidence until the sweep ran. All figures here are simulated.

## Bugs

| Found | Cause | Fix | Test |
| --- | --- | --- | --- |
| A changed outcome, 1 of the first 300 seeds | The survivor of two voters decided alone, and its disk was then restored from a backup. Every voter of the old record reported it as the newest, so recovery aborted a match that went on to end. | Before it aborts, recovery asks the store and the nodes for a later record. | `StaleDiskDoesNotAbortAMatchThatHasContinued` |
| A match plays to its last tick and is then aborted, 42 of 8,000 | Only a primary computed `linked_revision`, from the listed voters. It was lost with that primary, and a successor could not recompute it once the common voters of two records were dead or removed. | Every voter computes it, and every message carries it. A removed voter sends it unasked. | `MatchEndsAfterEveryVoterOfItsFirstRecordIsReplaced` |
| The same, 3 of 30,000 | The only voter that linked two records was killed after its fsync, and before it had told anyone. | A restarted node announces the link of each recovered entry for 10 s. | `MatchEndsIfOnlyTheDiskOfAKilledPrimaryLinksTwoRecords` |
| A match is stuck with one of three voters, 2 of 30,000 | A value that added a witness was accepted, and decided over 10 s later. The witness had expired as unlisted. | A new witness waits for the next record. | `ProposedWitnessOutlivesALongOutageOfItsProposer` |
| Play resumes 4 to 7 s late, 2 of 6,000 and seed 913000696 of 0.4.0 | Only the store told of a restarted node that had lost its disk, or whose announcement was lost. | A placement that meets a restarted worker has its node asked directly. | `NodeWithAnEmptyDiskTakesAStandbyDuringAStoreOutage` |
| A client times out after the end, seed 1066 | The primary died before the client heard of the end, and the standby closed because it was still loading the level. | That standby finishes the load and applies its frames. | Only that seed of `QuickSweepTest` |
| `not_found` for a running match, seed 695 | A missing row counted as proof. | The nodes are searched first. | Fixed with the store's requests |
| A file is deleted before its events are in the store, 20 of 6,000 | See the outbox's commits. | | Fixed with the outbox |

Each of the five `SweepFindingTest` scenarios fails with its fix removed, on at least one of its seeds. My first versions of three
did not: random delays let them miss the window, so they now name exact times.

The search before an abort narrows the assumption about restored disks, but does not remove it. If no reachable copy has the later
record, the outcome can still change. The checks do not waive that.

For the lost link, I rejected two options without building them. Waiting for the fsync before each decision puts the disk into every
failover. Keeping removed voters in the record until they are linked needs a larger record, and still loses what only the primary knew.

## What went wrong

- At first any call from a peer let a node become ready without the store. A new node then became ready before the others knew it, and
  a match started with two voters on three machines. Only a peer that lists an earlier run of the node counts now.
- `FleetModelTest` refused 132 of 200 creations, because heartbeats alone exceeded its scaled store. Lengthening the heartbeat interval
  with the store's latency left 94, so I dropped that, and corrected the model. The collapse is real for an overloaded store, however:
  each retried creation reads its row twice, and the reads rose to 330 per second against a capacity of 154.
- The whole of `scenarios/fleet.toml` no longer fits: it had 92 GB when I stopped it after 25 minutes, against 21 GB once before.
  I did not profile it. Each of its 4,000 nodes now decodes and keeps a list of all nodes.

## Waivers

| Waiver | Verdict |
| --- | --- |
| A throttled voter counts as lost | Removed. It hid regressions on two machines. The sweep marks those failures as a known issue. |
| A result after a restored disk is marked as a known issue | Removed. |
| An abort after a majority of the voters was killed | Kept. Voters die with their processes, and recovery can only abort. |
| An abort after a majority of the voters was partitioned | Added. For that side, the primary and a standby are gone (rule L6). |
| A stall without a quorum | Kept, and widened to any earlier fault of the primary, because a standby stays sealed. |
| `unresolved` after the loss of all replicas | Added. Witnesses propose nothing. |
| A late end with fewer than two usable machines | Added. The last frame needs two disks. |
| A match stays without an outcome after its row and two disks were lost | Added. No copy of its record may be left. |
| `not_found`, a repeated offer or a second match for a chosen id after the store lost data | Kept or added (A1, A2). Without that loss, or with a generated id, a second match is a new failure. |
| A creation with a chosen id during a fault of the store | Kept. |
| The last read names `result_revision` if a disk was lost | Added. The API requires that, and the events are still compared. |
| The last check waits 75 s | Kept. A replica without a quorum stops after 60 s. |

Late resumption with a throttled primary and loss between nodes, and a low rate on an overloaded CPU with several matches, are now
marked as known issues. They counted as failures in 0.4.0, so its numbers are not comparable.

## Results

The target was 100,000 new seeds without a failure. The three sweeps after the fixes reached 37,500, at 10 to 11 seeds per core-second
with `-O3`, because they shared the machine with other tests. None had a violation or a changed outcome, but ten seeds failed.

| Commit | Seeds | Marked as known issues | Failed |
| --- | --- | --- | --- |
| b50620bf | 10,000 from 2000000 | 6 | 2000534, 2003490, 2005591 |
| 16b538b0 | 17,500 from 3000000 | 18 | 3001762, 3002569, 3008195, 3014603, 3017170 |
| 26ccd62e | 10,000 from 4000000 | 3 | 4001594, 4007597 |

| Seeds | Failure | State |
| --- | --- | --- |
| 2003490 | Play resumes late, because a throttled primary needs 2.3 s for a proposal to four voters. | `PlayResumesIfAThrottledPrimaryHasFiveVoters` |
| 3002569, 4001594 | Play resumes late with a throttled machine. | Not analysed |
| 3001762, 3014603, 3017170 | Under overload, seconds with fewer than 20 snapshots, or a refusal above that rate | The symptoms of `OverloadKnownIssueTest`. The first follows a drain, so that bug remains although its old seeds pass. |
| 3008195 | A low rate for a second on a primary whose tick takes 93 ms | Not analysed |
| 2000534 | A result waits for a running node that lost its seed in a power loss. | `MissingNodesNamesNoRunningNodeThatHasLostItsSeed` |
| 2005591 | The match stays `unresolved`. A delayed proposal listed a spare that had discarded itself, and the primary's disk was then wiped. | Open. The checks count that spare as a live replica. |
| 4007597 | Play resumes 2.1 s after the primary lost its clients for a second, because its game then hangs for another. | Open. The checks give the hang no deadline of its own. |

A part of a fourth sweep was stopped early. Its failures were two errors of the checks, since fixed, and a low rate under overload
(2017343). In an earlier one, the clients of seed 117712 got no snapshot for 5 s after a takeover in a partition. That is unexplained,
and the seed passed after unrelated changes. The files of the open cases with a distinct cause are in `open-faults/`.

Of the 42 saved failing scenarios of 0.4.0, 33 pass, including 913000696, 913000906, 913001000 and 913003314. Other timing alone can make
a seed pass. Four fail with a throttled primary (513206, 517788, 535271, 551146), one with that and a level load (532024), and three with an
overloaded CPU (544114, 563133, 578856). Seed 518454 has one second with 17 snapshots under a downlink cap, which I did not analyse.
