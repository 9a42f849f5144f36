# The etcd client: short timeouts, and a probe for silent members

The repeats, timeouts and probes below have since been replaced: see [store-congestion.md](store-congestion.md).

**Problem.** A takeover needs a read and a compare-and-swap in etcd, and the same machine failure may have taken etcd's
leader. A request that meets a leader failure hangs for about 6 s, although the election ends within 1 s. A
paused member accepts connections and says nothing. The promise is 2 s.

**Choice.** libcurl's multi interface on one thread, against etcd's JSON gateway; Debian 12 has no C++ client for
etcd, and gRPC would be a large dependency for five kinds of request.

- Each request gets one attempt of 200 ms. The caller repeats it, because only the caller knows whether a late commit matters.
- A refused connection moves to the next member within the same attempt, since nothing was sent.
- After a timeout the member is avoided until it answers `GET /version`, which needs no leader. During an election the
  healthy followers time out too. Plain rotation cannot tell them from the paused member, and returns to it on every third attempt.
- `Grpc-Metadata-hasleader` makes a member without a leader refuse at once. Failures are then held back
  to 25 ms, so that a retry loop does not spin.
- A fixed timeout would never succeed against an etcd that is merely slower than it. The timeout grows with the time
  spent failing, to at most 1 s, and stays at twice the last latency.

**What that missed.** It was designed for the leader's failure. On real machines, a dead primary's machine that also
held an etcd *follower* gave failover gaps of 320 to 450 ms instead of about 130: the first read went to the silent member
and waited for its timeout. A request that has no answer after 25 ms now goes to a second member as well. That is
safe for reads, and for a comparison with a revision, of which at most one copy can commit. It is not done for
a creation or an unconditional write, whose late copy could undo a later request.

Milliseconds from the signal to the first answered request: median (range) of 7 trials. Real: three members of etcd
3.4.23 on loopback with an election timeout of 500 ms, on a busy AMD EPYC (Zen 5) VM with 32 cores.

| Fault | Without a second copy (puts) | With it (reads) |
| --- | --- | --- |
| The member in use, a follower, is paused | 224 (215-244) | 41 (34-43) |
| The leader is killed | 652 (643-896) | 731 (542-820) |
| The leader is paused | 652 (640-1,303) | 687 (548-917) |

After the leader's failure, the election takes nearly all of the time.

**Repeats feed an overload.** A replica repeats an unanswered request every 60 ms, and each could get a second copy, so a
slow etcd received up to eight requests for one. `CoalescingStore` now keeps one of several equal requests in flight, and
a node with over 16 pending calls sends no second copies. `control_bench TICKWIRE 20 600 --end-matches`, with etcd moved
to one core so that it is the bottleneck, three alternating runs:

| | Creations that failed, of 600 | Latency p99, s |
| --- | --- | --- |
| Before | 383 / 368 / 0 | 7.6 / 7.7 / 0.4 |
| After | 0 / 0 / 0 | 2.6 / 2.6 / 2.6 |

The collapse is gone, but the best run was one without the change. With nodes and etcd sharing five saturated cores, six
runs each showed no gain (p99 of 0.3 to 3.9 s before, 0.6 to 1.9 s after). The price: after an election, the next
attempt can be 200 ms away instead of 60. Not built: a priority for a takeover's requests over all others.

**Checks.** The gateway ignores unknown fields, so one misspelled key would make every compare-and-swap unconditional. A test
therefore runs 300 random requests against a real etcd and the in-memory store of the simulator, and compares every
entry and revision. A reply without `header` is an error, never "the key does not exist".
