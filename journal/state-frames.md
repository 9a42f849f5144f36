# How does a standby follow a game that is not deterministic?

## Problem

Standbys repeated the simulation, so a game had to be deterministic and exactly restorable. Stock physics libraries
are not. A shooter on Box2D survived one kill; then every new standby diverged, and the second kill aborted the match.
It also cost 8,700 us per match tick, most of it for simulating two or three times. `heavy_peak`, with three matches of
2 ms per core, fell to 20 snapshots/s and refused matches.

## Design

A state frame adds the effect of a tick to its inputs. The replication protocol treats frames as opaque bytes, so seals,
watermarks and the client protocol did not change. `Match` was split into the state, the game's driver and the codec, and
an instance of the game is now unused, current or outdated. `Game::restore` runs at the first simulated tick instead of at
the seed.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| The kind at the start | State frames, for every game | From state to input frames, a standby restores its unused instance. The other direction needs another level load, and a heavy game would be simulated three times while its worker measures it. |
| A standby that has simulated, when the match changes to state frames | It keeps simulating, from the inputs in the state frames, until a new instance has loaded | Both standbys would otherwise be unable to lead for a whole level load. |
| A former primary of a game that is not deterministic | It loads a new instance; takeovers and handovers avoid it meanwhile | A spare instance on every primary would cost a fourth level load per match, and its memory, for a handover that most never make. |
| A diverged standby | It skips to a frame with the full state, and takes the events from the skipped frames | A new seed needs a free machine. Two machines would never recover. |
| Where `restore` runs | On the worker's thread | A crash on another thread sends no crash notice, so it would take the next node too. |
| `restore` during the silence before a takeover | Not built | A frame that then arrives wastes the instance, and the standby is outdated for a level load. |
| The hash of a state frame | Verified on every standby | It costs a few microseconds, and turns a fault of the codec into an alert instead of a wrong state. |

## The delta of the World

The snapshot history already computes a tick's difference, but backwards, in padded 64-bit entries, and without a
prediction for fractional motion, which is what a physics game declares. A stored format tied to it would also freeze that
code. So the state frame shares the `CodecPlan`, its motion model and the block comparison, and has its own lists of
exponential-Golomb codes. The arena's delta is 988 bytes, against 534 for the snapshot codec with its adaptive tables. In
exchange a standby applies and verifies the whole frame in 27 us, where simulating takes 46 (`state_frame_bench`, cold
caches, loaded machine). A smaller delta would not save a datagram at this size.

## The delta of the saved bytes

2,048 bodies of 32 bytes, as floats with drag. *Erase* removes and appends about one body per tick, which moves the rest.
Cells are bytes per tick, and microseconds to encode and to decode, with zstd level 1. One run on a loaded machine.

| Encoding | All move | All move, erase | A tenth moves | A tenth moves, erase |
| --- | --- | --- | --- | --- |
| The bytes alone | 53,995; 401, 97 | 54,246; 200, 59 | 53,922; 216, 61 | 54,774; 160, 54 |
| Previous bytes as prefix | 52,452; 419, 102 | 52,139; 260, 67 | 4,892; 62, 12 | **4,925**; 65, 11 |
| The same at level 3 | 45,288; 787, 67 | 45,439; 822, 65 | 4,796; 117, 12 | 4,913; 112, 11 |
| Exclusive or | 36,403; 230, 51 | 41,647; 235, 61 | 3,908; 44, 11 | 20,269; 121, 31 |
| Exclusive or, in byte planes | **35,302**; 126, 53 | **41,370**; 140, 55 | **3,773**; 44, 14 | 21,296; 104, 36 |
| The same at level -1 | 42,126; 88, 22 | 48,708; 93, 20 | 3,921; 38, 9 | 24,024; 76, 17 |

The plan had been the prefix. It saves almost nothing on changing floats, and the exclusive or is four times larger when
data moves. The primary therefore tries both on one tick in 31, and keeps the smaller.

## The two kinds compared

Real processes on an idle 32-core AMD EPYC VM. Two clusters of four one-core nodes ran at the same time on separate halves of
it, one for each kind, and changed halves between the three runs. The kind was forced by a one-line change of
`FrameKindPolicy`. Matches have 64 players on bursty links, and one primary is killed. Few matches per node have a high fixed
cost, so compare only within a row.

| Game, matches | Kind | CPU per match tick, us | View lag over the floor, p99.9, ms | Failover gap p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| Arena, 12 | input | 1839 / 1671 / 1707 | 4.5 / 4.7 / 7.2 | 117 / 116 / 115 | 183 / 188 / 184 |
| | state | 1844 / 1734 / 1768 | 6.2 / 6.1 / 4.7 | 117 / 115 / 116 | 179 / 183 / 217 |
| + 0.1 ms, 12 | input | 2126 / 2007 / 1866 | 6.8 / 3.6 / 4.1 | 116 / 118 / 117 | 183 / 199 / 201 |
| | state | 1873 / 1855 / 1694 | 3.4 / 5.8 / 5.6 | 116 / 116 / 116 | 167 / 183 / 185 |
| + 0.5 ms, 8 | input | 3316 / 3350 / 3016 | 4.2 / 2.4 / 5.9 | 116 / 117 / 131 | 180 / 184 / 183 |
| | state | 2392 / 2397 / 2127 | 5.2 / 4.9 / 3.7 | 116 / 117 / 116 | 181 / 199 / 166 |
| + 2 ms, 4 | input | 7935 / 7902 / 7680 | 6.6 / 7.7 / 9.1 | 118 / 131 / 118 | 235 / 167 / 217 |
| | state | 4084 / 4018 / 3740 | 5.8 / 8.5 / 8.5 | 132 / 133 / 133 | 217 / 214 / 216 |
| + 5 ms, 1 | input | 17927 / 18217 / 17671 | 8.4 / 10.2 / 9.7 | 136 / 137 / 148 | 233 / 215 / 218 |
| | state | 8035 / 7915 / 7559 | -1.0 / 14.8 / 12.4 | 148 / 148 / 165 | 202 / 215 / 235 |
| `float_physics`, 6 | input | 2357 / 2440 / 2230 | 6.0 / 5.9 / 7.2 | 116 / 114 / 133 | 184 / 180 / 235 |
| | state | 3298 / 3487 / 3148 | 10.2 / 5.2 / 6.6 | 133 / 117 / 133 | 251 / 198 / 201 |

