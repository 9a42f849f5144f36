# The failing seeds of the sweep, by cause

This continues [sweep-without-marks.md](sweep-without-marks.md). All figures are simulated, with the arena.

## Causes

At 0076fc84, 40 of the 20,000 seeds from 71000000 fail.

| Cause | Seeds | Outcome |
| --- | --- | --- |
| The primary fails while every standby loads the level | 17 | Open; see below |
| A creation with a chosen id has no outcome | 5 | One was traced, to a loss of rows while a node is down. |
| A drain and a stalled match wait for each other | 4 | [Fixed](bugs/drain-waits-for-stalled-match.md) |
| Overload: a refusal above the minimum rate, or a low rate | 3 | Not traced |
| A handover right after its successor's load | 2 | [Partly fixed](bugs/handover-right-after-load.md) |
| A throttled primary | 2 | [Open](bugs/two-machines-on-a-slow-link.md); one was not traced. |
| A partition starts between a record's decision and the primary's notice of it | 2 | The primary has no quorum of the record that it knows. The check counts only the new record's voters. |
| No match is created in a run of under 3 s, with 13% loss between nodes | 2 | Not traced |
| A wrongly declared determinism, a deferred replacement without clients, and an end that was late | 3 | Open; the last was not traced. |

## Failovers that wait for a load

Those 17 seeds have a load of 2 to 9 s. In 16 of them, further faults within that time remove or depose every replica that has an unused instance, and in one
both standbys have diverged. The next tick needs a loaded game, and no machine has one, which is assumption A5 of the failure model. The checks still report them.

No change of the protocol helps. Each further loaded instance covers one more fault per load time, and costs the memory of a standby. Two partial measures were not built:

- A worker could keep the unused instance of a standby that was removed for a short silence, and placement could prefer that worker. A deposed primary has no such instance.
- A draining primary could keep the match until a second standby has loaded. That concerns two of the seeds, and lengthens such a drain by up to one load.

## Before and after

On the 10,000 new seeds from 72000000, the count did not change. The second column also has other changes of that day, among them a new check of the inputs' acknowledgements.

| First failure | 0076fc84 | With the fixes |
| --- | --- | --- |
| A late resumption in a scenario with a slow load | 8 | 9 |
| The match neither ends nor aborts | 4 | 0 |
| A late resumption behind a throttled link | 1 | 0 |
| Under 20 snapshots in a second | 1 | 3 |
| A request without an outcome | 1 | 0 |
| An abort of a game that wrongly declares determinism | 1 | 1 |
| An outbox file was deleted right after a restore of the store (72009586; an error of the check, see below) | 1 | 1 |
| An input was not acknowledged while one of the last two disks was full (72003065 and 72008356; an error of the new check, see below) | | 2 |
| [Two standbys on one machine](bugs/takeover-lists-one-machine-twice.md), fixed afterwards | 0 | 1 |
| Total | 17 | 17 |

The two new scenarios with a low rate were run with 40 seeds each. They had it 0 and 11 times before, and 1 and 2 times after.

## The release's sweep

At bf2a8ee5, 185 of the 100,000 seeds from 90000000 fail. They had 728,058 faults and 147,407 changes of primary, and checked 89 million inputs, 32 million events and 80 million views
without a violation. The rows classify the minimized files. Only 90023218 was traced.

| First failure | Seeds |
| --- | --- |
| A late resumption, with a slow load | 113 |
| A late resumption, without one | 11 |
| Under 20 snapshots in a second | 22 |
| A request without an outcome, with a loss of the store's rows | 19 |
| The same without one | 2 |
| No match is created | 9 |
| An abort of a game that wrongly declares determinism | 4 |
| A disconnect (90041764, 90062975) | 2 |
| A match that does not end (90071101, 90096381) | 2 |
| A late acknowledgement of inputs, with a full disk and a slow load (90097670) | 1 |

The files of the four aborts and of the two matches that do not end also fail at 0076fc84. Those of the two disconnects and of 90049095, a join without an outcome, pass there.
A minimized file depends on exact timing, so that neither shows nor excludes a regression.

## Two errors of the checks

Neither needed a change of the product. The three seeds now pass.

**72009586 lost nothing.** Temporary output in `DeletionCheck` showed each file's events at the restore, at each unlink and at the end of the run.

| Time | Observation |
| --- | --- |
| Just before the restore | The store served all events of the three reported files (4, 5 and 4 events). |
| 19 and 29 ms after it | Nodes 0 and 1 unlinked them. The scenario delays the store by 79 ms. Each node kept a later file with the same events (41 and 52 events in all). |
| The end of the run | The store served every event of all 12 remaining files. |

A node cannot learn of a restore between the store's response and its unlink, and the later file exists for that case. The check read only the store at the unlink.
It now also accepts an event that the store served before a loss of its data **and** that another outbox file on that disk has. Either alone still fails
(`SecondFileJustifiesADeletionOnlyIfTheStoreHadItsEvents`), and so does the deletion of that other file. The time since the loss has no bound, because a pause can delay the unlink.

**72003065 and 72008356 had no second disk.** One has two machines with replicas, and in the other the third is partitioned. An acknowledgement needs two disks (A3),
so the primary was right to withhold it. The check now exempts a wait for a full disk while fewer than two machines are usable. It still fails if a third machine is usable,
or if the wait begins after the disk has space (`FullDiskExemptsAnAcknowledgementOnlyWhileNoSecondDiskIsUsable`).

## Review of 6a47aa2b

An independent, model-run review of [the voters' entries after a read error](bugs/read-error-deletes-voter-entries.md) found no defect. It read the code and ran the existing tests.

- A restored voter never votes, so the risk is a wrong report (O5 and O7). A run that lacks a segment's entries also lacks its id ranges. It can neither report for those voters nor write their entries.
- A merge never replaces a newer entry. The first snapshot after it no longer names the segment, and precedes any deletion of a merged entry.
- A corrupt snapshot or a deleted segment ends the chain, so those voters stay silent.
- A snapshot of 746c1906 has no entry 0, and is read as before.
- The later read treats the segment as the newest one, as an ordinary start does. So it takes a truncation of that segment for a torn tail, as such a start would.
