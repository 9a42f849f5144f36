# Load control and placement

## The problem

Promise 5 orders the responses to overload: lower rates, then refuse. A worker must therefore know, at 60
snapshots/s, what its load would be at 20, and must count work that it has accepted but not begun.

| Option | Judgement |
| --- | --- |
| React to the busy share alone | Cannot say whether a match fits at 20/s, and a burst is admitted before any of it is measured. |
| Fixed costs per match | Wrong by a factor of three for a game with 2 ms ticks. |
| **Measured unit costs times demand** | Three running means: per tick, per snapshot, per message. Any demand can be projected at any rate. |

`overload` passes on real processes with it (one run, busy machine): 62 matches and 17 joins refused,
view lag p99 118 ms, no failover.

## Faults that bursts exposed

All figures are simulated.

| Symptom | Cause | Change |
| --- | --- | --- |
| 40 simultaneous creations on five cold nodes gave 5 to 12 primaries per node | First guess: workers without measurements declined, so the first calibrated one got the burst | Requests now wait for the calibration. Still 5 to 12. |
| The same | Second guess: seeding was counted as the cost of client messages | Such time now has little weight. One node still had 5. |
| One node had 3 standbys where the mean was 16 | Third guess: standbys gather where primaries are few | A standby counts half of its promoted load. Not the cause either. |
| One node had 22 primaries | All requests moved from worker to worker as a group, and after 12 attempts the rest were placed unconditionally on one | The tolerance grows with each attempt instead. Every node is within 2 of the mean. |
| In `overload`, every node refused matches, and two seconds later was 42% busy | Each worker filled with new primaries, so all their standbys were refused and the creations failed | A new primary also needs room for the standbys that its worker is about to be asked for |

Printing the counts per node found the real cause in one run; the three guesses before it took three.

## A fleet of 4,000 nodes

`scenarios/fleet.toml`, simulated: 1,000 machines and 10,000 one-player matches. The store serves about
7,700 requests/s and the client gives up on one after 200 ms. A run takes 36 minutes and 21 GB.

- The nodes did not become ready at first: 4,000 registrations timed out and were retried every 100 ms.
  They now back off.
- All 10,000 matches were created at 1,000 per second, and the loss of one machine was survived.
- **The loss of a zone, a tenth of the fleet, was not.** About 1,000 takeovers and 2,000 standby
  replacements began at once, and 66 primaries had changed by the end. Presumably the store's queue grew past the
  timeout, and the retries kept it there. 997 clients did not resume. There was no violation. With 400
  nodes and 1,000 matches, all 100 takeovers succeeded, with a gap of 233 ms at p99.

The etcd client has since begun to merge equal requests, which the simulator does not model. What is
missing is a limit on requests in flight per node, backoff of proposals, and priority for takeovers over
replacements. [store-congestion.md](store-congestion.md) continues from here.
