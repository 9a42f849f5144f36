# The outbox: one loop from a replica's file to the store

**Problem.** In 0.4.0 the game nodes replicated finished results among themselves and repaired etcd from them. The outbox
replaces that with files that each node reports to the store, uploads if asked, and deletes after a retention. Its first
version had no test. Porting the result tests, reading the code and a sweep found the defects below. All figures are simulated
unless marked otherwise.

## Defects

Each of the first seven fixes was removed again, all in one build, and its test failed.

| Defect | Fix | Test |
| --- | --- | --- |
| A deposed primary's unsaved events were served if only it had uploaded. | An unlisted copy of an earlier term counts up to its saved tick. | `CopyOfADeposedPrimaryDoesNotStandIn*`, `UnlistedCopyOfAnEarlierTerm*` |
| A saved last frame completed a match without a final record, so giving it up deleted its pages. | Completeness needs the record. | `SavedLastFrameWithoutAFinalRecordKeepsItsPages` |
| A replica without a file stayed in `missing_nodes`. | A voter entry or an outcome file proves that the replica used this directory, and the node reports the loss. | `ReplicaWhoseLogIsUnusableIsReportedAsLost` |
| Damaged files, and unconfirmed files of pruned matches, were deleted and did not fail a drain. | They stay pending. | `IsKeptBeyondTheRetention*`, `FileThatTheStoreHasNeverConfirmed*` |
| Voters were released before the outcome file existed. | They are released after it. | `VotersKeepTheFinalRecordUntil*` |
| A restore was repaired only as fast as the reports repeat. | See below. | `RetainedResultsTest` |
| One malformed row failed each batch that contained it. | The entries of a rejected batch are sent one by one. | `MalformedRowDelaysNoOtherMatch` |
| A voter's undated report revived a pruned match. | Such a report creates no row once the store has pruned. | `PrimaryThatReturnsAfterThePruning*` |
| An acknowledgement without a revision deleted events that arrived after the backend's read. | See below. | `ServedRangeTest` |

**The cap on a deposed copy was wrong twice.** It first refused a former primary's last frame, although the `ended` record named
that very position. Then sweep seed 14740 showed that a capped copy uploaded no pages and was deleted, while it was one of two
disks with a saved event: a recovered log knows only a lower bound of its saved tick. The store now takes the pages and withholds
them, and the files of an incomplete result wait for the acknowledgement.

## How often to report

| Option | Cost | Repair after a restore |
| --- | --- | --- |
| Every file every 4 s | 1,100 reports per second for a node with 4,500 files (calculated) | 4 s |
| Back off to 100 ms per file | 10 per second | Up to 7.5 minutes (calculated). With 1,000 results, of which 500 were lost, 170 were still missing after 15 s. |
| A commit counter per node in the store (not built) | A write per request | Exact, but a second mechanism that detects restores |
| **Back off, except for the 8 newest; report everything if the store lacks a confirmed result or enters recovery mode** | Under 13 per second | All 500 within 15 s |

A rollback loses the newest commits first, so the newest results show it. Nothing depends on that: if other nodes repair those
rows first, the periodic reports still come. In recovery mode every node reports everything at once, one request at a time. That
burst has not been measured on a large fleet.

**Batching.** Each voter reported a new match at once, and then on its own timer: 150 requests for 50 creations, and 655 in 3 s for
360 running matches. Periodic reports now fall on one 4 s grid per node, and a new voter waits for it, except the primary of a
generated id, which has no row yet. The same loads stay within the limits of 0.4.0: 120 store requests of all kinds, and 18.

## Acknowledgements without a revision

The design said that reads never write, and that a backend passes `result_revision`. No existing backend does. A model-run review
of the ported tests noticed that they had changed the trigger to hide this.

| Option | Verdict |
| --- | --- |
| Mark the row when an upload changes a result that could have been read | The store cannot know that. It would refuse most aborts after a store outage, and miss a match that only the voters call unresolved. |
| Accept the acknowledgement and keep the pages | Nobody would read them. |
| **Record reads of incomplete results, and refuse while a later change is unread** | Complete results cost nothing. |

At first a read succeeded if its record failed, to keep results readable in a full store. That lost unread events. Failing the
read instead would have made a full store worse than in 0.4.0. Now the upload inserts a marker row, and the read deletes it: a
deletion needs no space, so the read can wait for it.

## Left open

- **A new voter that loses power before its first fsync** had no entry, so its match could stay `unresolved`. [The model](protocol-model.md)
  has the fix.
- **A node with an empty data directory** stays in `missing_nodes`, because its real disk may only be unmounted.
- **A witness that returns after its match was pruned** keeps its entry, and repeats its report, because a running record has no date.
  That [now ends](open-result-limits.md#a-witness-that-returns-after-its-match-was-pruned) with a later prune.
