# The per-client half of the encoder

## Problem

After [the first round on its speed](chunk-stream-speed.md), relevance, history and encoding still cost more than in 0.4.0. About 60% of that
stage was work for single clients: chunks, direct sections, planning and copying. The bytes could grow by at most 2%.

All times are real, on a 32-core AMD EPYC (Zen 5) VM with a load of 25 to 60, whose cores the host shares with other machines. One binary varied
by half. So figures compare only within a row. Unless stated, they are `perf` samples in us per match tick, of

```sh
codec_bench --format arena --age 4-15 --depth 8 --cold-match-count 4 --tick-count 4000
```

Instructions and mispredictions are per client and tick, from callgrind, which runs the AVX2 code.

## Where the time went

| Part | Per client and tick | Instructions | Mispredictions | us |
| --- | --- | --- | --- | --- |
| Chunk | 4 subsets with 25 members, 6 additions, 19 updates, about 105 symbols | 10,600 | 48 | 82 |
| Direct section | 131 records, and 2 of recent additions | 4,000 | 10 | 34 |
| Planning and the viewer section | 63 additions since the baseline | 3,000 | 20 | 30 |
| Prefetching and copying | About 60 cold cache lines, and 15 of output | 1,200 | 16 | 29 |

A benchmark with warm caches took nearly as long, so the stage waits for instructions and branches more than for memory.

**Roofline.** A range coder's step is a chain of 8 cycles and takes 16 instructions. A loop that only appends the direct records took 13 us with
two chains on a free core, and 18 to 23 when the core's other thread was busy. The chunks' 65 symbols that remain would take half of that, their
masks and lists about 1,000 instructions or 12 us, and 45 cold lines at 4 ns another 12. So this format needs about 45 us on a free core,
and 55 on a shared one.

## What each change gained

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| **Predicted repeats.** 91% of the avatars that a chunk updates are updated by the next one too. So only the 3 exceptions are listed instead of 14 updates, in one subset with the removals. One symbol replaces the flags of an addition or a removal | Chunk | 82 | 70 |
| A symbol's model in one 64-bit word with a fixed rate, gaps counted down from their limit, one product less per type, and loops whose writer stays in registers | Chunk | 70 | 57 |
| The log of additions marks spawns of chained types, which the tick's mask of replaced objects already has. A vector filter skips them | Finding the kept objects | 10 | 6 |
| A direct section starts when either of two in progress ends, so that none runs alone | Direct records | 27 | 26 |
| The pointer to the pieces is read from memory, which frees a register | Direct records | 29 | 25 |
| Additions are described in one loop, which prefetches their records and collects their tables, and written in another | Additions and tables | 45 | 42 |
| An entering object reads anchor 0 instead of its own, which is cold (real server) | Describing additions | 12 to 16 | 6 to 9 |
| The streams are prefetched two clients ahead instead of all at once | Prefetching | 8.5 | 4.2 |
| Recent additions have flags only if one lacks a record | Their records, in the world of `hard_motion` | 42 | 26 |
| Neighbours with the same baseline age and objects share a direct section | With every object relevant, 12 sections instead of 64 | | |
| The client's log has the added indices apart from their values, and is walked once | Decoding the direct section apart from its records, per snapshot | 2.5 | 1.8 |

The first two rows are from separate runs, scaled by the time of the unchanged packer. A change of the division can make a chained spawn direct, so
the filter is off while the baseline precedes one.

## Result

Both benchmarks shared one core. The times include the joins at the start, and the whole stage includes the changes to the shared records.

| World | Bytes before | After | Per-client us before | After | Whole stage before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Arena | 897.1 | 896.0 | 154 | 114 | 312 | 239 |
| The same on AVX2 | 897.1 | 896.0 | 139 | 102 | 302 | 238 |
| 30 snapshots per second | 1,098.5 | 1,088.8 | 85 | 68 | 173 | 136 |
| 128 players | 1,059.2 | 1,056.2 | 321 | 250 | 550 | 434 |
| 8 players | 738.1 | 741.3 | 27 | 21 | 145 | 119 |
| Every object relevant | 1,497.9 | 1,500.5 | 197 | 114 | 353 | 243 |
| The world of `hard_motion` | 2,736.8 | 2,737.4 | 395 | 330 | 907 | 697 |

The OpenArena trace, on which nothing was tuned, went from 681.1 to 682.5 bytes with the first two changes.

On real processes, two clusters of three nodes shared one core, each with three matches of `peak_failover`. In three runs the per-client half went
from 207, 237 and 324 us to 140, 157 and 194. The whole stage took 353 and 359 us against 310 and 321 for 0.4.0, so that goal is missed by 13%.
In a third such run the core was overloaded, and the figures were 386 and 261. All of these precede the change to the anchors.

## What did not work

Four loops that only append 8,448 direct records, alternately on a shared core:

| Loop | us | Why it was not used |
| --- | --- | --- |
| Two range coders in turn (kept) | 18 to 20 | |
| The same with addressing and the test for pieces in assembly | 17 to 20 | 8% for a second copy of the step |
| Eight coders in the lanes of AVX-512, with the same output. Carries are resolved backwards, and the bytes are transposed and compressed | 12 | Lists of pointers, records with several pieces and unequal lengths would add about 3. It needs VBMI2 |
| Each record terminated as a bit string, and concatenated by scalar code | 13 | About a bit per record: 1.6% of the arena's bytes on the wire and 4% of `hard_motion`'s (estimated), for under 1% of a tick |

- **Writing each client's chunk just before its direct section,** so that its stream is loaded once: 275 us before, 278 after. The real server agreed.
- **Clearing the output in steps of 8 kB** and writing through a pointer. Clearing took 3.5 us, and copying no less.
- **Listing sparse bits one at a time without a branch** on AVX2, which has fewer instructions: 355 us before, 360 after. Each bit waits for the previous.
- **Prefetching the masks of the viewer section:** no change.
- **No flag for a generation that equals the model's centre.** It costs a bit per object, so full snapshots keep the flag.
- **A wrong guess:** counting instructions by hand promised 3,000 per chunk. GCC 12 made 5,800 on AVX2, because x86-64 has too few registers for a range
  coder, a model and five arrays, and because every store of an output byte may alias them all.

Models that all clients share were rejected by estimate. They would let a spawn's symbols be multiplied out once, for about 5 us, but they must be
fitted, versioned and sent, and their generations would describe objects outside the view.

## What stands in the way of more

The half is at about twice its roofline, and flat: only the direct records take over 20 us. Those are within a third of the fastest loop above, so a
large gain needs fewer records, not a faster coder. In the arena about one record in 30 has several pieces, and each costs a mispredicted branch.

Two tests of the snapshot pacing depend on their link's seed, and failed after these changes.
[A review](test-changes/codec-and-pacing.md) has their pass rates, before and after.
