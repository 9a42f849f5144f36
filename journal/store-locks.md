# What a batch of reports waits for

**Problem.** With 4,000 matches on 200 VMs, a request to the store took 0.3 to 2 s while PostgreSQL was nearly idle, even after
[the refresh skipped locked rows](region.md#the-stores-locks). That run had over 10,000 changes of members.

## Where the time went

`report_bench` reproduces it on one machine: 200 connections with a round trip of 4 ms, a real primary and its synchronous standby. It samples
`pg_stat_activity`. All figures are from real processes on ten cores of a 32-core VM, in alternating runs.

Periodic reports alone were no problem: 19 ms at the median. After a change of 87% of the records, as the loss of a zone causes, 40 to 44 transactions
on average waited for an advisory lock, and under one was on a CPU. All five voters report a change at once, so a node's batch shares locks with most other nodes.
It took them in order, and kept the earlier ones while it waited for a later one. The cluster thus ran about two batches at a time, although most had
nothing left to write by their turn.

A wrong guess: that slow nodes cause it by keeping their locks. With ten nodes at 100 ms and 700 changes per second, the others still had a p99 of 62 ms. A slow
node is rarely the first to reach a lock.

## Options

| Option | Verdict |
| --- | --- |
| Only the primary's node reports a change | A record would be late whenever that node lacks the store, and ends still collide. Not built. |
| Read without locks, and validate in the commit's pipeline | One conflict repeats the whole batch, and nearly every pair of batches conflicts. Not built. |
| Skip every locked match, and repeat its report after a delay | It needs a timer, and a queue of readers can keep a lock taken forever. Not built. |
| **Wait for one lock first, that of the most often skipped report, and skip the other locked matches** | A waiting batch holds nothing, so no chain forms. The wait paces the repeats, and serves each match in turn. |

The shared refresh of live times is now the last statement of a batch, so the transaction never waits while it has those hundred row locks. The two changes were
measured only together. Waits for row locks were at most 0.1 transactions before and after, so the gain is that of the first.

| Three runs each | Before | After |
| --- | --- | --- |
| A lost zone: from a change to its receipt, p50, ms | 956 / 1,045 / 1,029 | 248 / 202 / 205 |
| Its p99, ms | 2,205 / 2,211 / 2,272 | 362 / 278 / 316 |
| Requests that failed on a lock timeout | 19 / 26 / 25 | 0 |
| 700 changes per second at a round trip of 30 ms: a request's p99, ms | 480 / 516 / 482 | 189 / 189 / 197 |
| Transactions that wait for a lock | 57 / 58 / 57 | 7 |
| Cores of both servers; the nodes get 44% more requests through | 2.0 / 2.1 / 2.1 | 2.4 |

## Former members

A replica that leaves a running match keeps a file. After each periodic report, its node read that match's record with a request of its own, which took the
match's lock. After 10,000 changes of members, that is about 50 requests at once for each node's two connections (calculated). The receipt now carries the
record if the store has a later one, and those requests are gone (`FormerMembersOfRunningMatchesSendNoRequestForEachMatch`, simulated).

## What stands in the way of more

A batch with a change takes four round trips: 123 ms at 30 ms. The read of `tickwire_cluster` could share the second, if its errors could be told from
those of the rows. The stalls of `store_bench` at 1,000 new matches per second are another matter, and were not examined. Nothing here has run on separate
machines yet.
