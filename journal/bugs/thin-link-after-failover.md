# Open: a thin link resumes late after a failover

**Shows** in `scenarios/failover.toml` at 300 kbit/s: a client has no recent view 2 s after the fault.

**Cause**, in one traced client at 400 kbit/s with a round trip of 220 ms. The failover was over, and views had resumed. An outage then took more chunks
than the next snapshots repeated. The server noticed that a round trip later, and two recovery snapshots in a row met further outages.

**Attempts**, simulated with 18 seeds of 64 clients at 300 kbit/s. None removed the failure, and none was kept.

| Rule | Seeds with a late client | Late clients | View lag p99, ms |
| --- | --- | --- | --- |
| None | 11 | 14 | 692 |
| A recovery snapshot's parity is for twice the datagram loss | 9 | 10 | 665 |
| For three times that loss | 8 | 14 | 688 |
| The next recovery follows after 1.2 instead of 2 transfer times | 7 | 12 | 874 |
| Twice the loss, and 1.3 transfer times | 7 | 7 | 872 |

**Test.** `LatencyKnownIssueTest.PlayResumesOnAThinLinkAfterAFailoverWithAnEventStorm`.
