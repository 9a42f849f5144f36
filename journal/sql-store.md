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
