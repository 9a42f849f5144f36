# The sweep of version 0.3

`tickwire scenario sweep --first-seed 1000000 --seed-count 100000` at commit 186eb7f found no violation. Nine seeds
missed a liveness check. All figures here are simulated. After the fixes, only the nine seeds and 14,000 new ones were run,
not the 100,000 again.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 1007270 | An abort after `delete_record` | A removed standby found no record and restored it as aborted from its stale copy, before the primary had restored it. | Passes. Since c136c90, an unfinished copy waits 5 s for the primary. |
| 1011528 | The match did not end on request | Each read of the primary's disk took 425 ms, above the history fetcher's longest timeout of 400 ms. The repeated requests of three replicas queued reads until 46 s after the disk had recovered, and no standby could save events. | Fixed: a replica has at most four pending history reads. |
| 1006716 | No resume within 1.5 s of `client_restart` | With an MTU of 800, each new session discovered the size again, in up to 1.75 s. | Fixed, see below. |
| 1008776 | The same | An MTU of 800 that the first session had not yet discovered, together with a downlink cap of 79 kbit/s. The slowest join takes 1.86 s, against 1.16 s with an MTU of 1,500 and 0.84 s with a cap of 1,000 kbit/s. | Open. With the link's loss set to 0, one join takes 2.6 s. |
| 1054358, 1063751 | No resume within 2 s of a drain | The handover comes 0.8 to 1.0 s after the drain, and goes to a standby that has just been cut off from the clients for 0.9 to 1.0 s. The deadline counts from the drain, although the clients played until the handover. The longest gap is 1.03 s for views and 1.32 s for input acknowledgements. A second handover starts 0.2 to 0.4 s after the isolation has ended. | Open. The check is unchanged. |
| 1065098 | No snapshot for about 2 s | A node whose egress had just been limited to 306 kbit/s became the primary of two matches. Its handover to the only other standby did not complete, and ticks were not released until the limit ended. | Not fixed. The seed passes since an unidentified later commit, probably through other timing. |
| 1029478 | 18 snapshots in a second | About 3 s after a takeover that followed four overlapping faults. Not analysed further. | Recorded. It passes like 1065098. |
| 1042003 | 18 snapshots in a second | Nine matches with expensive snapshots and a join storm on three nodes, which refuse joins as overloaded. Not analysed further. | Recorded; still fails. |

While a disk stays slower than 400 ms per read, a fetch of the history from it still makes no progress. The limit only
removes the backlog.

## Joins on a path below 1,200 bytes

A session that replaces another keeps a size below 1,200 bytes. That alone left one of four late clients in 1006716.

So a path on which no large datagram has ever arrived now uses 768 bytes as soon as a black hole is suspected, and does not wait for two failed probes.
The table has the join time in ms, as p50 / p99, from
`scenario sim scenarios/peak.toml --seed 1 --set match.count=2 --set duration_s=1 --set link.mtu=N`. Seeds 2 and 3 rank the options alike.

| MTU | Waiting for the probes | Large is above 768 bytes | Large is above 1,024 bytes (chosen) |
| --- | --- | --- | --- |
| 800 | 1,220 / 1,914 | 657 / 944 | 657 / 944 |
| 1,000 | 1,186 / 1,889 | 743 / 1,695 | 622 / 926 |
| 1,100 | 712 / 1,714 | 534 / 1,695 | 482 / 1,474 |

## A violation in the next 14,000 seeds

Seeds 2,000,000 to 2,013,999 were run to check these fixes, and two failed. Both faults are also in 186eb7f.

- **2008832, `event_lost`.** A standby was isolated before the last frames, and then learned that the match had ended. It sent `match_ended`
  to a client that was still receiving events from the primary, so the client never got the last ones. Fixed: a replica without the last frame
  closes without a notice. A client that reaches no other replica then times out.
- **2008655.** A node refused two joins as overloaded before it had lowered its snapshot rate to 20/s. Open, and not analysed.

The last 10,000 of them were run again with that fix and with 4bce6c8. 2008655 still fails, and so does one other:

- **2007622, `history_forked`.** The match has a level load of 4.6 s, and 12% of the writes to etcd time out. 1.5 s after `delete_record`, and before
  the primary has noticed it, a second match with the same id starts on other nodes, apparently from a repeated attempt of the original creation. The first match
  is aborted, and its events stay in orphaned files. No match has ended by then, so the fix above is not involved. Open.

## The open seeds, again

To tell a fix from a change of timing, each seed's scenario file was also run with `--seed 1` to 100, or to 60.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 1008776 | Under a cap of 79 kbit/s, a joining client gets about one large datagram per round trip, so the three losses that suggest a black hole took most of a second. The probes that followed then used up the cap. | Fixed. Failures in 100 runs: 58 before, 7 once a single loss suffices while the size is unconfirmed, and 0 once the next first view no longer waits for the deficit. |
| 1054358, 1063751 | The check. The clients played until the handover, and the isolation of the successor is a second fault with a deadline of its own. | The check now treats it like other later faults: it excuses the first deadline only for a client that played until then. None of 60 runs fails. |
| 1065098, 2008655 | A throttled primary, and an early refusal | Both pass, as do 60 runs of each. No change here explains that. |
| 1042003 | Overload | It passes, but 2 of 60 runs fail: one second with 18 snapshots, and one early refusal. |
| 1029478 | Probably this: a tick takes 23.5 of its 33 ms, so the match catches up for seconds after its stall. It then encodes every second tick, 21 times a second, and the cap of 67 kbit/s skips a few of those. | Recorded. 5 of 60 runs have a second with 17 to 19 snapshots. |

