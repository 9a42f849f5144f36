# Matches moved although no move could help their clients

**Found by** a run of a whole region, and by a trace of a short stall of all nodes.

**How it showed.** 1,936 of 2,593 handovers were for clients that did not hear their primary, and one machine's matches moved 253 times. In the stall, a worker handed all its
matches to a standby that had stalled too.

**Cause.** Probes were always evidence against the primary, and each replica had its own backoff, which expired after 2 s. Late releases counted against a machine that a takeover
had marked as slow, even right after its own pause.

**Fix.** A worker whose snapshots reach some client moves such a match once, and only to a healthy worker with room. A pause excuses late releases for 500 ms.

**Cost.** If the successor then loses the snapshots to the same clients, but not its small datagrams, the match stays there. If it loses all,
[the match moves again](second-lost-route.md).

**Tests.** `MatchWhoseClientsHearNoReplicaMovesOnce`, `PauseOfASlowWorkerAndItsStandbysStartsNoHandover`.
