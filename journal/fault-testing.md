# Fault testing

## Problem

The rules of [replication](../docs/replication.md) matter in windows of a few milliseconds, which the
fixed scenarios rarely hit. A random search finds those windows, but a search that passes proves
little unless it fails when a rule is missing. All figures here are simulated.

## Removing each rule

Each rule was removed by a temporary patch at commit fefcb34, and the sweep ran from seed 1 until its
first failure. The unpatched build passes these seeds.

| rule removed | first failing seed | how it failed | failing tests in `replication_test` |
| --- | --- | --- | --- |
| A sealed standby refuses frames | 101 | The match stopped, with unacknowledged inputs | 5 |
| The candidate fetches the longer log | 5 | `history_forked` | 9 |
| `min_tick` | 318 | `snapshot_mismatch` | 8 |
| A pending proposal restricts whose acknowledgements count | 2 | `history_forked` | 5 |
| No tick while a handover is undecided | 158 | `history_forked` | 4 |
| Release waits for a standby | 2 | `snapshot_mismatch` | 60 |
| An event waits for two fsyncs | 4 | `event_undone` | 60 |
| Inputs are deduplicated | 1 | `input_duplicated` | not its subject |

The first generator was too weak. In 2,000 seeds it caught the missing `min_tick` once, and the
missing pending-proposal rule never, because both need one standby to lag while the other is being
removed and the primary then to fail. The generator now builds such episodes on purpose, and delays
etcd. The quick sweep in CI has 2,000 seeds, which covers every row above.

## The long sweep

