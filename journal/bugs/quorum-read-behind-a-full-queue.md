# The only standby sealed late, because a throttled primary's link dropped its answers

**Found by** `SlowMachineScenarioTest.OnlyStandbyTakesOverFromAThrottledPrimaryOnTwoMachines`, when unrelated changes shifted the timing of its seed.

**Symptom.** With two machines left and the primary's egress limited to 106 kbit/s, play stopped for more than 2 s in about 6% of the seeds.

**Cause.** A standby seals only after a quorum has answered (rule L1), and with two voters that quorum includes the primary. The read's
retry interval grew to 50 ms, which is exactly three ticks, and the primary's full queue dropped one answer after another: the first 18 in seed 20004492.
Meanwhile a few frames passed, the standby dropped its suspicion, and the detection began again.

**Fix.** While an unsealed standby suspects a primary that still sends, it repeats the read with each takeover query: every 5 ms at first,
and every 50 ms after 800 ms. Rule L1 is unchanged, and a silent primary causes no additional query.

Failing seeds of `tests/simulation/slow_machines/two_machines.toml`, simulated:

| Build | 150 seeds from 20004492 | 1,000 from 1 | 1,000 from 50001, not used for the choice |
| --- | --- | --- | --- |
| 9f4e6aed | 7 | 58 | 67 |
| Before the fix | 13 | 44 | 70 |
| One repetition for each message of the primary (dropped) | 5 | 17 | Not run |
| The fix | 0 | 3 | 0 |

**Wrong guess.** The 13 failures against 7 suggested a regression since 9f4e6aed. The larger samples show none.

**What remains.** The three failures are not analysed. Slower links and long queues remain a known issue.

**Tests.** The test above, and `TakeoverFromAThrottledPrimaryOnTwoMachinesIsRarelyLate`, which allows 2 failures in 80 seeds; 10 failed without the fix.
