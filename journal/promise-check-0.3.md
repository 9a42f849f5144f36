# The independent check of the promises for 0.3

## Problem

This release added state frames, background level loads, event spools, log trimming, a cap on the downlink, and new
rules for aborts, lost records and deleted journals. Their tests share one recorder and one checker with the server's
authors. So, as in [the earlier checks](promise-check.md), a model that wrote none of it checked the documents' promises
with new programs, written from the public headers and the HTTP API. They share no code with `src/scenario`, and are not
in the repository. All figures are from real processes on an AMD EPYC VM with 32 cores, which other work kept at a
load average of 35 to 95. Timings are therefore noisy.

## Method

The game folds each input and command into a count and a hash chain per seat, and each tick into a history hash that it
also emits as events. It computes with its own code a digest of what each player must see, over 200 to 2,000 objects that
spawn, move and despawn, with owner, group and server fields. The client hashes all that it received. `restore` compares
its private state with a digest in the `World`.

| variant | frames |
| --- | --- |
| Mixes the clock into every tick, and saves 3 KiB, 64 KiB, 0 to 48 KiB at random, or up to 1,015 KiB of changing state | State frames |
| Declares determinism, and saves 16 KiB or 2,000 KiB | Input frames, and both kinds in turn while its tick cost changes |
| Declares determinism wrongly, from the start or from a command on | Input frames, then state frames |

Each scenario has a cluster of its own: three etcd members, three to six nodes and the players, each in a network namespace
behind a router that drops packets by rule. Each node has its own tmpfs, or an ext4 file system that can be frozen or shut
down without a flush. Three quarters of the clients have 10% burst loss and round trips of 40 to 200 ms. A backend reads
events and sends numbered commands at random nodes throughout. One pass has 59 scenarios, 13 at a time.

