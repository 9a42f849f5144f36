# The completion feed and waiting reads

A trial backend for 0.4.0 polled each match's status and events, an estimated 790 requests per ten-minute match, and learned of an
end after 717 ms at p50. It needs a feed that skips nothing, and reads that wait without loading a tick thread.

All figures below are from real processes built with `-O1`, on two cores of a 32-core VM whose load average was 37 to 91.

## The order of the entries

| Option | Result |
| --- | --- |
| A sequence | Commits become visible out of order. The trial's prototype missed 9 of 630 entries. |
| The oldest running transaction as a horizon | Any long transaction stalls it (2.9 s in that prototype), and SQLite has no equivalent. |
| Each upload takes a global lock for its index, together with its commit (e0be7504) | Correct. Uploads commit one at a time, so their rate is at most one per replicated commit. |
| An upload only marks the entry as pending, and a reader assigns the indices of all due entries under the lock (86cbf95a) | Chosen. |

I replaced the third design after `store_bench` fell 5 s behind at 70 results per second, and blamed the lock. That guess was
not confirmed. In three alternating runs both designs held 70/s, with p99 of an upload at 74 to 96 ms against 50 to 101 ms. Offered
200/s, both reached 89 to 103/s, limited by the two cores. The fourth stayed because it has less code, and its limit does not
depend on the round trip to a standby, which loopback hides. It costs a write in a read, so a full database stops the feed.

## Restores

A restored store gives the lost indices to other matches, so an index alone would skip them. A cursor also has the feed's last index
and the time of that append, and is valid only if the store has that pair. No order of times is assumed. An invalid cursor restarts the
feed instead of being refused, so a backend needs no code for it. That is cheap because the default feed omits acknowledged results.

The first version showed `unresolved` entries in recovery mode, for matches whose outcome a node had yet to upload again. An
independent check found it. Skipping them alone would lose them, so the end of recovery mode makes them pending again.

## When an entry appears

An entry at the final record would precede the upload, and the backend would poll for the result again. So a complete result appears
at once, inside its entry, and any other after 3 s. The entry omits an incomplete result, because reading one must be recorded.

## Waiting

`LISTEN` needs a third connection and does not exist in SQLite. A node with waiters instead polls the head with a read that writes
nothing, and makes a confirmed read every 2 s, which notices a deposed primary. Requests at the same cursor or event share each read.
A primary holds one read per group for up to 1 s, and the receiving node filters and decodes it. The call's first retransmission waits
for that second; otherwise 4,000 held reads would repeat six times a second each.

| End request to the feed's response, ms | p50 | p99 | p99 from the match's end time |
| --- | --- | --- | --- |
| No events, poll every 15 ms, third design | 47 | 76 | 61 |
| No events, 10 ms, fourth design | 45 | 86 | 67 |
| 254 kB of events, 15 ms, third design | 63 | 111 | 96 |
| 254 kB, 10 ms, third design | 61 | 107 | 97 |
| 254 kB, 10 ms, fourth design | 56 | 122 | 103 |

Each row is one run, of 600 or 200 matches. The shorter interval gains about 2 ms. The rest is the outbox file and the upload, which I did not profile.

With 4,000 waiting requests, p99 of the ticks' start delay was in the bucket of 0.5 to 1 ms, as with none or 16 (three alternating
periods each). In two earlier runs it was 1 to 2.5 ms against 0.25 to 1 ms, and 5 against 2.5 ms while the requests arrived
and were answered. The nodes, the store and the client shared the two cores. My first client opened all 4,000 connections before it sent a
request, and lost some to the limit of 1,024 unauthenticated connections.
