# Empty seats lowered the snapshot rate

**Found by** an independent, model-run test of load control. Large matches with one player each got 20 snapshots per
second during their first minute, on nearly idle workers.

**Cause.** The rate followed the load of all admitted seats, so that it would be at its minimum before any refusal.

**Fix.** The rate follows the occupied seats, and each join updates it at once. A refusal sets the minimum rate for half a
second. So the rate falls in one step if empty seats cause the refusal.

**Test.** `EmptySeatsTest`.
