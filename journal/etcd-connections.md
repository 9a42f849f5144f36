# Keeping DNS and TLS out of a failover

All figures are real, on a 32-core VM with a load average of about 30, against etcd 3.4.23. No later etcd was run.
They were measured through the JSON gateway; https endpoints have [since moved to gRPC](zone-loss.md).

## TLS handshakes

**Problem.** Every failover figure had been measured without TLS, while `deploy/node.toml` uses it. With HTTP/1.1, each
request in flight needs a connection, and an idle node has one. Five takeovers on a node therefore started with four
handshakes on one thread. These took longer than the 25 ms after which a failover's request is repeated at the next
member, and each repeat needed another handshake.

`tickwire scenario run scenarios/tls_failover.toml --seed N` kills one of three nodes, and ten matches fail over. It has
three members, RSA 2048 and client certificates. Cells are the longest gap of a run in ms; the variants alternated.

| Variant | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| No TLS | 180 | 187 | 159 | 154 | 119 |
| TLS over HTTP/1.1, as before | 306 | 341 | 396 | 298 | 134 |
| The same, with a probe that keeps one connection to each member | 333 | 329 | 406 | 343 | 133 |
| HTTP/2 alone | 188 | 198 | 146 | 150 | 124 |
| **HTTP/2 and the probe** | 181 | 158 | 159 | 127 | 123 |

The machine was quieter for seed 5. The bound of 250 ms holds in all five runs; it had failed in four.

- **HTTP/2 gives nearly all of the gain.** A comment in the code said that etcd takes HTTP/2 connections for gRPC. That is
  true only without TLS, so `http://` endpoints stay on HTTP/1.1, where a connection costs little.
- **The probe gains little in this run,** whose creations have just used the connections. It stays because libcurl drops
  a connection that is idle for two minutes, and because it reads etcd's [alarms](unready-nodes.md). It costs each member one
  status request per node every 5 s.
- **A pool of warm HTTP/1.1 connections** was not built. It needs as many as the largest burst: 32 per worker and member.
- Wrong guess: that any ten takeovers would show the fault. With four nodes, just after a burst of creations, the old
  code took 147 ms, because the burst had left enough connections.

**What HTTP/2 costs.** A request that times out no longer closes its connection, so after a partition all requests wait for
TCP's backoff. `TCP_USER_TIMEOUT` of 1 s ends such a connection. Time from the end of a partition from etcd to the first
answered `match list`, in ms, one run each:

| Partition | 8 s | 16 s | 30 s |
| --- | --- | --- | --- |
| No TLS, HTTP/1.1 | 34 | 30 | 34 |
| HTTP/2 without the option | 5,296 | 10,666 | 24,027 |
| **HTTP/2 with it** | 234 | 607 | 991 |

Up to a second remains, because requests wait for the one pending connection attempt. It applies only when all members were
unreachable. A blackhole route did not show the problem, since the sender sees that error; packets must vanish after they leave.

## DNS

**Problem.** libcurl resolves on a thread, but joins that thread when the request times out. One silent lookup thus
stopped the only HTTP thread, and no match failed over.

| Option | Finding |
| --- | --- |
| `CURLOPT_QUICK_EXIT`, or a libcurl with c-ares | Would unblock the thread, but a new connection would still need DNS. Not built. |
| Resolve once at the start | Breaks when a member gets a new address. Not built. |
| **Resolve in the background, and pass the last known addresses with `CURLOPT_RESOLVE`** | A failover never waits for DNS. Certificates are still checked against the name. |

A node that starts during a DNS outage has no addresses, and says so in `/readyz`.

## The CA file

`CURLOPT_CAINFO` replaces the system's bundle, but Debian's libcurl also has a default directory, so both were trusted.
Clearing `CURLOPT_CAPATH` has a side effect: libcurl then caches the file for a day, which would break the rotation of a CA
without a restart. The cache is off.