| promise | source | check |
| --- | --- | --- |
| 1. Inputs apply once, in order | [Promises](../docs/promises.md) | Each chain in a view, an event or the result equals that of the sent inputs. The result covers every acknowledgement, also across kicks and rejoins. |
| 2. Saved events arrive once, in order, and survive | The same | A client's events equal the final ones for its audience. The live cursor, the final cursor and the export agree, without a gap, also after restarts and destroyed disks. |
| 3. A view is one real tick, and none is undone | The same | Ticks increase, the digest matches, and the history hash is that of the final events. |
| 4. View lag of 100 ms; play resumes in 2 s | The same | The p99.9 lag without faults. No 2 s without a view or an acknowledgement, outside the [failure model's](../docs/failure-model.md) waits. No unexplained abort, disconnect or exit. |
| 5. Overload degrades in order | The same | A lossless client gets 20 snapshots/s, and no join is refused above that rate. |
| Any node gives one answer, in 5 s | [HTTP API](../docs/http-api.md) | Every response. A confirmed command applies once, at its tick. Concurrent creations make one match. A confirmed end is the result's phase and tick. |
| Results survive until they are acknowledged; `replay` names missing ticks | [Journals](../docs/journals.md) | Equal answers before and after faults. A replay verifies every tick, or exits with 1 and lists the ranges. |
| `restore` gets the exact state, once; a game's failure costs one match and at most one node | [Game interface](../docs/game-interface.md), [frames](../docs/frames.md) | The game's own check, the nodes that exit, and the other matches |
| Loads and long matches disturb no other match | [Seeding](../docs/seeding.md) | All checks above, on a match beside them |
| The cap holds | [Latency](../docs/latency.md) | Each client's mean rate with headers, through failovers and event storms |

| area | faults |
| --- | --- |
| Processes | Kills, destroyed disks, SIGINT, drains, short and long pauses; with one standby; at 20 to 128 ticks/s; with 64 players; 0 to 40 ms after an end request; around rejoins; three random streams of faults at once |
| Partitions | 14 shapes, in one direction or both; with etcd's leader; links of 100 and 200 Mbit/s |
| Disks | One or all full, also at the end and at a restart; smaller than the match's log; frozen; failing; corrupt; power loss during trimming and during the archive write |
| Loads | 0.2 to 12 s under kills, pauses and rolling drains; a map that is missing on one node or on all; an exception, a crash or a hang in `create_match`, `start`, `restore` and `save`; a slow `restore` |
| Long matches | Up to 2 million events; every original disk destroyed in turn; a second failure, an end or a drain during the history fetch; clients offline for 8 s |
| Aborts | All replicas paused, or cut off together, until the abort; an end request behind the partition |
| etcd | A deleted record, all keys deleted, an emptied store, an older backup, two other clusters' prefixes, NOSPACE, TLS, a foreign CA, a DNS server that is silent for over a minute |
| The node | Deleted journals and data directories, a shared journal, 3,000 slow connections, a stall as PID 1 |

The checker detects each of 13 corruptions of a record in every pass. Not checked: spectators, prediction, the C API, IPv6,
AF_XDP, random loss between nodes, clock jumps, key rotation, cordons, a crash in a `Game`'s destructor, and data of 0.2.0.

## Results

| | ecdbd70, the first scenarios | 76951a8, after the fixes | 6a457ff, a later pass |
| --- | --- | --- | --- |
| Scenarios that passed | 19 of 26 | 59 of 59 | 57 of 59 |
| Duration | 171 s | 290 s | 295 s |
| Faults | 280 | 600 | 628 |
| Primary changes | 229 | 404 | 440 |
| Acknowledged inputs and commands | 1,208,417 | 2,039,770 | 2,022,790 |
| Saved events | 6,359,461 | 14,609,259 | 14,628,944 |
| Events received by clients | 146,900 | 333,150 | 333,060 |
| Views | 1,010,065 | 1,735,073 | 1,759,357 |
| HTTP requests | 27,178 | 59,827 | 61,232 |
| Lost, repeated or wrong inputs, saved events or views | 0 | 0 | 0 |
| View lag p99.9, state frames of 56 KB | 99.5 ms | 93.3 ms | 103.5 ms |
| View lag p99.9, input frames | 96.7 ms | 94.0 ms | 105.5 ms |

That pass's two failures are the view lag and the overload order; see the last two misses below. Its longest gap between views was
0.35 s in the scenario of process faults, 0.48 s with 64 players, 0.73 s in a long match with one standby, and 1.04 s in that of
partitions. Clients with caps of 200, 300 and 500 kbit/s received at most 174, 255 and 424.

A last pass at 9e6cfc3 had 594 faults, 2,011,736 acknowledged inputs, 14,741,114 saved events and 1,760,430 views, again with nothing lost,
repeated or wrong. Of its 59 scenarios, only that of the view lag failed, with 104.3 ms.

### Faults that it found

| fault | cause | after | commit |
| --- | --- | --- | --- |
| One creation whose level crashed `create_match` ended three nodes at once, and aborted their other matches. A crash in `start` ended four of five nodes in turn. | The three replicas loaded together, and the router took the crash for a lost machine. | One node exits, no other match is lost, and the backend gets 500. | e7f3725 |
| `POST /end` answered 200, and the match's phase then became `aborted`. | A primary that was cut off from etcd confirmed the replicated frame, and another node aborted the record. | 503 until the record says `ended` | c051e37 |
| Play resumed after 2.0 to 2.5 s in a match with 1.5 to 2 million events and no other standby. | The match waited for the new standby to fetch the whole history. | 0.7 s | 1d03b49 |
| A match stood still for 30.5 s, although its map was back after 3 s. | A takeover avoided for 30 s every node on which a load had failed. | Resumes within 2 s of the repair | 1d03b49 |
| A running match's events were unreadable (500) after damage to the primary's disk alone. | Only the primary served them, and it stayed. | It is replaced, and the read succeeds. | f915c98 |
| A failed reload raised `standby_diverged` for a game that declares nothing. | Both failures took one path. | Only `game_load_failed` | 437c438 |

The first had three possible fixes:

| option | verdict |
| --- | --- |
| Stop the crashed thread, and keep the process | No node exits, but three would go on with a heap that may be corrupt. Not built. |
| Always load on the primary first | Doubles the time of every creation. |
| Do that only for settings that the worker has not loaded yet | Chosen. The first creation takes two load times, and a burst on a fresh cluster three instead of two. |

### Misses that remain

- **A backend that varies its parameters per match** always gets the doubled creation time. A map file that is replaced
  by a crashing one under running nodes can still end three at once.
- **A second failure during a history fetch aborts the match,** if the fetching standby is the only one. Every saved event was in the
  result in all such runs. `GET M` lists that standby like any other; only the worker's `unprotected_match_count` tells.
- **After etcd is emptied under running nodes,** creations still failed 44 s later, because a worker
  verifies its registration only every 30 to 90 s.
- **After the restore of an older etcd backup,** a match that had ended since can be listed as `aborted`, with its whole result.
- **Restores add up.** With 400 ms each, eight times the documented limit, the matches of one machine resumed after up to 2.1 s.
- **The view lag's 100 ms is not confirmed.** Six runs at 9e6cfc3, at a load average of about 10, had a p99.9 of 93 to 114 ms with
  state frames of 56 KB (median 101), and 94 to 104 ms with input frames (median 100). So load alone does not explain it. A run has only 16
  clients for 20 s, so a few outages decide its p99.9, and the client reads its socket only every 2 ms. The check cannot tell these from a
  delay in the server. At load averages of 60 to 95, runs had 95 to 183 ms.
- **Workers that are short of CPU fall below 20 snapshots/s.** At load averages of 40 to 95, four of ten overload runs had 2 s at 15 to 18.5.
  The run at a load average of 11 stayed at 20.0, and refused joins only at that rate.

### Where the checker was wrong

- It expected a creation with a 10 s load to answer in 5 s, and a 4xx for a `save` beyond the limit. The API documents both.
- It expected a takeover while the primary was paused and every standby had just diverged, which the failure model excludes.
- It took a listed standby for a complete one, and so injected second failures too early.
- It destroyed three disks under a finished match within 4 s, and expected the result. A lost copy takes 8 s to replace.
- Its overload was too light for a quiet machine, so at 76951a8 no join was refused. It is heavier now, and requires a refusal.
- It expected replays of logs that the quota or destroyed disks had removed, and filled a disk once, although the node frees space.

## The repeat on the release's last changes

A second model, which had written none of the product or of the check, repeated it after the work on deleted records, loading and
fetching standbys, throttled primaries, the journal's commit interval and the faster codecs. The machine was the same, and so was the noise.

### What the check lacked

| gap | addition |
| --- | --- |
| The game had one integer motion, so the vectorized prediction never ran. | Up to 1,003 bodies with five fractional, accelerated or wrapping motions, values at the limits of 32 bits, references and bytes. Most scenarios have 24. |
| `restore` verified only the private state. | It also verifies a digest of the `World`. |
| A 404 for an unacknowledged match, and a gap in a live page of events, passed. | Both are violations. |
| It excused an only standby's level load, an abort during its fetch, and 85 s without creations after etcd was emptied. | The first two excuses are gone, and the third is 5 s, after the same 12 s wait. |
| No scenario showed that an event waits for two fsyncs. | With two of three disks frozen, no new event may arrive. With one, they must. Power is also cut while every tick has an event. |

There are now 85 scenarios. The other new ones delete records at the creation, in a handover and at the end; empty etcd under repeated
creations; fail replicas during a load, a restore or a fetch; limit a primary's or a standby's link to between 30 kbit/s and 55 Mbit/s; and send
bursts of 60 creation requests.

The check can fail. Besides the 13 corrupted records, it detects a game that applies one input twice, and nodes whose fsync does nothing. At 2ca37d4,
before these changes, it finds two matches with one id, a stall of 12 s for a level load, and 2.3 s behind a throttled primary.

### Runs

| | 27bee7c, the old scenarios | 21ddf9d | 453299f, the final code |
| --- | --- | --- | --- |
| Load average | 20 to 150 | 60 to 160 | 40 to 65 |
| Scenarios that passed | 51 of 59 | 70 of 84 | 82 of 85 |
| Faults | 558 | 834 | 863 |
| Primary changes | 385 | 531 | 486 |
| Acknowledged inputs and commands | 2,144,857 | 2,647,735 | 2,518,835 |
| Saved events | 14,051,216 | 16,507,682 | 16,728,704 |
| Events received by clients | 314,344 | 466,436 | 477,359 |
| Views | 1,546,826 | 1,843,783 | 2,169,364 |
| HTTP requests | 56,888 | 80,066 | 83,972 |
| Lost, repeated or wrong inputs, saved events or views | 0 | 0 | 0 |

The zero excludes one result at 21ddf9d, two of whose disks the scenario had destroyed by mistake. Each failure of the first two runs is explained below,
or was a late resume, a late replacement, a drain that timed out or a refused join that passed when repeated at a lower load.

Of the final run's three failures, one was the scenario's error: it killed a primary whose only standby was loading, which is a documented wait. The other two are the first miss below.
The view lag's p99.9 was 99.0 ms with state frames and 94.9 ms with input frames (100.2 and 100.6 at 27bee7c), and 124.6 ms under a cap of 400 kbit/s. The longest
gap between views was 0.50 s with process faults, 1.04 s with partitions, and 0.82 s behind a throttled link. Overloaded workers sent 19 to 20.5 snapshots/s.

### Faults that the repeat found

| fault | cause | after | commit |
| --- | --- | --- | --- |
| A match stood still for as long as its only standby's ingress was throttled, 4 to 5 s in 3 of 3 runs. | A standby reports a lag of 1 s, but the primary stops ticking 0.5 s ahead, so the standby stayed fit. | Gaps of 0.7 to 0.95 s | 21ddf9d |
| A takeover on saturated cores waited until they had idle time again, over 5 s in 3 of 3 runs. | A checkpoint that needed over 10 ms of CPU time fell to `SCHED_IDLE`. | Gaps of 1.1 to 1.5 s | 82a880e |
| All clients were disconnected as `too_far_behind`, 27 s after a missing map had returned. | An only standby whose load had failed saved no events, and no other was tried for 30 s. | Events continue. | 152bd38 |
| An exception in `restore` raised `standby_diverged`. | The failed primary sent an empty checkpoint. | Only the abort | 2b0ba8e |
| After etcd had lost its data, the abort's reason blamed restarted nodes. | One message served both causes. | It names both. | 64d35ef |

The first fix at first ignored a backlog while the primary measured a local queue. That left two of six limits unfixed, because with one active peer, its queue
looks local. The evidence now only doubles the wait. The second fault first looked like noise of the loaded machine, and passed when repeated. Pinning each node
beside a busy process reproduced it. The repository's test covers the priority option, but not that checkpoints use it.

### Misses at 453299f

- **An only standby's takeover sends its spare every event that it has in memory.** A standby applies the primary's hints about the clients' acknowledgements
  only at its promotion, so until then all events count as unacknowledged, and it keeps those of up to 35 s. After a storm of 150,000 events/s, on links of 100 Mbit/s, the takeover took
  1.7 s. One client's acknowledgements resumed after 2.04 s, and a second kill within that time aborted the match, whose events were all in the result.
  The next change applies the hints before it captures the checkpoint, and had gaps of 0.15 to 0.2 s in four runs, instead of 1.8 s.
- **A primary that loses a part of its incoming datagrams stays.** Behind an ingress limit of 500 kbit/s with a queue of 20 ms, a lossless client got 11 to 15 views/s for the
  whole fault, in 3 of 3 runs at 0e8a86f and 82a880e. Longer queues and lower limits cause a handover or a takeover. The scenario draws its queue length, and passed in the final run.
- **Events that the server cannot save for 30 s count against the clients,** which are then disconnected as `too_far_behind`.
- **`tickwire_unprotected_matches` is 0 while an only standby loads,** although a failover would wait for that load.
- **A drain of a long match can time out on starved cores.** At load averages above 100, spares were replaced every 6 to 10 s and began their fetch again. The cause was not isolated.

Not checked, besides the first list: delay and random loss between nodes, since this kernel has no netem; more than 63 matches; and a real disk's cache.

### Where the new scenarios were wrong

Two destroyed two disks of one finished match within 3 s. One expected matches to survive etcd's loss of revisions, one took a loading standby for
a complete one, and one expected a hanging `restore` to abort its match before the documented 60 s.

## The last commit

The same 85 scenarios ran once more at d9cd807, twelve at a time beside clang-tidy, at load averages of 43 to 53. No input, saved event or view was lost, repeated
or wrong, in 876 faults, 2.5 million inputs, 16.9 million saved events and 2.2 million views. The two failures of the only standby's takeover were gone. Three other
scenarios missed a timing check: a view lag of 107 ms at p99.9, 18.5 snapshots/s under overload, and a primary change of another match during slow loads.
