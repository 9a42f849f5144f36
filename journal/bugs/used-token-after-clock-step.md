# A used token was accepted again after a step of the wall clock

**Found by** an independent, model-run test that followed a lead from reading the code, on real processes.

**Symptom.** The primary's clock was 4 h ahead during one join. Afterwards a kicked player rejoined with its used token,
and a copy of another token took over that player's seat.

**Cause.** Every 64th join evicted the records of used tokens that had expired by the wall time in its frame.

**Fix.** The table keeps the latest expiry that it has evicted, and a token that expires no later is refused as expired.
Single use then depends on no clock. Tables with fewer than 1,024 records evict nothing, so in most matches a wrong clock
cannot cause such a refusal either. The value is stored as one more record, and the state hash never covered the
records, so checkpoints and frames keep their format and their hashes.

**Rejected.** Eviction by ticks since the join needs a new format, and still fails if a clock is set back afterwards.

**Other uses of the wall clock,** outside the archives and journals:

| Use | Effect of a wrong clock |
| --- | --- |
| The issue and expiry times of a token | An unused token is refused or lasts longer, as the failure model says. |
| The kernel's arrival time of a datagram | An implausible age is ignored. Any other distorts one sample of a delay. |
| A match's end time, and the start time of a log | They are only passed to the archives and journals. |

**Cost.** Up to 24 kB more in a checkpoint. In a match with over 1,024 joins, a step of over 2 h can make the primary
refuse unused tokens for up to the longest token lifetime in use.

**Tests.** `UsedTokenTest.*`. `MatchTest.UsedTokenIsEvictedOnlyLongAfterItsExpiry` now fills the larger table.
