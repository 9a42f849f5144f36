# Congestion of the configuration store

## Problem

After the loss of a zone in `scenarios/fleet.toml`, 66 of about 1,000 takeovers finished. A replica
repeated its request every 60 ms, and the client abandoned it after 200 ms. Once etcd's queue was longer
than that, it worked only for callers that had left. A quarter of the fleet survived the zone, but 1,378
of its 2,500 matches then did not end. The real client merged and hedged requests, and the simulator did
neither, so the simulator was not testing the product.

The difficulty is that silence has three causes. A dead member needs a repeat within milliseconds, an
election needs one soon after it ends, and a queue needs none. And a limit per worker is not enough:
3,600 workers with one request each are a queue of 470 ms.

## Steps

`StoreDispatcher` now holds the whole policy, and the etcd client makes one call per attempt. The figures
are simulated, on a model with 200 nodes, 500 matches and a store that is also 20 times slower
(`--set simulation.etcd_request_rate=385`). Each row adds to the ones above.

| Change | Failover gap p50 / max, ms | Other results |
| --- | --- | --- |
| Slow attempts stay valid; fixed limits per priority; delays follow the latency | 946 / 1,248 | 92 matches did not end: the backend's polling starved the writes that it waited for. |
| The new placement, which lists workers more often | 3,739 / 4,410 | **Collapse during the creations**, and a queue of 20 s. |
| The limit falls with the square of the queueing delay; cheaper first samples | 911 / 1,297 | All matches created and ended. The queue stayed under 1.8 s. |
| Growing resend delays; the first standby reads early, and only it reads | 354 / 796 | 5.6 writes per takeover, because both standbys proposed. |
| The other standby waits 500 ms while the preferred one answers | 353 / 796 | 2.8 writes per takeover. The longest queue fell from 713 to 570 ms. |
| The longest pause of a new standby's write is 2 s instead of 4 s | 353 / 796 | All standbys are back after 3.1 s instead of 9.0 s. |
| A removal first needs a recent answer of the store, for another reason | 656 / 1,245 | With etcd's leader lost too: 2,011 ms, a miss. |
| That read is not hedged | 552 / 1,095 | With the leader: 1,990 ms, and 1,693 ms on a second seed. |
| After an election, only a failover repeats its read at once | | With the leader: 1,888 and 1,543 ms, and 1,562 ms on a third seed. |

The second row was the lesson. Every worker was within its limit of eight requests, a timeout freed the
slot while the store still had the work, and the backend's retries kept all slots full. A count of
attempts by second, kind and priority showed it in one run.

**A wrong guess.** The first fix for the starved ends let a finished primary answer status requests. It
changed nothing, because another check refused them on purpose. Now the primary says "not recorded yet",
and the router asks it again without a read.

## Not chosen

| Option | Why not |
| --- | --- |
| One request at a time above 50 ms of delay | A small cluster whose etcd merely has a slow disk would get 3 requests per second and worker. The square law leaves a backend 2 in flight at 150 ms. |
| A share of a fixed budget, by fleet size | It needs etcd's capacity, which nobody knows. |
| The `/version` probe of [the first client](etcd-client.md) | It costs a connection per slow request. etcd fails waiting reads when an election ends, which says the same for free. The simulator now does so too. |
| Repeating a removal every 600 ms, without doubling | It is decided up to 600 ms sooner after an election, but the last takeover of a zone that held the leader came 100 to 150 ms later. |
| Batching a worker's requests in one transaction | A worker of that fleet has less than one takeover. |
| Pausing after one slow answer | Built first. On 400 real nodes one run had creations of up to 2 s, probably for this reason. Requests for which someone waits now need two slow round trips. |

## Real etcd

`GOMAXPROCS=2 control_bench TICKWIRE 18 1000 --waves`: three members of etcd 3.4.23, and 18 nodes of which
six stop at once, on an AMD EPYC (Zen 5) VM with 32 cores. Three alternating runs, before the last four
rows above.

| | Release 0.1.0 | After |
| --- | --- | --- |
| Last of about 334 takeovers, ms | 1,763 / 1,295 / 1,537 | 389 / 229 / 203 |
| All 1,000 matches have two standbys again, ms | 2,026 / 1,414 / 1,753 | 752 / 562 / 553 |
| etcd's CPU time for that, s | 9.2 / 6.4 / 8.4 | 4.4 / 3.3 / 3.6 |
| Last of 1,000 simultaneous ends, ms | 637 / 601 / 721 | 523 / 482 / 504 |
| Slowest read of etcd meanwhile, ms | 43 / 58 / 151 | 30 / 22 / 32 |
| etcd's CPU time for the ends, s | 9.1 / 8.2 / 12.5 | 5.2 / 5.0 / 5.8 |

So 18 nodes do not reproduce the stall of 8 s that 100 nodes caused. With 60 nodes and 2,400 matches the
machine itself was saturated, and healthy matches failed over too. In 8 s the release finished 383
takeovers and 280 ends. The new code finished 1,360 and 1,702 takeovers, and 2,400 and 346 ends, in two runs.

## Left open

- A zone of 1,000 primaries that also holds etcd's leader leaves only about 100 ms of the 2 s.
- A worker without a recent answer cannot know of the queue, so it still sends a failover's request up to three times.
- 10,000 simultaneous ends keep the simulated store full for 10 s, mostly with the backend's status polls.
