# What the sweep never drew

## Problem

Millions of sweep seeds had passed when the [independent check](promise-check.md), on real processes, saw a failover
disconnect every client of a match. The match was 36 s old, and no match of the sweep had ever been older than 6 s. More seeds of
the same distribution were worth little, so the generator was widened by one dimension at a time. All figures are simulated.

## Dimensions

A sweep stops after ten failures.

| Added to each scenario | Seeds | Failed | After the fixes below |
| --- | --- | --- | --- |
| The match is 31 to 62 s old | 1,261 | 10 | 0 of 8,000 |
| It is 12 to 23 minutes old | 400 | 4, all joins that met the end of the arena's ten minutes | |
| A third of the faults last up to 14 s | 734 | 10 | 8 of 20,000, without long etcd faults, after the second fix |
| A blackout of up to 13 s | 1,604 | 11; nine were timeouts, and the eight that were read had blackouts of over 9.4 s | 1 of 8,000, up to 8 s |
| A machine's round trips are up to 150 ms longer | 4,000 | 9; six with a single standby that is further away than the failure timeout | 2 of 12,000, up to 70 ms |
| A storm of 500 to 4,000 events | 3,000 | 0 | |
| 16 to 128 players | 1,500 | 0 | |
| Twelve matches | 1,500 | 0 | |
| The full world | 1,000 | 0 | |
| Twenty more episodes of faults | 1,000 | 0 | |

No run had a violation. The sweep now draws an old match for 2% of its seeds and one long fault for up to 4%, since they take
much longer. With that fault in every seed, 5 of 30,000 failed before the last fix below.

## Faults in the product

| Fault | Cause | Fix |
| --- | --- | --- |
| A failover disconnects every client as `too_far_behind` | A newly seeded replica knows only each seat's first event, and judged the backlog at its first tick. | It waits for the client's report. |
| After a stall of over 2 s, a match at 20 ticks/s has 17 snapshots a second and seconds of input lag | The schedule moves, so the server has no credit for the client's 128 inputs. With them the client sent only every 600 to 800 ms, which looked like an outage, and it drained one input in three ticks. | The send interval follows the count and not the time. No input is due beyond 2.2 s of backlog, and a client whose backlog waits on the server runs at a quarter of the pace. |
| A match with one standby stops for good | Its standby was gone from a worker that was still running. The search excluded that worker, and there was no other. | Only the first search does. |
| No takeover for 6 s from a primary that hears nothing | It had listed a spare, but never learned that. Its messages counted as progress, so the spare never read the record. | A spare reads it after 300 ms without a replicated tick. |
| A primary that is cut off from its clients keeps them until they time out | They had seats but no admission, and so were neither joining nor probing. | A repeated request, 500 ms after the seat, counts as a probe. |
| A machine with a delay of 40 to 60 ms never hands over | The handover waited for a round trip short enough to cost no snapshot. The independent check found it with a throttled link. | Only a handover for load waits for that. The first one now follows after 0.8 to 1.1 s, in 24 of 24 runs. |

Giving players credit for the ticks that a moved schedule skips would drain their backlog in a second. It was not chosen, because
no client may get more inputs than ticks have elapsed.

## Left

- **Checks.** A takeover or handover that an etcd outage interrupts waits for etcd, as documented. The rate check excuses only
  the first 2 s of that, so the sweep draws no long etcd fault.
- **A throttled machine.** With its egress at about 40% of its traffic, one of four real runs took 4.5 s to hand over, and four of
  the independent check's eight had gaps of 3.6 to 8 s. A takeover by standbys that most clients probe would avoid that link, and is the next thing to try. The primary
  had blamed a standby, and its write to etcd crossed the same link. In the simulator, at 300 kbit/s, the mean of 300 seeds is 1.21 s,
  and 20 take over 2 s. The first test of this allowed 2 s for one seed, and failed when other changes shifted its timing. It was
  replaced by bounds on 20 seeds, which a second reader found weaker. A quicker repeat of the handover (297bd87) then made the
  first seed pass, and the test has both. These changes were tried and dropped:

  | Change | Seeds over 2 s |
  | --- | --- |
  | Probe again sooner after a round without an answer | 21 |
  | Keep waiting for a successor that is briefly unresponsive | 20 |
  | Repeat a lost offer after 0.3 s instead of 2 s | 17 |
  | Repeat an urgent handover after 0.1 s instead of 0.5 s | 17 |
  | Count a round without an answer as slowness | 9, but the loss of a zone would then make its survivors look slow |
