# A match depends on its last other machine even if that is throttled

Both bugs are open, and no fix was built. **Found by** the sweep's checks of resumption and of the snapshot rate.

## A takeover waits for its new standby

**How it showed.** In `open-faults/sweep_330512.toml` and `sweep_310439.toml`, play stopped for 11 s and for up to 7 s. Of seeds 1 to 40,
37 and 16 fail.

**Cause.** A lone standby takes over only once it has seeded a new one, because no tick is released from one copy. The only other
machine could send 19 kbit/s in the first scenario. In the second it could send 503 kbit/s, for the takeovers of three matches.
Resuming without that machine would give up the second copy.

**Test.** `ThrottledPeerKnownIssueTest.TakeoverCompletesIfTheOnlyOtherMachineIsThrottled`.

## A healthy primary hands over to the throttled machine

**How it showed.** In `open-faults/sweep_307430.toml`, a primary handed over because "the machine is slower than its peers". Its successor
was the throttled machine, which kept the match for almost 8 s and sent 11 snapshots per second or fewer in most of them.

**Cause.** The third machine was cut off, so all answers to the primary's probes crossed the throttled link, and the primary attributed
their latency to itself. [The work on throttled primaries](../throttled-primary.md#left-open) had left this open, without a README entry or a test.

**Test.** `ThrottledPeerKnownIssueTest.HealthyPrimaryDoesNotHandOverToItsSlowStandby`.
