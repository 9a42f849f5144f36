# Why a worker's ticks started late

## Problem

`overload` had passed three runs of three on one VM, and then failed on another with ticks 0.4 s late. A burst of 700 small matches had ticks
377 ms late, and `peak_failover` had a tick start delay of 10 to 23 ms at p99.9, against 8. No cause was known.

## Method

A temporary build wrote one record for each step of the worker's loop, and for each update of its costs, into a mapped file. Beside it ran
`perf record -k CLOCK_MONOTONIC -C 1-5 -e sched:sched_switch`, which shows the other threads on the worker's core, and sometimes `-e cpu-clock`,
whose samples were assigned to the steps by time. Environment variables turned single changes off.

All figures are real, from 32-core AMD EPYC (Zen 5) VMs. *Idle* means a VM that ran nothing else. Even there the speed of a core varies: the same
snapshots cost 10 to 17 us, and the same matches a load of 0.58 to 0.84, for 2 to 12 s at a time. *Busy* means that compilers shared the VM.
Most comparisons are one run against one, so they count only where the trace also shows the mechanism.

## A burst of full matches

In a failing run (busy), each worker admitted 16 matches within 0.2 s, for an estimated load of 0.77. Once all was quiet the load was 0.85. But 830 players
had joined each worker within one second, and the joins added about a quarter of a core, in many small parts: tokens on the HTTP and supervisor threads 8%,
OpenSSL's key derivations 4%, table fitting 3%, and the rest in handshakes and first snapshots. Ticks fell 465 ms behind, and the 15% that was spare took 2.5 s to catch up.

| Cause | Change | Gain |
| --- | --- | --- |
| The answers to creations were spread, but the backend repeats a request after 500 ms, and the repeat found the record and was answered at once | The **load** of the game waits instead, so there is no record yet and repeats wait too. The interval is the match's one-time work over the time that the earlier matches leave unused | Worst release of a tick during the storm, per worker (idle): 35 to 57 ms without, 14 to 21 with. The run without had admitted 15 matches per worker, and the others 12 to 14 |
| The reserve counted only standbys that had arrived, so a burst filled it | Expected standbys count too | Not measured by itself |
| With that, the slowest of three workers refused standbys, and so stopped the creations of the others | New standbys ignore the reserve | 30 matches before and 40 after, in different busy runs |
| The spread joins last longer than the window of the steady costs, which rose to a load of 0.99. Players of admitted matches were refused | The seats of a burst are exempt from the reserve until its joins are over | 121 refused joins before (busy), and 30 after (idle) |
| A worker at 0.99 handed a primary to one at 0.77, both at 20 snapshots/s | A worker at the minimum rate declines. The first version broke `FullClusterTest`, whose takeovers can split seven to five, so the rule does not apply once a match has failed over | Two traced runs of `overload` had such a handover before |
| In a fast period a full worker reached the full rate, and took a primary | For 30 s, balancing does not take a worker beyond the demand that has filled it | One of four idle runs had such a handover before |

**Wrong guess: the estimate is too low.** A snapshot at 20/s costs 1.3 to 1.5 times one at 60/s, which the model ignores. I built a second projection in which a skipped snapshot
counts as a quarter. But clients also send less at that rate, and ticks are cheaper on a full worker. Over fifteen workers, the load 6 to 20 s after the admission was
on average 0.03 *below* the old estimate. With the correction, one busy run admitted too little, and missed the degraded share with 0.49. It was never committed.

**Not built: delaying the joins themselves.** A waiting client repeats its request every 40 ms, each repeat costs a key derivation, and the standbys would ask for a handover.

## A burst of small matches

The command is `overload` with `--set match.player_count=2 --set fault.count=700 --set match.extra_tick_cost_us=0`. About 160 matches fit. The other 540 requests, and
their repeats, take half of each core for a second: HTTP, an etcd read, three probes and the refusal. That makes a backlog. The faults were in what followed.

| Cause | Change | Gain |
| --- | --- | --- |
| **A worker that was behind was slower than one on time.** It ran one tick of each match in turn, so every tick missed the cache, and standbys lost their batches: 50 us per frame instead of 33 | A match that is behind runs up to three ticks in a row, and only the newest is encoded | Worst tick 562 ms to 148, mean 26 to 1.4, view lag p99 460 to 108, seconds below 20 snapshots 20 to 0 (idle) |
| The first version had no limit of three. A round of all matches took over 100 ms, and standbys took over | The limit | |
| A heartbeat waited behind the older ticks of all other matches, for up to 290 ms | An overdue heartbeat goes first | Takeovers: 28 without, 1 and 1 with (busy). In the test, 10 and 0 |
| A standby that had restored its game for an input frame loaded the level again until that frame was applied, 800 times a second on a worker that was behind | It keeps that game | Worst tick 527 ms to 114 (busy) |
| Each refusal woke the supervisor with a report of its own, and all three workers refused each request | Refusals wait for the periodic report, and one full worker is asked | The supervisor and the reports had taken 9% of the core. Not measured by themselves |

