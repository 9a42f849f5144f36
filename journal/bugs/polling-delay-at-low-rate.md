# A client at 30 frames per second got 18 snapshots from a loaded worker

**Found by** `CreationBurstTest.LossOnTheLinkToTheOnlyStandbyKeepsTheMinimumRate`, seed 11.

**Symptom.** While a worker's rate limit fell from 38 to 20, single clients on idle links were sent 17 to 19 snapshots in a second.

**Cause.** A client that polls once per frame reads its newest datagram up to a frame or a send interval late, whichever is shorter.
`SendBudget` allowed 18 ms for that, which suffices at 60 snapshots per second. At about 30 snapshots and 30 frames per second, the delay
drifts slowly through 33 ms. The budget took it for a queue, and cut the rate from 610 to 8 kB/s. The client's snapshots were then
skipped and sent in pairs. `SendPolicy` counts them when it plans them, so the uneven delay until their release left some seconds short.

**Fix.** On a link with spare capacity, the allowed delay follows the mean send interval, from 18 to 35 ms.

**Cost.** At 30 datagrams per second or fewer, a real queue on such a link must be up to 17 ms longer before the rate falls.

**Tests.** `SendBudgetTest.PollingDelayIsLimitedToTheSendIntervalAndOneLongFrame`. Of the simulated seeds 1 to 1,500 of the first test,
67 fail without the fix and none with it.

**What remains.** With 20% loss to the only standby, 2 of 600 seeds still have a second with 18 snapshots. The cause was not traced.
The 100 seeds of that known issue's test now pass, so it is a normal test, and a new expected-to-fail test has 35% loss.
