# The speed of the chunk stream

## Problem

With the [chunk stream](chunk-stream.md), relevance, history and encoding took 525 us of a match tick at 47 snapshots per second, and in
0.4.0 they took 349 at 59. A match that had just been taken over cost five times as much. Decoding took three times as long as in 0.4.0.

All times below are real, from an Intel Xeon (Emerald Rapids) VM at 2.0 to 2.5 GHz whose other cores were overloaded. One binary varied by
a quarter. Stage times are `perf` samples, in us per match tick, of

```sh
codec_bench --format arena --age 4-15 --depth 8 --cold-match-count 4 --tick-count 1730
```

## Roofline

A tick has 17,000 shared values in 1,050 vectors, and each of 64 clients has 140 direct records, 18 chained ones, 7 additions and 30 gaps.
That is about 230 symbols of the range coder per client. A symbol has a dependency chain of 9 cycles and takes at least 13 instructions. The
machine retired 5 instructions per ns in such loops.

| Work | Count | Least time, us |
| --- | --- | --- |
| Symbols of all clients | 15,000 x 13 instructions | 40 |
| Loading, modelling and multiplying out the shared values | 1,050 vectors x 110 operations on two ports | 25 |
| Cold cache lines: 60 per client, and the world twice | 7,400 x 4 ns | 30 |
| Relevance, checksums and the history's comparison | as measured | 30 |

So the floor of this format is about 125 us here, against 675 measured. A client's chunk of 68 bytes took 4 us, in eleven subsets with their
own divisions and loops, and the direct section of 470 bytes took one.

## What each change gained

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| One list of gaps for all types, with a weight per type | Subsets, membership and the rest of a chunk | 213 | 154 |
| One array of intervals by object; 32-bit multiplications; one 16-bit product for both ends of a token | Packing | 99 | 83 |
| | Appending records | 68 | 52 |
| The fitter in SIMD, on samples that are stored by column | Fitting | 65 | 22 |
| Nonzero bytes compressed before their bits are listed, and ranks by vector | Writing chunks | 150 | 100 |
| A window of 16 tokens compared at once, and no branch on a sign or a zero | Decoding the values of a snapshot | 72 | 52 |

A table is now serialized once per version. Before, that took 12 of the 50 ms that a takeover added to a match.

The weights did not change the size: 960.2 bytes before and 958.7 after. Exact densities gained what the Rice codes had lost, and a
slower adaptation lost it again.

**Floors.** Every update of the arena's balls is a bounce, and their indices took 28 bytes per snapshot. The client can predict the
position, so the list of updates is inverted for objects at or beyond a learned floor. That needs no list of its own: 959 to 933 bytes.

## What did not work

- **Fewer instructions per symbol.** `mulx`, `adc` and `movbe` took the loop from 27 instructions to 20, and its time stayed the same,
  because it waits for its chain. Writing two clients' sections in turn then removes that wait. On the overloaded machine this gained
  nothing either (56 against 59 us), because the core's other hardware thread had filled the gaps.
- **A wrong guess:** the flat lists were expected to take a chunk from 4 us to under 1. They left 2.4, evenly spread over listing bits,
  ranks, weights and flags. Only the vector code for the first two brought it to 1.5.

Rejected by estimate:

| Option | Gain | Cost |
| --- | --- | --- |
| Eight clients' range coders in the lanes of a vector | None: three gathers and a scatter take what the scalar code takes | |
| Each record terminated as a bit string, and concatenated as in 0.4.0 | About 35 us | One bit per record, 4% of the bytes |
| A prefix code per value in the direct section | About 55 us | 0.5% in the arena. Values of under one bit, as in `hard_motion`, would need the range coder as a second path |
| Lengths rounded to 1/256 bit, so that positions are a prefix sum and records can be added in parallel | About 20 us | A second kind of symbol in the decoder |
| Only even ticks as baselines above an age of 8 | 19 us, measured with 8 ages against 12 | 0.4% of the bytes |
| A projectile's direction from its owner's previous one | 18 bytes | The client and the server must agree on which one that is |
| The last generation that a client has seen at each index | 3 bytes in a young match, and 9 in an old one | 4 kB of cold state per client |

## Result

The encoder is still slower than that of 0.4.0. With both benchmarks sharing one CPU of the Xeon, in us per match tick:

| | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| Arena | 454 | 796 | 617 |
| The world of `hard_motion` | 774 | 2,358 | 1,748 |

The figures of 0.4.0 leave out 146 and 115 us for a list of departures, which grows only because its benchmark names no acknowledged tick.

`peak_failover` with 8 matches per core, on real processes on a quiet 32-core AMD EPYC VM, alternately. The host withheld at most 0.5 s per run.
The stage is the `perf` samples of the encoder, the history and the radius rule, from 5 s of each run.

| | 0.4.0 | ec19d58d |
| --- | --- | --- |
| Stage, us per match tick | 358 / 312 / 300 | 411 / 417 / 397 |
| Whole match tick, us | 1,550 / 1,425 / 1,369 | 1,597 / 1,588 / 1,518 |
| Snapshots per second | 59.5 / 59.9 / 59.9 | 52.2 / 52.6 / 58.0 |
| View lag p99.9, ms | 101.5 / 99.8 / 98.9 | 121.8 / 123.7 / 107.7 |

The time now follows the snapshot rate: 308, 206 and 134 us at 60, 40 and 20 per second in the benchmark on that VM. With 10% outages, eight
matches took 514 kbit/s in 66.2 datagrams per second, with a view lag p99.9 of 97.8 ms (real, one run). With 2% independent loss two matches
took 382 kbit/s (simulated).

What is left is flat. On the Xeon, chunks take about 130 us, shared records 120, direct sections 60, and each client's cold state 50. No change
that keeps the bytes was found to be worth more than 20 us.

## Two wrong view changes

Both reported an object as despawned that had only left the view, in a standalone snapshot. A stream that was too long dropped its chunks before a
chained baseline, and with them the objects that had left there, although the baseline could still move back. A test with a random send policy
now covers this.

And a match's last tick is encoded again until the client has it. That snapshot is standalone, and it did not list the objects that had entered
and left since its baseline, so the client reported them as despawned.
