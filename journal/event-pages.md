# Event pages of a running match over a slow link

A port of a test showed that a read of 1,000 events (25 kB) gave `unavailable` when the match's primary was throttled. The test had
been a test of a finished match, so the first question was whether 0.4.0 did better on a running one. It did.

All figures are simulated: three consecutive reads on each of three seeds. They are the events of a page, or U for `unavailable`.

| Throttled | Link | 0.4.0 | Parts from the primary | A standby first (chosen) |
| --- | --- | --- | --- | --- |
| Primary | 500 kbit/s | 1,000 in 3.8 to 4.2 s | 784 to 926 | 1,000 in 0.2 s |
| Primary | 500 kbit/s, 60 ms | 5 to 418 | 11 to 126, 2 U | 1,000 in 0.4 s |
| Primary | 200 kbit/s, 60 ms | 19 to 1,000 | 1 to 1,000, 4 U | 1,000 in at most 0.9 s |
| Primary | 100 kbit/s, 60 ms | 1,000, after a takeover | 1,000, 2 U | 1,000 in at most 0.4 s |
| All three | 500 kbit/s | 1,000 in 3.8 to 4.2 s | not run | 1,000 in 2.5 to 3.0 s |
| All three | 500 kbit/s, 60 ms | 5 to 552 | not run | 33 to 1,000 |
| All three | 200 kbit/s, 60 ms | 5 to 21, 7 U | not run | 1 to 43, 2 U |
| All three | 100 kbit/s, 60 ms | 1, 7 U | not run | 1, 8 U |

The primary's link carries the replication, so it is the worst one to ask twice. Tuning the parts' sizes was not tried, since it cannot
add capacity. Saved events are the same on every replica, so after one failed call the router reads what a standby knows to be
saved, and asks the primary only for the rest. The standby first reads from a quorum, or a cut-off one would serve the events of an
acknowledged match.

The longest partial page is now the operation's answer at its timeout. Before, the fetch had a deadline of its own, and lost its parts
whenever two calls in a row failed.
