# Naming the cause, and staying reachable

## Readiness

**Problem.** With etcd's NOSPACE alarm, reads succeed, so the alert on the share of failed requests stayed silent while no
match could fail over. With full disks, `status` said "ready", and a creation blamed nodes that "did not answer".

A node now has one reason for not being ready, which `/readyz`, `status`, the metrics and a failed placement all use. Siblings
found on the way: an idle node never looked at its free space, and an fsync that never returns produced no sample for any alert.

| Question | Choice |
| --- | --- |
| How does an idle node learn of an alarm? | From the status probe that also keeps its [connections](etcd-connections.md) open, or at once from a refused write. A probing write would add to the database that is full. |
| Is a node ready while etcd is unreachable? | Yes. Otherwise every outage would take all nodes out of the load balancer, although they can still issue tokens. Errors name the cause instead. |
| And during an alarm? | No, although that has the same cost: an alarm never ends by itself. The node still answers requests. |
| How does the reason travel? | In a call of its own. A new field in the health response would show the workers of the previous release as unreachable during a rollout. |

## Slow connections

**Problem.** At its limit of 1,024 connections, libmicrohttpd stops accepting, so 1,030 silent ones blocked `/healthz`.

A higher limit only moves the number. A limit per address fails behind a proxy, and a shorter timeout is defeated by one
byte now and then. So the server closes the oldest connection that waits for its client, and counts those that have
shown a credential apart. The price: of more than 1,024 connections that are opened at once and have not yet sent a request, the
oldest are closed instead of waiting in the listen queue.

## PID 1

The kernel applies no default signal action to a container's first process. That disabled the shutdown alarm, and also
the `raise` at the end of the crash handler, after which the process ran on with its workers stopped. Both now end in `_exit`.
