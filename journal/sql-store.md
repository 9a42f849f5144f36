# One SQL store, and the import of old clusters

etcd and the nodes' disks both owned ids and results, and timeouts arbitrated between them. One database replaces both.
All figures are measured on real processes, on three cores that the load generator shared.

## Decisions

- **The simulator runs the production queries on in-memory SQLite.** A separate model would need its own merge and
  acknowledgement rules. Three SQL functions (clock, lock, confirmation) hide the dialects, so each query exists once.
- **Every request ends with a replicated write.** Confirming only absences and ids would save writes, but needs a rule per request.
- **The store merges the copies,** and asks for pages only if they shrink the missing ranges. Standbys then upload nothing.
- **A completion feed** can take its sequence from a counter row in `LockedMatch::save_row`, which every change of a match passes.
- **pg_auto_failover** is the self-hosted set-up, because it needs no etcd. No alternative was tried.

## The benchmark

The target is 1,000 ids and 70 results per second on 5 million rows for ten minutes. The first version fell behind: after three
minutes its pruning was 73 s late, at 2.0 cores for the servers and 0.7 for the clients. A third of the cores' time was in the
kernel, and a registration took seven round trips.

- **Pipelining.** A statement whose rows nobody needs now travels with the next query, so a registration takes three round trips.
  Whether a transaction has written is then unknown before its commit, so every one writes the confirmation row. The transaction's
  settings became a prepared statement, and plans are always generic. These changes were measured only together.
- **Pipelines are limited to 7 kB.** PostgreSQL runs its idle timeout only after a synchronization point. A node that is paused
  between two writes of one pipeline would keep its locks.
- **A vacuum after 2% of the rows,** not 20%, makes `tickwire_matches` level off in the second minute. With the default it still
  grew by 50 MB a minute after three.

On 5 million rows the servers took 1.79 to 2.03 cores before, while falling behind, and 1.54 to 1.83 afterwards. These runs did not
alternate, and other jobs took a varying part of the cores.

Two runs of ten minutes then held the load; docs/store.md has the second. The first, before a last change of the schema, fell up to 15 s
behind in its first minute, and caught up in the second. With `--end-matches` on 1 million rows, the three cores managed only 57
results per second: each final report costs three more round trips. Reading a batch's rows in one pipeline is the next step, and is not built.

## Telling stores apart

The cluster's name alone did not stop a node from uploading to another cluster's store, since most clusters keep the default name.

| Option | Verdict |
| --- | --- |
| A fingerprint of the cluster keys | Clusters can share keys, and a backup can predate a rotation. |
| An origin for each file, as in 0.4.0 | It needed rules for restores and upgrades, and did not protect running matches. |
| **A random id in the store, and an empty file with that id in its name** | A backup keeps the id. A lost store is replaced with `store init --store-id`. A node whose first start has a wrong URL needs its file deleted. |

## What failed

- **A timeout was not enough to leave a deposed primary.** Its first commit never finished and kept its lock. Later requests got
  prompt lock errors and stayed there for the test's whole 60 s. A lock timeout now also moves to the next server.
- **Unprepared statements,** chosen for poolers, took 2.28, 2.26 and 2.17 cores for 1,000 ids and 70 results per second on 200,000
  rows, and pruning fell behind. Prepared ones took 1.89, 1.93 and 1.86 (alternating runs of 12 s).
- **With prepared statements on 5 million rows, requests timed out for a minute,** and the benchmark aborted. The suspect was a
  generic plan of the prune query, though no plan was inspected. Sessions now allow only index scans.
- **Sorting a batch by id and incarnation** gave an id to the lower incarnation. The captured 0.4.0 cluster showed it: the
  orphaned match took the id. The order of the reports now decides.
- **An archive file need not be of its node's replica.** In that fixture, 0.4.0 had replaced one with a longer copy, and the import
  reported the node as missing. It now uses the record's list of copies.
- **Deleting a match's row by hand** left its other rows behind, and every later batch of reports failed on a duplicate key. They
  now have cascading foreign keys.
- **An ended match became `unresolved` after a restore.** Its voters had been released, so the probe found no quorum, although the
  same nodes retained its final record. A stalled probe now asks them, and recovery mode calls no match unresolved.

## Round trips under locks

On 22 separate VMs, requests took 131 to 338 ms on average, with PostgreSQL nearly idle. A batch of periodic reports took one round trip
for each of about 100 matches, and kept the row lock of each earlier one. The nodes of all five voters update the same rows, so they queued behind the slowest.
Loopback had hidden that. The cause is inferred from the code.

A batch now reads its rows in one statement, and sends one update together with its commit: three round trips, which a test counts. The feed, the list of stale
matches and pruning read their rows together too. Skipping recent updates would have changed the age of a stale match, and `SKIP LOCKED` does not exist in SQLite.

## Schema 2, with ends

The first benchmark had no search keys, no feed entries and no ends. With them it fails, on 32 cores.

In one run on an AMD EPYC VM with 32 cores and one disk for both servers,
no answer was wrong and no request failed. But requests stalled for up to 2.5 s, so ids started up to 18 s behind their schedule, and results up to 33 s.
Pruning ended 311 s behind. Both servers used 2.6 to 4.0 cores together. The ranges are over the ten minutes.

| Request | p50, ms | p99, ms |
| --- | --- | --- |
| Register an id | 5 to 9 | 168 to 583 |
| End 50 matches | 53 to 127 | 376 to 1,997 |
| Upload a result of 12,000 events | 16 to 30 | 222 to 664 |
| Read those events | 9 to 13 | 158 to 519 |
| Acknowledge | 6 to 10 | 159 to 552 |
| Read the feed | 12 to 38 | 274 to 982 |
| List 100 matches | 6 to 11 | 145 to 1,086 |

`tickwire_matches` grew from 4.4 to 4.7 GB, and `tickwire_search_keys` from 2.5 to 2.6 GB. `tickwire_event_pages` grew to 6.1 GB,
because the vacuum did not keep up with the deleted pages.

One pruning thread
managed 400 rows per second of the 1,070, at two round trips per id, and was batched afterwards. The event pages grew by 0.6 GB a minute. The suspects
are the one disk, and three autovacuum workers that are busy with the large tables. Neither was examined.

## Batched pruning and new server settings

ac452dcd has batched pruning, more shared buffers, fewer checkpoints, WAL compression and more vacuum workers. These were measured only together, in
one run on another VM of that size; [the manual](../docs/store.md#capacity) has its latencies. The event pages level off, and the backlog no longer grows.
The longest stall rose from 2.5 to 5.5 s, and some requests timed out, which none had before. The cause of the stalls was not examined.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Maximum lag of ids, s | 7.9 | 9.3 | 4.5 | 4.4 | 7.4 | 0.5 | 5.6 | 3.9 | 2.6 | 1.1 |
| Of results | 7.9 | 9.5 | 5.2 | 4.5 | 7.5 | 2.1 | 5.5 | 3.8 | 2.6 | 1.1 |
| Of pruning | 7.7 | 9.3 | 9.1 | 5.5 | 7.4 | 6.8 | 5.6 | 3.9 | 2.3 | 0.9 |
| Cores of both servers | 3.33 | 4.04 | 3.43 | 3.57 | 3.08 | 3.56 | 3.47 | 3.31 | 3.15 | 3.05 |
| Event pages, MB | 325 | 446 | 661 | 661 | 661 | 661 | 661 | 661 | 661 | 661 |
