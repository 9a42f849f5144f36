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
