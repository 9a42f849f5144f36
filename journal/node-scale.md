# Many nodes on one machine, and many workers in one node

All figures are real, from 14 cores of an AMD EPYC (Zen 5) VM with 32 cores, over loopback, with one etcd member. The target for
creating a match is a p99 of 100 ms at 200 creations per second.

## Creating matches

`control_bench build/release/bin/tickwire NODES MATCHES [--end-matches]`: small arena matches with two standbys and no players.

| Nodes | Matches | p50, ms | p99, ms | Other load on the machine |
| --- | --- | --- | --- | --- |
| 40 | 400 | 11 / 13 / 11 | 17 / 32 / 18 | light |
| 40 | 600, each ended after 1 s | 12 | 22 | light |
| 400 | 200 | 14 | 18 | light |
| 40 | 600 | 29 / 62 / 60 | 173 / 184 / 245 | load average over 100 |
| 400 | 600 | 173 / 1,771 / 208 | about 5,000; 108 to 192 failed | load average over 100 |

In the last row the cores were saturated: a sampled worker had run for 73 ms and waited 2.1 s for a core. 600 matches on 400
processes share no wake-up. That row was not repeated on the quiet machine.

400 nodes are ready 2 to 4 s after the start. An idle node takes 23.6 MiB and 0.11 to 0.14% of a core, and etcd 3 to 10% of a core.
None of these grows from 40 to 400 nodes.

**The first run collapsed.** With matches also ending at 200 per second, creations took 1 s at p50 and 3 to 4 s at p99, on 10 nodes.
The guess was the API or placement. etcd's own counters showed 14 requests per match, at 1.2 ms of its CPU time each. A
trace of one match showed why: after its end, the three holders of its result raced to add themselves to its key, each
reading before and after. They are now listed by one write. The retries that amplified this are in [etcd-client.md](etcd-client.md).

## Eight workers

Workers share only the journal thread, the etcd client and the allocator. A standalone node, pinned to one core per worker, got
default arena matches without players until it refused them. So this measures simulation and journaling, and neither
snapshots nor replication: three nodes of 8 workers and their bots did not fit on the cores. Three alternating runs:

| Workers | Matches admitted | CPU time per match tick, us | Ticks over 1 ms late | Over 5 ms late |
| --- | --- | --- | --- | --- |
| 1 | 115 / 127 / 114 | 85 / 107 / 106 | 0.2 / 0.0 / 0.0% | 0 |
| 8 | 980 / 942 / 1,018 | 109 / 115 / 108 | 3.2 / 1.9 / 3.0% | 1.0 / 0.1 / 0.6% |

Eight workers admitted 7.4 to 8.9 times the matches of one, at about half load. Their tail is worse. The likely cause is the
journal thread: it has no core of its own here, and every 100 ms it takes one worker's core for the records of all eight. That was not
confirmed. The deployment guide advises a spare core.

## Scrapes

One worker with 15 matches, sharing its core with the HTTP thread. Without scrapes, the mean tick start delay was 0.08 and 0.07 ms.
With 19 scrapes per second it was 0.07 and 0.10 ms, and no tick was 5 ms late.

## With placement by traffic and the store dispatcher

The same machine, all 32 cores, `control_bench` at 200 creations per second. p99 in ms, of alternating runs:

| Nodes, matches | Release 0.1.0 | After |
| --- | --- | --- |
| 40, 600, each ended after 1 s | 13 / 14 / 22 | 17 / 18 / 18 |
| The same, in an earlier series that grew slower for both | 37 / 21 / 231 | 22 / 188 / 616 |
| 400, 600, with up to 18% of CPU time stolen from the VM | 15 / 49 / 94 | 70 / 386 / 33 |
| 400, 600, once a single stall no longer paused requests | not run | 19 / 19 / 21 |

A creation makes fewer requests to etcd, but is no faster. 400 nodes are ready after 1.6 s, and an idle one takes
23.8 MiB and 0.14% of a core.
