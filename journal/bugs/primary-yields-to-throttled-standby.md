# A healthy primary waited for the takeover of its throttled standby

**Found by** an independent, model-run test with real processes. It was a regression of the fix for
[a throttled primary on two machines](slow-primary.md).

**Symptom.** With `standby_count = 1` and the standby's link limited to slightly less than the frames need, play stopped for 1 to 8 s,
although a third machine was free. Loss on the standby's links had the same effect. 0.3.0 paused for at most 0.43 s.

**Cause.** A sealed standby that lacks frames made the primary blame its own link. It then waited without a limit for the candidate,
whose seed had to cross the throttled link. Its own spare was ready, and was never listed. It also started that spare only 200 to
300 ms after the seal.

**Fix.** An only standby that is sealed with a backlog counts as blocking at once, so both sides start a spare at the same time. A
spare that has the primary's whole log shows that the primary's link works, and ends the wait. The candidate still gets its first
200 ms. The re-election itself is unchanged, and so are the invariants.

| Real processes, three machines, 8 players | Trials | Longest gap before | Longest gap after |
| --- | --- | --- | --- |
| Standby at 1,100 kbit/s, checkpoint of 500 KB | 8 before, 24 after | 7.8 s | 0.42 s |
| 5 to 70% loss on the standby's links | 12 | 3.0 s | 0.45 s |
| Control: primary at 500 to 2,000 kbit/s | 12 | 0.45 s | 0.65 s |

Of the sweep's seeds 1 to 6,000, the same three fail before and after.

**Cost.** A throttled primary with one standby sends a seed that is then discarded.

**What remains.** Without a third machine, nothing shows which end is throttled. In four trials each on two machines, clients got 1 to 3
views per second, and 2 to 3 with 0.3.0. With a checkpoint of 500 KB, the longest gaps were 7.3 and 7.4 s, and 2.1 and 3.4 s with 0.3.0.
A time limit on the wait was not tried: it would bring back the behaviour of 0.3.0, which also breaks the promise, and would cancel the
takeover from a throttled primary with a large checkpoint.

**Why those gaps grew.** A yielding primary's worker now hosts the candidate's spare (`MatchTable::is_eligible`), and the primary waits
for that seed. With one worker per machine, 0.3.0 found no spare, and the primary re-elected itself. The same rule lets play resume
if only one direction is throttled.

The table has the longest gap in 15 s, with real processes on two machines, a checkpoint of 500 KB, and queues of 20 to 200 ms.
A single value is one trial. The first row includes trials with two workers per machine, except under "No spare".

| Throttled link | 0.3.0 | Now | No spare on the primary's worker | Attempt 1 | Attempt 2 |
| --- | --- | --- | --- | --- | --- |
| Standby, both directions, 900 kbit/s | 3.1 to 4.7 s, once 13.1 s | 7.6 to 14.6 s | 3.1 to 4.0 s | 3.1 to 4.3 s | 3.6 to 10.3 s |
| Standby, ingress, 900 kbit/s | 2.4 s, repeatedly | 1.2 to 1.3 s | 4.2 s, repeatedly | 1.2 s | 1.2 s twice |
| Primary, egress, 500 kbit/s | No recovery | 2.0 to 2.2 s | No recovery | 2.1 s | 2.1 s twice |
| Primary, egress, 100 kbit/s | No recovery | 11.8 to 13.4 s | Not run | No recovery | No recovery twice |

In the first row, no variant gave clients more than 2.3 views per second.

**Failed attempts.** Neither is merged, because each cancels a takeover that restores play, and only shortens the gaps of a match that
stays unplayable.

1. The primary stopped waiting if the seed, after 1 s, was slower than the frames need. But the seed's acknowledgements cross a
   throttled primary's link, so a slow seed does not show that the candidate's link is slow.
2. The seed also had to be slower than twice the rate at which the standby had last received the log. That helped with a queue of 50 ms,
   but not with one of 200 ms.

Removing only `is_yielding` from `should_yield_to_candidate` left gaps of 7.4 to 12.9 s.

**Tests.** `ThrottledStandbyTest.PrimaryWithAReadySpareDoesNotWaitForTheSeedOfItsSealedStandby`, and the expected failure
`ThrottledStandbyKnownIssueTest.PlayContinuesIfNoMachineCanReplaceTheStandby`.
