# Game::restore off the worker's thread

## Problem

`Game::restore` ran inside a new primary's first tick, and on each standby when a deterministic match changed to input frames. All other matches of the worker
waited for it. [The reason](state-frames.md) was that a crash on another thread sent no crash notice; level loads have since got a crash handler for their threads.
The decoding of a seed was already on a background thread, and calls no game code.

## Measurement

Real processes on a loaded machine: four nodes pinned to one core each, 12 matches of 8 players on a clean 20 ms link, and one kill, which moves three primaries. The arena's
`load` was patched to spend CPU time. The builds alternated. The view lag is that of the matches that did not fail over.

| Restore | Thread | View lag p99.9, ms | Longest failover gap, ms | Primary changes |
| --- | --- | --- | --- | --- |
| 150 ms | Worker | 178 / 331 / 176 | 507 / 453 / 487 | 3 / 3 / 3 |
| | Background | 38 / 40 / 39 | 522 / 355 / 346 | 3 / 3 / 3 |
| 600 ms | Worker | 640 / 1,344 / 2,586 | 763 / 1,402 / 1,934 | 4 / 6 / 10 |
| | Background | 38 / 38 / 39 | 1,622 / 1,664 / 1,632 | 3 / 3 / 3 |

At 600 ms, two of the three runs on the worker's thread had clients that did not resume in 2 s. The price is the restoring match's own gap, since its thread
shares the core with the ticks and with other restores: its median went from 275 / 440 / 278 to 511 / 320 / 319 ms at 150 ms,
and from 744 / 736 / 1,396 to 1,609 / 1,638 / 1,612 ms at 600 ms.

## Design

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| What the thread gets | The instance, and a copy of the `World` and the saved bytes | A deposed primary applies frames meanwhile. It then discards the instance. |
| Priority | Normal | A load falls to `SCHED_IDLE` after 10 ms, which on a busy worker would starve players who are waiting. |
| The standbys meanwhile | Get stall notices | They would take over after 300 ms without a tick, and restore in turn. |
| Clients that probe the standbys meanwhile | Count from the first tick, not from the promotion | A long restore would end in a handover, and the next primary would restore too. |
| A restore that never returns | The 60 s limit of a load aborts the match | It used to end the process after 1 s. No new timer was added. |

The rule by which all matches of a worker sent stall notices during any restore is gone.
