# Client sessions across replicas

## The problem

After a failover, a client must get a delta from the new primary without a handshake or a round trip, and no key
and nonce may ever repeat. Frames and journals must hold no secret.

## Design

The seat table holds a session's key id, token id and nonce. Each replica derives the session from that and the
cluster key, with traffic keys of its own. A session is created only from a seat, and a token takes a seat only
once, so a replica never creates the same keys twice. Handshake replies come before any seat and from any replica,
so they use random nonces under a separate key.

A standby validates the client's address itself, through keep-alives. Copying the primary's address would have
been simpler, and is wrong behind a NAT that maps each destination to another port.

Hints beside each frame carry each client's baseline and next event, in about 2 bytes. A standby only stores the
last hints, and parses them when it is promoted.

## Clients that lose every replica

The first design told clients of new replicas only in band. In a sweep of 2,000 random fault schedules, 77 ended
with a client that timed out while its match was running: two drains or failovers had replaced all replicas that
it knew during one blackout, or its token's addresses were already stale.

A client without snapshots now repeats its connect request to every address that it has known. A worker without a
replica opens the token and answers from the configuration store, with at most five reads per second and match. A
flag keeps such a request from starting a join. The seven reduced schedules of that kind then passed.

The same sweep found that a player whom a new primary evicted before the player had reached it never got the
reason. An ended session now waits for its client's address for the session timeout.

## Fuzzing

Each ran for 10 minutes on one core of a busy machine, under ASan and UBSan, and found nothing.

| Target | Runs | What it checks besides crashes |
| --- | --- | --- |
| `server_datagram_fuzzer` | 506,143 | Snapshots and events stay in order; no acknowledgement of an unsubmitted input |
| `client_datagram_fuzzer` | 18,102 | No amplification; no speed gain; an honest client keeps playing |

The second builds a cluster for each run, so libFuzzer never raised its input size above 14 bytes. It now fills
each run with bytes derived from the input; another 10 minutes in that form (8,043 runs) also found nothing.
