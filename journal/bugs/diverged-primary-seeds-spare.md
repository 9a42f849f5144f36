# A diverged primary aborted its node when it seeded a spare

A model-run review of the replication found this in the simulator.

**How it showed.** The standby with the shorter log won a takeover, started a spare, and diverged in a frame that it had
fetched. When the spare had loaded, the check "the tick is not in the frame log" ended the process.

**Cause.** A diverged replica trims its log past its simulated tick, which is where a seed starts.

**Fix.** A diverged replica creates no seed. It hands the match over anyway.

The other checks in `src/replication` and `src/node/replica` were then read for paths from a peer's message, and none was
found:

| Check | Why a peer cannot fail it |
| --- | --- |
| A tick is in the frame log | Acknowledgements beyond the log are dropped, and reported ticks are clamped to its range. The host stops reading frames before the log may drop them. |
| No proposal is pending | Each caller tests that first. |
| The role is primary, or may append a frame | The next task is selected again after every message and store response. |
| A seed has arrived | A replica that is discarded cancels the decoding. |
| The size of a frame, and the standby count | Both are the primary's own, and are limited or validated earlier. |

**Cost.** None.

**Test.** `DivergedSeederTest.PrimaryThatDivergesInFetchedFramesDoesNotSeedItsSpare`.
