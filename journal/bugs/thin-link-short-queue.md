# A thin link with a short queue gets fewer than 20 snapshots per second (open)

**Found by** the simulator. `ThinLinkWithAShortQueueGetsTheMinimumRate` shows it.

**Cause.** At 300 kbit/s, a queue of 30 ms holds one shard of 768 bytes. No two arrive back to back, so the client measures the server's pacing, and
the budget stays near 190 kbit/s. The link then counts as marginal, and gets a deferred delta in every eighth tick. Even with the true rate
forced on the budget, four seeds had 8, 12, 13 and 22 snapshots per second.

**Attempt.** On a link whose queue counts as minimal, shards have 440 bytes, and leave in pairs, one pair per tick. The commit "Send pairs of small shards into a
minimal queue" has it, and the next one removes it. All figures are simulated, for 32 players and four seeds: the median snapshot rate, and the view lag's p99 in ms.

| Link | Unchanged | Pairs | Pairs once the budget is below 400 kbit/s |
| --- | --- | --- | --- |
| 300 kbit/s, 30 ms | 7-8, 1,899 | **23-25**, 1,566 | 13-22, 2,630 |
| 400 kbit/s, 30 ms | 31-33, 1,343 | 30, 601 | 30, 1,266 |
| 600 kbit/s, 15 ms | 14-21, 1,738 | 30, 363 | 29-30, 1,277 |
| 1,000 kbit/s, 10 ms | 19-22, 3,141 | 30, 329 | 29-30, 1,519 |
| 800 kbit/s, 20 ms | 60, 98 | **30, 203** | 60, 98 |
| 800 kbit/s, 30 ms | 60, 85 | **47-59, 160** | 60, 85 |
| 1,000 kbit/s, 100 ms, 45% uniform loss | 28-47, 4,071 | **7-9**, 7,353 | 28-47, 4,071 |

Pairs meet the test's bound, but harm better links, whose queues also count as minimal after the flood of a join. The second variant harms none of those, but
misses the bound. Pairs until the capacity is first measured, and then below 450 kbit/s, gave 23-25 at 300 kbit/s, and a p99 of 6,862 ms at 600 kbit/s.
Adding pairs after repeated truncation removed that, but 1,500 kbit/s with 10 ms fell from 60 to 30-35, and 300 kbit/s with 25% loss from a mean of 15 to 13.

A fix needs an estimate of the queue's size in bytes. The three levels of `BurstLimit` do not tell 1,100 bytes from 3,000.
