# Two thin paths restarted a transfer without end

**Found by** an independent, model-run review of [the fix for a thin second path](thin-second-path.md), on real processes. With lossless paths of 300 and
100 kbit/s, 3 of 3 clients got no view for the last 30 to 47 s of their runs after 130 kB of changes or their join. The first path alone took 5 s.

**Cause.** A transfer restarted on a path with four times the rate, but the rate of an idle path grows without a measurement. The thinner path
lost the transfer again after a few ticks, and seemed four times as fast 2 s later. If its round trip was also longer, the paths were exchanged in every tick.

**Fix.** The other path gets one attempt until the client has caught up. The transfer returns if its first path would then complete it 500 ms sooner.
Both decisions count the whole snapshot on the other path.

Simulated time to the view of a level load in s, with one seed, a round trip of 40 ms on the first path, and 50 or 120 ms on the second:

| Paths, kbit/s | Before | After |
| --- | --- | --- |
| 300 and 100 | Over 60, over 60 | 4.8, 4.5 |
| 200 and 70 | 44.8, 45.4 | 6.6, 6.6 |
| 300 and 200 | 13.4, 16.0 | 9.5, 4.4 |
| 300 and 20,000 | 1.1, 0.8 | 1.1, 0.8 |
| 200 and 1,000 | 4.3, 2.6 | 4.3, 6.7 |

On real processes, 16 clients with two paths of 100 to 600 kbit/s all got further views. The longest gap was below 10 s for 15 of them. It was 20 s
for one with paths of 300 and 100 kbit/s and 10% loss, whose bytes suggest that the thinner path stayed its main one.

**Cost.** The last row: a faster path whose first attempt fails gets no second one.

**Test.** `LargeWorldTest.LevelLoadReturnsFromAThinnerSecondPathAndIsNotRestartedAgain`.