## The second after a failover

The eight matches of the killed node each run five or six missed ticks that are 8 to 95 ms late. That is 40 to 48 of the 60 ticks that p99.9 excuses, whatever the worker does.
Only a shorter failure timeout would change it.

| Cause | Change | Gain |
| --- | --- | --- |
| Ticks waited behind the encodes of other matches, which take ten times as long. The first encodes of a promoted match take 1.2 ms, and 0.5 ms for a while after, against 0.27 | A tick that is 2 ms late runs before pending encodes | Ticks over 8 ms late: 480 without and 86 with, on equally slow hosts (idle) |
| The thread that converts the heap to [huge pages](huge-pages.md) held the core for 6 to 10 ms at a time | A niceness of 8. At the idle priority, a worker could wait a second for its locks | It was the longest other thread before 23 late ticks without, and before 6 with (busy) |

The first change moves the wait from before a tick to before its encode. It improves this figure much more than the view: the delay until a tick's release
was 14.8 ms at p99.9 without it, and 10.1 to 17.3 with it. What the players gain is that replication and the fsync now overlap the wait.

Other suspects were small. Fitting tables, creating a replica and encoding a seed each take about 1 ms at a time, and logs and etcd requests less, so they stayed where they are.
Promoted matches keep their phase, and two that tick together delay each other by 0.8 ms. A page of the record sweep takes 3 to 7 ms every 6 s.
## The bounds

Each row is one run of `tickwire scenario run` on an idle VM. The first series had the tracing build, and lacked the last balancing rule and the last three rows
of the small matches' table. The second series is ee166f6. Bold values miss.

| `overload` | Worst tick, ms | View lag p99, ms (150) | Degraded share (0.5) | Primary changes (0) | Refused joins |
| --- | --- | --- | --- | --- | --- |
| First series | 91 | 110 | 0.60 | **1** | 30 |
| | 20 | 112 | 0.72 | 0 | 30 |
| | 19 | 122 | 0.94 | 0 | 30 |
| Second series | 10 | 123 | 0.95 | 0 | 176 |
| | 11 | 108 | 0.56 | 0 | 30 |
| | 8 | 123 | 0.95 | 0 | 32 |

| `peak_failover` | Tick start delay p99.9, ms (8) | View lag p99.9, ms (100) | Mean rate (59) | CPU per match tick, us |
| --- | --- | --- | --- | --- |
| First series | 7.9 | 99.6 | 59.9 | 1,357 |
| | **11.8** | **104.2** | **58.0** | 1,557 |
| | 6.9 | 99.0 | 59.9 | 1,440 |
| Second series | 3.6 | 98.0 | 60.0 | 1,320 |
| | 3.3 | 98.7 | 60.0 | 1,315 |
| | 6.0 | 98.5 | 59.9 | 1,422 |

At ee166f6, `density` had a mean of 52.8 snapshots/s and no refusal. `gray_failures` and `rolling_drain` passed once each at 0c0d63a.
The curve in `docs/capacity.md` was measured at 130e5ee.

## Left open

- **The burst of 700 small matches still stalls.** At ee166f6 its worst tick was 390 ms late, with 13 client-seconds below 20 snapshots, four refusals above the minimum
  rate, and one primary change with a gap of 381 ms. The run of 148 ms above was a better case. The refused requests still cost half a core for a second, and are
  served ahead of ticks. Serving them after ticks was not built, because the backend repeats a request that has waited for 500 ms.
- `overload` has little margin in its degraded share. A worker that admits in a slow period has room for more than 30 snapshots/s later, and uses it.
- `peak_failover` fails on a host that is slow enough to saturate ten matches per core, as in the run with 1,557 us.
- Eight of 100,000 sweep seeds, of which those examined have snapshots of 2 to 4 ms, miss the minimum rate or refuse above it. In two (7062206 and 7015814), a full cluster hands
  the primaries of one node to a single standby, which passes on only about one a second.
