# Snapshot design

## Problem

A view must hold every relevant object bit-exact at one tick, and must be decodable from the
client's acknowledged baseline after any loss, also when a promoted standby encodes it. With about
970 visible objects that nearly all move, a plain field delta at baseline age 8 is 6,831 bytes
(measured, synthetic trace): six datagrams, any of which loses the snapshot. Encoding it once per
client takes milliseconds per match tick, where the whole server has one.

## First design: copies of the world, one encoder pass per client

Commit `9411175`; replaced in `02422a9`. The history held 129 copies of the world. For each
client the encoder projected the baseline and the newest tick, advanced the baseline by the motion
model, and wrote the residuals with fixed exponential-Golomb codes. It was exact, and the property
tests were written against it. It could not stay:

- The history took 129 x 100 kB = 13 MB on each of three replicas (computed). The budget for a whole
  match is 32 MiB.
- With it the first real cluster run spent 12 ms of CPU per match tick, and lowered its snapshot rate.

## Second design: residual log, shared records

| Decision | Alternative | Why |
| --- | --- | --- |
| The history stores one-tick residuals against the motion model, as sparse entries or as blocks of 1, 2 or 4 bytes | Copies; an undo log of whole rows | 0.53 MB for the arena (measured) against 13 MB and about 1.5 MB (computed). Residuals of a linear model add up, so the residual for any age is a running sum and no old world is rebuilt. |
| Records are encoded once per baseline age, and a payload copies the bits of its objects | An entropy coder per client | Arithmetic coding cannot be shared. Prefix codes concatenate. |
| Code tables adapt online, and a payload carries the tables that changed at or after its baseline | Parameters in every payload; fixed tables | Parameters for every type and column would be about 120 bytes per payload (estimated), 10% of it. Fixed tables suit one game. The rule needs no state per client. |
| Tables are not replicated: a new primary starts again and tells clients to reset | The same adaptation on every replica | Standbys would pay for fitting, and a standby seeded later would need the tables in its checkpoint. Only the baseline's *view* has to be reproducible. |
| The primary stores each viewer's relevance masks; a promoted standby rewinds the world and evaluates the rule again | Masks on every replica | Standbys do not evaluate relevance at all. The rewind happens for one round trip after a failover. |
| The checksum is a sum of word hashes in which zero counts for nothing | A hash of the view | The server hashes each object once and adds up each viewer's mask. |
| Owner-only and group-only fields are encoded per client, outside the shared records | Shared records per audience | Few objects per client have them, and no private value passes through a shared buffer or a code table. |

## The client's memory

128 baselines of 100 kB do not fit 4 MiB. The client keeps the views that fit 3 MiB, about 30 for the
arena. A first idea was to evict the oldest view. That fails once the round trip exceeds 30 ticks:
every acknowledged view is gone when the server refers to it. The client therefore acknowledges only
every n-th view when the baseline age grows, and evicts unacknowledged views first. A property test
keeps deltas flowing at round trips of up to 118 ticks.

## Spawned or entered

A delta against the baseline does not say what happened since the *previous applied* view, which is
usually newer. So a new object carries its age, a removed object carries a bit for "despawned", and
the payload lists the live objects that were only in views between the baseline and now. Without that
list, an object that crosses the edge of the view within a round trip would be reported as destroyed.