Frames, and so the bytes to each standby and journal, are 942 bytes as input frames. As state frames they are 1,946 for the
arena, whatever its tick costs, and 39,587 with `float_physics`. The Box2D example cannot survive on input frames:
a standby diverges after the first failover, and the match aborted at the third kill.
With them, it cost 11,591 / 12,679 / 12,674 us and 2.4 KB between nodes per tick; with state frames, 8,033 / 7,288 / 6,442 us and 6.1 KB, at the
same view lag. [Its page](../docs/physics.md) has the current figures.

State frames cost the arena about 45 us, and break even at about 25 us more simulation. Input frames win clearly only for a
light game that saves much. From 2 ms, the median gap is about one tick longer with state frames; the cause was not isolated.

The policy's first version compared the primary's whole tick with one threshold. That tick includes 450 us of encoding
with `float_physics`, which put it at the threshold although input frames were 950 us cheaper. It now subtracts the encoding.

**Passive standbys** still simulated a heavy game twice: 5,840 to 5,960 us at 2 ms with only 16 players. They won nowhere, and
were removed in 4660931. **`StandbyBatch`** stays. Against a batch of one frame, in the same pairs, it saved 35 / 9 / 44 us with input
frames and 70 / -15 / 32 with state frames: about 2%, for 40 lines.

## A slow restore

A restore that outlasts the failure timeout silences its worker, whose other matches then fail over and stall the next worker. So
during a restore, the watchdog tells the standbys of all the worker's matches to wait. With 15 matches on five real nodes, a
restore of 150 ms and one kill, that gave 3 primary changes instead of 13, and a largest gap of 450 ms instead of 626. At 300 ms
both variants had 3. One run each.

## Does the sweep test the new rules?

Each row removes one rule. Where the state hash would have noticed, it was blinded too.

| Removed | Failed seeds | First sign |
| --- | --- | --- |
| An undeclared game stays on state frames | 66 of 200 | Standbys diverge, and the replay fails |
| A standby applies the delta of the saved bytes | 138 of 200 | The restored `World` does not belong to the ledger |
| It takes the random generator from the frame | 151 of 200 | The replay fails |
| A seed holds the recorded bytes, not a new `save` | 66 of 200 | The new standby diverges |
| The first state frame has no baseline | 27 of 200 | The replay fails |
| A former primary does not continue with its old instance | 22 of 2,000 | A tick was skipped or repeated |
| It does not restore into its old instance | 4 of 2,000 | `restore` on an instance that has run |
| The primary sends the full state | 0 of 2,000 | None: the standby lags and is replaced. `node_test` has the case without a free machine. |
| A takeover avoids an outdated standby | 0 of 2,000 | None: the sweep had no slow loads then. `node_test` has the case. |

With every rule in place, seeds 200,000 to 219,999 at d166b0c had no violation, and the game reported nothing. In one, a match
aborted because its second machine failed while the new standby was still fetching older events.

The self-checking game's first finding was in the simulator: after an injected crash, the tick went on with that player's
next input.

## Bounds

`heavy_peak` on real processes, alternating with the released version, on a 32-core VM that ran nothing else. Its host was
contended in the first two runs of the new version: the VM waited 132 s and 65 s for its CPUs, against 0.3 s in the third.

| Key | Bound | 44952ff | e22a128 | The same, seed 72 |
| --- | --- | --- | --- | --- |
| CPU per match tick, us | 4,000 | 5,131 / 5,212 / 4,945 | **4,186** / **4,075** / 3,786 | 3,853 |
| View lag over the floor, p99.9, ms | 10 | 88.8 / 93.7 / 94.0 | **10.3** / 9.1 / 7.6 | 6.7 |
| Snapshots per second, p50 | 59 | 20 / 20 / 20 | 60 / 60 / 60 | 60 |
| Failover gap, p99, ms | 250 | 267 / 284 / 281 | 218 / 198 / 233 | 218 |
| Matches refused | 0 | 2 / 2 / 1 | 0 / 0 / 0 | 0 |

The margin in CPU is 5%, and a contended host uses it up. In a profile, the game's 2,000 us are half of the total and sending
is 17%. Encoding, applying and hashing state frames is under 2%, so a faster delta would not widen the margin.

The arena with `float_physics`, undeclared, and 54 KB of changes per tick, survived five kills and five drains in a row on
real processes without a violation. `failover` and `rolling_drain` meet their bounds with `float_physics` on state frames.
