# The loss of a zone made etcd collapse

## Problem

400 real machines in three zones ran `scenarios/region.toml`, with three members of etcd 3.4.23 (8 cores each, TLS,
RSA client certificates). One lost machine and ten were fine. After the loss of a zone, with about 1,370 primaries and
2,700 standbys, only 800 matches had failed over after 40 s, and 77,000 attempts had timed out within 16 s. Each member
used under two cores, and grew from 140 MB to 1.3 GB.

Nothing had shown it: the simulator's store serves 7,700 requests per second however long its queue is, that rate was
measured without TLS, and the only failover with TLS had ten matches.

`store_bench` reproduces it without nodes. Each of 267 clients has a real `StoreDispatcher` and `EtcdClient`, and within
50 ms starts 5 takeovers (a read and a write) and 10 standby removals. Each of the 15 then writes a new standby. With one
list per client, that is 9,612 requests. It omits the second standby's reads and the availability polls of a real node.

## Cause

With TLS, etcd serves gRPC from a handler of Go's HTTP/2 server. The JSON gateway is a gRPC client of its own member,
so all requests of all nodes share **one** HTTP/2 connection, which one goroutine serves. A goroutine dump (SIGQUIT) of
a member during the collapse had about 1,500 gateway calls waiting, and 914 handlers blocked in `writeDataFromHandler`:
their work was done, and they could not send the answer. Callers timed out and repeated, which added streams to that
connection. etcd's issue 15402 blames the write scheduler of that server for a similar starvation; we did not profile it.

## The protocol

Real machines: three members with 8 cores each, and the clients on three more, 2 ms apart. One run each, with the
dispatcher unchanged. Throughput is from `--queue-depth 4`, which keeps 1,068 writes in flight.

| Protocol | Writes/s | Last of 1,335 takeovers, ms | Last new standby, ms | Attempts | etcd CPU, s | Largest member, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Gateway with TLS, as before | 5,225 | 11,641 | 13,350 | 53,726 | 161 | 902 |
| Gateway without TLS | 6,264 | 1,385 | 2,889 | 14,229 | 30 | 324 |
| **gRPC with TLS** | 7,176 | 888 | 2,462 | 12,898 | 20 | 203 |
| gRPC with TLS, four times the burst | | 4,310 | 7,188 | 92,783 | 100 | 591 |

A throughput test would have missed the fault: with a short queue, the gateway with TLS is only 27% slower. In the burst
it spent 3.0 ms of CPU per attempt, most of them repeats. With gRPC, four times the load takes under five times as long.

gRPC runs on the HTTP/2 connection that libcurl already had, and protozero encodes the three calls. An https endpoint
needs no new flag of etcd. The random comparison with the simulator's store runs against both protocols.

| Not chosen | Why not |
| --- | --- |
| gRPC without TLS too, so that one protocol remains | Built. Debian 12's libcurl 7.88.1 fails a request that reuses such a connection ("Error in the HTTP2 framing layer"), also from the `curl` command. So `http://` keeps the gateway, which did not collapse there. |
| The gRPC library | Its own threads, TLS, resolver and generated code, for three calls. Not built. |
| A newer etcd with `--listen-client-http-urls` | Debian's 3.4.23 must work. Not measured. |
| Removing `TCP_USER_TIMEOUT` | It was a suspect, but the gRPC rows have it too. |

## The dispatcher

With gRPC, a quarter of the attempts were still repeats, and more than half with four times the burst. Three changes:

1. **A repeat waits for the latest latency.** Its delay had been fixed when the attempt was sent, before the queue existed.
2. **Calls share a repeat.** One repeat tells a dead member from a queue. The other calls follow when it is answered
   quickly, which costs them one round trip.
3. **A worker has 4 standby removals or creations in flight, not 16.** A zone's loss has two removals per takeover,
   and they entered etcd's queue between a takeover's read and its write. The price is a later removal on a worker with
   many matches, and at most four creations per round trip.

Simulated: `scenarios/fleet.toml` as a tenth of the region (39 nodes, one per machine, 3 zones, 390 matches), with a tenth
of the store's rate. Cells are the failover gap p50 / max in ms. A star marks a run in which a client missed the 2 s.

| Change | 5,000/s, seed 71 | 7,700/s, seed 72 | etcd's leader lost too, seed 71 | The same, seed 72 |
| --- | --- | --- | --- | --- |
| None | 1,243 / 1,759* | 454 / 1,102 | 1,743 / 2,298* | 1,410 / 1,855* |
| 1 alone | 1,161 / 1,608 | 453 / 1,050 | 1,688 / 2,001* | 1,403 / 1,706 |
| 2 alone | 1,100 / 1,659 | 402 / 1,054 | 1,345 / 1,950* | 1,106 / 1,695 |
| 1 and 2 | 1,010 / 1,409 | 396 / 952 | 1,335 / 1,796* | 1,066 / 1,505 |
| 1, 2, and removals slow down at 250 instead of 500 ms | 997 / 1,307 | 396 / 902 | 1,404 / 1,750 | 1,139 / 1,541 |
| **1, 2 and 3** | 748 / 1,153 | 396 / 702 | 1,104 / 1,400 | 859 / 1,205 |

Real, `GOMAXPROCS=8 store_bench --tls` on one 32-core VM with a load average of 60, so the times are noisy. The runs alternated.

| | Before | After |
| --- | --- | --- |
| Last takeover, ms | 1,504 / 1,228 / 811 | 1,160 / 856 / 929 |
| Attempts | 11,956 / 11,570 / 11,670 | 10,007 / 9,862 / 9,853 |
| Last takeover with `--takeovers 20`, ms (one run) | 2,536 | 1,088 |

**A failure on the way.** The first change at first applied to handovers too, and one through a store with 150 ms of delay
left a second with 17 snapshots. A handover keeps its fixed repeats.

## On 400 machines

With all of these changes (4bce6c8), the run that had collapsed passed: 1,400 takeovers in the second of the kill, a longest gap of 851 ms,
and nearly all standbys back a second later. An etcd member ended at 203 MB. [The runs](real-machines-0.3.md) have the rest.

## Left open

- The simulator's store still does not slow down as its queue grows. Only `store_bench` would show such a collapse.
- `store_bench` does not fail a member. The loss of a zone together with etcd's leader is only simulated.
