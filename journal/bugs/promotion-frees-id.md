# The promotion of an asynchronous standby freed a running match's id (partly open)

**Found by** an independent, model-run test of the store. A model-run review of [the argument that it cannot be fixed](../open-result-limits.md#a-rollback-shorter-than-a-heartbeat)
named the design.

**How it showed.** On real processes, a standby was promoted without the registration of `m`. A node that started afterwards answered 404 for `m`
(one run), and created a second match `m` while the first one's nodes were cut off (two of two runs).

**Cause.** Only a lost heartbeat or a report showed a loss. A node has no lost heartbeat if the loss is short, or if the node has just started.

**Fix.** The store records its server's start time, timeline and database. Each transaction compares the start time and the database in its first round
trip, and on a difference a separate transaction records the change before the request runs. [The manual](../../docs/store.md#a-change-of-the-server) has the rules.

| Choice | Reason |
| --- | --- |
| The timeline decides between recovery mode and a short refusal. | A promotion and a recovery from the archive start a new one, and a restart does not. Recovery mode after each restart would last ten minutes whenever a node is down. |
| A synchronous failover starts no recovery mode. | It loses nothing, and often comes with the loss of a zone. |
| The record is a row of `tickwire_builds`. | A new table would need `store init` before any new node could use the store. |
| Its commit waits for no standby. | It would keep its lock while no standby answers. The request's own commit replicates it. |
| The timeline is read only after a change, and may be unknown. | A managed service may refuse the functions. That was simulated by renaming one. |

**Cost.** After a restart without a synchronous standby, the first new chosen id took 8.6 s instead of 0.1 s (real processes, one run each). With synchronous
standbys, the refusal lasts 3 s. After an asynchronous promotion, recovery mode lasts while a node is down, also if nothing was lost. Each request has one more query.

**Open.** A snapshot of the server's memory keeps its start time. A snapshot of its disk keeps its timeline, and a server with `synchronous_standby_names` can be
replaced by an outdated copy. In these two cases, a holder must report during the refusal. SQLite has no server to compare.

**Tests.** `ServerChangeTest`. With the fix, the runs above gave 503, and so did one with a restored disk in place of the promotion.