The second fix has two rules. The deficit is reset when the datagram size falls, which left 1 of 100, and under a cap it is also limited after any lost first view.
658509c had the second rule alone, for all links. `NewPrimaryDoesNotFloodTheLink` then failed, so links without a cap are back to the first rule. That test's failure came
11 s after the joins, and its scenario also failed with seed 3 before the change. So on a link of 400 kbit/s a client can lack a view for 500 ms, 2 s after a failover
with an event storm, and the test passes by its seed. That is open.

Joins on `peak.toml` with an MTU of 800 take 540 / 870 ms at p50 / p99, and as long as before with 1,500.

## Seeds from 4,000,000

About 26,000 seeds from 4,100,000 ran at d52c5d4 before the run was stopped, and 13,000 others on the commits around it. None had a violation, but two of 100,000
from 6,000,000 did: see [the wrong guesses](fetching-leader.md#wrong-guesses) of that change.

| Seed | Failure | Outcome |
| --- | --- | --- |
| 4000607 | No view for 600 ms after a rebind, under a cap of 68 kbit/s | Fixed: probes for a larger datagram size had ignored the cap. |
| 6012449, 6024352 | A late first view after `client_restart`, under caps of about 70 kbit/s | The first passes with the fix of 1008776. The second is open: it misses its 1.5 s, as do 3 of 100 other runs. |
| 6055548 | The longest failover gap is 131 ms, but a later view lag of 875 ms, under a cap of 75 kbit/s with bursts of loss, falls on the deadline. | Open, and not analysed further. None of 100 other runs fails. |
| 7106031 | A `client_restart` on a path of 800 bytes, just after the loss of the primary and of etcd's leader. The new primary starts 0.9 s into the client's 1.5 s. | Open. |
| 7027024 | The only standby of a misdeclared game diverges, and the primary is isolated before it has sent the full state. The match waits 7 s for it. | A limit that the failure model states. The check excuses the abort that can follow, but not the wait. |
| 7052485, 7059768 | With 64 KiB of changes at 128 ticks/s and 16 to 19 ms of jitter between nodes, the standbys keep sealing or replacing a live primary, and clients get a few snapshots per second. | Fixed by a wider [replay window](large-frames.md#the-replay-window) between peers. |
| 4102158, 4111163 | One second with 18 snapshots | Recorded. |
| 4012160, 4117116, 4121287, 4125884 | Several seconds below 20 snapshots, with a throttled or delayed node, or a join storm with 13% loss between nodes | Not analysed here. |

The sweep rarely has a leader that lacks older events. So 600 scenarios were generated with 12,000 events, no resident ones, and up to five kills, pauses, isolations
and drains in 1.2 s. All passed, and 15 matches were aborted, against 86 before [such a replica could lead](fetching-leader.md).

## The last four sweeps

Each has 100,000 new seeds, and took about a minute on 160 to 200 cores. The generator now also throttles primaries, combines overload with a fault, and deletes
records of any age and all keys at once, so the counts are not comparable with the nine misses above.

| Commit | First seed | Seeds that fail | With a violation | Outcome |
| --- | --- | --- | --- | --- |
| 0960804 | 6,000,000 | 28 | 3 | Two lost events through [a wrong term in a checkpoint](fetching-leader.md#wrong-guesses), and one forked after the deletion of all keys. Fixed. |
| 9bac086 | 7,000,000 | 41 | 1 | 7026765 forks after the deletion of all keys and further faults. [Open](deleted-records.md#what-remains); it passes on later commits by its timing. |
| 0915c14 | 8,000,000 | 22 | 0 | Nine have a late resume, eight of them with `slow_network`. |
| 513ac94 | 9,000,000 | 27 | 0 | The last product code. 575,068 faults and 131,945 primary changes; 73.9 million inputs, 26.9 million events and 65.2 million views checked. |

| Failure at 513ac94 | Seeds |
| --- | --- |
| **A late resume**, all but 9077911 with `slow_network` | 9015182, 9019465, 9046965, 9056059, 9067730, 9077911, 9091874 |
| Seconds below 20 snapshots in an overloaded cluster, with 10 at worst | 9000524, 9001962, 9002779, 9005119, 9017432, 9031613, 9046226, 9071591, 9082363, 9089242, 9093678, 9097863 |
| Seconds below 20 snapshots otherwise; 9077891 has two with none | 9035577, 9051595, 9064655, 9077891, 9084275, 9089442 |
| A refusal above 20 snapshots/s | 9080033 |
| A creation without an outcome by the end of the run, after the deletion of all keys | 9097695 |

These were not analysed one by one. In the three throttled seeds of the second sweep that were (7086787, 7094328, 7027427), only two machines were left. The standby cannot take over
alone while a dead replica is still listed, and the primary's link carries too little to remove that one or to hand over.
