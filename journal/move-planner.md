# Moving away from a slow machine

This continues [throttled-primary.md](throttled-primary.md). All figures are simulated.

## Problem

1. A primary that its clients could not reach kept them waiting for 1 s. A client reported a stall after 280 ms, the standby looked
   at that only with its next batch of frames, and the primary then waited 400 ms more.
2. A throttled primary with five voters resumed later than in 0.4.0. It had to decide its own handover over its full link, often
   behind a proposal to remove a healthy standby, and two of five voters are no quorum.
3. Separate rules blamed machines: the clients' probes, the backlog of an only standby, and the worker's probes. Each needed an
   unbroken run of evidence, which a link that passes some datagrams interrupts.

The benchmark draws clusters of 2 to 6 machines, with up to 25 ms and 8% loss between them, 1 to 8 players, and one fault of 4 s. The
tables give the highest view lag of each run, without exclusions, at p50 and p90 over the runs.

## Design

`attribute_outcome` names a suspect if ticks are released late or clients probe the standbys. `OutcomeMonitor` sums that over time,
eight times as fast if the evidence is confirmed. `plan_move` returns a handover, a replacement or nothing. A handover that is stuck on
the bad link becomes a takeover, which the standbys decide over their own links.

| Throttled primary, 196 runs with five voters and two standbys | Failed runs | Highest lag, ms | At p99 |
| --- | --- | --- | --- |
| 0.4.0 | 0 | 450, 917 | 1,173 |
| Before | 4 | 518, 1,086 | 2,540 |
| First version of the planner | 0 | 436, 626 | 793 |

The later rows are from the final rules, together with the adaptive failure detector. Each leaves one change out.

| Left out | Throttled primary, two standbys, 110 runs | Primary cut off from its clients, 33 runs |
| --- | --- | --- |
| Nothing | 333, 661 | 323, 444 |
| The request for a takeover | 333, 803 | Not run |
| A message with inputs counts as a probe, before the client reports a stall | 339, 806 | 543, 666 |
| A worker that receives no client confirms the probes | Not run | 677, 816 |

The gap of `gray_failures` fell from 1,037 ms at p99 to 390 to 401 ms in three seeds. With one standby, a throttled primary gained
nothing measurable (about 460 and 930 ms): one peer cannot show which end is slow.

## How much evidence a move needs

| A late release counts as confirmed with | Throttled primary | Needless moves |
| --- | --- | --- |
| Late frames to both standbys | 400, 573 | 22 in 33 runs with large frames on lossy links |
| The same, and one slow probe (3413a108) | 428, 652 | None there, but 57 in 33 runs in which all machines get a delay at once |
| The same, and clients that probe; otherwise it counts at the normal rate (e4db296d) | 457, 766 | 9 in those runs |

The last was chosen, because a common cause must not move a whole cluster's matches. The old rules moved none in that case. The rest
remain because a peer's report can be 200 ms old.

## Wrong guesses

- **One slow probe can tell a primary from its only standby.** The primary then handed over to its slow standby in 2 of 100 seeds.
  That evidence now only replaces a standby, which players do not notice.
- **Outliers in the peers' reports should be ignored.** They hid a slow standby for 2 s in one seed. Letting a report only stop the
  score from rising gave 90 moves instead of 57 under a common delay, and reporting the lower of two samples gave 27 instead of 14.
- **Probes are about the link.** A game at a breakpoint also makes its clients probe, and the first version took its match over.

## Successors in a full cluster

In 18 of 128 runs, one of two equally loaded survivors took both matches of a lost machine. Its own bid was a third above its peer's
when it claimed the second. I infer that noise of 0.1% in the loads made both standbys decline, after which the first claims
everything. A standby now declines only if its load is 2% of a worker higher. The overloaded survivor also could not hand a match back,
because the other one counted as slow: its probes waited for its own encoding. That time now counts as load, like a tick's.
The two changes were measured only together: all 30 seeds of the test pass.

Successors are still chosen by bids, and not in advance. The bids use the load at the time of the failure, and count each claim.

## Sweep

10,000 new seeds from 8000000 ran on cb60d2f6 with the change of e4db296d. No input or event was lost. Three seeds failed, and their
files are in `open-faults/`. None has a test of its own.

| Seed | Failure |
| --- | --- |
| 8000834 | 11 seconds with fewer than 20 snapshots, after a burst of creations and two drains. Not analysed. |
| 8003954 | A player was told that the match had ended, and its result is `aborted`. Both machines returned with old disks, and the row was deleted, so probably no copy of the outcome was left. The checks do not waive that. |
| 8007236 | One second with 18 snapshots, with one standby, 11% loss between nodes and a slow network. Not analysed. |

16 more were marked as known issues: 14 level loads, one slow CPU, and one throttled primary on two machines. The marks for a throttled
primary with lossy peers, and for a slow only standby that can be replaced, no longer exist.

An earlier sweep of 4,000 seeds from 7000000, on the first version, had four failures:
7000185 like 8003954, an unresolved match behind a paused primary (7001250), and disconnects after an abort (7000018, 7001028).

## Left open

- The backoff is per replica, not in the record, and the planner has no limit per worker. The worker's balancer still moves the
  matches of a slow machine whose outcome is not bad, one at a time.
- The rules by which a primary yields to a sealed standby are unchanged.
- On two machines, a throttled primary's heartbeats, probes and repeats alone fill a link below about 100 kbit/s.
- A slow CPU and a costly match look the same until the match has run elsewhere.
- A burst of creations can be admitted beyond the reserve for takeovers (`open-faults/sweep_3001762.toml`).
