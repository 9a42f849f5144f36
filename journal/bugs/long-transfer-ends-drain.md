# A drain ended during a long transfer

**Found by** an independent, model-run test of the drain, on real processes with a round trip of 200 ms and 10% loss.

**Symptom.** Three holders were drained together. Some exited with status 3, although both targets got every copy.

**Cause.** A chunk counted as progress only if its offset exceeded all earlier ones for that match and target. The simulator
showed three ways in which a holder then saw no progress for 10 s while a transfer advanced:

1. The call that asks a target to fetch a copy timed out after 30 s, even during the transfer. The holder moved on, and attributed
   the remaining chunks to its next target, whose own transfer then stayed below those offsets.
2. A transfer that had failed started again at offset 0.
3. A holder ignored the other transfers of a busy target that had once failed one of its own.

The first suspect was [the wait for a pending fetch](repeated-fetch-request.md). That wait prevents the first case, but only
until the call times out, and is unchanged.

**Fix.** Each chunk extends the deadline of the call. The first two restarts of a transfer count as progress again. So do a failed
target's other transfers, after their first chunk. No message format changes. The merge of older events has the same timeout of 30 s,
after which it only repeats its check, and is unchanged.

**Result.** Runs in which a holder reported a remaining result:

| Case | Before | After |
| --- | --- | --- |
| Simulator, 1.8 MB | 11 of 300 | 0 of 1,200 |
| Simulator, 5.4 MB, 20 ms of jitter | 130 of 150 | 0 of 150 |
| Real processes, 100,000 events | 4 of 4 | 0 of 4 |

**Cost.** A drain whose transfers always fail waits for two more attempts per result and target. Drains that used to fail now run
to their end: the last real holder exited after 230 to 307 s. A holder still sends its copy to a target that has received one
since the holder read the record, so joint drains transfer more than they need.

**Tests.** `ThrottledDrainTest.LargeResultIsSentOnceToEachTarget` fails without the first change. `LongTransferTest` has a test for
each of the other two, for the bound on restarts, and for the lossy path.

**What remains.** In one real drain of three holders at 300 kbit/s per target, one holder exited with 3 after 10 s, and the other two
delivered both copies. By calculation, a chunk occupies that link for about 1 s, which is the timeout of a holder's first calls to a target.
That cause is not confirmed.
