# Per-match consensus

Model-written. An external store decided who led a match, so its outage stopped failovers and its restore could fork a
match. The voters of each record now decide the next (`docs/replication.md`). This entry records what the implementation
added to that design. All figures are simulated, with `tests/support/replica_cluster.h`.

## Choices

| Problem | Rejected option | Choice |
| --- | --- | --- |
| A creator dies between the registration and the first notice. | Standbys read the store. A read confirms nothing. | They get the record in advance, and repeat the registration. |
| A decision is delayed until its new witnesses have dismissed themselves. From two voters to five, the new record then has no quorum. | Keep-alive queries. They stop when the primary is paused. | New witnesses are a minority. A match with one standby needs one more decision after its creation. |
| A throttled primary took silent spares for crashes, and aborted. | No limit on silent spares. A level that exhausts memory would stop every node. | Silence only delays placements. An abort needs reported crashes or restarted processes. |
| Three witnesses restart together, and the primary and its only standby are no majority. | Witnesses vote again from their disks. That needs an fsync before each promise, and an old copy of a disk would allow two decisions. | All replicas are a quorum. Only replicas propose, so every other quorum contains one. |
| The primary is cut off after it has proposed its new only standby, and nobody learns the decision. | The spare proposes. Its quorum could consist of witnesses alone, and miss a decision of all replicas. | The spare only learns: its queries return the accepted ballot. |
| A standby with a hanging disk was replaced by another worker of its machine. | Always exclude the machine. Two machines could not replace a hung worker. | Exclude it for a slow disk; for other causes, only in the first search. |

## Wrong guesses

- **A stale replica can always ask its old voters.** They are dismissed within milliseconds, so a deposed primary kept
  seeding spares (seeds 23 and 72). It now stops once they are proven gone. If some are only silent, it waits 60 s.
- **Every proposal should drop silent witnesses.** After an outage of the proposer's own link, the first quorum dropped a
  healthy witness whose answer was still in flight. Silent witnesses now stay as a minority until the primary replaces them.
- **A spare needs a quorum to give up.** One that never got a record knows no voter (seed 9). It cannot be listed either, so
  it stops after 2 s.

## Evidence

The four randomized tests pass with seeds 1 to 1,150. `CompetingProposersDecideOneRecordPerRevision` passes 150 seeds of
10,000 steps. The model and the mutation tests are in [protocol-model.md](protocol-model.md).
