# Listed standbys could not take over, and no metric said so

An independent, model-run test of the game interface found the first form. Earlier checks had recorded the other two.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a divergence with a large state, the loss of the primary aborted the match, however much later it came. | A full state that does not fit a frame was dropped silently, and the standbys waited for it. | The primary treats them as diverged for good, and replaces them from a checkpoint. |
| `tickwire_unprotected_matches` was 0 while the only standby loaded or waited for a full state. | It counted every standby that answered. | It counts only one that can take over now. |
| With one standby, a failure after a handover waited for a whole level load. | The former primary started to load its next instance only then. | Such a primary loads a reserve instance in advance. Loading just before the handover was rejected, because most handovers cannot wait. |

**What remains.** The status of a match does not say whether a standby is ready. That needs a further call between nodes,
because the format of the existing one must not change.

A game that declares determinism, diverges in every tick and saves more than a state frame can hold has no
frame kind that works. Its standbys are replaced over and over, and the alerts fire.

If the primary fails between a divergence and the full state, only it had the released state. Not using input frames would
avoid that, at up to 40 times the traffic, and was not done.

**Cost.** A match with one standby whose game is not deterministic holds a second level in its primary's memory.

**Tests.** The last three of `StandbyReadinessTest`.
