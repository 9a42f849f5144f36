# A path whose MTU shrinks freezes the view for a round trip (open)

`ViewStaysWithin100MillisecondsWhenThePathShrinks` shows it. [A review](../test-changes/codec-and-pacing.md) proposed to send one snapshot in every 80 ms against the
acknowledged view, in small shards. That was tried for every fifth tick. All figures are simulated. The last three columns are the means of eight seeds of
`peak_failover` with two matches.

| Every fifth snapshot | Missed ticks in the test | Longest gap, in ticks | Datagrams/s | kbit/s | View lag p99.9 |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 12 | 9 | 74.0 | 573 | 97.9 |
| Against the acknowledged view, in datagrams of 1,200 bytes | 9 | 5 | 76.6 | 575 | 97.9 |
| With a depth of 6, in 1,200 bytes | 9 | 5 | 77.3 | 575 | 97.3 |
| Against the acknowledged view, in 768 bytes | 9 | 5 | 84.4 | 581 | 97.1 |

The design bounds the gap at 83 ms. Every client with large snapshots pays for it all the time: 3.5% more datagrams to cover paths down to 1,200 bytes, and 14% to
cover all. It saves 67 ms, once per change of a path. Its CPU time was not measured, and it was not kept.

The test allows six missed ticks in total, which this design cannot meet. A test of the promise would bound the longest gap instead.
