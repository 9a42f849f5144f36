# Handing primaries over by load

## Problem

Nothing evened out primaries after a failover or uneven churn. A takeover chooses between two standbys, so 48
matches on four workers ended as 13, 12, 12 and 11, or worse. At a mean load of 0.9, the worker with 13 lowered
its rate while another had room.

## Design

| Option | Judgement |
| --- | --- |
| Hand over to the standby that reports the lowest load | Not enough. Every overloaded worker sees the same idle one, and the report is up to 100 ms old. |
| Move a match to any worker, through a new standby | Not built. It costs a seed and two more writes to etcd, and a worker's primaries already have standbys on many workers. |
| Offer the primary to that standby's worker, which decides | Chosen. One call, and a worker takes part in one handover at a time. |

A wrong guess: that the receiver's projection includes a primary as soon as it leads it. A worker without
players has not measured what a snapshot costs, so it took three matches of 36% each. It now uses the
sender's figure if that is higher, and waits a second before it takes another.