Seeds 1 to 120,000 ran while faults were being fixed, so on several commits. None showed a violation
caused by the server. They found these faults, beside those in the
[replication design](replication-design.md#what-the-tests-found):

| fault | fix |
| --- | --- |
| A draining node never exited while requests kept arriving, because it waited for an idle request router. | Once it has no replica, it refuses new requests. |
| At 20 ticks/s, a client under burst loss was sent 18 snapshots in one second. | The minimum rate also applies to small recovery snapshots. |

The other failures were wrong expectations of the checks. Each change below makes a check accept
more, so each names the rule that makes the outcome unavoidable.

| outcome | why it is allowed |
| --- | --- |
| Views differed from the journal after every replica died just after a takeover. | The newest journal ended in a deposed primary's unreleased frames. Only saved ticks are durable. |
| A match stalled although its faults had ended. | A draining node does not exit while it holds a replica or a journal that no other machine can take, and it takes no new replica. It now counts as faulty until it has restarted. |
| A second had fewer than 20 snapshots. | A handover was waiting for an etcd election. |
| A client timed out while the match ran. | Every member that it knew had failed for good within a second. |
| A new player was refused with `match_full`. | A failover had cut off the leave of its predecessor, whose seat was kept for a reconnect. |
| A client had no view at its resume deadline. | It had resumed, and the run had then ended the match. |
| A match aborted "without losing two replicas". | It had lost two. The check had not seen a configuration that committed after its proposer's death, or a crash of a draining node. |

The final run, at commit 7ce113b, was `tickwire scenario sweep` over seeds 1 to 100,000: 573,010 faults,
134,286 primary changes and 8,938 aborts after double faults or game crashes. It checked
31,091,228 inputs, 11,962,685 events and 27,474,500 views, with no violation.

Three seeds failed: 995, 39912 and 48889. Each has 20 ticks/s, one standby,
and 9 to 14% loss between the nodes. A repeated loss delays a release past the end of a second, which
then has 18 or 19 snapshots. At that tick rate the minimum of 20 leaves no margin. The check was not
changed. The three seeds pass at a4cce44, but that commit has other simulated CPU costs, so the timing
differs and the cause remained.

The retransmission timeout on such a link is about 25 ms, so four losses in a row delayed a release by 100 ms.
At up to 24 ticks/s, the primary now repeats an unacknowledged slice every 6 ms while a release waits for it.
A link with a shorter round trip sends no extra message. The scenario of seed 995, with 14% loss, a 500 ms
failure timeout and 300 s, had 69, 81 and 63 failing client-seconds with seeds 1 to 3 before, and has none now.

## Drains on real processes

`rolling_drain` passed in the simulator with a gap of 28 ms at p99, and failed its 60 ms bound on real
processes, with 101 ms while the machine was heavily loaded. In the node logs of a second run
(55 ms), a handover took only 7 to 13 ms. But every match of the drained node started to
seed a standby at the same moment, and those checkpoints ran on the workers that had just become
primaries. Handovers and planned seedings now start after random delays.

| build, alternating | gap p50, ms | gap p99, ms |
| --- | --- | --- |
| all moves at once | 27.2, 27.7 | 37.4, 41.2 |
| with random delays | 20.8, 21.2 | 36.7, 35.3 |

The median fell to the simulator's value. The gain at p99 is small on a quiet machine, and the loaded
case was not repeated.

## Fuzzing

`replica_fuzzer` corrupts messages and store records inside a running match. One run of 10 minutes on
a shared core made 21,981 executions of up to 3 s of match time each, and found nothing. Writing it
had shown two ways in which an edited record could crash a node: a `min_tick` past the primary's log,
and a standby that the primary had never seeded. The first now discards the replica, and the second
is treated like any listed standby.

## The sweep again, at commit f8bf439

Seeds 1 to 100,000 had 573,047 faults, 133,923 primary changes and no violation. Three seeds, which
passed before the later changes of timing, miss a liveness check. The next section has their causes.

| Seed | Miss | Conditions |
| --- | --- | --- |
| 80918 | One client got 18 snapshots in one second | One standby, 30 ticks/s, 13% loss and 27 ms between nodes |
| 85435 | Play resumed after 2.6 s | The only remaining standby took over while two of the four other nodes were killed and one was cut off, with 13% of store requests timing out |
| 91542 | A join was refused with `match_full` | One standby and rapid churn; the primary changed just after a player had left |

## Liveness misses, and their causes

These come from the three seeds above and from new seeds, on several commits. None was a violation. The
sweep now also gives about one seed in seven a heavy game or workers at 70% load, which covers passive
standbys and deferred events.

| Seed | Cause | Fix |
| --- | --- | --- |
| 80918 | Each loss between nodes delayed a release by a round trip, and merged ticks. | Frames are repeated every 6 ms for 10 s after a loss, at every tick rate. |
| 85435 | Five listings of the workers timed out in a row, with a growing backoff. The first guess, the 300 ms rule for a spare, was wrong: a lone standby must wait. | A stalled match uses the cached workers, and retries after 100 ms. |
| 91542 | A kick was refused with `not_found` because of a leave that was not replicated, and that the takeover undid. This was a wrong answer to the backend, which a check had excused. | The refusal waits for replication, and the excuse is gone. |
| 207075 | A spare forgot a crash notice when it learned that it was listed, so the input crashed it too. | It keeps the notice. |
| 234583, 257098 | Both machines that a client knew stayed down. | A token names three more machines, which the client asks after 1 s. |
| 607199 | With the new store dispatcher, a lone standby's listing was repeated only after 400 ms. | It has the priority of a failover. |
| 470692 | A token request waited out an etcd election. | After 100 ms it goes to the cached members. |
| 609334 | A second creator of the match blocked the only free worker for 3 s. | Such a worker takes a standby. |
| 714275 | A standby's backlog starved the primary of another match. | [A limit on its lead](takeover-balance.md#the-other-changes). |
| 802467 | A heavy game sent 17 snapshots/s while it caught up. | It encodes every 25 ms, not 40. |
| 815827 | At 20 ticks/s, a handover through a slow etcd skipped two snapshots. | At that rate the last four ticks of a stall are sent. |
| 816071 | A removal was proposed during an etcd outage, so the match depended on its other standby, which then failed. | A removal needs an answer from etcd within the last 100 ms. One read serves a whole worker. |
| 1291302 | The unlisted spare of a dead primary filled the only free worker. | A second spare of the same match adds no load. |
| 1207982, 1284443 | Only connected clients probed the standbys, so a primary that no joining client reached never handed over. | Joins that only a standby hears count as probes. That alone took 1.4 s; clients also repeat them every 80 ms while the primary is silent. |
| 471542, 2053559 | A match was rightly aborted after a power loss, but etcd named its members late or after the run, so the abort looked unexplained. | The run waits for them, and dates them at the abort. |

### Two checks changed

Both now accept runs that they failed before. A second reader compared them with the promises, and found
that the first version of the second also excused a slow takeover. A third found that the corrected one
still excused a client that had never resumed, if the standby failed within 500 ms. Both were corrected.

| Seeds | What the check did | What it does now |
| --- | --- | --- |
| 119878, 431023 | It failed a second with 19 snapshots, by rounding, after a second that the loss of the only standby had shortened. | Two short seconds are one miss, which a fault in either explains. Two without a fault still fail. |
| 417679 | It failed a restarted client that had resumed, because its only standby and the etcd leader died before the end of its window. | That fault replaces the deadline of a client that had resumed and was playing. It also sets a 2 s deadline for every client, which is a new check. |

Three checks became stricter: an overload refusal needs the lowered rate on the node that refused, `bots`
reads divergence from the nodes' metrics, and `check` reads it from the journals.

## The last sweeps

The misses of this section were [fixed later](last-liveness-misses.md).

Each range was new when it ran. None had a violation.

| Seeds | Commit | Missed checks |
| --- | --- | --- |
| 1,500,001 to 1,650,000 | b00f5f7 | 0 |
| 2,000,001 to 2,100,000 | 6822d2f | 1, which is fixed: 2053559 |
| 3,000,001 to 3,100,000 | 3a9de63 | 0 |
| 4,000,001 to 4,200,000 | 3a9de63 | 6 |
| 5,000,001 to 5,100,000 | 8671bc2 | 2 |
| 7,000,001 to 7,100,000 | 88d6e29 | 2: 7044073 and 7095953, with a client restart, a fault of the primary and a drain of the etcd leader |

The third had 573,005 faults and 136,488 primary changes, and checked 31,198,495 inputs, 11,776,758 events
and 27,270,403 views. It passed, but the last three show that about 1 to 2 seeds in 100,000 still miss a
check, so a range of that size often has one. The eight of the fourth and fifth range, like the last two, are not fixed. Their causes are read from the
traces, and were not confirmed by a change.

| Seeds | Miss | Likely cause |
| --- | --- | --- |
| 4109805, 4119034, 5048925 | A restarted client had no view after 1.5 s. | Its primary and the etcd leader had just failed. A token needs a primary, so the election, the request and the join add up. |
| 4179073 | 18 snapshots in a second, at 20 ticks/s | Lost etcd requests made a handover take 300 ms, and only four late ticks are sent. |
| 4028699 | 18 snapshots in a second, at 20 ticks/s | The successor of a handover was briefly cut off from the clients. |
| 4171652 | 14 snapshots in a second, at 20 ticks/s | A handover came before a new client had reached the successor. |
| 4042439 | One crashing input took two nodes. | A primary crashed just after it was deposed, and only a primary's crash notice counts. |
| 5026466 | An abort was called unexplained. | Both members had been killed. The takeover committed a second after it was proposed, and the check dates the new standby from the commit, after its node's kill. |
