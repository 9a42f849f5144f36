# A repeated fetch request started a second transfer

**Found by** rerunning the real drain of [the slow link](chunk-retransmissions-fill-link.md) with that fix alone.

**Symptom.** In two of six runs, one holder exited with status 3 although both targets had a copy.

**Cause.** The call that asks a target to fetch a copy was declared idempotent, so a retransmission that arrived just after the
transfer started another one. The simulator shows this. The rest is inferred from the code and the exit times: the holder had moved
on to its next target and attributed those chunks to it, so the later transfer to that target did not count as progress.

**Fix.** The target retains its answer to the call. The holder also stays with a target while that call is pending.

**Result.** All holders exited with 0 in six of six runs, after 21 to 64 s.

**Cost.** A target keeps each answer for 60 s. A holder waits for a transfer that it has requested even if the target already has
the copy from another holder. The slowest successful exit took 46 s before.

**Test.** `ThrottledDrainTest.ResultIsSentOnceToEachTarget` sees three transfers instead of two without the fix. The wait for the
pending call has no test of its own.
